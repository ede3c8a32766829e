package readgate

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"cellmend/internal/sched"
)

const testLease = 945 * time.Millisecond

// followers answers each round with what the test sends it.
type followers struct {
	s        *sched.Real
	onLease  bool
	distance time.Duration
	answers  chan error
	// heartbeat is how often their fetches renew the lease, or zero.
	heartbeat               time.Duration
	rounds, renewals, drops atomic.Int64
	// Those that are gone fetch nothing. If they are only stalled, they still answer each round at once.
	gone, stalled atomic.Bool
}

func (f *followers) Lease() time.Duration    { return testLease }
func (f *followers) Distance() time.Duration { return f.distance }

func (f *followers) ReadsOnLease() bool { return f.onLease }

func (f *followers) ConfirmRead(timeout time.Duration) error {
	if f.renewals.Add(1); f.gone.Load() {
		f.s.Sleep(timeout)
		return errors.New("no answer")
	}
	return nil
}

func (f *followers) ConfirmTerm(time.Duration) (err error) {
	if f.rounds.Add(1); f.stalled.Load() {
		return nil
	}
	f.s.Outside(func() {
		select {
		case err = <-f.answers:
		case <-f.s.Done():
		}
	})
	return err
}

func (f *followers) AwaitLease(_ time.Time, timeout time.Duration) time.Time {
	if f.heartbeat == 0 || f.gone.Load() {
		return time.Time{}
	}
	f.s.Sleep(min(timeout, time.Until(time.Now().Truncate(f.heartbeat).Add(f.heartbeat))))
	return time.Now().Truncate(f.heartbeat).Add(testLease)
}

// leading runs a test on the gate of a serving primary, with a clock that moves only while everything waits.
func leading(t *testing.T, f *followers, test func(t *testing.T, g *Gate, endTerm func())) {
	synctest.Test(t, func(t *testing.T) {
		f.s, f.answers = sched.NewReal(), make(chan error)
		g := New(Options{Sched: f.s, Quorum: f, ServingChanged: func() {}, DropClients: func() { f.drops.Add(1) }})
		g.Observe(Log{Leading: true, End: 10, Commit: 5})
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { g.Run(ctx) })
		endTerm := func() { g.Observe(Log{}); cancel(); running.Wait() }
		defer f.s.Stop()
		defer endTerm()
		synctest.Wait()
		test(t, g, endTerm)
	})
}

func TestOneRoundServesTheRequestsBeforeItAndNoLaterOne(t *testing.T) {
	f := new(followers)
	leading(t, f, func(t *testing.T, g *Gate, _ func()) {
		var resumed atomic.Int64
		first, second := g.Ticket(), g.Ticket()
		g.Notify(first, Read, func() { resumed.Add(1) })
		synctest.Wait()
		late := g.Ticket()
		g.Notify(second, Commit, func() { resumed.Add(1) })
		g.Notify(late, Read, func() { resumed.Add(1) })
		f.answers <- nil
		if synctest.Wait(); resumed.Load() != 2 || !g.Clear(first, Read) || !g.Clear(second, Commit) || g.Clear(late, Read) {
			t.Errorf("the first round resumed %d, and served the late request: %v", resumed.Load(), g.Clear(late, Read))
		}
		f.answers <- nil
		if synctest.Wait(); resumed.Load() != 3 || !g.Clear(late, Read) || f.rounds.Load() != 2 {
			t.Errorf("%d rounds resumed %d", f.rounds.Load(), resumed.Load())
		}
	})
}

func TestAWaiterIsResumedUnconfirmedWhenItsRoundFailsOrTheTermEnds(t *testing.T) {
	f := new(followers)
	leading(t, f, func(t *testing.T, g *Gate, endTerm func()) {
		for _, mishap := range []func(){func() { f.answers <- errors.New("no") }, endTerm} {
			ticket, resumed := g.Ticket(), make(chan struct{})
			g.Notify(ticket, Read, func() { close(resumed) })
			mishap()
			if <-resumed; g.Clear(ticket, Read) {
				t.Error("it is clear")
			}
		}
	})
}

func TestOnlyTheCommitOfALaterEntryConfirmsARequest(t *testing.T) {
	f := new(followers)
	leading(t, f, func(t *testing.T, g *Gate, _ func()) {
		ticket := g.Ticket()
		for _, commit := range []uint64{10, 11} {
			if g.Observe(Log{Leading: true, End: 12, Commit: commit}); g.Clear(ticket, Commit) != (commit == 11) {
				t.Errorf("the log ended at 10, and at commit %d it is clear: %v", commit, commit != 11)
			}
		}
		if g.Want(ticket, Commit) || f.rounds.Load() > 0 {
			t.Error("a round was asked for all the same")
		}
	})
}

func TestReadsOnLeaseEndWithIt(t *testing.T) {
	f := &followers{onLease: true}
	leading(t, f, func(t *testing.T, g *Gate, _ func()) {
		if !g.Clear(g.Ticket(), Read) || g.Clear(g.Ticket(), Commit) {
			t.Error("the lease must serve a read, and no commit")
		}
		f.gone.Store(true)
		if time.Sleep(testLease); g.Clear(g.Ticket(), Read) || g.Clear(Ticket{}, Provisional) {
			t.Error("it answers after its lease")
		}
	})
}

func TestClientsOutlastFollowersThatFetchNothingUntilTheTermIsInDoubt(t *testing.T) {
	for stall := 2 * time.Second; stall < 15*time.Second; stall += 330 * time.Millisecond {
		f := new(followers)
		leading(t, f, func(t *testing.T, g *Gate, _ func()) {
			f.stalled.Store(true)
			f.gone.Store(true)
			if time.Sleep(stall); f.drops.Load() > 0 || g.Clear(Ticket{}, Provisional) {
				t.Fatalf("after %v with its term confirmed and no lease, it dropped its clients %d times, or answered them", stall, f.drops.Load())
			}
			f.stalled.Store(false)
			if time.Sleep(ConfirmTimeout - 2*RenewEvery); f.drops.Load() > 0 {
				t.Errorf("after a stall of %v, it dropped its clients early", stall)
			}
			if time.Sleep(3 * RenewEvery); f.drops.Load() != 1 {
				t.Errorf("after a stall of %v and a cut of %v, it had dropped its clients %d times", stall, ConfirmTimeout+RenewEvery, f.drops.Load())
			}
		})
	}
}

func TestHeartbeatsKeepAnIdlePrimarysLease(t *testing.T) {
	for _, requests := range []bool{false, true} {
		f := &followers{heartbeat: 600 * time.Millisecond}
		leading(t, f, func(t *testing.T, g *Gate, _ func()) {
			for range 1000 {
				if time.Sleep(10 * time.Millisecond); requests {
					g.Ticket()
				}
				if !g.Clear(Ticket{}, Provisional) {
					t.Fatal("its lease ran out")
				}
			}
			if asked := f.renewals.Load(); asked > 1 != requests {
				t.Errorf("with requests %v, it asked for %d leases", requests, asked)
			}
		})
	}
}

func TestRoundsOverlapOnlyIfTheFollowersAreFar(t *testing.T) {
	for distance, want := range map[time.Duration]int64{200 * time.Microsecond: 1, 60 * time.Millisecond: 8} {
		f := &followers{distance: distance}
		leading(t, f, func(t *testing.T, g *Gate, _ func()) {
			var tickets []Ticket
			for range 20 {
				tickets = append(tickets, g.Ticket())
				g.Want(tickets[len(tickets)-1], Read)
				synctest.Wait()
			}
			if f.rounds.Load() != want {
				t.Errorf("at %v, %d rounds are under way", distance, f.rounds.Load())
			}
			f.answers <- nil
			if synctest.Wait(); !g.Clear(tickets[0], Read) || g.Clear(tickets[1], Read) {
				t.Error("the first round did not serve just the request before it")
			}
			for range want {
				f.answers <- errors.New("no answer")
			}
			f.answers <- nil
			if synctest.Wait(); !g.Clear(tickets[len(tickets)-1], Read) {
				t.Error("no round followed those that failed")
			}
		})
	}
}
