package daemon_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/cpu"
	"cellmend/internal/host/daemon"
	"cellmend/internal/replica"
	"cellmend/internal/sched"
)

// misbehave obeys the files that a test puts in a replica's directory. Each works once.
func misbehave(env *replica.Env) {
	told := func(name string) bool { return os.Remove(env.Launch.Dir+"/"+name) == nil }
	if told("linger") {
		go time.Sleep(time.Hour)
	}
	if told("lock-data") {
		must(0, syscall.Flock(must(syscall.Open(env.Launch.PromiseDir, syscall.O_RDONLY, 0)), syscall.LOCK_SH))
	}
	env.Serve(func(ctx context.Context) error {
		for sched.Rest(ctx, 5*time.Millisecond) {
			if told("panic") {
				_ = env.Real.Enter(func() { panic("bad request") })
			}
			if told("crash") {
				panic("bad input")
			}
		}
		return nil
	})
}

func (m *machine) tell(r *api.Registration, file string) {
	must(0, os.WriteFile(m.opts.Layout.Dir(r.GetMember().GetId())+"/"+file, nil, 0o600))
}

// neighbours starts a replica of each of so many shards.
func (m *machine) neighbours(count int) (all []*api.Registration) {
	for i := range count {
		all = append(all, m.placeIn(fmt.Sprintf("s%04d", i+1), fmt.Sprint("r", i+1), "simdb"))
		m.restart(all[i])
	}
	return all
}

func (m *machine) awaitEnd(r *api.Registration) {
	for m.pid(r) != 0 {
		time.Sleep(time.Millisecond)
	}
}

func TestANodeHasNoMoreThanItsShareAndNoTwoMembersOfAShard(t *testing.T) {
	m := newMachine(t, true)
	twin := m.placeIn("s0001", "twin", "simdb")
	m.restart(twin)
	rs := m.neighbours(5)
	sizes := map[int]int{m.pid(twin): 1}
	for _, r := range rs {
		sizes[m.pid(r)]++
	}
	if m.pid(twin) == m.pid(rs[0]) || len(sizes) != 2 || sizes[m.pid(twin)] != 3 {
		t.Errorf("the twins are in %d and %d, of %v", m.pid(twin), m.pid(rs[0]), sizes)
	}
}

func TestANewHostEndsOneReplicaOfAnEarlierHostsNode(t *testing.T) {
	m := newMachine(t, true)
	rs := m.neighbours(2)
	shared, boot := m.pid(rs[1]), m.process(rs[1]).GetPromise().GetBootId()
	m.stop()
	must(0, m.ask(rs[0], new(api.Status)))
	m.opts.Sharing = daemon.Sharing{}
	m.boot()
	time.Sleep(100 * time.Millisecond)
	m.restart(rs[0])
	status := new(api.Status)
	if m.pid(rs[0]) == shared || m.ask(rs[1], status) != nil || status.GetBootId() != boot {
		t.Errorf("r1 is in %d, and its neighbour in %d is %v", m.pid(rs[0]), shared, status)
	}
}

func TestUptimeIsThatOfTheRunAndNotOfItsNode(t *testing.T) {
	m := newMachine(t, true)
	rs := m.neighbours(2)
	time.Sleep(200 * time.Millisecond)
	began := time.Now()
	m.restart(rs[0])
	if uptime := time.Duration(m.process(rs[0]).GetUptimeMs()) * time.Millisecond; uptime > time.Since(began) {
		t.Errorf("it is %v, %v after its start", uptime, time.Since(began))
	}
}

func TestAGuardThatLeavesSomethingBehindEndsItsNodeAndThenRunsAlone(t *testing.T) {
	for _, fault := range []string{"linger", "lock-data"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			m := newMachine(t, true)
			rs := m.neighbours(3)
			m.tell(rs[0], fault)
			m.restart(rs[0])
			shared := m.pid(rs[0])
			m.restart(rs[0])
			if m.pid(rs[1]) != 0 || m.pid(rs[0]) == shared {
				t.Fatalf("its next run is in %d, and its neighbour is in %d", m.pid(rs[0]), m.pid(rs[1]))
			}
			m.restart(rs[1])
			m.restart(rs[2])
			if m.pid(rs[1]) != m.pid(rs[2]) || m.pid(rs[1]) == m.pid(rs[0]) {
				t.Errorf("they are now in %d, %d and %d", m.pid(rs[0]), m.pid(rs[1]), m.pid(rs[2]))
			}
		})
	}
}

func TestTheGuardThatCrashedANodeRunsAlone(t *testing.T) {
	m := newMachine(t, true)
	rs := m.neighbours(3)
	m.tell(rs[1], "crash")
	m.awaitEnd(rs[0])
	if own, other := m.process(rs[1]).GetExit(), m.process(rs[0]).GetExit(); !strings.Contains(own, "panic: bad input") || other != "r2 crashed its node" {
		t.Errorf("their exits are %q and %q", own, other)
	}
	for _, r := range rs {
		m.restart(r)
	}
	if m.pid(rs[0]) != m.pid(rs[2]) || m.pid(rs[0]) == m.pid(rs[1]) {
		t.Errorf("they are now in %d, %d and %d", m.pid(rs[0]), m.pid(rs[1]), m.pid(rs[2]))
	}
}

func TestAPanicWithTheTurnEndsOnlyItsOwnReplica(t *testing.T) {
	m := newMachine(t, true)
	rs := m.neighbours(2)
	shared := m.pid(rs[1])
	m.tell(rs[0], "panic")
	m.awaitEnd(rs[0])
	if exit := m.process(rs[0]).GetExit(); exit != "panic: bad request" {
		t.Errorf("its exit is %q", exit)
	}
	if m.restart(rs[0]); m.pid(rs[0]) == shared || m.pid(rs[1]) != shared || m.ask(rs[1], new(api.Status)) != nil {
		t.Errorf("they were in %d, and are now in %d and %d", shared, m.pid(rs[0]), m.pid(rs[1]))
	}
}

func TestReplicasWhoseNodeDiesTwiceWithNoCulpritAllRunAlone(t *testing.T) {
	m := newMachine(t, true)
	rs := m.neighbours(2)
	for _, together := range []bool{true, false} {
		m.kill(rs[0])
		m.restart(rs[0])
		if m.restart(rs[1]); (m.pid(rs[0]) == m.pid(rs[1])) != together {
			t.Fatalf("want together %v, and they are in %d and %d", together, m.pid(rs[0]), m.pid(rs[1]))
		}
	}
}

func TestAFrozenNodeTakesNoReplicaAndIsEndedWhole(t *testing.T) {
	m := newMachine(t, true)
	rs := m.neighbours(2)
	frozen, late := m.pid(rs[0]), m.placeIn("s0009", "late", "simdb")
	must(0, syscall.Kill(frozen, syscall.SIGSTOP))
	for cpu.State(frozen) != "T" { // A signal takes effect only when one of its threads next runs.
		time.Sleep(time.Millisecond)
	}
	m.restart(late)
	m.restart(rs[0])
	if m.pid(late) == frozen || m.pid(rs[0]) == frozen || m.pid(rs[1]) != 0 {
		t.Errorf("with %d frozen, they are in %d, %d and %d", frozen, m.pid(late), m.pid(rs[0]), m.pid(rs[1]))
	}
}

func TestAReplicaWhoseDirectoryVanishedLeavesItsNodeAtItsRetirement(t *testing.T) {
	m := newMachine(t, true)
	rs := m.neighbours(2)
	must(0, os.RemoveAll(m.opts.Layout.Dir("r1")))
	change := m.change(rs[0])
	change.Token.Term, change.Record = 1, &api.Record{Shard: "s0001", Term: 1}
	must(0, m.call(&api.RetireRequest{Change: change}, new(api.Empty)))
	must(0, must(replica.Listen(t.Context(), rs[0].GetMember().GetAddr())).Close())
	must(0, m.ask(rs[1], new(api.Status)))
}
