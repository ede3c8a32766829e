package console_test

import (
	"context"
	"flag"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"cellmend/api"
	"cellmend/internal/console"
	"cellmend/internal/store"
)

var screenshots = flag.String("screenshots", "", "save the dashboard's screenshots in this directory")

type browser struct {
	t   testing.TB
	ctx context.Context
}

func newBrowser(t testing.TB) browser {
	program, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program), chromedp.NoSandbox, chromedp.IgnoreCertErrors,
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

	for range 8 { // two links, Find and four cells come before the map
		b.do(chromedp.KeyEvent(kb.Tab))
	}
	b.do(chromedp.KeyEvent(kb.ArrowRight))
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
	b.await(`document.querySelector('#alarm a').href === 'https://agent1.b:80/?token=` + token + `#s3600-d1'`)
	b.await(`document.querySelector('#alarm a:last-of-type').textContent === 'a-agent2' && document.querySelector('#alarm a').target === '_blank' && document.title.startsWith('STALE')`)
}

// change alters the fleet behind a site, and lets it settle.
func (s *site) change(f *fleet, alter func()) {
	s.Lock()
	defer s.Unlock()
	alter()
	f.world.Run(5 * time.Second)
}

func (b browser) run(script string) { b.t.Helper(); b.await("(" + script + ", true)") }

func (b browser) click(selector string) {
	b.t.Helper()
	b.run("document.querySelector(`" + selector + "`).click()")
}

// awaitRedraw waits until the page has been drawn from a later overview.
func (b browser) awaitRedraw(f *fleet, s *site) {
	b.t.Helper()
	b.run(`window.drawn = document.getElementById('source').textContent`)
	s.change(f, func() {})
	b.await(`window.drawn !== document.getElementById('source').textContent`)
}

// troubledFleet has faults under two holds, and a failover followed by many failures.
func troubledFleet(t *testing.T) *fleet {
	f := newFleet(t, 120)
	for _, hold := range []*api.HoldRequest{{Scope: "s0001", Reason: "a trace", ForMs: time.Hour.Milliseconds()}, {Scope: "c-host1", Reason: "a disk swap"}} {
		_, err := f.hold("a-agent1", hold)
		f.check(err)
	}
	held := func(id, scope string) {
		f.breakReplica(id, &api.Fault{Name: "ack-off", Wait: api.Wait_WAIT_HELD, WaitsFor: "the hold on " + scope}, acksOff)
	}
	held("s0001-b1", "s0001")
	for n := 2; n < 120; n += 4 {
		held(fmt.Sprintf("s%04d-c1", n), "c-host1")
	}
	a := f.agents["b-agent1"]
	f.world.Do(a.process, func() {
		a.record(&api.Repair{
			Fault: "switchover", Scope: api.Scope_SCOPE_SHARD, Shard: "s0001", OldPrimary: "s0001-c1", Replica: "s0001-a1", Token: &api.Token{Term: 1},
			Pause: api.Pause_PAUSE_TIMED, PausedMicros: 12_000,
		})
		for range 80 {
			a.process.Sleep(time.Millisecond)
			a.record(&api.Repair{Fault: "ack-off", Shard: "s0001", Replica: "s0001-b1", Error: "permission denied"})
		}
	})
	return f
}

func TestTheDashboardAnswersAnOnCallsQuestions(t *testing.T) {
	b, f := newBrowser(t), troubledFleet(t)
	s := f.serve("a-agent1")
	b.do(chromedp.Navigate(s.URL + "/?token=" + token))
	b.awaitText("side", "Waits for: the hold on s0001s0001-b1Waits for: the hold on c-host1s0002-c1")
	b.awaitText("side", "in 60 min")
	b.awaitText("outlook", "Failovers wait for 31 of 120 shards")
	b.click(".more")
	b.await(`document.querySelector('#side a[href="#s0118-c1"]')`)

	// A click is lost if its link is replaced between the press and the release.
	b.run(`window.pressed = document.querySelector('#side a'), getSelection().selectAllChildren(document.querySelector('.alike b'))`)
	b.awaitRedraw(f, s)
	b.await(`window.pressed.isConnected && String(getSelection()) === '31 × ack-off' && document.querySelector('#side a[href="#s0118-c1"]')`)
	b.screenshot("holds.png")

	b.click(`#side a[href="#s0001-b1"]`)
	for _, words := range []string{"`cellmend release s0001`", "AdviceIf someone changed it", "12 ms2.4 msswitchover: s0001-c1 → s0001-a1", "FAILED at least 50 times: permission denied"} {
		b.await(fmt.Sprintf("document.getElementById('side').textContent.includes(%q)", words))
	}
	b.screenshot("timeline.png")
	b.click(`nav a[href="#/history"]`)
	b.awaitText("side", "s000112 ms2.4 msswitchover")
	b.click("[data-older]")
	b.awaitText("side", "FAILED 80 times")

	b.do(chromedp.KeyEvent("/"), chromedp.KeyEvent("host"))
	b.awaitText("side", "Hosts (4)")
	b.do(chromedp.KeyEvent("/"), chromedp.KeyEvent("C-ho"), chromedp.KeyEvent(kb.Enter))
	b.awaitText("side", "Host c-host1")
	b.awaitText("side", "30 shards: it would need a failover, and there is a hold on c-host1")
	b.await(`document.getElementById('find').value === ''`)
	b.screenshot("loss.png")

	b.run(`location.hash = '#s0001%'`)
	b.awaitText("side", `no shard or replica is named "s0001%"`)
	b.awaitRedraw(f, s)
	b.await(`document.getElementById('alarm').textContent === ''`)

	b.do(chromedp.KeyEvent(kb.Escape))
	s.change(f, func() {
		f.faults, f.epoch, f.members["s2.b:1"] = nil, 1, store.ErrUnavailable
		f.stopAgents("d")
		f.stores[console.GlobalStore].Partition("b-agent2", true)
	})
	b.awaitText("side", "0 known faults, unknown in d")
	b.awaitText("side", "Exposed (120)")
	for _, words := range []string{"Store up, but not for b-agent2", "1 of 3 members down", "100 replicas, health unknown"} {
		b.awaitText("places", words)
	}
	b.screenshot("unknown.png")
}

func TestTheDashboardFindsAReplicaByPartOfItsNameAndShowsADeadHostOverHTTPS(t *testing.T) {
	b, f := newBrowser(t), newFleet(t, 8)
	replacement := &api.Member{Id: "s0002-a-7f3c", Cell: "a", Host: "a-host1"}
	f.outsiders = map[string][]*api.Member{"s0002": {replacement}}
	f.sightings[replacement.GetId()] = &api.Sighting{Shard: "s0002", Member: replacement, Status: f.sightings["s0002-c1"].GetStatus()}
	f.loseHost("c")
	for _, id := range []string{"s0001-c1", "s0002-c1"} {
		f.breakReplica(id, &api.Fault{Name: "host-gone", Wait: api.Wait_WAIT_REPLICAS, WaitsFor: "an answer from " + id}, dead)
	}
	s := f.serveWith("a-agent1", httptest.NewTLSServer)
	b.do(chromedp.Navigate(s.URL + "/?token=" + token))
	b.awaitText("side", "Waits for: an answer from its replica in cs0001-c1s0002-c1")

	for typed, shard := range map[string]string{"7F3": "s0002", "s0003-d": "s0003"} {
		b.do(chromedp.KeyEvent("/"), chromedp.KeyEvent(typed), chromedp.KeyEvent(kb.Enter))
		b.awaitText("side", "Shard "+shard+" is")
	}
	b.run(`location.hash = '#c-host1'`)
	for _, words := range []string{"Host c-host1, in cell c, is down", "2 faults2 × host-gone", "s0001-c1followernodegraded"} {
		b.awaitText("side", words)
	}
	b.screenshot("dead-host.png")
}

func TestTheDashboardShowsWhatNobodySeesAsUnknownAndAHiddenTabNamesAnOutage(t *testing.T) {
	b, f := newBrowser(t), newFleet(t, 8)
	s := f.serve("a-agent1")
	s.change(f, func() { f.stopAgents("d") })
	b.do(chromedp.Navigate(s.URL + "/?token=" + token + "#d-host1"))
	b.awaitText("side", "Faults unknown")
	b.awaitText("side", "s0002-d1followerunknown")

	b.do(chromedp.KeyEvent(kb.Escape))
	b.awaitText("side", "0 known faults")
	b.do(chromedp.KeyEvent("/"), chromedp.KeyEvent("host"))
	b.awaitText("side", "Hosts (4)")
	b.click(`nav a[href="#"]`)
	b.awaitText("side", "0 known faults")

	s.change(f, func() {
		f.gateways = []*api.GatewayLine{{Name: "g1", Reach: api.Reach_REACH_UP}, {Name: "g2", Reach: api.Reach_REACH_DOWN}}
	})
	b.awaitText("places", "Gateways1 of 2 up× Down: g2")

	b.run(`Object.defineProperty(document, 'hidden', {value: true})`)
	s.change(f, func() {
		for _, agent := range f.config.Agents() {
			f.stores[console.GlobalStore].Partition(agent.GetName(), true)
		}
	})
	b.await(`document.title.includes('global store down, store of d unknown, 1 gateway down')`)
}

func TestTheDashboardShowsTheAgentsVerdictsOnReplicasWithNamesWhole(t *testing.T) {
	b, f := newBrowser(t), newFleet(t, 2)
	f.breakReplica(f.addOutsider(), nil, dead)
	f.breakReplica("s0001-b1", nil, at(119))
	f.killPrimary("s0001")
	b.do(chromedp.EmulateViewport(390, 750), chromedp.Navigate(f.serve("b-agent1").URL+"/?token="+token+"#s0001"))
	for _, row := range []string{"s0001-b1b-host1follower1unknown", "s0001-c1c-host1follower179+", "s0001-d1d-host1replaced"} {
		b.awaitText("side", row)
	}
	b.await(`[...document.querySelectorAll('#side td')].every(td => td.offsetHeight < 30) && document.documentElement.scrollWidth <= innerWidth`)
	b.run(`location.hash = '#d-host1'`)
	b.awaitText("side", "1 replica, and 1 replaced")
	b.do(chromedp.KeyEvent("/"), chromedp.KeyEvent("1"))
	b.awaitText("side", "Replicas (7)")
	b.do(chromedp.KeyEvent("/"), chromedp.KeyEvent("002"), chromedp.KeyEvent(kb.Enter))
	b.awaitText("side", "Shard s0002 is")
}

func TestTheDashboardShowsTheBusiestFirst(t *testing.T) {
	b, f := newBrowser(t), newFleet(t, 12)
	for id, rate := range map[string]*api.WriteRate{
		"s0001-a1": {PerSecond: 290}, "s0002-b1": {PerSecond: 2900}, "s0003-c1": {}, "s0004-d1": {PerSecond: 3 << 20, Bytes: true},
	} {
		f.sightings[id].WriteRate = rate
	}
	machine := func(host string, state api.MachineState, idle uint32) []*api.Machine {
		return []*api.Machine{{Host: host, State: state, Load: &api.MachineLoad{IdlePercent: idle, DiskPressurePercent: 4}}}
	}
	f.machines = map[string][]*api.Machine{"a": machine("a-host1", api.MachineState_MACHINE_WELL, 80), "b": machine("b-host1", api.MachineState_MACHINE_FULL, 3)}
	b.do(chromedp.Navigate(f.serve("c-agent1").URL + "/?token=" + token))
	for _, words := range []string{
		"s0002s0002-b12,900 writes/ss0001s0001-a1290 writes/s", "s0004s0004-d13 MiB/s of log", "The rate of 8 shards is unknown", "b-host197%4%fulla-host120%4%well",
	} {
		b.awaitText("side", words)
	}
	b.await(`[0, 1, 2].map(i => document.querySelectorAll('#map button')[i].style.getPropertyValue('--load')).join() === '10%,100%,0%'`)
	b.screenshot("load.png")
	b.run(`location.hash = '#s0002'`)
	b.awaitText("side", "It takes 2,900 writes/s")
	b.run(`location.hash = '#b-host1'`)
	b.awaitText("side", "b-host197%")
}

func TestTheDashboardsHistorySaysWhatWasDoneAndFitsAPhone(t *testing.T) {
	b, f := newBrowser(t), newFleet(t, 2)
	f.noteOtherShardRepairs()
	f.note("a-agent1", openFailover())
	late := timedAt(openFailover(), 28*time.Second)
	late.Steps = []*api.Step{{Name: "wait for the global store", Micros: 27e6}, {Name: "fence", Micros: 1e6}}
	f.note("a-agent1", late)
	f.note("a-agent1", &api.Repair{Fault: "host-gone", Shard: "s0001", Replica: "s0001-b1", Remedy: "rebuild on another host", Detail: "s0001-b-7f3c on b-host2 takes its place"})
	_, err := f.hold("a-agent1", &api.HoldRequest{Scope: "s0002", Reason: "a disk swap"})
	f.check(err)
	f.stores[console.GlobalStore].SetCondition(store.Silent)
	f.world.Run(10 * time.Second)
	b.do(chromedp.EmulateViewport(390, 750), chromedp.Navigate(f.serve("a-agent1").URL+"/?token="+token+"#/history"))
	for _, words := range []string{
		"s0001end unknown", "28 s2.4 msprimary-dead: s0001-b1 → s0001-a1wait for the global store 27 s", "member-hung s0001-c1: restart the hung member",
		"host-gone s0001-b1: rebuild on another hosts0001-b-7f3c on b-host2 takes its place", "s0002: a disk swap",
	} {
		b.awaitText("side", words)
	}
	b.awaitText("places", "replica repairs go on")
	b.await(`document.getElementById('side').textContent.split('→').length === 4`)
	b.await(`[...document.querySelectorAll('#side .table')].every(table => table.scrollWidth <= table.clientWidth)`)
	b.await(`[...document.querySelectorAll('#side :is(time, .whole, a)')].every(words => words.getClientRects().length === 1)`)
	b.screenshot("phone-history.png")
}

// loseHost registers a cell's host, and lets its lease run out.
func (f *fleet) loseHost(cell string, replicas ...*api.Registration) {
	process := f.world.NewProcess()
	f.world.Do(process, func() {
		store.NewRegistrar(store.RegistrarOptions{Sched: process, Fleet: f.config.Fleet, Host: &api.Host{Name: cell + "-host1", Cell: cell}, Replicas: replicas, KV: f.stores[cell].Client(process, "host")})
	})
	f.world.Run(2 * time.Second)
	process.Stop()
	f.world.Run(20 * time.Second)
}

func TestOnAPhoneTheOpenedShardAndTheAlarmAreOnScreen(t *testing.T) {
	b, f := newBrowser(t), troubledFleet(t)
	s := f.serve("a-agent1")
	onScreen := func(selector string) {
		t.Helper()
		b.await(fmt.Sprintf(`(box => box.top >= 0 && box.height > 0 && box.bottom <= innerHeight)(document.querySelector('%s').getBoundingClientRect())`, selector))
		b.await(`document.documentElement.scrollWidth <= innerWidth`)
	}
	b.do(chromedp.EmulateViewport(390, 750), chromedp.Navigate(s.URL+"/?token="+token))
	b.awaitText("side", "31 open faults")
	b.awaitText("counts", "31 degraded")
	onScreen("#counts")
	b.screenshot("phone.png")
	b.run(`document.querySelector('#map button').scrollIntoView()`)
	b.click("#map button")
	b.awaitText("side", "Shard s0001 is degraded")
	onScreen("#side h2")
	b.screenshot("phone-shard.png")
	s.Close()
	b.awaitText("alarm", "STALE")
	onScreen("#alarm")
	b.screenshot("phone-alarm.png")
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
