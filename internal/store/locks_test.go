package store_test

import (
	"fmt"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/store"
)

func TestCellLockExcludesAndRaisesSeqInOneTry(t *testing.T) {
	r := newRig(t)
	one, two := r.join("a1"), r.join("a2")
	first := one.mustLock("r", 1000)
	if first.Seq() <= 1000 || r.cells["a"].Counts().LockAttempts != 1 {
		t.Fatalf("seq %d after %d attempts", first.Seq(), r.cells["a"].Counts().LockAttempts)
	}
	_, err := two.lock("r", 0)
	r.wantError("a second lock", err, store.ErrLocked)
	one.release(first)
	if second := two.mustLock("r", 0); second.Seq() <= first.Seq() || first.Held() || second.Holder() == first.Holder() {
		t.Errorf("seq %d followed %d", second.Seq(), first.Seq())
	}
}

func TestCellLockTakesOneTryAfterATermChangeResetsSeq(t *testing.T) {
	r := newRig(t)
	one, two := r.join("a1"), r.join("a2")
	for _, a := range []*agent{one, two, two, one} {
		a.release(a.mustLock("r", 0))
		r.world.Run(time.Second)
	}
	if n := r.cells["a"].Counts().LockAttempts; n != 4 {
		t.Errorf("four locks took %d attempts", n)
	}
}

func TestStreamOfRepairsTakesOneRequestEach(t *testing.T) {
	r := newRig(t)
	a := r.join("a1")
	before := r.cells["a"].Counts().Writes
	a.do(func() {
		for i := range 200 {
			lock, err := a.Cell().Lock(fmt.Sprint("r", i/2), 0)
			if err != nil {
				t.Error(err)
				return
			}
			lock.Release()
			a.Cell().Log(&api.Repair{})
		}
	})
	r.world.Run(time.Second)
	if n := r.cells["a"].Counts().Writes - before; n > 210 {
		t.Errorf("200 repairs took %d writes", n)
	}
	other := r.join("a2")
	for i := range 100 {
		other.mustLock(fmt.Sprint("r", i), 0)
	}
}

func TestWaitingLocksShareRequests(t *testing.T) {
	r := newRig(t)
	a := r.join("a1")
	before := r.cells["a"].Counts().Requests
	a.do(func() {
		var n int
		sched.Each(a.process, make([]int, 480), func(int) {
			n++
			if _, err := a.Cell().Lock(fmt.Sprint("r", n), 0); err != nil {
				t.Error(err)
			}
		})
	})
	if n := r.cells["a"].Counts().Requests - before; n > 15 {
		t.Errorf("480 locks took %d requests", n)
	}
}

func TestFrozenAgentLosesItsLocksAndKnowsIt(t *testing.T) {
	r := newRig(t)
	one, two := r.join("a1"), r.join("a2")
	lock, reservation := one.mustLock("r", 0), one.reserve("s")
	r.world.Run(time.Minute)
	if !lock.Held() || !reservation.Held() {
		t.Fatal("a running agent lost its lease")
	}
	one.process.Pause()
	r.world.Run(4100 * time.Millisecond)
	if peers := two.Directory().Peers(); len(peers) != 1 || lock.Held() {
		t.Fatalf("peers %v, held %v", peers, lock.Held())
	}
	two.mustLock("r", 0)
	if r.world.Run(4 * time.Second); reservation.Held() {
		t.Fatal("it holds the global lock after 8.1 s")
	}
	two.change("s")
	one.process.Resume()
	_, err := one.commit("s", reservation)
	r.wantError("the frozen agent's commit", err, store.ErrLost)
	r.within(time.Second, "it joins again", func() bool { return len(two.Directory().Peers()) == 2 })
}

func TestLeavingFreesLocksAtOnce(t *testing.T) {
	r := newRig(t)
	one, two := r.join("a1"), r.join("a2")
	one.mustLock("r", 0)
	one.reserve("s")
	one.do(one.Leave)
	two.mustLock("r", 0)
	two.reserve("s")
}

func TestRequestOfUnknownOutcomeLeavesNoLockBehind(t *testing.T) {
	for seed := range uint64(30) {
		r := newBareRig(t, seed)
		r.operate(r.admin.Initialise)
		one, two := r.join("a1"), r.join("a2")
		for _, c := range []struct {
			store *store.Memory
			take  func() (store.Lock, error)
		}{
			{r.cells["a"], func() (store.Lock, error) { return one.Cell().Lock("r", 0) }},
			{r.global, func() (store.Lock, error) { return one.Global().Reserve(store.Claim{Shard: "s"}) }},
		} {
			c.store.SetLoss(1)
			one.process.Go(func() {
				if lock, err := c.take(); err == nil {
					lock.Release()
				}
			})
			// In half of the seeds the repeat is lost too, so the call fails under a live lease.
			r.world.Run(2 * time.Millisecond)
			for range seed % 2 {
				c.store.SetLoss(0)
				r.world.Run(1497 * time.Millisecond)
				c.store.SetLoss(1)
				r.world.Run(3 * time.Millisecond)
			}
			c.store.SetLoss(0)
			r.world.Run(10 * time.Second)
		}
		two.mustLock("r", 0)
		two.reserve("s")
	}
}

func TestClaims(t *testing.T) {
	r := newRig(t)
	one, two := r.join("a1"), r.join("b1")
	first := one.change("s")
	abandoned := one.reserve("s")
	for _, elective := range []bool{false, true} {
		_, err := two.claim(store.Claim{Shard: "s", Record: first, Elective: elective})
		r.wantError("a claim on a failover's lock", err, store.ErrLocked)
	}
	one.release(abandoned)

	slow, err := one.claim(store.Claim{Shard: "s", Record: first, Elective: true})
	if r.wantError("an elective claim", err, nil); slow.Term() <= abandoned.Term() || slow.Reopened() {
		t.Fatalf("term %d followed %d", slow.Term(), abandoned.Term())
	}
	_, err = two.claim(store.Claim{Shard: "s", Record: first, Elective: true})
	r.wantError("a second elective claim", err, store.ErrLocked)
	seized := two.reserve("s")
	_, err = one.commit("s", slow)
	r.wantError("the commit of a seized change", err, store.ErrLost)
	one.release(slow)
	second, err := two.commit("s", seized)
	r.wantError("the commit after the loser's release", err, nil)
	if _, err = two.commit("s", seized); err == nil || !seized.Held() {
		t.Error("a second record was accepted for one term, or the commit ended the holder's right to announce")
	}

	_, err = one.claim(store.Claim{Shard: "s", Record: first})
	r.wantError("a stale claim", err, store.ErrSuperseded)
	if !one.Directory().Record("s").EqualVT(second) {
		t.Error("the stale claimant did not learn the record")
	}
}

func TestUrgentClaimsOvertakeElectiveOnes(t *testing.T) {
	r := newRig(t)
	a := r.join("a1")
	var order []int
	for i := range 1001 {
		a.process.Go(func() {
			if _, err := a.Global().Reserve(store.Claim{Shard: shardName(i), Elective: i < 1000}); err == nil {
				order = append(order, i)
			}
		})
	}
	r.within(time.Second, "all are reserved", func() bool { return len(order) == 1001 })
	for place, i := range order {
		if i == 1000 && place > 100 {
			t.Errorf("the failover came in place %d", place)
		}
	}
}

func TestCommitWhoseAnswerIsLostIsSettled(t *testing.T) {
	for seed := range uint64(30) {
		r := newBareRig(t, seed)
		r.operate(r.admin.Initialise)
		a := r.join("a1")
		reservation := a.reserve("s")
		r.global.SetLoss(1)
		r.world.After(2*time.Millisecond, func() { r.global.SetLoss(0) })
		record, err := a.commit("s", reservation)
		r.wantError("the commit", err, nil)
		if stored := r.storedRecords(); len(stored) != 1 || !stored[0].EqualVT(record) {
			t.Fatalf("the store has %v", stored)
		}
	}
}

func TestOutageFailsFastAndTheStampedeTakesOneAttemptEach(t *testing.T) {
	for _, condition := range []store.Condition{store.Down, store.Silent, store.ReadOnly} {
		r := newRig(t)
		a := r.join("a1")
		a.do(func() { a.changeAll(0, 3000) })
		r.global.SetCondition(condition)
		r.within(3100*time.Millisecond, "the outage is noticed", func() bool { return !a.Global().Health().GetUp() })
		r.world.Run(20 * time.Minute)

		began := r.world.Elapsed()
		_, err := a.claim(store.Claim{Shard: "s"})
		r.wantError("a claim in the outage", err, store.ErrUnavailable)
		a.mustLock("r", 0)
		if took := r.world.Elapsed() - began; took > 5*time.Millisecond {
			t.Errorf("a refused claim and a cell lock took %v", took)
		}

		r.global.SetCondition(store.Up)
		r.within(250*time.Millisecond, "the return is noticed", a.up)
		before, failed := r.global.Counts(), 0
		a.do(func() { failed = a.changeAll(0, 3000) })
		after := r.global.Counts()
		if attempts, requests := after.LockAttempts-before.LockAttempts, after.Requests-before.Requests; failed > 0 || attempts != 3000 || requests > 200 {
			t.Errorf("%d failed, with %d attempts in %d requests", failed, attempts, requests)
		}
	}
}

func TestCommitOfAnotherTermIsRefused(t *testing.T) {
	r := newRig(t)
	a := r.join("a1")
	reservation := a.reserve("s")
	var err error
	a.do(func() { err = reservation.Commit(&api.Record{Shard: "s", Term: reservation.Term() + 1}) })
	if r.wantError("the commit", err, store.ErrLost); len(r.storedRecords()) > 0 {
		t.Error("the record was stored")
	}
}

func TestWriteLeftWithASlowMemberIsTriedAgainAndTheStoreStaysUp(t *testing.T) {
	for seed := range uint64(30) {
		r := newBareRig(t, seed)
		r.operate(r.admin.Initialise)
		one, two := r.join("a1"), r.join("a2")
		one.Directory().Subscribe(func(string) {
			if !one.up() {
				t.Error("a store counts as down")
			}
		})
		loseNext := func(m *store.Memory) {
			m.SetOvertaking(100 * time.Millisecond)
			m.SetLoss(1)
			r.world.After(2*time.Millisecond, func() { m.SetLoss(0) })
		}
		began := r.world.Elapsed()
		loseNext(r.cells["a"])
		lock := one.mustLock("r", 0)
		loseNext(r.global)
		reservation := one.reserve("s")
		loseNext(r.global)
		_, err := one.commit("s", reservation)
		r.wantError("the commit", err, nil)
		if took := r.world.Elapsed() - began; took < 300*time.Millisecond || took > 350*time.Millisecond {
			t.Errorf("three lost requests took %v", took)
		}
		one.release(lock)
		r.world.Run(10 * time.Second) // the first tries may arrive late
		two.mustLock("r", 0)
		two.reserve("s")
	}
}

func TestTermsChangeOnASlowStoreThatKeepsDroppingOut(t *testing.T) {
	for seed := range uint64(20) {
		r := newBareRig(t, seed)
		r.operate(r.admin.Initialise)
		a := r.join("a1")
		a.release(a.reserve("s")) // no replica knows of this term, so each first guess is wrong
		r.global.SetLatency(700 * time.Millisecond)
		var blip func()
		blip = func() {
			r.global.SetCondition([]store.Condition{store.Down, store.Silent}[seed%2])
			r.world.After(time.Second, func() { r.global.SetCondition(store.Up) })
			r.world.After(3500*time.Millisecond, blip)
		}
		blip()
		a.process.Go(func() {
			for a.changeNamed("s") != nil {
				a.process.Sleep(100 * time.Millisecond)
			}
		})
		r.within(10*time.Second, fmt.Sprint("a commit, with seed ", seed), func() bool { return a.Directory().Record("s") != nil })
	}
}

func TestRequestSentAgainDoesNotTakeAnEarlierCallsLockForItsOwn(t *testing.T) {
	r := newRig(t)
	a := r.join("a1")
	first := a.reserve("s")
	r.global.SetLoss(1)
	r.world.After(2*time.Millisecond, func() { r.global.SetLoss(0) })
	_, err := a.claim(store.Claim{Shard: "s"})
	r.wantError("a second claim to the same term", err, store.ErrLocked)
	r.world.Run(time.Second)
	_, err = a.commit("s", first)
	r.wantError("the first claim's commit", err, nil)
}

func TestLostRequestTakesNoLockAfterItsRepeatWasRefused(t *testing.T) {
	for seed := range uint64(30) {
		r := newBareRig(t, seed)
		r.operate(r.admin.Initialise)
		one, two := r.join("a1"), r.join("a2")
		held := two.mustLock("r", 0)
		r.cells["a"].SetLoss(1)
		r.world.After(2*time.Millisecond, func() { r.cells["a"].SetLoss(0) })
		_, err := one.lock("r", 1000)
		r.wantError("the repeat", err, store.ErrLocked)
		two.release(held)
		r.world.Run(10 * time.Second)
		two.mustLock("r", 0)
	}
}

func TestReplicasAreLockedOnASlowCellStoreThatKeepsElecting(t *testing.T) {
	for seed := range uint64(50) {
		r := newBareRig(t, seed)
		r.operate(r.admin.Initialise)
		r.join("a2")
		m := r.cells["a"]
		m.SetLatency(700 * time.Millisecond)
		var elect func()
		elect = func() {
			m.SetCondition(store.Silent)
			r.world.After(1300*time.Millisecond, func() { m.SetCondition(store.Up) })
			r.world.After(4*time.Second, elect)
		}
		elect()
		a, locks := r.start("a1"), 0
		a.process.Go(func() {
			for ; ; a.process.Sleep(100 * time.Millisecond) {
				if !a.Cell().Health().GetUp() {
					continue
				}
				if lock, err := a.Cell().Lock("r", 0); err == nil {
					if lock.Held() {
						locks++
					}
					lock.Release()
				}
			}
		})
		for range 10 {
			before := locks
			r.within(12*time.Second, fmt.Sprint("a lock, with seed ", seed), func() bool { return locks > before })
		}
	}
}

func TestOneLostRequestHoldsUpNoOtherClaim(t *testing.T) {
	for seed := range uint64(10) {
		r := newBareRig(t, seed)
		r.operate(r.admin.Initialise)
		a := r.join("a1")
		a.Directory().Subscribe(func(string) {
			if !a.up() {
				t.Errorf("with seed %d, the store counts as down", seed)
			}
		})
		r.global.SetLoss(1)
		r.world.After(2*time.Millisecond, func() { r.global.SetLoss(0) })
		a.reserve("s")
		r.world.Run(time.Second)
	}
}
