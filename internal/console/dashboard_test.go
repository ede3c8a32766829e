package console_test

import (
	"context"
	"flag"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"cellmend/api"
	"cellmend/internal/console"
	"cellmend/internal/console/metrics"
	"cellmend/internal/console/web"
	"cellmend/internal/store"
)

var screenshots = flag.String("screenshots", "", "save the dashboard's screenshots in this directory")

const token = "the-viewers-token"

// site is one agent's HTTP port. Its lock is the simulated world's.
type site struct {
	*httptest.Server
	sync.Mutex
}

func (f *fleet) serve(agent string) *site {
	s, a := new(site), f.agents[agent]
	enter := func(run func()) error {
		s.Lock()
		defer s.Unlock()
		f.world.Do(a.process, run)
		return nil
	}
	m := metrics.New()
	m.Watch(func() (reading *console.Reading) {
		f.check(enter(func() { reading = a.console.Read() }))
		return reading
	})
	s.Server = httptest.NewServer(web.NewServer(web.Options{Console: a.console, Enter: enter, Metrics: m, Token: token}).Handler)
	f.t.Cleanup(s.Close)
	return s
}

func (s *site) get(t *testing.T, path string) (int, string) {
	t.Helper()
	answer, err := s.Client().Get(s.URL + path)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	if err != nil {
		t.Fatal(err)
	}
	return answer.StatusCode, string(body)
}

func TestOnlyHealthChecksNeedNoToken(t *testing.T) {
	s := newFleet(t, 1).serve("a-agent1")
	for _, path := range []string{"/", "/metrics", "/api/overview", "/api/shards/s0001", "/api/history/s0001", "/debug/pprof/heap"} {
		for query, want := range map[string]int{"": 401, "?token=": 401, "?token=the-viewers": 401, "?token=" + token: 200} {
			if code, body := s.get(t, path+query); code != want || strings.Contains(body, token) {
				t.Errorf("%s%s: got %d, want %d and no token", path, query, code, want)
			}
		}
	}
	for path, want := range map[string]int{"/healthz": 200, "/readyz": 200, "/primary/s0001/nobody": http.StatusNotFound} {
		if code, _ := s.get(t, path); code != want {
			t.Errorf("%s: got %d, want %d", path, code, want)
		}
	}
}

func TestMetricsShowAnOutageAndNameNoShard(t *testing.T) {
	f := newFleet(t, 12)
	f.stores[console.GlobalStore].SetCondition(store.Down)
	f.killPrimary("s0001")
	f.breakReplica("s0002-b1", &api.Fault{Name: "ack-off", Stuck: true, Wait: api.Wait_WAIT_BACKOFF}, acksOff)
	f.isolate("d", true)
	f.world.Run(25 * time.Second)
	f.breakReplica("s0006-b1", &api.Fault{Name: "ack-off", Wait: api.Wait_WAIT_BACKOFF}, acksOff)
	_, body := f.serve("b-agent1").get(t, "/metrics?token="+token)
	wantText(t, body, `cellmend_store_up{store="global"} 0`, `cellmend_store_up{store="b"} 1`, "cellmend_longest_outage_seconds 25", "cellmend_stuck_faults 1",
		`cellmend_oldest_fault_seconds{scope="replica",wait="backoff"} 25`, `cellmend_open_faults{fault="ack-off",scope="replica",wait="backoff"} 2`,
		`cellmend_cell_agents_answering{peer_cell="d"} 0`, `cellmend_cell_agents_answering{peer_cell="a"} 2`, "go_goroutines")
	if strings.Contains(body, "s000") {
		t.Errorf("a label names a shard or a replica:\n%s", body)
	}
}

func TestAMisconfiguredPrimaryIsAnOutageOnlyIfItTakesNoWrites(t *testing.T) {
	f := newFleet(t, 5)
	misconfigure := func(id string, change func(*api.Sighting)) {
		f.breakReplica(id, &api.Fault{Name: "primary-misconfigured", Scope: api.Scope_SCOPE_SHARD}, change)
		f.world.Run(20 * time.Second)
	}
	misconfigure("s0001-a1", acksOff)
	misconfigure("s0005-a1", func(s *api.Sighting) { s.Status.Settings.ReadOnly = true })
	_, body := f.serve("a-agent1").get(t, "/metrics?token="+token)
	wantText(t, body, "cellmend_longest_outage_seconds 20")
}

type browser struct {
	t   testing.TB
	ctx context.Context
}

func newBrowser(t testing.TB) browser {
	program, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program), chromedp.NoSandbox,
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	b := browser{t, ctx}
	b.do(chromedp.EmulateViewport(1440, 900))
	return b
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

// await waits until a JavaScript expression is true.
func (b browser) await(expression string) {
	b.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(5 * time.Millisecond) {
		if holds, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("Boolean("+expression+")")); holds {
			return
		}
		if time.Now().After(deadline) {
			page, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("[...document.querySelectorAll('header, #places, .bar, #side')].map(e => e.innerText).join()"))
			b.t.Fatalf("never true: %s (%v)\n%s", expression, err, page)
		}
	}
}

func (b browser) awaitText(id, words string) {
	b.t.Helper()
	b.await("document.getElementById('" + id + "').textContent.includes(`" + words + "`)")
}

func (b browser) screenshot(name string) {
	if *screenshots == "" {
		return
	}
	image, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
	if err == nil {
		err = os.WriteFile(filepath.Join(*screenshots, name), image, 0o644)
	}
	if err != nil {
		b.t.Fatal(err)
	}
}

const allTilesShown = `document.querySelectorAll('#map button').length === 3600`

func TestTheDashboardFollowsAnOutageAndWorksByKeyboard(t *testing.T) {
	b := newBrowser(t)
	f := newFleet(t, 3600)
	s := f.serve("a-agent1")
	b.do(chromedp.Navigate(s.URL + "/?token=" + token))
	b.await(allTilesShown)
	b.awaitText("legend", "3,600 healthy")
	b.await(`document.getElementById('map').scrollHeight <= document.getElementById('map').clientHeight && document.body.scrollHeight <= innerHeight`)

	const markup = `<img src=x onerror="document.title='run'">`
	s.Lock()
	f.stores[console.GlobalStore].SetCondition(store.Silent)
	f.killPrimary("s0002")
	f.breakReplica("s0005-b1", &api.Fault{Name: "ack-off", Wait: api.Wait_WAIT_HELD, WaitsFor: markup}, acksOff)
	_, err := f.hold("b-agent1", &api.HoldRequest{Scope: "s0005", Reason: markup})
	f.check(err)
	f.world.Do(f.agents["c-agent1"].process, func() {
		// The term is above 2^53, and would be rounded as a number.
		f.agents["c-agent1"].record(&api.Repair{Fault: "switchover", Scope: api.Scope_SCOPE_SHARD, Shard: "s0002", OldPrimary: "s0002-c1", Replica: "s0002-b1", Token: &api.Token{Term: 1<<60 + 7}})
	})
	f.world.Run(5 * time.Second)
	s.Unlock()
	b.awaitText("places", "Store down for")
	b.awaitText("side", "oncall as operator: "+markup)
	b.awaitText("side", "Waits for: "+markup)
	b.awaitText("side", "Waits for: the global store")
	b.await(`!document.querySelector('img') && !document.body.textContent.includes('[object') && document.querySelector('#side a[href="#s0005-b1"]')`)
	b.await(`[1, 4].map(i => document.querySelectorAll('#map button')[i].textContent).join() === '×,!'`)
	b.screenshot("faults.png")

	b.do(chromedp.KeyEvent(kb.Tab), chromedp.KeyEvent(kb.Tab), chromedp.KeyEvent(kb.ArrowRight))
	b.await(`document.activeElement.ariaLabel.startsWith('s0002: down')`)
	b.do(chromedp.KeyEvent(kb.Enter))
	for _, words := range []string{"Shard s0002 is down", "Restore a quorum of the global store", "268435456:7", "s0002-c1 → s0002-b1"} {
		b.awaitText("side", words)
	}
	b.await(`document.querySelectorAll('svg line.broken').length === 2`)
	b.screenshot("shard.png")
	b.do(chromedp.KeyEvent(kb.Escape))
	b.awaitText("side", "2 open faults")
	b.do(chromedp.KeyEvent("/S3600-d1"), chromedp.KeyEvent(kb.Enter))
	b.awaitText("side", "Shard s3600 is healthy")

	s.Close()
	b.awaitText("alarm", "STALE")
}

// BenchmarkDashboardOpens times a page load up to the map of 12,000 replicas.
func BenchmarkDashboardOpens(bench *testing.B) {
	b := newBrowser(bench)
	s := newFleet(bench, 3600).serve("a-agent1")
	for bench.Loop() {
		b.do(chromedp.Navigate(s.URL + "/?token=" + token))
		b.await(allTilesShown + " && document.getElementById('map').offsetHeight")
	}
}
