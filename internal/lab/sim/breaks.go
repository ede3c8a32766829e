package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/agent"
	"cellmend/internal/shard"
)

// FirstBreakSeed is the first of the seeds whose operators restore, promote and waive amid other faults.
const FirstBreakSeed = 1_000_000_000_000

// Consent is that each of those loses no more than its operator was shown.
const Consent Check = "consent"

// Their operator looks at the shard, and agrees only when the event's For has passed.
const (
	RestoreShard Action = "restore the shard"
	PromoteSite  Action = "promote another region"
	PonderLoss   Action = "accept data loss after a while"
)

// Shown is the moment at which an operator sees what a waiver or a promotion would keep. It concerns the replica that has that log.
const Shown Moment = "an operator is shown the longest log"

// The states that they reach.
const (
	ShardRestored    State = "a shard restored"
	RestoredToLatest State = "a shard restored to the end of its archive"
	LostNothing      State = "a promotion that was shown as losing nothing"
)

func breakScenario(seed uint64) Scenario {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0xb4ea6))}
	g.Seed, g.Shape = seed, oneOf(g.Rand,
		Shape{Cohort: oneOf(g.Rand, "abc", "aabc"), Observers: oneOf(g.Rand, "dd", "dde", "def"), FarCells: "def", K: 1},
		Shape{Cohort: oneOf(g.Rand, "abcc", "aabcc"), K: 1, Durability: api.Durability_DURABILITY_CROSS_REGION},
		g.shape())
	g.Shape.Agents, g.Shape.OtherShards, g.Shape.Breaks = oneOf(g.Rand, 1, 1, 2), 0, true
	at := time.Second + 20*(g.Shape.Latency+g.Shape.SyncTime)
	for range 1 + g.IntN(3) {
		g.breaking(at)
		at += g.between(100*time.Millisecond, 10*time.Second)
	}
	g.Storm = at + g.long()
	slices.SortStableFunc(g.Events, byTime)
	return g.Scenario
}

// breaking adds one such command, with faults before it, while its operator thinks, and at its steps.
func (g *generator) breaking(at time.Duration) {
	harm := func(at time.Duration) {
		g.add(Event{At: at, For: g.long(), Action: oneOf(g.Rand,
			Isolate, Isolate, PowerOff, PowerOff, CutCell, CutRegion, CutAgents, DeafenCell, OldDisk, OldMachine, EmptyDisk, GlobalRestore, GlobalEmpty, Failover)})
	}
	for range g.IntN(4) {
		harm(at)
		at += g.between(time.Millisecond, time.Second)
	}
	if g.IntN(2) == 0 {
		// Some replicas answer, but stay behind.
		const onFleet = 4
		g.add(Event{At: at, Action: Hold, Variant: onFleet, For: 3*time.Second + g.long()})
		for range 2 + g.IntN(3) {
			g.exactly(Event{At: at + time.Second/2, Action: Misconfigure, Variant: fetchOff, Target: Follower, Pick: g.IntN(12)})
		}
		at += time.Second
	}
	think := g.between(time.Millisecond, 5*time.Second)
	action := oneOf(g.Rand, RestoreShard, PromoteSite, PonderLoss)
	switch {
	case action == RestoreShard && g.IntN(2) == 0:
		// The end of the archive is refused while a shard serves, so a hold keeps it from failing over.
		const onShard = 3
		g.add(Event{At: at, Action: Hold, Variant: onShard, For: think + g.long()})
		at += time.Second
		g.add(Event{At: at, Action: oneOf(g.Rand, Restart, Restart, PowerOff, CutAgents), Target: Primary, For: g.long()})
		at += time.Second
	case action == PonderLoss || g.IntN(2) == 0:
		g.add(Event{At: at, Action: oneOf(g.Rand, PowerOff, Isolate, Pause), Target: Primary, For: g.long()})
		g.add(Event{At: at, Action: oneOf(g.Rand, PowerOff, Isolate, Reboot), Target: Follower, For: g.long()})
	}
	g.add(Event{At: at + time.Millisecond, Action: action, Target: Follower, For: think})
	if g.IntN(3) == 0 {
		harm(at + g.between(time.Millisecond, think))
	}
	if g.IntN(3) == 0 {
		g.add(Event{At: at, Aim: Shown, Action: oneOf(g.Rand, PowerOff, CutAgents, CutRegion), Target: Involved, For: think + g.long()})
	}
	if g.IntN(4) == 0 {
		g.aim(at+think, Installing)
	}
	g.aimed(at+think, g.IntN(3))
}

func (s strike) asBreaker() (undo func()) {
	switch s.Action {
	case RestoreShard:
		s.restore()
	case PonderLoss:
		s.a.acceptLossAfter(s.For)
	case PromoteSite:
		s.promoteOtherRegion()
	default:
	}
	return nil
}

func (s strike) promoteOtherRegion() {
	regions := s.spec.GetPolicy().GetRegions()
	if len(regions) < 2 {
		return
	}
	lost, site := regions[0], regions[1]
	if shard.In(site, s.primary().member()) {
		lost, site = site, lost
	}
	nth(s.agentsIn(site), s.Pick).command(func(a *agent.Agent) (*api.Repair, error) { return s.promoteSite(a, site, lost, s.For) })
	// The operator keeps clients from the primaries that a promotion has left behind.
	s.load.closed = func(c *cell) bool {
		at := s.judge.newest().GetSite()
		return at != nil && !slices.Contains(at.GetRegion().GetCells(), c.name)
	}
}

// showing is what an operator saw before agreeing to a waiver or a promotion.
type showing struct {
	agent, cause string
	waiver       *api.Waiver
	// lossless says that the command promised to lose nothing.
	lossless bool
}

func (j *judge) show(by *agent.Agent, s showing) {
	if i := slices.IndexFunc(j.shard.agents, func(a *agentNode) bool { return a.agent == by }); i >= 0 {
		s.agent = j.shard.agents[i].name
	}
	j.showings = append(j.showings, s)
	longest := func(m *api.Member) bool {
		return !shard.PositionOf(j.shard.replica(m.GetId()).status().GetPosition()).Before(shard.PositionOf(s.waiver.GetKeep()))
	}
	if i := slices.IndexFunc(s.waiver.GetShown(), longest); i >= 0 {
		j.shard.reach(Shown, s.agent, s.waiver.GetShown()[i].GetId())
	}
}

// consentTo returns the least that any command was shown which may have led to a record.
func (j *judge) consentTo(old, record *api.Record) (keep shard.Position, lossless bool) {
	var found bool
	for _, s := range j.showings {
		if s.agent != j.agentOf(j.holders[record.GetTerm()]) || s.cause != record.GetCause() || s.waiver.GetTerm() != old.GetTerm() && !j.exposed {
			continue
		}
		if shown := shard.PositionOf(s.waiver.GetKeep()); !found || shown.Before(keep) {
			keep = shown
		}
		lossless, found = s.lossless && (lossless || !found), true
	}
	if lossless {
		j.reached(LostNothing)
	}
	return keep, lossless
}
