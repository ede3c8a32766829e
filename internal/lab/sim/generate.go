package sim

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"cellmend/api"
)

// bootstrapped is a time by which an undisturbed shard serves.
const bootstrapped = 400 * time.Millisecond

type generator struct {
	*rand.Rand
	Scenario
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// passingFaults makes a seed's shape and its storm. Random timing seldom lands between two
// steps of a term change, so most faults come in episodes: a cause for one,
// and more faults aimed at its steps.
func passingFaults(seed uint64) Scenario {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0x5ce9a810))}
	g.Seed, g.Shape, g.GlobalLast = seed, g.shape(), g.IntN(4) == 0
	at, episodes := bootstrapped+20*(g.Shape.Latency+g.Shape.SyncTime), 1+g.IntN(3)
	switch g.IntN(20) {
	case 0, 1:
		g.aimed(0, 1+g.IntN(3))
	case 2:
		at, episodes = g.coincidence(), episodes-1
	}
	if g.Shape.OtherShards > 0 && g.IntN(2) == 0 {
		g.crowding(at)
	}
	for range episodes {
		oneOf(g.Rand, g.termChange, g.termChange, g.termChange, g.cellRepair, g.forgetting, g.restoring, g.splitting, g.crashing, g.outvoted, g.restraining, g.waiving)(at)
		at += g.between(10*time.Millisecond, 5*time.Second)
	}
	for _, e := range g.Events {
		at = max(at, e.At)
	}
	g.Storm = at + g.between(time.Second, 5*time.Second).Round(time.Millisecond)
	for range g.IntN(5) {
		g.add(Event{At: bootstrapped + time.Duration(g.Int64N(int64(g.Storm-bootstrapped))), Action: g.anyFault()})
	}
	g.Shape.Spares = slices.ContainsFunc(g.Events, func(e Event) bool { return e.Action == Replace || e.Action == DestroyHost })
	slices.SortStableFunc(g.Events, byTime)
	return g.Scenario
}

func byTime(a, b Event) int { return cmp.Compare(a.At, b.At) }

func (g *generator) shape() Shape {
	for {
		s := Shape{K: oneOf[uint32](g.Rand, 1, 1, 2), Agents: oneOf(g.Rand, 1, 1, 2)}
		s.Durability = oneOf(g.Rand, api.Durability_DURABILITY_CROSS_CELL, api.Durability_DURABILITY_CROSS_CELL, api.Durability_DURABILITY_ANY)
		cells := "abcd"[:oneOf(g.Rand, 1, 2, 2, 3, 3, 3, 3, 4, 4)]
		spread := g.IntN(3) > 0
		for i := range oneOf(g.Rand, 2, 3, 3, 3, 3, 3, 4, 4, 4, 5, 5, 6, 7) {
			if !spread {
				i = g.IntN(len(cells))
			}
			s.Cohort += string(cells[i%len(cells)])
		}
		for range oneOf(g.Rand, 0, 0, 0, 1, 1, 2) {
			s.Observers += string(cells[g.IntN(len(cells))])
		}
		// Slow disks and links widen the windows between a replica's own steps.
		s.Latency = oneOf(g.Rand, 0, 0, g.between(time.Millisecond, 100*time.Millisecond))
		s.SyncTime = oneOf(g.Rand, 0, 0, g.between(time.Millisecond, 50*time.Millisecond))
		s.RequestEvery = oneOf(g.Rand, 0, 0, 0, g.between(5*time.Millisecond, 60*time.Millisecond))
		// An agent packs its requests only once two are in flight.
		if len(s.Cohort) <= 4 && g.IntN(10) == 0 {
			s.OtherShards = 3
		}
		if workable(s.Cohort, s.K, s.Durability) {
			return s
		}
	}
}

// workable reports whether some member of a cohort could have a write quorum.
func workable(cells string, k uint32, durability api.Durability) bool {
	if durability == api.Durability_DURABILITY_CROSS_REGION {
		cells = spannedRegion(cells)
	}
	return strings.ContainsFunc(cells, func(cell rune) bool {
		ineligible := strings.Count(cells, string(cell))
		if durability == api.Durability_DURABILITY_ANY {
			ineligible = 1
		}
		return len(cells)-ineligible >= int(k)
	})
}

// between is as likely to fall in each order of magnitude.
func (g *generator) between(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), g.Float64())).Round(time.Millisecond)
}

// long outlasts a lease and the silence timeout.
func (g *generator) long() time.Duration { return g.between(2*time.Second, 9*time.Second) }

// add fills in whatever the event leaves open.
func (g *generator) add(e Event) {
	e.At, e.Pick, e.Variant = e.At.Round(time.Millisecond), g.IntN(12), cmp.Or(e.Variant, g.IntN(12))
	if e.Aim != "" && g.IntN(3) == 0 {
		e.Lag = time.Duration(g.Int64N(int64(time.Millisecond + 4*g.Shape.SyncTime + g.Shape.Latency))).Round(10 * time.Microsecond)
	}
	e.Target = cmp.Or(e.Target, oneOf(g.Rand, Primary, Follower, Follower))
	e.For = cmp.Or(e.For, oneOf(g.Rand, g.between(time.Millisecond, 2*time.Second), g.long()))
	g.Events = append(g.Events, e)
}

func (g *generator) anyFault() Action {
	return oneOf(g.Rand,
		Kill, Kill, Restart, Pause, Pause, Misconfigure, Misconfigure, Misconfigure, PowerOff, Reboot, Reboot, RebootAll,
		EmptyDisk, SwapDisk, OldDisk, OldMachine, OldMachine, CorruptDisk, StallDisk, FillDisk, KillHost, PauseHost,
		KillAgent, KillAgent, PauseAgent, PauseAgent, PauseAgent, CutAgent, StepClock,
		Isolate, Isolate, CutLink, CutCell, CutCell, DeafenCell, BadNetwork, BadNetwork, LateWrite,
		GlobalOutage, GlobalOutage, GlobalRestore, GlobalEmpty, CellOutage, CellRestore, Failover, Hold, Drain, ChangeMode)
}

func (g *generator) cause(at time.Duration) {
	action := oneOf(g.Rand,
		Kill, Kill, Restart, Pause, Isolate, Isolate, CutCell, CutCell, PowerOff, Reboot, EmptyDisk, OldMachine, StallDisk, FillDisk, Misconfigure,
		Switchover, Switchover, Switchover, Failover, Failover, ChangePolicy, ChangeCohort, Replace, DestroyHost, Drain)
	g.add(Event{At: at, Action: action, Target: Primary, For: g.long()})
}

func (g *generator) step() Moment {
	return oneOf(g.Rand, Reserved, FenceSent, Fenced, Fenced, SyncSent, Copying, RecheckSent, Rechecked, Committed, AnnounceSent)
}

// aimed adds faults at the steps of the next term change.
func (g *generator) aimed(at time.Duration, count int) {
	for range count {
		g.aim(at, g.step())
	}
}

func (g *generator) aim(at time.Duration, moment Moment) {
	action := oneOf(g.Rand, g.anyFault(), g.anyFault(), g.anyFault(), oneOf(g.Rand, Delay, Repeat, Drop))
	target := oneOf(g.Rand, Involved, Involved, Involved, Primary, Follower)
	g.add(Event{At: at, Aim: moment, Skip: oneOf(g.Rand, 0, 0, 0, 1, 1, 2), Action: action, Target: target})
}

func (g *generator) termChange(at time.Duration) {
	if g.IntN(3) == 0 {
		// A follower that lags gives step 3 something to copy.
		g.add(Event{At: at, Action: oneOf(g.Rand, Isolate, Pause, StallDisk), Target: Follower, For: g.between(200*time.Millisecond, 4*time.Second)})
		at += g.between(100*time.Millisecond, 3*time.Second)
	}
	g.cause(at)
	g.aimed(at, g.IntN(4))
}

// cellRepair has a replica repair meet other faults, and a term change.
func (g *generator) cellRepair(at time.Duration) {
	g.add(Event{At: at, Action: oneOf(g.Rand, Misconfigure, Misconfigure, Kill, Reboot, EmptyDisk, CorruptDisk, SwapDisk, DestroyHost), Target: Follower})
	for range 1 + g.IntN(2) {
		g.aim(at, oneOf(g.Rand, MendSent, MendSent, StartSent, VoteAsked, Voted, Copying))
	}
	if g.IntN(2) == 0 {
		g.cause(at + g.between(time.Millisecond, time.Second))
	}
}

// forgetting has a machine forget a fence while the old primary lives on unfenced.
func (g *generator) forgetting(at time.Duration) {
	g.add(Event{At: at, Action: oneOf(g.Rand, DeafenCell, DeafenCell, DeafenCell, CutAgents), Target: Primary, For: g.long()})
	g.add(Event{At: at + time.Millisecond, Action: Failover, Target: Follower})
	if g.IntN(2) == 0 {
		// One fence is slow, and its replica takes no more entries meanwhile.
		skip := g.IntN(2)
		g.add(Event{At: at, Aim: FenceSent, Skip: skip, Action: Delay, For: g.between(300*time.Millisecond, time.Second)})
		g.add(Event{At: at, Aim: FenceSent, Skip: skip, Action: StallDisk, Target: Involved, For: g.between(300*time.Millisecond, time.Second)})
	}
	moment := oneOf(g.Rand, Fenced, Fenced, RecheckSent, Rechecked, Committed)
	g.add(Event{At: at, Aim: moment, Skip: g.IntN(2), Action: OldMachine, Target: oneOf(g.Rand, Involved, Follower)})
	g.add(Event{At: at, Aim: g.step(), Action: oneOf(g.Rand, Delay, PauseAgent), Target: Involved, For: g.between(50*time.Millisecond, 3*time.Second)})
	g.aimed(at, g.IntN(2))
}

// restoring takes the global store back past a commit, or to a lock that is still held.
func (g *generator) restoring(at time.Duration) {
	g.cause(at)
	g.add(Event{At: at, Aim: oneOf(g.Rand, Committed, Committed, AnnounceSent, g.step()), Action: oneOf(g.Rand, GlobalRestore, GlobalRestore, GlobalEmpty)})
	g.add(Event{At: at, Aim: g.step(), Action: oneOf(g.Rand, PauseAgent, KillAgent, CutAgent, CutCell, Delay, LateWrite), Target: Involved, For: g.long()})
	g.aimed(at, g.IntN(2))
}

// splitting leaves a cell with an old view, and something to repair.
func (g *generator) splitting(at time.Duration) {
	length := g.between(3*time.Second, 9*time.Second)
	g.add(Event{At: at, Action: CutCell, Target: Primary, For: length})
	for range 1 + g.IntN(3) {
		g.add(Event{At: at + g.between(time.Second, length), Action: oneOf(g.Rand, Misconfigure, Kill, Reboot, OldMachine), Target: Follower})
	}
}

// crashing stops a replica in the middle of its own work on its disk.
func (g *generator) crashing(at time.Duration) {
	g.add(Event{At: at, Action: oneOf(g.Rand, Isolate, Isolate, SwapDisk, CorruptDisk, EmptyDisk), For: g.long()})
	for range 1 + g.IntN(3) {
		action := oneOf(g.Rand, Kill, Restart, Reboot, Reboot, FillDisk, StallDisk, SwapDisk, Failover)
		g.add(Event{At: at, Aim: oneOf(g.Rand, Cutting, Installing, Booting, Copying), Skip: g.IntN(2), Action: action, Target: Involved})
	}
}

// outvoted leaves the newest writes on few disks, and then harms those.
func (g *generator) outvoted(at time.Duration) {
	g.add(Event{At: at, Action: oneOf(g.Rand, Isolate, CutLink, StallDisk), Target: Follower, For: g.between(500*time.Millisecond, 4*time.Second)})
	at += g.between(200*time.Millisecond, time.Second)
	g.add(Event{At: at, Action: oneOf(g.Rand, PowerOff, Isolate, Kill, Reboot), Target: Primary, For: g.long()})
	g.add(Event{At: at, Action: oneOf(g.Rand, OldMachine, OldMachine, OldDisk, EmptyDisk, Reboot), Target: Follower})
	g.aimed(at, g.IntN(2))
}

// restraining has an operator's order meet the repairs that it forbids.
func (g *generator) restraining(at time.Duration) {
	order := Event{At: at, Action: oneOf(g.Rand, Hold, Hold, Hold, ChangeMode, Drain), For: g.long()}
	if g.IntN(2) == 0 {
		order.Aim, order.Target = oneOf(g.Rand, g.step(), MendSent, StartSent, VoteAsked, Booting), Involved
	}
	g.add(order)
	for range 1 + g.IntN(3) {
		g.add(Event{At: at + g.between(time.Millisecond, 2*time.Second), Action: oneOf(g.Rand, Kill, Kill, Misconfigure, Misconfigure, Reboot, EmptyDisk, KillAgent, CellRestore)})
	}
}

// waiving loses more replicas than a failover can do without, and has an operator go on.
func (g *generator) waiving(at time.Duration) {
	// One follower stays, and has missed the last writes.
	stays, behind := g.IntN(12), g.between(100*time.Millisecond, time.Second)
	g.exactly(Event{At: at, Action: Isolate, Target: Follower, Pick: stays, For: behind})
	at += behind
	for i := range 2 + g.IntN(2) {
		lost := Event{At: at, Action: oneOf(g.Rand, PowerOff, PowerOff, Isolate, Pause), Target: Follower, Pick: stays + i, For: g.long()}
		if i == 0 {
			lost.Target = Primary
		}
		g.exactly(lost)
	}
	g.add(Event{At: at + g.between(time.Millisecond, time.Second), Action: AcceptLoss, Target: Follower})
	g.aimed(at, g.IntN(3))
}

// crowding has every shard fail over at once, which an agent packs into few transactions.
func (g *generator) crowding(at time.Duration) {
	g.add(Event{At: at, Action: oneOf(g.Rand, PowerOff, Isolate, CutCell), Target: Primary, For: g.long()})
	g.exactly(Event{At: at, Action: GlobalOutage, Variant: slow, For: g.long()})
	g.aimed(at, g.IntN(3))
}
