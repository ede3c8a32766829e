// Package gateways is one agent's knowledge of the gateways, through which clients reach the shards.
//
// A gateway that the configuration lists is up while it completes a TLS handshake at its address, as for a client. One
// that needs no entry there, such as simdb's, may serve only its own machine. It announces itself to every agent instead,
// and is down once it has stopped doing that without a farewell.
package gateways

import (
	"cmp"
	"context"
	"crypto/tls"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/engine/kind"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

const (
	// A listed gateway is tried every tryEvery, and is down after tries in a row have failed.
	tryEvery, tryTimeout, tries = 3 * time.Second, 3 * time.Second, 2
	// The configuration is read again after so many tries, since a gateway is added without restarting any agent.
	triesPerList = 4
	// An announced gateway is down after silentAfter, which is several of its beats. It is forgotten after forgetAfter.
	silentAfter, forgetAfter = 10 * time.Second, 24 * time.Hour
	// A gateway is up for wordLasts after an answer or a beat, which allows for one beat that is lost.
	wordLasts = 5 * time.Second
	// maxAnnounced bounds those gateways, and maxText each thing that they say.
	maxAnnounced, maxText = 1024, 300
)

// Options are a Roster's surroundings.
type Options struct {
	Fleet string
	// List reads the configuration's gateways anew.
	List func() ([]config.Gateway, error)
	// Try connects to one as a client would.
	Try func(context.Context, config.Gateway) error
}

// Roster has the gateways. It is safe for concurrent use, and only Run waits.
type Roster struct {
	opts    Options
	started time.Time

	mu        sync.Mutex
	listed    []*listed
	announced map[string]announced
}

type listed struct {
	config.Gateway
	// answered is when any agent's try is last known to have succeeded.
	answered time.Time
	// failures counts this agent's tries that have failed in a row. The first of them began at since.
	failures int
	since    time.Time
	problem  string
}

// announced is a gateway's last beat. A farewell is kept too, so that it overrules an earlier beat that another agent passes on.
type announced struct {
	beat  *api.GatewayBeat
	heard time.Time
}

// NewRoster returns a Roster that knows the given gateways, and nothing yet of their state.
func NewRoster(opts Options, first []config.Gateway) *Roster {
	r := &Roster{opts: opts, started: time.Now(), announced: map[string]announced{}}
	r.list(first)
	return r
}

// list keeps what is known of each gateway that still has its address.
func (r *Roster) list(gateways []config.Gateway) {
	r.mu.Lock()
	defer r.mu.Unlock()
	old := r.listed
	r.listed = nil
	for _, g := range gateways {
		entry := &listed{}
		if i := slices.IndexFunc(old, func(l *listed) bool { return l.Name == g.Name && l.Addr == g.Addr }); i >= 0 {
			entry = old[i]
		}
		entry.Gateway, r.listed = g, append(r.listed, entry)
	}
}

// Run tries the listed gateways until ctx ends.
func (r *Roster) Run(ctx context.Context) {
	for round := 1; ; round++ {
		var trying sync.WaitGroup
		for _, l := range r.listed { // only this goroutine changes the list
			trying.Go(func() { r.try(ctx, l) })
		}
		if trying.Wait(); !sched.Rest(ctx, tryEvery) {
			return
		}
		if round%triesPerList != 0 {
			continue
		}
		if gateways, err := r.opts.List(); err == nil { // a file that is being edited leaves the last list in force
			r.list(gateways)
		}
	}
}

func (r *Roster) try(ctx context.Context, l *listed) {
	ctx, cancel := context.WithTimeout(ctx, tryTimeout)
	defer cancel()
	began := time.Now()
	err := r.opts.Try(ctx, l.Gateway)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		l.answered, l.failures = time.Now(), 0
		return
	}
	if l.failures++; l.failures == 1 {
		l.since = began
	}
	if l.problem = err.Error(); ctx.Err() != nil {
		l.problem = "no answer"
	}
}

// Handshake returns an Options.Try that has a gateway show its certificate.
func Handshake(creds *pki.Credentials, dialer *net.Dialer) func(context.Context, config.Gateway) error {
	return func(ctx context.Context, g config.Gateway) error {
		settings := creds.ClientTLS(pki.RoleGateway)
		settings.ServerName, settings.NextProtos = pki.PeerName, kind.GatewayProtocols()
		conn, err := (&tls.Dialer{NetDialer: dialer, Config: settings}).DialContext(ctx, "tcp", g.Addr)
		if err == nil {
			_ = conn.Close() // it has answered
		}
		return err
	}
}

// Register serves the beats of the gateways that announce themselves.
func (r *Roster) Register(mux *transport.Mux) { transport.Handle(mux, r.hear, transport.RoleClient) }

func (r *Roster) hear(_ transport.Peer, beat *api.GatewayBeat) (*api.GatewayHeard, error) {
	if beat.GetFleet() != r.opts.Fleet {
		return nil, api.Refuse(api.Code_CODE_WRONG_IDENTITY, "this agent belongs to the fleet %q", r.opts.Fleet)
	}
	if err := checkBeat(beat); err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.note(beat, time.Now())
	return new(api.GatewayHeard), nil
}

func (r *Roster) note(beat *api.GatewayBeat, heard time.Time) {
	if r.announced[beat.GetName()] = (announced{beat, heard}); len(r.announced) > maxAnnounced {
		least := slices.MinFunc(slices.Collect(maps.Values(r.announced)), func(a, b announced) int {
			return cmp.Or(shard.Prefer(a.beat.GetLeaving(), b.beat.GetLeaving()), a.heard.Compare(b.heard))
		})
		delete(r.announced, least.beat.GetName())
	}
}

func checkBeat(beat *api.GatewayBeat) error {
	texts := []string{beat.GetName(), beat.GetCell(), beat.GetAddr(), beat.GetEngine()}
	if beat.GetName() == "" || slices.ContainsFunc(texts, unprintable) {
		return api.Refuse(api.Code_CODE_INVALID, "a gateway needs a name, and at most %d printable bytes in each field", maxText)
	}
	return nil
}

func unprintable(text string) bool {
	return len(text) > maxText || !utf8.ValidString(text) || strings.ContainsFunc(text, func(c rune) bool { return !unicode.IsPrint(c) })
}

// Lines returns the listed gateways in the configuration's order, and then the others by name.
func (r *Roster) Lines() (lines []*api.GatewayLine) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.listed {
		line := &api.GatewayLine{Name: l.Name, Cell: l.Cell, Addr: l.Addr, Engine: listedEngine()}
		// Another agent may reach it while this one can't.
		switch recent := time.Since(l.answered) <= wordLasts; {
		case recent && (l.failures == 0 || l.answered.After(l.since)):
			line.Reach = api.Reach_REACH_UP
		case l.failures >= tries:
			line.Reach, line.SinceUnixMs, line.Problem = api.Reach_REACH_DOWN, l.since.UnixMilli(), l.problem
		}
		lines = append(lines, line)
	}
	for _, a := range r.remembered() {
		beat := a.beat
		line := &api.GatewayLine{Name: beat.GetName(), Cell: beat.GetCell(), Addr: beat.GetAddr(), Engine: beat.GetEngine()}
		switch silence := time.Since(a.heard); {
		case beat.GetLeaving():
			continue
		case silence <= wordLasts:
			line.Reach = api.Reach_REACH_UP
		case silence > silentAfter && time.Since(r.started) > wordLasts: // until then, it may be that no agent was listening
			line.Reach, line.SinceUnixMs, line.Problem = api.Reach_REACH_DOWN, a.heard.UnixMilli(), "it fell silent without being stopped"
		}
		lines = append(lines, line)
	}
	return lines
}

// listedEngine is the kind whose gateways the configuration lists.
func listedEngine() string {
	for _, k := range kind.All() {
		if k.GatewayProtocol != "" {
			return k.Name
		}
	}
	return ""
}
