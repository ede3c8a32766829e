package inject

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/replica"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

const target = "s0001-a1"

// bench is one process under the lab's control.
type bench struct {
	*testing.T
	control  Control
	injector *Injector
	turns    *sched.Real
}

func newBench(t *testing.T) *bench {
	dir, err := os.MkdirTemp("", "inject") // a socket's path must be short
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	t.Setenv(Env, dir)
	b := &bench{T: t, control: Control(dir), turns: sched.NewReal()}
	t.Cleanup(b.turns.Stop)
	b.injector, err = Open(target)
	must(t, err)
	return b
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// rule replaces the rules, and returns the outcome of rule 1 if that ends it.
func (b *bench) rule(rules ...Rule) Outcome {
	b.Helper()
	must(b.T, b.control.SetRules(target, rules))
	reply, err := b.control.Send(target, Order{Verb: Reload, Target: target, Rule: 1})
	must(b.T, err)
	return reply.Outcome
}

func (b *bench) do(f func() error) (err error) {
	stopped := b.turns.Enter(func() { err = f() })
	return errors.Join(stopped, err)
}

// blocked starts f, and checks that it has not returned a little later.
func (b *bench) blocked(f func() error) <-chan error {
	b.Helper()
	done := make(chan error, 1)
	go func() { done <- b.do(f) }()
	select {
	case err := <-done:
		b.Fatalf("the call was not blocked, and returned %v", err)
	case <-time.After(50 * time.Millisecond):
	}
	return done
}

func TestOutsideALabNothingIsWrapped(t *testing.T) {
	t.Setenv(Env, "")
	injector, err := Open(target)
	must(t, err)
	turns := sched.NewReal()
	files := disk.NewOS(turns)
	hooks, err := Hooks(t.Context(), replica.Launch{})
	must(t, err)
	if injector.Scheduler(turns) != sched.Scheduler(turns) || injector.Disk(turns, files) != files || hooks.Net != nil {
		t.Fatal("a process outside a lab has wrappers")
	}
}

func TestPowerLossKeepsOnlyWhatWasSynced(t *testing.T) {
	b, dir := newBench(t), t.TempDir()
	files := b.injector.Disk(b.turns, disk.NewOS(b.turns))
	path := func(name string) string { return filepath.Join(dir, name) }
	write := func(f disk.File, text string, offset int64) error {
		_, err := f.WriteAt([]byte(text), offset)
		return err
	}
	var log disk.File
	must(t, b.do(func() (err error) {
		log, err = files.Create(path("log"))
		must(t, errors.Join(err, write(log, "synced....", 0), log.Sync(), files.SyncDir(dir)))
		must(t, errors.Join(write(log, "over", 6), write(log, "OVER and beyond", 6)))
		next, err := files.Create(path("next"))
		must(t, errors.Join(err, write(next, "head", 0), next.Sync(), write(next, "tail", 4), files.Rename(path("next"), path("moved"))))
		unlisted, err := files.Create(path("unlisted"))
		return errors.Join(err, write(unlisted, "x", 0), unlisted.Sync())
	}))
	must(t, b.control.DropUnsynced(target, os.Getpid()+1))
	if _, err := os.Stat(path("unlisted")); err != nil {
		t.Fatalf("the note of one run was taken for another's: %v", err)
	}
	must(t, b.control.DropUnsynced(target, os.Getpid()))

	for name, want := range map[string]string{"log": "synced....", "moved": "head"} {
		if got, err := os.ReadFile(path(name)); string(got) != want {
			t.Errorf("%s holds %q (%v), want %q", name, got, err, want)
		}
	}
	if _, err := os.Stat(path("unlisted")); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a file whose directory was never synced survived: %v", err)
	}
}

// An agent restarts a replica within milliseconds of a power cut, which may be before the lab has undone anything.
func TestARunThatWaitsToStartLeavesTheLastRunsWritesToBeUndone(t *testing.T) {
	b, path := newBench(t), filepath.Join(t.TempDir(), "unlisted")
	must(t, b.do(func() error { _, err := b.injector.Disk(b.turns, disk.NewOS(b.turns)).Create(path); return err }))
	must(t, b.control.SetRules(target, []Rule{{ID: 1, Effect: DeferStart}}))
	waited, giveUp := context.WithCancel(t.Context())
	giveUp()
	if _, err := Hooks(waited, replica.Launch{Identity: &api.Identity{Replica: target}}); !errors.Is(err, context.Canceled) {
		t.Fatalf("the next run did not wait: %v", err)
	}
	must(t, b.control.DropUnsynced(target, os.Getpid()))
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a file whose directory was never synced survived: %v", err)
	}
}

func TestADiskStallsAndFillsUntilTheRuleEnds(t *testing.T) {
	b := newBench(t)
	var file disk.File
	must(t, b.do(func() (err error) {
		file, err = b.injector.Disk(b.turns, disk.NewOS(b.turns)).Create(filepath.Join(t.TempDir(), "log"))
		return err
	}))
	write := func() error { _, err := file.WriteAt([]byte("x"), 0); return err }
	b.rule(Rule{ID: 1, Effect: DiskFull})
	if err := b.do(write); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("a write to a full disk returned %v", err)
	}
	for _, rule := range []Rule{{ID: 2, Effect: DiskStall}, {ID: 3, Effect: DiskSlow, Delay: time.Hour}} {
		b.rule(rule)
		done := b.blocked(file.Sync)
		b.rule()
		must(t, errors.Join(<-done, b.do(write)))
	}
}

func TestRulesOutlastARestart(t *testing.T) {
	b := newBench(t)
	b.rule(Rule{ID: 1, Effect: ClockStep, Delay: -24 * time.Hour})
	restarted, err := Open(target)
	must(t, err)
	clock := restarted.Scheduler(b.turns)
	if behind := clock.Now().Sub(clock.Wall()); behind < 23*time.Hour {
		t.Fatalf("the wall clock is %v behind the monotonic one", behind)
	}
	b.rule(Rule{ID: 2, Effect: FailStart})
	if _, err := Open(target); err == nil {
		t.Fatal("a process that is kept down started")
	}
}

// recorder is a network whose one server refuses everything.
type recorder struct {
	mu    sync.Mutex
	calls int
}

func (r *recorder) Call(transport.Endpoint, transport.Message, transport.Message, time.Duration) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.calls++
	return api.Refuse(api.Code_CODE_STALE_TOKEN, "stale")
}

func TestTheNetworkRules(t *testing.T) {
	here := Scope{Names: []string{"here"}}
	for name, test := range map[string]struct {
		rule Rule
		// silent is what the caller hears. during and after count the calls that arrived.
		silent        bool
		during, after int
	}{
		"late":                {Rule{Effect: Late, To: here}, true, 0, 1},
		"repeated":            {Rule{Effect: Repeat, To: here}, false, 1, 2},
		"another method":      {Rule{Effect: Late, To: here, Method: "SyncRequest"}, false, 1, 1},
		"another destination": {Rule{Effect: Late, To: Scope{Names: here.Names, Except: true}}, false, 1, 1},
		"request lost":        {Rule{Effect: DropRequest, To: here, Percent: 100}, true, 0, 0},
		"answer lost":         {Rule{Effect: DropAnswer, To: here, Percent: 100}, true, 1, 1},
		"answer too slow":     {Rule{Effect: DelayAnswer, To: here, Delay: time.Hour}, true, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			b, server := newBench(t), new(recorder)
			test.rule.ID = 1
			b.rule(test.rule)
			request := &api.MendRequest{Change: &api.Change{Token: &api.Token{Term: 7, Seq: 2}}}
			err := b.do(func() error {
				return b.injector.Network(b.turns, server).Call(transport.Endpoint{Name: "here"}, request, new(api.Status), 10*time.Millisecond)
			})
			if errors.Is(err, transport.ErrSilent) != test.silent || server.calls != test.during {
				t.Fatalf("the caller heard %v, and %d calls arrived", err, server.calls)
			}
			outcome := b.rule()
			if server.calls != test.after || len(outcome.Deliveries) != test.after-test.during {
				t.Fatalf("%d calls arrived in the end, with the outcome %+v", server.calls, outcome)
			}
			for _, d := range outcome.Deliveries {
				if d.Term != 7 || d.Refusal != api.Code_CODE_STALE_TOKEN.String() {
					t.Errorf("the delivery is %+v", d)
				}
			}
		})
	}
}

func TestAHoldCatchesOnlyItsCount(t *testing.T) {
	b, server := newBench(t), new(recorder)
	b.rule(Rule{ID: 1, Effect: Hold, To: Scope{Except: true}, Count: 1})
	call := func() error {
		return b.injector.Network(b.turns, server).Call(transport.Endpoint{Name: "any"}, new(api.SyncRequest), new(api.Status), time.Millisecond)
	}
	held := b.blocked(call)
	for caught := 0; caught == 0; {
		reply, err := b.control.Send(target, Order{Verb: Report, Target: target, Rule: 1})
		must(t, err)
		caught = reply.Outcome.Caught
	}
	if err := b.do(call); !api.Refused(err, api.Code_CODE_STALE_TOKEN) {
		t.Fatalf("the second call returned %v", err)
	}
	if outcome := b.rule(); outcome.Caught != 1 || !api.Refused(<-held, api.Code_CODE_STALE_TOKEN) {
		t.Fatalf("the outcome is %+v, or the held call was not sent", outcome)
	}
}

func TestAnUnknownOrderIsRefused(t *testing.T) {
	b := newBench(t)
	for _, verb := range []Verb{"run", Freeze, Crash} {
		if _, err := b.control.Send(target, Order{Verb: verb, Target: target}); err == nil {
			t.Errorf("a plain process obeyed %q", verb)
		}
	}
}

func BenchmarkIdleCall(b *testing.B) {
	turns := sched.NewReal()
	net, request, answer := new(Injector).Network(turns, idle{}), new(api.StatusRequest), new(api.Status)
	for b.Loop() {
		_ = net.Call(transport.Endpoint{}, request, answer, time.Second)
	}
}

type idle struct{}

func (idle) Call(transport.Endpoint, transport.Message, transport.Message, time.Duration) error {
	return nil
}

// cutMidAppend cuts the power once an append has reached the file, and before its caller is told.
type cutMidAppend struct {
	disk.FS
	cut func()
}

type cutLog struct {
	disk.Log
	cut func()
}

func (c cutMidAppend) OpenLog(path string) (disk.Log, error) {
	log, err := c.FS.OpenLog(path)
	return cutLog{log, c.cut}, err
}

func (l cutLog) Append(p []byte, offset int64, reserve int, done func(error)) {
	l.Log.Append(p, offset, reserve, func(err error) {
		if string(p) == "lost" {
			l.cut()
			return
		}
		done(err)
	})
}

func TestALogMeetsTheRulesAndLosesTheAppendThatAPowerLossInterrupts(t *testing.T) {
	b, path := newBench(t), filepath.Join(t.TempDir(), "log")
	must(t, os.WriteFile(path, nil, 0o600))
	cut := make(chan struct{})
	files := b.injector.Disk(b.turns, cutMidAppend{disk.NewOS(b.turns), func() { close(cut) }})
	var log disk.Log
	must(t, b.do(func() (err error) { log, err = files.OpenLog(path); return err }))
	appending := func(text string, offset int64) func() error {
		return func() (err error) {
			var ended sched.Signal
			log.Append([]byte(text), offset, 100, func(outcome error) { err = outcome; ended.Broadcast() })
			b.turns.Wait(&ended, sched.Forever)
			return err
		}
	}
	must(t, errors.Join(b.do(appending("one ", 0)), b.do(appending("two ", 4))))
	b.rule(Rule{ID: 1, Effect: DiskFull})
	if err := b.do(appending("full", 8)); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("an append to a full disk returned %v", err)
	}
	b.rule(Rule{ID: 2, Effect: DiskStall})
	stalled := b.blocked(appending("three ", 8))
	b.rule()
	must(t, errors.Join(<-stalled, b.do(appending("four ", 14))))

	b.blocked(appending("lost", 19))
	<-cut
	must(t, b.control.DropUnsynced(target, os.Getpid()))
	if got, err := os.ReadFile(path); strings.TrimRight(string(got), "\x00") != "one two three four " {
		t.Errorf("the log holds %.40q, with %v", got, err)
	}
}
