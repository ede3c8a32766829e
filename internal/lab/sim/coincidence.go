package sim

import "time"

// A coincidence is the chain of faults that one rule exists for. Each needs a
// shard of one shape and five or six faults in order, which independent choices
// never line up, so only its timing is left to chance.

// coincidence starts a run with one, and returns when it is over.
func (g *generator) coincidence() time.Duration {
	at := bootstrapped + g.between(100*time.Millisecond, time.Second)
	g.Shape = Shape{K: 1, Agents: 1, Latency: oneOf(g.Rand, 0, g.between(time.Millisecond, 5*time.Millisecond))}
	return at + oneOf(g.Rand, g.forgettingInTurn, g.joiningUnheard, g.sourceGoingBack)(at)
}

func (g *generator) exactly(events ...Event) { g.Events = append(g.Events, events...) }

// forgettingInTurn has both fenced members forget a new term, one after the
// other, while an observer beside the old primary is asking them.
func (g *generator) forgettingInTurn(at time.Duration) time.Duration {
	const fencedFollower, observer = 1, 2
	g.Shape.Cohort, g.Shape.Observers = "abc", "a"
	first, second := g.between(50*time.Millisecond, 200*time.Millisecond), g.between(200*time.Millisecond, 700*time.Millisecond)
	g.exactly(
		Event{At: at, Action: DeafenCell, Target: Primary, For: g.long()},
		Event{At: at + time.Millisecond, Action: Failover, Target: Follower},
		Event{At: at, Aim: Committed, Lag: first, Action: KillAgent, Target: Follower, Pick: fencedFollower, For: g.between(20*time.Millisecond, 100*time.Millisecond)},
		Event{At: at, Aim: Committed, Lag: first, Action: OldMachine, Target: Follower, Pick: fencedFollower},
		Event{At: at, Aim: Committed, Lag: first + g.between(2*time.Millisecond, 20*time.Millisecond), Action: Misconfigure, Target: Follower, Pick: observer, Variant: noSource},
		Event{At: at, Aim: AskedLate, Action: Delay, For: second + g.between(10*time.Millisecond, 200*time.Millisecond)},
		Event{At: at, Aim: AskedLate, Lag: second, Action: KillAgent, Target: Primary, For: g.long()},
		Event{At: at, Aim: AskedLate, Lag: second, Action: OldMachine, Target: Primary},
	)
	return time.Second
}

// joiningUnheard adds a member while the old primary's cell hears nothing, and
// has the only old member that was fenced forget it.
func (g *generator) joiningUnheard(at time.Duration) time.Duration {
	const neighbour, otherFenced, observer = 1, 2, 3
	g.Shape.Cohort, g.Shape.Observers = "aab", "c"
	lag := g.between(time.Millisecond, 200*time.Millisecond)
	// Either of the two that were fenced may be promoted.
	fenced := oneOf(g.Rand, Primary, Follower)
	g.exactly(
		Event{At: at, Action: ChangeCohort, Pick: observer},
		Event{At: at, Aim: Reserved, Action: DeafenCell, Target: Primary, For: g.long()},
		Event{At: at, Aim: FenceSent, Action: Drop},
		Event{At: at, Aim: FenceSent, Skip: 1, Action: Drop},
		Event{At: at, Aim: Committed, Lag: lag, Action: KillAgent, Target: fenced, Pick: otherFenced, For: g.long()},
		Event{At: at, Aim: Committed, Lag: lag, Action: OldMachine, Target: fenced, Pick: otherFenced},
		Event{At: at, Aim: Committed, Lag: lag + g.between(2*time.Millisecond, 100*time.Millisecond), Action: Misconfigure, Target: Follower, Pick: neighbour, Variant: noSource},
	)
	return time.Second
}

// sourceGoingBack leaves a follower too far behind, and rolls back the source of
// its reseed while the request is on its way.
func (g *generator) sourceGoingBack(at time.Duration) time.Duration {
	g.Shape.Cohort = "abc"
	behind := g.between(8*time.Second, 12*time.Second)
	g.exactly(
		Event{At: at, Action: Switchover}, // disks are imaged at each term change
		Event{At: at + time.Second, Action: Isolate, Target: Follower, Variant: 8, For: behind},
		Event{At: at + behind, Aim: Copying, Action: Delay, For: g.between(20*time.Millisecond, 900*time.Millisecond)},
		Event{At: at + behind, Aim: Copying, Action: KillAgent, Target: Follower, Pick: 1, For: g.between(20*time.Millisecond, 2*time.Second)},
		Event{At: at + behind, Aim: Copying, Action: OldDisk, Target: Involved},
	)
	return behind + 2*time.Second
}
