package agent

import (
	"cmp"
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
func (s *shardWatch) ahead() []*api.Agent {
	// A bootstrap needs every replica, so the cell whose replica is the last to start is the first that can act.
	if s.verdict.Private || s.record() == nil {
		return s.before
	}
	return s.line(s.verdict.Outcome.PrimaryFirst())
}

// line is ahead, for a shard that has a record and a primary that is or is not known to be alive.
func (s *shardWatch) line(alive bool) []*api.Agent {
	line, known := s.lines[alive]
	if !known {
		line = s.drawLine(alive)
		s.lines = map[bool][]*api.Agent{alive: line}
	}
	return line
}

func (s *shardWatch) drawLine(alive bool) (line []*api.Agent) {
	a, record := s.agent, s.record()
	cohort, primaryCell := record.GetCohort(), shard.Primary(record).GetCell()
	cells := []string{a.self.GetCell()}
	for _, m := range cohort {
		if !slices.Contains(cells, m.GetCell()) {
			cells = append(cells, m.GetCell())
		}
	}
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
func (ps *peers) awaitTurn(ahead []*api.Agent, scope api.Scope, since time.Time, step time.Duration) *pause {
	a := ps.agent
	quick, silence := a.Timing.AskPeer(scope == api.Scope_SCOPE_SHARD)
	waited := a.Sched.Now().Sub(since)
	var turn time.Duration
	for _, other := range ahead {
		// Most repairs are over before anyone need be asked.
		switch ps.availabilityOf(other, scope, waited >= quick) {
		case present:
			turn += step + a.delay.Slack()
		case busy:
			turn += max(step, a.Timing.Watch()) + a.delay.ChangeSlack() + ps.peer(other).queued()
		case absent:
		}
	}
	if waited >= turn {
		return nil
	}
	look := max(waited, a.Timing.Turn-waited)
	switch overdue := quick + silence + time.Millisecond; {
	case waited < quick:
		look = quick - waited
	case scope != api.Scope_SCOPE_SHARD && waited < 2*quick:
		look = 2*quick - waited // a refusal is back by then
	case scope != api.Scope_SCOPE_SHARD && waited < overdue:
		look = overdue - waited
	}
	return &pause{api.Wait_WAIT_TURN, "the agent that goes first", min(turn-waited, look)}
}

// awaitTurn applies the line to a shard that is not whole.
func (s *shardWatch) awaitTurn() *pause {
	a, since, step := s.agent, s.episode.since, s.agent.Timing.Stagger()
	if s.verdict.Outcome <= fault.Slow || s.record() == nil {
		step = a.Timing.SlowTurn()
	}
	if s.verdict.Outcome == fault.Incomplete {
		if since = since.Add(step); a.Sched.Now().Before(since) {
			return &pause{length: since.Sub(a.Sched.Now())}
		}
	}
	if since.Before(a.globalBack) {
		// Every agent has a queue now, and none has yet had the time to show that it is getting through it.
		since, step = a.globalBack, max(step, a.backlogTurn)
	}
	if s.episode.turnCame.After(since) {
		return nil
	}
	p := a.peers.awaitTurn(s.ahead(), api.Scope_SCOPE_SHARD, since, step)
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
		a.globalBack, a.backlogTurn = now, a.Timing.BacklogTurn(a.backlog())
	}
	a.globalUp = up
}

// deferred reports whether the shard's fault has been waiting for a global store that has just returned.
func (s *shardWatch) deferred() bool {
	a := s.agent
	return s.episode != nil && s.episode.since.Before(a.globalBack) && a.Sched.Now().Sub(a.globalBack) < a.Timing.SlowTurn()
}

// backlog counts the shards that may be waiting for a term change.
func (a *Agent) backlog() (n int) {
	for _, s := range a.shards {
		if s.episode != nil && s.verdict.Outcome > fault.Slow {
			n++
		}
	}
	return n
}
