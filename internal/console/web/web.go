// Package web is an agent's HTTP port: the dashboard, metrics and health checks.
//
// Nothing here changes the fleet. The health checks and the dashboard's script
// and style are open to all; everything else takes the viewer's token, and
// TLS unless it comes to a loopback address.
package web

import (
	"cmp"
	"crypto/subtle"
	"embed"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/protobuf/proto"

	"cellmend/api"
)

//go:embed assets
var assets embed.FS

const (
	// maxChecks bounds the primary checks under way, since anyone may ask for one.
	maxChecks = 256
	// timelineLength is how much history is given, unless a limit is asked for.
	timelineLength = "50"
)

// Console is the agent's console. Its methods are called with the turn.
type Console interface {
	Hello() *api.Hello
	Overview(*api.OverviewRequest) (*api.Overview, error)
	Shard(*api.ShardRequest) (*api.ShardReport, error)
	History(*api.HistoryRequest) (*api.History, error)
	IfLost(*api.LossRequest) (*api.Loss, error)
	Placement(*api.PlacementRequest) (*api.Placement, error)
	IsPrimary(shard, replica string) error
}

// Options are what the port serves.
type Options struct {
	Console Console
	// Enter runs a function with the console's turn, and fails once the agent is stopping.
	Enter func(func()) error
	// Metrics name no shard, replica or host, and ShardMetrics do.
	Metrics, ShardMetrics prometheus.Gatherer
	Token                 string
}

type site struct {
	Options
	checks chan struct{}
}

// NewServer returns a server that has yet to be given a listener.
func NewServer(options Options) *http.Server {
	s := &site{options, make(chan struct{}, maxChecks)}
	private := http.NewServeMux()
	private.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, assets, "assets/dashboard.html") })
	private.Handle("GET /metrics", promhttp.HandlerFor(s.Metrics, promhttp.HandlerOpts{}))
	private.Handle("GET /metrics/shards", promhttp.HandlerFor(s.ShardMetrics, promhttp.HandlerOpts{}))
	private.Handle("GET /api/overview", s.report(func(*http.Request) (proto.Message, error) {
		return s.Console.Overview(&api.OverviewRequest{WithShards: true})
	}))
	private.Handle("GET /api/shards/{name}", s.report(func(r *http.Request) (proto.Message, error) {
		return s.Console.Shard(&api.ShardRequest{Name: r.PathValue("name")})
	}))
	private.Handle("GET /api/if-lost/{name}", s.report(func(r *http.Request) (proto.Message, error) {
		return s.Console.IfLost(&api.LossRequest{Scope: r.PathValue("name")})
	}))
	private.Handle("GET /api/placement", s.report(func(*http.Request) (proto.Message, error) {
		return s.Console.Placement(new(api.PlacementRequest))
	}))
	history := s.report(func(r *http.Request) (proto.Message, error) {
		limit, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get("limit"), timelineLength), 10, 32)
		if err != nil {
			return nil, api.Refuse(api.Code_CODE_INVALID, "limit must be a whole number")
		}
		return s.Console.History(&api.HistoryRequest{About: r.PathValue("name"), Limit: uint32(limit), NewTermsOnly: r.URL.Query().Has("new-terms-only")})
	})
	private.Handle("GET /api/history", history)
	private.Handle("GET /api/history/{name}", history)
	private.HandleFunc("GET /debug/pprof/", pprof.Index)
	private.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	private.HandleFunc("GET /debug/pprof/trace", pprof.Trace)

	public := http.NewServeMux()
	public.HandleFunc("/healthz", s.health)
	public.HandleFunc("/readyz", s.readiness)
	public.HandleFunc("/primary/{shard}/{replica}", s.primary)
	for _, name := range []string{"dashboard.js", "detail.js", "fleet.js", "load.js", "parts.js", "dashboard.css"} {
		public.HandleFunc("GET /"+name, func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, assets, "assets/"+name) })
	}
	public.Handle("/", s.authorise(private))
	return &http.Server{
		Handler:           harden(public),
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       2 * time.Minute,
		WriteTimeout:      2 * time.Minute,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    16 << 10,
	}
}

// harden lets a page run only this agent's own script, and keeps its address,
// which holds the token, from going anywhere else.
func harden(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; frame-ancestors 'none'; base-uri 'none'; form-action 'none'")
		w.Header().Set("Referrer-Policy", "no-referrer")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r)
	})
}

func (s *site) authorise(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !confidential(r) {
			http.Error(w, "Use https://, and trust the fleet's ca.crt. Only health checks and loopback addresses take plain HTTP.", http.StatusForbidden)
			return
		}
		token, inHeader := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
		if !inHeader {
			token = r.URL.Query().Get("token")
		}
		if token == "" || subtle.ConstantTimeCompare([]byte(token), []byte(s.Token)) != 1 {
			w.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(w, "This needs the viewer's token, as ?token=TOKEN or Authorization: Bearer TOKEN. It is in the file that viewer-token-file names.", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// ask runs a question with the turn.
func ask[T any](s *site, question func() (T, error)) (answer T, err error) {
	if stopped := s.Enter(func() { answer, err = question() }); stopped != nil {
		err = stopped
	}
	return answer, err
}

func fail(w http.ResponseWriter, err error) {
	code := http.StatusServiceUnavailable
	if api.Refused(err, api.Code_CODE_NOT_FOUND) {
		code = http.StatusNotFound
	} else if api.Refused(err, api.Code_CODE_INVALID) {
		code = http.StatusBadRequest
	}
	http.Error(w, err.Error(), code)
}

func (s *site) report(question func(*http.Request) (proto.Message, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer, err := ask(s, func() (proto.Message, error) { return question(r) })
		var body []byte
		if err == nil {
			body, err = api.JSON(answer)
		}
		if err != nil {
			fail(w, err)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write(body) // the browser has gone
	})
}

// check answers 200 with a word, or says why not.
func (s *site) check(w http.ResponseWriter, word string, test func() error) {
	if _, err := ask(s, func() (struct{}, error) { return struct{}{}, test() }); err != nil {
		fail(w, err)
		return
	}
	fmt.Fprintln(w, word)
}

// health shows that the agent's scheduler is turning.
func (s *site) health(w http.ResponseWriter, _ *http.Request) {
	s.check(w, "ok", func() error { return nil })
}

// readiness leaves out the stores: an agent is needed most when they are down.
func (s *site) readiness(w http.ResponseWriter, _ *http.Request) {
	s.check(w, "ready", func() error {
		if !s.Console.Hello().GetReady() {
			return errors.New("the agent has not listed its cell's store yet")
		}
		return nil
	})
}

func (s *site) primary(w http.ResponseWriter, r *http.Request) {
	select {
	case s.checks <- struct{}{}:
		defer func() { <-s.checks }()
		s.check(w, "primary", func() error { return s.Console.IsPrimary(r.PathValue("shard"), r.PathValue("replica")) })
	case <-r.Context().Done():
	}
}
