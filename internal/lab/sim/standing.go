package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// rackOfShards is more followers on one machine than a budget of kills would allow in 30 s.
const rackOfShards = 30

// Generate makes the scenario of a seed.
func Generate(seed uint64) Scenario {
	if seed >= FirstMemberSeed {
		return memberScenario(seed)
	}
	if seed >= FirstCrashSeed {
		return crashScenario(seed)
	}
	if seed >= FirstBreakSeed {
		return breakScenario(seed)
	}
	return withDistance(withRegions(withInterruptedCopies(withShortages(withForgottenOrders(withStandingFaults(seed))))))
}

// withStandingFaults gives a third of the seeds faults that stand until the oracle has no more to ask. Half of those have no other fault.
func withStandingFaults(seed uint64) Scenario {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0x57a4d)), Scenario: passingFaults(seed)}
	if g.IntN(3) > 0 {
		return g.Scenario
	}
	start := bootstrapped + 20*(g.Shape.Latency+g.Shape.SyncTime)
	if g.IntN(2) == 0 {
		g.Events, g.Storm = nil, start+g.between(100*time.Millisecond, 3*time.Second)
	}
	g.GlobalLast = false
	at := func() time.Duration { return start + time.Duration(g.Int64N(int64(max(g.Storm-start, 1)))) }
	switch n := g.IntN(200); {
	case n == 0 && len(g.Events) == 0:
		g.Shape = Shape{Cohort: "abc", K: 1, Agents: g.Shape.Agents, OtherShards: rackOfShards - 1}
		g.stand(Event{At: at(), Action: HangMachine, Target: Follower})
	case n < 30:
		// The second fault meets the repair of the first.
		first := at()
		g.stand(Event{At: first, Action: oneOf(g.Rand, PowerOff, Kill, Isolate, Pause, Switchover, ChangeCohort, Replace), Target: Primary})
		g.stand(Event{At: first, Aim: oneOf(g.Rand, g.step(), g.step(), StartSent, MendSent), Action: oneOf(g.Rand, Pause, PowerOff, g.standingFault()), Target: Involved})
	default:
		for range oneOf(g.Rand, 1, 1, 2, 2, 2, 3) {
			g.stand(Event{At: at(), Action: g.standingFault(), Target: oneOf(g.Rand, Primary, Follower)})
		}
	}
	if g.IntN(4) == 0 {
		// The same faults may also heal, which must set off no failover.
		g.add(Event{At: at(), Action: g.standingFault()})
	}
	g.Shape.Spares = slices.ContainsFunc(g.Events, func(e Event) bool {
		return e.Action == Replace || e.Action == DestroyHost || e.Action.losesToken() || e.Action == PowerOff && e.Stands
	})
	g.Shape.FullHosts = g.Shape.Spares && g.IntN(4) == 0
	slices.SortStableFunc(g.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return g.Scenario
}

func (g *generator) stand(e Event) {
	e.Stands = true
	g.add(e)
}

func (g *generator) standingFault() Action {
	return oneOf(g.Rand,
		Kill, Pause, Pause, Pause, Misconfigure, Misconfigure, CorruptDisk, EmptyDisk, StallDisk, StallDisk, FillDisk, SlowDisk, SlowDisk, SlowAllDisks, SlowStart,
		PowerOff, PowerOff, KillHost, PauseHost, BlockPort, WipeHost, HarmPromise,
		Isolate, Isolate, CutLink, CutCell, CutAgents, DeafenCell, DelayLinks, DelayLinks, LossyLinks, ThinLinks, DropLarge,
		KillAgent, KillAgents, PauseAgent, MuteAgent, CutAgent, ConfineAgents, CutFromGlobal,
		GlobalOutage, CellOutage, FlapGlobal, StoreElections, SlowStores)
}

// watchFor is how long nothing must be owed before a scenario's standing faults
// end. It is longer if one makes something slow, which takes longer to act on.
func (s Scenario) watchFor() (quiet time.Duration) {
	for _, e := range s.Events {
		switch {
		case !e.Stands:
		case slices.Contains([]Action{SlowDisk, SlowAllDisks, DelayLinks, LossyLinks, ThinLinks}, e.Action):
			return 10 * time.Second
		default:
			quiet = 3 * time.Second
		}
	}
	return quiet
}
