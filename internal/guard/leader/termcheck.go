package leader

import (
	"time"

	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

// A check asks only the followers that were quickest when all were last asked, as they are every raceEvery.
// The others are asked too once the answers are askRestAfter late.
const raceEvery, askRestAfter = time.Second, 5 * time.Millisecond

// termCheck is how far a primary has got with asking one follower whether its term still stands.
// A question does not travel with the log, so it waits for no batch and no disk.
type termCheck struct {
	// These are the latest of the Leader's checks that it is to be sent, that it was sent, and that it said yes to.
	wanted, asked, agreed uint64
	// asking counts the questions under way.
	asking int
	// quick says that its yes was needed when all were last asked.
	quick bool
}

// ConfirmTerm is that of engine.Gate.
func (l *Leader) ConfirmTerm(timeout time.Duration) error {
	// Followers that this replica can't connect to may still fetch from it. It turns to that at once if the last check went unanswered.
	hedge := min(timeout, hedgeAfter+l.Peers.RoundTrip())
	if l.agreed() < l.hedged {
		hedge = 0
	}
	l.termChecks++
	number := l.termChecks
	agreed := func() bool { return !l.current() || l.agreed() >= number }
	var waited time.Duration
	if l.Sched.Now().Sub(l.raced) < raceEvery {
		waited = min(hedge, askRestAfter+l.Peers.RoundTrip())
		l.ask()
		if sched.Until(l.Sched, &l.readable, waited, agreed) {
			return l.unconfirmed(true, timeout)
		}
	}
	l.race, l.raced = l.termChecks, l.Sched.Now()
	l.ask()
	inTime := sched.Until(l.Sched, &l.readable, hedge-waited, agreed)
	if !inTime {
		l.hedged = max(l.hedged, number)
		round := l.nextRound()
		l.rouseSpares()
		inTime = sched.Until(l.Sched, &l.readable, timeout-hedge, func() bool { return agreed() || l.confirmedRound >= round })
	}
	return l.unconfirmed(inTime, timeout)
}

// ask sends the latest check to the quick followers, or to all while they race.
func (l *Leader) ask() {
	racing := l.agreed() < l.race
	for _, f := range l.eligible {
		c := &f.termCheck
		if !racing && !c.quick {
			continue
		}
		if c.wanted = l.termChecks; c.asking < timing.Overlapping(l.Distance()) {
			c.asking++
			l.Sched.Go(func() { l.keepAsking(f) })
		}
	}
}

// agreed returns the latest check to which a write quorum has said yes.
func (l *Leader) agreed() uint64 {
	return l.quorumReached(func(f *follower) uint64 { return f.termCheck.agreed })
}

// keepAsking asks one question after another. Each serves every check that began before it was sent.
func (l *Leader) keepAsking(f *follower) {
	c := &f.termCheck
	for l.current() && c.wanted > max(c.asked, l.agreed()) {
		number := l.termChecks
		c.asked = number
		if vote, err := l.Peers.Ask(l.Promise.Record(), f.member); err != nil || !vote.GetProven() {
			c.quick = false
			l.Sched.Sleep(l.Timing.Retry(0))
			continue
		}
		if c.agreed < l.race && number >= l.race {
			c.quick = l.agreed() < l.race
		}
		c.agreed = max(c.agreed, number)
		l.readable.Broadcast()
	}
	c.asking--
}
