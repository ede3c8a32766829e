package store_test

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/store"
	"cellmend/internal/timing"
)

// joinAwaiting starts an agent whose holds wait for the agents named.
func (r *rig) joinAwaiting(name string, awaits ...string) *agent {
	a := &agent{r: r, process: r.world.NewProcess()}
	a.do(func() {
		a.Session = store.Join(store.Options{
			Sched: a.process, Fleet: fleet, Agent: &api.Agent{Name: name, Cell: name[:1], Awaits: awaits},
			Global: r.global.Client(a.process, name), Cells: r.clients(a.process, name),
		})
	})
	r.world.Run(3 * time.Second)
	return a
}

func (a *agent) stands(aboveSeq uint64) (stands bool) {
	a.do(func() { stands = a.Cell().Stands("r", aboveSeq) })
	return stands
}

// stand returns the lock, and whether it came with no request.
func (a *agent) stand(aboveSeq uint64) (lock store.ReplicaLock, atOnce bool) {
	a.r.t.Helper()
	var err error
	start := a.r.world.Now()
	a.do(func() { lock, err = a.Cell().Stand("r", aboveSeq) })
	a.r.wantError("standing", err, nil)
	return lock, a.r.world.Now().Equal(start)
}

func TestStandingSeqsRiseAndServeOneRepairEach(t *testing.T) {
	a := newRig(t).joinAwaiting("a1", "a1")
	var last uint64
	for range 3 {
		lock, atOnce := a.stand(0)
		if !atOnce || lock.Seq() <= last || !lock.Held() {
			t.Fatalf("seq %d followed %d; at once: %t", lock.Seq(), last, atOnce)
		}
		_, err := a.lock("r", 0)
		a.r.wantError("a second repair of the replica", err, store.ErrLocked)
		if a.release(lock); lock.Held() {
			t.Fatal("it is held after its release")
		}
		last = lock.Seq()
	}
	a.mustLock("r", 0)
	if a.stands(0) {
		t.Error("it stands beside its own lock on the replica")
	}
}

func TestALockOfTheReplicaOutranksEveryStandingLockUntilTheNext(t *testing.T) {
	r := newRig(t)
	one, two := r.joinAwaiting("a1", "a1", "a2"), r.joinAwaiting("a2", "a1", "a2")
	for _, pair := range [][2]*agent{{one, two}, {two, one}} {
		first, second := pair[0], pair[1]
		old, _ := first.stand(0)
		seized := second.mustSeize("r") // the replica has yet to hear of the old token
		first.release(old)
		second.release(seized)
		r.world.Run(time.Second)
		next, atOnce := first.stand(seized.Seq())
		if seized.Seq() <= old.Seq() || next.Seq() <= seized.Seq() || atOnce {
			t.Errorf("the seqs were %d, %d and %d; the last at once: %t", old.Seq(), seized.Seq(), next.Seq(), atOnce)
		}
		first.release(next)
		if r.world.Run(time.Second); !first.stands(next.Seq()) {
			t.Error("it took no higher block")
		}
	}
}

func TestAnAgentThatInheritsAShareOutranksItsOldHolder(t *testing.T) {
	r := newRig(t)
	heir, old := r.joinAwaiting("a1", "a1", "a2"), r.joinAwaiting("a2", "a1", "a2")
	old.stands(50_000_000)
	r.world.Run(time.Second)
	late, _ := old.stand(0)
	old.process.Pause()
	r.world.Run(2 * timing.Default().Store().AgentLease())
	if lock, atOnce := heir.stand(0); !atOnce || lock.Seq() <= late.Seq() {
		t.Errorf("seq %d followed %d; at once: %t", lock.Seq(), late.Seq(), atOnce)
	}
}

func TestAStandingLockOutlastsAnElectionButNotItsLease(t *testing.T) {
	r := newRig(t)
	a := r.joinAwaiting("a1", "a1")
	r.cells["a"].SetCondition(store.Silent)
	r.world.Run(2 * time.Second)
	lock, atOnce := a.stand(0)
	if !atOnce || !lock.Held() {
		t.Fatal("it waited for the store")
	}
	if r.world.Run(timing.Default().Store().AgentLease() - 2*time.Second); lock.Held() {
		t.Error("it is held past its lease")
	}
	if a.release(lock); a.stands(0) {
		t.Error("it stands past its lease")
	}
	r.cells["a"].SetCondition(store.Up)
	if r.world.Run(5 * time.Second); !a.stands(0) {
		t.Error("it does not stand again")
	}
}

func TestNoAgentStandsWhileAnotherWouldNotWaitForIt(t *testing.T) {
	r := newRig(t)
	a := r.joinAwaiting("a1", "a1", "b1")
	if a.stands(0) {
		t.Error("it stands with an agent unheard of")
	}
	for _, awaits := range [][]string{nil, {"a1", "b1"}, {"b1"}} {
		b := r.joinAwaiting("b1", awaits...)
		if r.world.Run(5 * time.Second); a.stands(0) != (len(awaits) == 2) {
			t.Errorf("beside an agent that awaits %v, it stands: %t", awaits, a.stands(0))
		}
		b.process.Stop()
	}
}
