package repair

import (
	"cmp"
	"math"
	"slices"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/shard"
)

// slowSyncMicros is the sync time below which no disk counts against a candidate.
const slowSyncMicros = 100_000

// lightDrawbacks is how many of rank's drawbacks, counted from the last, don't make a member unfit to lead.
const lightDrawbacks = 10

// candidate is a member that might lead.
type candidate struct {
	*api.Member
	// cost has a bit for each drawback, so one outweighs all those that are lighter. drawback names the gravest.
	cost     uint
	drawback string
	// backlog is how far it has yet to apply its log, as far as that would delay its promotion.
	backlog uint64
}

// rank orders a team's members as leaders, best first. One that can lead at once comes before one that
// the operator prefers, since a copy or a backlog is waited for while the shard takes no writes.
func (p Planner) rank(plan *Plan, team *Team, keeps bool) []candidate {
	quickest, mostSlots := uint32(math.MaxUint32), 0
	leastSlack := p.Timing.GiveUp()
	for _, m := range Answers(p.Answers).of(team.Cohort) {
		a := p.Answers[m.GetId()]
		leastSlack = min(leastSlack, fault.Slack(a))
		quickest, mostSlots = min(quickest, a.GetVitals().GetSyncMicros()), max(mostSlots, len(a.GetSlots()))
	}
	ranked := make([]candidate, len(team.Cohort))
	for i, m := range team.Cohort {
		a, c, old := p.Answers[m.GetId()], candidate{Member: m}, m.GetId() == p.Record.GetPrimary()
		// No client waits for a new shard, and how its replicas happen to fare in a busy start says nothing of them.
		inService := p.Record != nil
		for _, drawback := range [...]struct {
			present bool
			text    string
		}{
			{keeps && !old, "the present primary was to stay"},
			{!inService && !founds(a), ""},
			{!ready(a), "its database is being rebuilt"},
			{a.GetDamage() != "", "its files are damaged"},
			{a.GetMisordered() != "", "it may sort keys in another order"},
			{a.GetUnusable() != "" || a.GetDatabaseError() != "", "its database has an error"},
			{p.KeepsClientsOut(m.GetId()), "its database port is closed"},
			{plan.Suspect && old, "it may be the cause"},
			{Drained(p.Holds, m), "it is drained"},
			{p.needsDrained(team, m), "its write quorum needs a member that is drained"},
			{Holding(p.Holds, plan.Shard, m) != nil, "it is held"},
			{inService && slices.Contains(p.Tried, m.GetId()), "it has lately failed to"},
			{inService && (a.GetNeedsReseed() || position(a) == shard.Position{}), "it needs a whole copy"},
			{plan.leavesRegion(m), "it is in another region"},
			{inService && !current(a), "it may be behind"},
			{len(a.GetSlots()) < mostSlots, p.Kind.LacksSlot()},
			{p.Spec.GetTrial().GetTrialOn() == m.GetId(), "it is trying settings that have not been applied"},
			{inService && p.Machine(m).GetState() == api.MachineState_MACHINE_SICK, "its machine is sick"},
			{inService && fault.Slack(a) >= p.Timing.Pause && fault.Slack(a) > 4*leastSlack, "it is short of processors"},
			{a.GetBacklogged(), "it has a backlog"},
			{inService && a.GetVitals().GetSyncMicros()/4 > max(quickest, slowSyncMicros/4), "its disk is slow"},
		} {
			if c.cost <<= 1; drawback.present {
				c.cost, c.drawback = c.cost|1, cmp.Or(c.drawback, drawback.text)
			}
		}
		if a.GetBacklogged() {
			c.backlog = math.MaxUint64 - a.GetAppliedIndex()
		}
		ranked[i] = c
	}
	slices.SortFunc(ranked, func(x, y candidate) int {
		return cmp.Or(
			cmp.Compare(x.cost, y.cost),
			cmp.Compare(x.backlog, y.backlog),
			cmp.Compare(slices.Index(p.Tried, x.GetId()), slices.Index(p.Tried, y.GetId())),
			cmp.Compare(preference(p.Spec, x.Member), preference(p.Spec, y.Member)),
			shard.Prefer(!fault.Strained(p.Machine(x.Member)), !fault.Strained(p.Machine(y.Member))),
			shard.CompareShares(plan.Shard, x.GetId(), y.GetId(), p.room(x.Member), p.room(y.Member)),
		)
	})
	return ranked
}

// room is the idle time of a member's machine, in quarters and rounded up. Among equal candidates, each gets primaries in proportion
// to that. If all went to the emptiest machine, a lost cell's primaries would fill it before it was measured again.
func (p Planner) room(m *api.Member) int {
	const quarters = 4
	load := p.Machine(m).GetLoad()
	if load == nil || p.Record == nil {
		return quarters
	}
	return min(int(load.GetIdlePercent())*quarters/100+1, quarters)
}

// needsDrained reports whether a primary would lose its write quorum if the places that are drained were switched off.
func (p Planner) needsDrained(team *Team, primary *api.Member) bool {
	record := (&Option{Primary: primary.GetId(), Team: team}).record()
	return shard.HasQuorum(record, func(string) bool { return true }) &&
		!shard.HasQuorum(record, func(id string) bool { return !Drained(p.Holds, shard.Member(record, id)) })
}

// current reports whether a member is likely to have nearly all of the log, and to have applied it.
func current(a *api.Status) bool {
	settings := a.GetSettings()
	configured := settings.GetFetch() && settings.GetApply() && len(settings.GetDrifted()) == 0
	moving := a.GetFlow() != api.Flow_FLOW_STALLED && a.GetAppliedIndex() > 0
	return a.GetProven() && !a.GetNeedsReseed() && configured && moving
}

// preference is lowest for the operator's first choice. The primary that `apply` chose comes before
// the first cell if it is in any that is preferred, since `apply` spreads them over all of those.
func preference(spec *api.Spec, m *api.Member) int {
	cells := spec.GetPreferredCells()
	rank := slices.Index(cells, m.GetCell())
	switch first := m.GetId() == spec.GetFirstPrimary(); {
	case rank >= 0 && first:
		return -1
	case rank >= 0:
		return rank
	case first:
		return len(cells)
	}
	return len(cells) + 1
}
