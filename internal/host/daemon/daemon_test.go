package daemon_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/engine"
	"cellmend/internal/guard/promise"
	"cellmend/internal/host"
	"cellmend/internal/host/daemon"
	"cellmend/internal/loopback"
	"cellmend/internal/node"
	"cellmend/internal/pki"
	"cellmend/internal/plan"
	"cellmend/internal/replica"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/simdb"
	"cellmend/internal/trail"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
)

// TestMain makes the test program a replica when a host starts it.
func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == "--launch" {
		fmt.Println(runReplica(context.Background(), must(replica.ReadLaunch(os.Args[2]))))
		os.Exit(1)
	}
	if len(os.Args) == 3 && os.Args[1] == "--"+node.Flag {
		noHooks := func(context.Context, replica.Launch) (replica.Hooks, error) { return replica.Hooks{}, nil }
		ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
		fmt.Println(node.Serve(ctx, node.Options{Path: node.Path(os.Args[2]), Engine: openEngine, Hooks: noHooks}))
		os.Exit(0)
	}
	if len(os.Args) == 5 && os.Args[1] == "--stand-in" {
		standIn(os.Args[2], must(replica.ReadLaunch(os.Args[4])))
	}
	os.Exit(m.Run())
}

func runReplica(ctx context.Context, launch replica.Launch) error {
	return replica.Run(ctx, launch, openEngine, replica.Hooks{})
}

func openEngine(env *replica.Env, gate engine.Gate) (engine.Engine, error) {
	if file, err := env.Data.Open(env.Launch.Dir + "/load"); err == nil {
		// It reads for as long as the file has anything, and from then on only keeps busy.
		for n := 1; ; env.Sched.Sleep(time.Millisecond) {
			if n > 0 {
				n, _ = file.ReadAt(make([]byte, 1), 0)
			}
		}
	}
	misbehave(env)
	return simdb.Open(env.Sched, env.Data, env.Launch.DataDir, gate, simdb.Options{})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// machine is a real host whose cell's store is down.
type machine struct {
	*testing.T
	opts   daemon.Options
	dialer *mtls.Dialer
	stop   func()
	seq    uint64
}

func newMachine(t *testing.T, packed bool) *machine {
	dir := t.TempDir()
	network := must(loopback.Claim())
	t.Cleanup(func() { _ = network.Close() })
	addr := network.Machine(1)
	cfg := plan.Arrange("f", []plan.CellMachines{{Name: "a", Machines: []string{addr}}})
	cfg.Engines = map[string]config.Engine{"simdb": {Command: []string{must(os.Executable())}}, "broken": {Command: []string{"false"}}}
	cfg.Engines["lister"] = config.Engine{Command: []string{"sh", "-c", `test -e "$(dirname "$1")/lock" && echo it has a lock file`}}
	for _, build := range []string{"0.3", "0.4"} {
		cfg.Engines["stand-in-"+build[2:]] = config.Engine{Command: []string{must(os.Executable()), "--stand-in", build}}
	}
	if err := plan.Init(cfg, filepath.Join(dir, "cellmend.yaml")); err != nil {
		t.Fatal(err)
	}
	cfg = must(config.Load(filepath.Join(dir, "cellmend.yaml")))
	m := &machine{T: t, dialer: mtls.NewDialer(must(pki.Load(cfg.Certs, "f", "a-agent1")), mtls.Options{}), opts: daemon.Options{
		Config: cfg, Name: "a-host1", Layout: host.Layout{Data: dir + "/data", Witness: dir + "/run"}, Log: slog.New(slog.DiscardHandler),
	}}
	if packed {
		m.opts.Sharing.Guards = 3
	}
	m.boot()
	t.Cleanup(func() {
		m.stop()
		m.dialer.Close()
		must(daemon.StopReplicas(m.opts.Layout))
	})
	return m
}

func (m *machine) boot() {
	ctx, cancel := context.WithCancel(context.Background())
	started, ended := make(chan struct{}), make(chan error, 1)
	m.opts.Started = func(host.Runner, *sched.Real) { close(started) }
	go func() { ended <- daemon.Run(ctx, m.opts) }()
	m.stop = func() { cancel(); must(0, <-ended) }
	select {
	case <-started:
	case err := <-ended:
		m.Fatal(err)
	}
}

func (m *machine) pid(r *api.Registration) int {
	return must(replica.Pid(m.opts.Layout.Dir(r.GetMember().GetId())))
}

func (m *machine) kill(r *api.Registration) {
	if pid := m.pid(r); pid != 0 {
		_ = syscall.Kill(pid, syscall.SIGKILL)
	}
	for m.pid(r) != 0 {
		time.Sleep(time.Millisecond)
	}
}

// call rides through a connection to an earlier run of the host.
func (m *machine) call(request, answer transport.Message) error {
	to := transport.Endpoint{Name: "a-host1", Addr: m.opts.Config.Hosts()[0].GetAddr()}
	err := m.dialer.Call(to, request, answer, time.Minute)
	if errors.Is(err, transport.ErrSilent) {
		err = m.dialer.Call(to, request, answer, time.Minute)
	}
	return err
}

func (m *machine) place(id, engine string) *api.Registration { return m.placeIn("s0001", id, engine) }

func (m *machine) placeIn(shard, id, engine string) *api.Registration {
	r := new(api.Registration)
	return must(r, m.call(&api.PlaceRequest{Fleet: "f", Replica: &api.Registration{Shard: shard, Member: &api.Member{Id: id}, Engine: engine}}, r))
}

func identity(r *api.Registration) *api.Identity {
	return shard.Identity("f", r.GetShard(), r.GetMember())
}

func (m *machine) process(r *api.Registration) *api.Process {
	process := new(api.Process)
	return must(process, m.call(&api.ProcessRequest{Target: identity(r)}, process))
}

func (m *machine) change(r *api.Registration) *api.Change {
	m.seq++
	return &api.Change{Target: identity(r), Token: &api.Token{Seq: m.seq, Holder: "me"}, BootId: m.process(r).GetPromise().GetBootId()}
}

func (m *machine) ask(r *api.Registration, status *api.Status) error {
	to := transport.Replica(r.GetMember())
	return m.dialer.Call(to, &api.StatusRequest{Target: identity(r)}, status, time.Minute)
}

// restart returns the boot id of the new run, which has the host's token.
func (m *machine) restart(r *api.Registration) uint64 {
	m.Helper()
	must(0, m.call(&api.StartRequest{Change: m.change(r), Kill: true}, new(api.Process)))
	status := new(api.Status)
	for m.ask(r, status) != nil {
		if time.Sleep(5 * time.Millisecond); !m.process(r).GetRunning() {
			m.Fatalf("it exited: %s", must(os.ReadFile(m.opts.Layout.LogFile(r.GetMember().GetId()))))
		}
	}
	if status.GetToken().GetSeq() != m.seq {
		m.Errorf("started with token %v, want seq %d", status.GetToken(), m.seq)
	}
	return status.GetBootId()
}

// An agent restarts a silent replica only once it has run for a while.
func TestAReplicasUptimeGrowsAfterTheClockHasSteppedBack(t *testing.T) {
	m := newMachine(t, false)
	r, ahead := m.place("r1", "simdb"), time.Now().Add(time.Hour)
	began := time.Now()
	m.restart(r)
	must(0, os.Chtimes(filepath.Join(m.opts.Layout.Dir("r1"), "lock"), ahead, ahead))
	const least = 50 * time.Millisecond
	time.Sleep(least)
	if uptime := time.Duration(m.process(r).GetUptimeMs()) * time.Millisecond; uptime < least || uptime > time.Since(began)+time.Second {
		t.Errorf("after %v its uptime is %v", time.Since(began), uptime)
	}
}

func TestReplicasOutliveTheirHostAndAreFoundAgain(t *testing.T) {
	m := newMachine(t, false)
	r := m.place("r1", "simdb")
	first := m.restart(r)
	m.stop()
	must(0, m.ask(r, new(api.Status)))
	m.boot()
	if p := m.process(r); !p.GetRunning() || p.GetPromise().GetBootId() != first {
		t.Fatalf("after the host's restart: %v", p)
	}
	must(0, syscall.Kill(m.pid(r), syscall.SIGSTOP))
	if m.restart(r) == first {
		t.Error("the frozen run was not replaced")
	}
	m.kill(r)
	if err := m.ask(r, new(api.Status)); !errors.Is(err, transport.ErrDown) || m.process(r).GetRunning() {
		t.Errorf("after a kill: %v, %v", err, m.process(r))
	}
	must(0, daemon.Spawn(m.opts.Config, m.opts.Layout, "r1"))
	if !m.process(r).GetRunning() {
		t.Error("a run that the host did not start is not seen")
	}
	if n := must(daemon.StopReplicas(m.opts.Layout)); n != 1 || m.process(r).GetRunning() {
		t.Errorf("stopped %d, and it is %v", n, m.process(r))
	}
	if traces := must(trail.NewReader(m.opts.Layout.Data).Next()); len(traces) != 3 {
		t.Errorf("the host's trail is %v", traces)
	}
}

func TestAProgramThatExitsIsReported(t *testing.T) {
	m := newMachine(t, false)
	err := m.call(&api.StartRequest{Change: m.change(m.place("r1", "broken"))}, new(api.Process))
	if err == nil || !strings.Contains(err.Error(), "exit status 1") {
		t.Errorf("got %v", err)
	}
}

// With no lock file, each question about a replica reads the command line of every process, which takes the processor from the one that is starting.
func TestAReplicaHasALockFileBeforeItsProgramRuns(t *testing.T) {
	m := newMachine(t, false)
	r := m.place("s0001-a1", "lister")
	if err := m.call(&api.StartRequest{Change: m.change(r)}, new(api.Process)); err == nil || !strings.Contains(err.Error(), "it has a lock file") {
		t.Errorf("the start ended with %v", err)
	}
}

func TestAReplicasExitIsToldInItsOwnWords(t *testing.T) {
	for _, packed := range []bool{false, true} {
		m := newMachine(t, packed)
		r := m.place("r1", "simdb")
		must(0, os.Remove(m.opts.Config.PasswordFile))
		_ = m.call(&api.StartRequest{Change: m.change(r)}, new(api.Process)) // it may be seen to run for a moment
		exit := ""
		for start := time.Now(); time.Since(start) < 10*time.Second; time.Sleep(5 * time.Millisecond) {
			if exit = m.process(r).GetExit(); strings.Contains(exit, m.opts.Config.PasswordFile) && (packed || strings.HasPrefix(exit, "exit status 1: ")) {
				exit = "told"
				break
			}
		}
		if exit != "told" {
			t.Errorf("packed %v: %q", packed, exit)
		}
	}
}

func TestProgressRisesOnlyWhileAReplicaLoadsItsData(t *testing.T) {
	for _, packed := range []bool{false, true} {
		m := newMachine(t, packed)
		r, load := m.place("r1", "simdb"), m.opts.Layout.Dir("r1")+"/load"
		must(0, os.WriteFile(load, []byte("data"), 0o600))
		must(0, m.call(&api.StartRequest{Change: m.change(r)}, new(api.Process)))
		var seen uint64
		for rises, start := 0, time.Now(); rises < 2; time.Sleep(10 * time.Millisecond) {
			if now := m.process(r).GetProgress(); now > seen {
				rises, seen = rises+1, now
			} else if time.Since(start) > 10*time.Second {
				t.Fatalf("packed %v: it stands at %d", packed, seen)
			}
		}
		must(0, os.Truncate(load, 0))
		time.Sleep(250 * time.Millisecond)
		seen = m.process(r).GetProgress()
		if time.Sleep(450 * time.Millisecond); m.process(r).GetProgress() != seen {
			t.Errorf("packed %v: it rose from %d with nothing read", packed, seen)
		}
	}
}

func TestAReplicaStartedByHandRefusesToRunWithoutItsPromise(t *testing.T) {
	m := newMachine(t, false)
	r, layout := m.place("r1", "simdb"), m.opts.Layout
	m.restart(r)
	m.kill(r)
	for _, path := range []string{layout.PromiseDir("r1"), layout.DataDir("r1"), layout.WitnessPath("r1")} {
		must(0, os.RemoveAll(path))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if err := runReplica(ctx, must(replica.ReadLaunch(layout.LaunchFile("r1")))); !errors.Is(err, promise.ErrTokenLost) {
		t.Errorf("got %v", err)
	}
}

func TestAReplicaWhoseDirectoryVanishedIsEndedByItsRetirement(t *testing.T) {
	m := newMachine(t, false)
	r := m.place("r1", "simdb")
	m.restart(r)
	must(0, syscall.Kill(m.pid(r), syscall.SIGSTOP))
	must(0, os.RemoveAll(m.opts.Layout.Dir("r1")))
	if p := m.process(r); !p.GetRunning() || p.GetLost() == "" {
		t.Errorf("got %v", p)
	}
	change := m.change(r)
	change.Token.Term, change.Record = 1, &api.Record{Shard: "s0001", Term: 1}
	must(0, m.call(&api.RetireRequest{Change: change}, new(api.Empty)))
	must(0, must(replica.Listen(t.Context(), r.GetMember().GetAddr())).Close())
}

func TestAPortIsNotGivenIfItIsInUseOrHasServedAnotherShard(t *testing.T) {
	m := newMachine(t, false)
	r := m.place("r1", "simdb")
	m.restart(r)
	must(0, m.call(&api.RetireRequest{Change: m.change(r)}, new(api.Empty)))
	m.stop()
	m.boot()
	other := new(api.Registration)
	must(0, m.call(&api.PlaceRequest{Fleet: "f", Replica: &api.Registration{Shard: "s0002", Member: &api.Member{Id: "t1"}, Engine: "simdb"}}, other))
	defer must(replica.Listen(t.Context(), r.GetMember().GetDbAddr())).Close()
	for _, next := range []*api.Registration{other, m.place("r2", "simdb")} {
		if next.GetMember().GetDbAddr() == r.GetMember().GetDbAddr() {
			t.Errorf("got %v", next)
		}
	}
}

func TestANodesReplicasComeAndGoOneByOne(t *testing.T) {
	m := newMachine(t, true)
	r1, r2 := m.place("r1", "simdb"), m.placeIn("s0002", "r2", "simdb")
	other, last := m.restart(r2), m.restart(r1)
	files := func() (open int) {
		for _, fd := range must(filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", m.pid(r2)))) {
			if path, _ := os.Readlink(fd); strings.Contains(path, "/r1") {
				open++
			}
		}
		return open
	}
	if files() == 0 || m.restart(r1) == last {
		t.Error("r1 has no files open, or was not restarted")
	}
	must(0, m.call(&api.RetireRequest{Change: m.change(r1)}, new(api.Empty)))
	if err := m.ask(r1, new(api.Status)); !errors.Is(err, transport.ErrDown) || files() > 0 {
		t.Errorf("retired: %v, with %d files open", err, files())
	}
	if status := new(api.Status); m.ask(r2, status) != nil || status.GetBootId() != other {
		t.Errorf("r2 is %v", status)
	}
}

func TestAWitnessOutlivesItsHostButNotItsMachine(t *testing.T) {
	m := newMachine(t, true)
	m.restart(m.place("r1", "simdb"))
	for _, rebooted := range []bool{false, true} {
		m.stop()
		if rebooted {
			must(0, os.WriteFile(m.opts.Layout.Witness+"/.machine-boot", []byte("an earlier boot"), 0o600))
		}
		m.boot()
		if _, err := os.Stat(m.opts.Layout.WitnessPath("r1")); (err != nil) != rebooted {
			t.Errorf("rebooted %v: %v", rebooted, err)
		}
	}
}
