package agent

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/shard"
)

// Turns only save work: the locks keep it safe when two agents act at once.

// watchersPerShard agents of each cell watch a shard's replicas there.
const watchersPerShard = 2

// cellAgents lists the cell's live agents, and this one even if its lease has lapsed.
func (a *Agent) cellAgents() []*api.Agent {
	agents := []*api.Agent{a.self}
	for _, other := range a.Directory.Peers() {
		if other.GetName() != a.self.GetName() {
			agents = append(agents, other)
		}
	}
	return agents
}

// firstOf returns the agents that come first for a shard, in order.
func firstOf(shardName string, agents []*api.Agent) []*api.Agent {
	ranked := slices.SortedFunc(slices.Values(agents), func(x, y *api.Agent) int { return shard.CompareRank(shardName, x.GetName(), y.GetName()) })
	return ranked[:min(len(ranked), watchersPerShard)]
}

// watchers lists the agents that watch a shard in a cell. Of another cell, it can't tell which are alive.
func (a *Agent) watchers(shardName, cell string) []*api.Agent {
	if cell == a.self.GetCell() {
		return firstOf(shardName, a.cellAgents())
	}
	return firstOf(shardName, slices.DeleteFunc(a.Directory.Agents(), func(other *api.Agent) bool { return other.GetCell() != cell }))
}

// heldBy reports whether a token is from a run of the named agent.
func heldBy(token *api.Token, agent string) bool {
	return strings.HasPrefix(token.GetHolder(), agent+"#")
}

// ahead lists the agents before this one in line for a shard-wide fault. The
// followers' cells come before the primary's, which may have failed with it,
// unless the primary is known to be alive. Every cell's first agent comes before any second.
func (s *shardWatch) ahead(suspicion fault.Suspicion) (line []*api.Agent) {
	if suspicion == fault.Private {
		return s.before
	}
	a, record := s.agent, s.record()
	cohort, primaryCell := record.GetCohort(), shard.Primary(record).GetCell()
	if record == nil {
		cohort = s.spec().GetCohort()
	}
	cells := []string{a.self.GetCell()}
	for _, m := range cohort {
		if !slices.Contains(cells, m.GetCell()) {
			cells = append(cells, m.GetCell())
		}
	}
	alive := suspicion.PrimaryFirst()
	slices.SortFunc(cells, func(x, y string) int {
		return cmp.Or(shard.Prefer((x == primaryCell) == alive, (y == primaryCell) == alive), shard.CompareRank(s.name, x, y))
	})
	for rank := range len(s.before) + 1 {
		for _, cell := range cells {
			if cell == a.self.GetCell() && rank == len(s.before) {
				return line
			}
			if watchers := a.watchers(s.name, cell); rank < len(watchers) {
				line = append(line, watchers[rank])
			}
		}
	}
	return line
}

// awaitTurn leaves each agent ahead of this one a step to act in, counted from
// since, unless it is absent. One that is getting through a queue is left longer.
func (a *Agent) awaitTurn(ahead []*api.Agent, scope api.Scope, since time.Time, step time.Duration) *pause {
	waited, quick := a.Sched.Now().Sub(since), a.Timing.Turn/4
	var turn time.Duration
	for _, other := range ahead {
		// Most repairs are over before anyone need be asked.
		switch a.standingOf(other, scope, waited >= quick) {
		case present:
			turn += step
		case busy:
			turn += max(step, a.Timing.Watch())
		case absent:
		}
	}
	if waited >= turn {
		return nil
	}
	look := max(waited, a.Timing.Turn-waited)
	if waited < quick {
		look = quick - waited
	}
	return &pause{api.Wait_WAIT_TURN, "the agent that goes first", min(turn-waited, look)}
}

// awaitTurn applies the line to a suspicion of the shard.
func (s *shardWatch) awaitTurn() *pause {
	a, since, step := s.agent, s.episode.since, s.agent.Timing.Stagger()
	if s.suspicion <= fault.Slow || s.record() == nil {
		step = a.Timing.Leisure()
	}
	if s.suspicion == fault.Incomplete {
		if since = since.Add(step); a.Sched.Now().Before(since) {
			return &pause{length: since.Sub(a.Sched.Now())}
		}
	}
	if since.Before(a.globalBack) {
		// Every agent has a queue now, and none has yet had the time to show that it is getting through it.
		since, step = a.globalBack.Add(s.backlogDelay), max(step, s.backlogTurn)
		if p := until(since, a.Sched.Now(), api.Wait_WAIT_TURN, "its place among those that waited for the global store"); p != nil {
			return p
		}
	}
	if s.episode.turnCame.After(since) {
		return nil
	}
	p := a.awaitTurn(s.ahead(s.suspicion), api.Scope_SCOPE_SHARD, since, step)
	if p == nil {
		s.episode.turnCame = a.Sched.Now()
	}
	return p
}

// noteGlobalHealth starts the turns again when the global store returns from an
// outage. A shorter gap, such as an election, builds up no backlog, and must not
// keep the second in line waiting for ever.
func (a *Agent) noteGlobalHealth() {
	up, now := a.Global.Health().GetUp(), a.Sched.Now()
	switch {
	case up == a.globalUp:
	case !up:
		a.globalLost = now
	case !a.globalLost.IsZero() && now.Sub(a.globalLost) > a.Timing.Watch() || a.globalLost.IsZero() && now.Sub(a.started) > a.Timing.Watch():
		a.globalBack = now
		a.paceBacklog()
	}
	a.globalUp = up
}

// paceBacklog spreads out the term changes that waited. Every agent does so by
// the shards' names, so each shard's agents keep their order.
func (a *Agent) paceBacklog() {
	var backlog []*shardWatch
	for _, name := range slices.Sorted(maps.Keys(a.shards)) {
		s := a.shards[name]
		if s.backlogDelay, s.backlogTurn = 0, 0; s.episode != nil && s.suspicion > fault.Slow {
			backlog = append(backlog, s)
		}
	}
	for i, s := range backlog {
		s.backlogDelay = a.Timing.Backlog(len(backlog)) * time.Duration(i) / time.Duration(len(backlog))
		s.backlogTurn = a.Timing.BacklogTurn(len(backlog))
	}
}
