package leader

import (
	"time"

	"cellmend/internal/sched"
)

// termCheck is how far a primary has got with asking one follower whether its term still stands.
// A question does not travel with the log, so it waits for no batch and no disk.
type termCheck struct {
	// asked and agreed are the latest of the Leader's checks that it was sent, and that it said yes to.
	asked, agreed uint64
	asking        bool
}

// ConfirmTerm is that of engine.Gate.
func (l *Leader) ConfirmTerm(timeout time.Duration) error {
	// Followers that this replica can't connect to may still fetch from it. It turns to that at once if the last check went unanswered.
	hedge := min(timeout, hedgeAfter+l.Peers.RoundTrip())
	if l.agreed() < l.termChecks {
		hedge = 0
	}
	l.termChecks++
	number := l.termChecks
	for _, f := range l.eligible {
		if !f.termCheck.asking {
			f.termCheck.asking = true
			l.Sched.Go(func() { l.keepAsking(f) })
		}
	}
	agreed := func() bool { return !l.current() || l.agreed() >= number }
	inTime := sched.Until(l.Sched, &l.readable, hedge, agreed)
	if !inTime {
		round := l.nextRound()
		l.rouseSpares()
		inTime = sched.Until(l.Sched, &l.readable, timeout-hedge, func() bool { return agreed() || l.confirmedRound >= round })
	}
	return l.unconfirmed(inTime, timeout)
}

// agreed returns the latest check to which a write quorum has said yes.
func (l *Leader) agreed() uint64 {
	return l.quorumReached(func(f *follower) uint64 { return f.termCheck.agreed })
}

// keepAsking has one question under way at a time, which serves every check that began before it was sent.
func (l *Leader) keepAsking(f *follower) {
	c := &f.termCheck
	for l.current() && l.termChecks > max(c.asked, l.agreed()) {
		c.asked = l.termChecks
		if vote, err := l.Peers.Ask(l.Promise.Record(), f.member); err == nil && vote.GetProven() {
			c.agreed = c.asked
			l.readable.Broadcast()
		} else {
			l.Sched.Sleep(l.Timing.Retry(0))
		}
	}
	c.asking = false
}
