package agent

import (
	"maps"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
)

// Turns only save work: the locks keep it safe when two agents act at once.
const (
	// watchersPerShard agents of each cell watch a shard's replicas there.
	watchersPerShard = 2
	// takeOverAfter is when the second takes a fault, since a live agent can be useless.
	takeOverAfter = 5 * time.Second
	// stagger separates the agents that see the same shard-wide fault.
	stagger = 200 * time.Millisecond
	// When the global store returns, an agent starts the term changes that waited
	// for it backlogPace apart, and all within backlogWithin. Starting them at
	// once would finish sooner, but holds up the cell's own repairs.
	backlogPace, backlogWithin = 7 * time.Millisecond, 2500 * time.Millisecond
	// stampedeStagger then separates the agents, so that the first gets through its backlog.
	stampedeStagger = backlogWithin + 500*time.Millisecond
)

// peers names the cell's live agents, and this one even if its lease has lapsed.
func (a *Agent) peers() []string {
	names := []string{a.self.GetName()}
	for _, peer := range a.Directory.Peers() {
		if peer.GetName() != a.self.GetName() {
			names = append(names, peer.GetName())
		}
	}
	return names
}

// rankOf counts the names that come before self for a shard, up to a limit.
func rankOf(shardName, self string, names []string, limit int) int {
	rank := 0
	for _, name := range names {
		if rank < limit && shard.CompareRank(shardName, name, self) < 0 {
			rank++
		}
	}
	return rank
}

// place is this agent's place in line for a shard-wide fault. The followers'
// cells come before the primary's, which may have failed with it, and every
// cell's first agent before any second.
func (s *shardWatch) place(suspicion fault.Suspicion) int {
	if suspicion == fault.Private {
		return s.rank
	}
	record, own := s.record(), s.agent.self.GetCell()
	cohort, last := record.GetCohort(), shard.Primary(record).GetCell()
	if record == nil {
		cohort = s.spec().GetCohort()
	}
	var cells []string
	for _, m := range cohort {
		if m.GetCell() != last && !slices.Contains(cells, m.GetCell()) {
			cells = append(cells, m.GetCell())
		}
	}
	place := len(cells)
	if slices.Contains(cells, own) {
		place = rankOf(s.name, own, cells, len(cells))
	}
	return place + s.rank*(len(cells)+1)
}

// turnAt is when this agent's turn comes for a suspicion that arose at since.
func (s *shardWatch) turnAt(since time.Time, suspicion fault.Suspicion) time.Time {
	place, step := time.Duration(s.place(suspicion)), stagger
	if suspicion == fault.Planned || s.record() == nil {
		step = takeOverAfter
	}
	turn := since.Add(place * step)
	if back := s.agent.globalBack; since.Before(back) && !s.agent.globalSteady(since) {
		turn = back.Add(s.backlogDelay + place*max(step, stampedeStagger))
	}
	return turn
}

// paceBacklog spreads out the term changes for which this agent goes first.
func (a *Agent) paceBacklog() {
	var backlog []*shardWatch
	for _, name := range slices.Sorted(maps.Keys(a.shards)) {
		s := a.shards[name]
		if s.backlogDelay = 0; s.episode != nil && s.episode.pause.wait == api.Wait_WAIT_GLOBAL_STORE && s.place(s.suspicion) == 0 {
			backlog = append(backlog, s)
		}
	}
	for i, s := range backlog {
		s.backlogDelay = time.Duration(i) * min(backlogPace, backlogWithin/time.Duration(len(backlog)))
	}
}

// globalSteady reports whether the fault waited so briefly for the global store,
// as during an election, that no backlog can have built up.
func (a *Agent) globalSteady(since time.Time) bool { return a.globalBack.Sub(since) < stagger }

// mayRepair applies holds and modes. replica is the one repaired, or the primary.
func (s *shardWatch) mayRepair(finding *fault.Finding, replica *api.Member) *pause {
	if hold := repair.Holding(s.agent.holds(), s.name, replica); hold != nil {
		return &pause{api.Wait_WAIT_HELD, "the hold on " + hold.GetScope() + " to end: " + hold.GetReason(), time.Second}
	}
	switch mode := s.spec().GetMode(); {
	case finding.Ordered:
		return nil
	case mode == api.Mode_MODE_OBSERVE_ONLY, mode == api.Mode_MODE_REPLICAS_ONLY && finding.Scope == api.Scope_SCOPE_SHARD:
		return &pause{api.Wait_WAIT_MODE, "a mode that allows it; the agent would " + wouldDo(finding), 5 * time.Second}
	default:
		return nil
	}
}

func wouldDo(finding *fault.Finding) string {
	if finding.Scope == api.Scope_SCOPE_SHARD {
		return "run " + string(finding.Remedy)
	}
	return string(finding.Remedy)
}
