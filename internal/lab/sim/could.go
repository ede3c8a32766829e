package sim

import (
	"slices"

	"cellmend/api"
	"cellmend/internal/shard"
)

// This file says what the protocol's rules would allow, from the truth alone.
// Where that is in doubt it says no, so whatever it allows is really possible.

// byCellAgent reports whether some agent that could take a replica's lock passes a test.
func (t *truth) byCellAgent(c *copyState, test func(*agentNode) bool) bool {
	cell := c.machine.cell
	return slices.ContainsFunc(cell.agents, func(a *agentNode) bool { return a.works(t.name) && cell.store.serves(a.name) && test(a) })
}

// couldLearn reports whether an agent has the newest record, or could get it from the
// global store, from a replica of its cell, or from a member of a cohort that it knows.
func (t *truth) couldLearn(a *agentNode) bool {
	own, term := a.agent.Directory.Record(t.name), t.record.GetTerm()
	return own.GetTerm() == term || t.global.serves(a.name) && !t.judge.exposed || slices.ContainsFunc(t.replicas, func(c *copyState) bool {
		return c.answers() && c.said.GetRecord().GetTerm() == term && a.reaches(c.machine) && (c.machine.cell == a.cell || shard.Member(own, c.id()) != nil)
	})
}

// listed reports whether a replica's cell can know that it exists.
func (t *truth) listed(c *copyState) bool {
	return t.cellRestores == 0 || slices.Contains(t.cohort, c) && c.machine.off || !c.machine.process.Stopped() && !c.machine.process.Paused()
}

func (t *truth) couldMend(c *copyState) bool {
	return c.diskWorks() && t.listed(c) && t.byCellAgent(c, func(a *agentNode) bool { return a.reaches(c.machine) && t.couldLearn(a) })
}

// couldRun reports whether a replica that has exited, hangs or is loading could be made to answer.
func (t *truth) couldRun(c *copyState) bool {
	if !c.diskWorks() || !t.listed(c) {
		return false
	}
	if c.hung() && (c.promised > t.record.GetTerm() || c == t.primary) {
		// Only the holder of the global lock may kill it.
		return t.couldChangeTerm(func(team []*copyState) bool { return slices.Contains(team, c) })
	}
	return t.byCellAgent(c, func(a *agentNode) bool { return a.reachesHost(c.machine) && t.couldLearn(a) })
}

// couldConfirm is rule 2, for a replica that asks the newest record's cohort.
func (t *truth) couldConfirm(c *copyState) bool {
	yes := func(m *copyState) bool { return m.answers() && m.promised <= t.record.GetTerm() && t.linked(c, m) }
	if !t.leads() || !yes(c) || !yes(t.primary) {
		return false
	}
	return t.primary.proven() && t.hasFollowers(t.primary, func(m *copyState) bool { return yes(m) && m.proven() }) ||
		count(t.cohort, yes) == len(t.cohort) && count(t.cohort, (*copyState).lostData) <= t.k()
}

func (t *truth) follows(c *copyState) bool {
	return c.answers() && notFollowing(c.replica, t.record) == "" && t.linked(c, t.primary)
}

// couldFollow reports whether a replica that answers could be made to follow the primary, with no term change.
func (t *truth) couldFollow(c *copyState) bool {
	return t.couldConfirm(c) && t.primary.diskWorks() && t.primary.proven() && t.primary.engine.logWhole() && t.couldMend(c)
}

// couldServe reports whether the shard could take writes, under its primary or after a term change.
func (t *truth) couldServe() bool {
	acknowledges := func(c *copyState) bool { return c.diskWorks() && t.follows(c) || t.couldFollow(c) && !t.leftBehind(c) }
	return (t.fit() && t.primary.rightAsPrimary() || t.fitButForServer() && t.primary.engine.logWhole() && t.couldMend(t.primary)) && t.hasFollowers(t.primary, acknowledges) ||
		t.couldChangeTerm(func([]*copyState) bool { return true })
}

// couldChangeTerm is anyTeam for an agent that would notice the need.
func (t *truth) couldChangeTerm(test func(team []*copyState) bool) bool {
	return t.anyTeam(func(a *agentNode, team []*copyState) bool { return watches(a, team) && test(team) })
}

// watches reports whether a member of the team is in an agent's cell, and answers.
func watches(a *agentNode, team []*copyState) bool {
	return slices.ContainsFunc(team, func(c *copyState) bool { return c.machine.cell == a.cell && c.answers() })
}

// anyTeam is rule 5. It looks for an agent that can take the global lock, and a team of
// members that it can fence, which cover the record, hold a write quorum and pass a test.
func (t *truth) anyTeam(test func(a *agentNode, team []*copyState) bool) bool {
	for _, a := range t.agents {
		if !t.couldLock(a) {
			continue
		}
		within := slices.DeleteFunc(slices.Clone(t.cohort), func(c *copyState) bool { return !t.couldFence(a, c) })
		team := make([]*copyState, 0, len(within))
		for chosen := 1<<len(within) - 1; chosen > 0; chosen-- {
			team = team[:0]
			for i, c := range within {
				if chosen>>i&1 == 1 {
					team = append(team, c)
				}
			}
			if t.covers(team) && t.couldLead(team) && (!t.judge.exposed || t.couldReopen(a, team)) && test(a, team) {
				return true
			}
		}
	}
	return false
}

// couldFence counts a hung member too, if some agent could restart it under the
// global lock. One of another cell gets the host's address from that cell's store.
func (t *truth) couldFence(a *agentNode, c *copyState) bool {
	cell := c.machine.cell
	restarts := func(by *agentNode) bool {
		return t.couldLock(by) && by.reachesHost(c.machine) && (by.cell == cell || by == a && cell.store.serves(a.name))
	}
	return c.said != nil && c.diskWorks() && !t.leftBehind(c) && a.reaches(c.machine) &&
		(!c.hung() || t.listed(c) && slices.ContainsFunc(t.agents, restarts))
}

// couldLock reports whether an agent knows its cell's replicas, and could take the global lock.
func (t *truth) couldLock(a *agentNode) bool {
	return a.works(t.name) && t.global.serves(a.name) && (a.agent.Ready() || a.cell.store.serves(a.name))
}

// couldReopen is rule 6's demand on the first term change after the global store went back.
// Any replica whose answer is counted may have the longest log, so the team must reach it.
func (t *truth) couldReopen(a *agentNode, team []*copyState) bool {
	if slices.ContainsFunc(t.cells, func(c *cell) bool { return !c.store.serves(a.name) }) {
		return false
	}
	fenced := func(c *copyState) bool {
		return c.answers() && t.couldFence(a, c) && count(team, func(m *copyState) bool { return t.linked(c, m) }) == len(team)
	}
	return count(t.replicas, fenced) == len(t.replicas) || count(t.replicas, func(c *copyState) bool { return fenced(c) && c.proven() }) >= len(t.replicas)-1
}

// covers is step 2's condition, tried on each write quorum in turn.
func (t *truth) covers(team []*copyState) bool {
	if !slices.Contains(team, t.primary) && len(team) <= t.k() {
		return false
	}
	covered := func(quorum []*copyState) bool {
		in := slices.DeleteFunc(slices.Clone(quorum), func(c *copyState) bool { return !slices.Contains(team, c) })
		return slices.ContainsFunc(in, (*copyState).proven) || len(in) == len(quorum) && count(in, (*copyState).lostData) < len(in)
	}
	var all func(quorum, rest []*copyState) bool
	all = func(quorum, rest []*copyState) bool {
		switch {
		case len(quorum) > t.k():
			return covered(quorum)
		case len(rest) == 0:
			return true
		}
		return all(quorum, rest[1:]) && (!t.counts(t.primary, rest[0]) || all(append(slices.Clip(quorum), rest[0]), rest[1:]))
	}
	return all([]*copyState{t.primary}, t.cohort)
}

// couldLead reports whether a team could copy its longest log among itself, and then serve.
func (t *truth) couldLead(team []*copyState) bool {
	for i, c := range team {
		if slices.ContainsFunc(team[:i], func(other *copyState) bool { return !t.linked(c, other) }) {
			return false
		}
	}
	return slices.ContainsFunc(team, func(c *copyState) bool {
		return !c.machine.portsBlocked && t.hasFollowers(c, func(m *copyState) bool { return slices.Contains(team, m) })
	})
}

// couldReplace reports whether a new replica could be placed for one that is gone.
func (t *truth) couldReplace(c *copyState) bool {
	free := func(m *machine) bool {
		return m.cell == c.machine.cell && m != c.machine && !slices.ContainsFunc(t.replicas, func(other *copyState) bool { return other.machine == m })
	}
	return t.listed(c) && t.byCellAgent(c, func(a *agentNode) bool {
		// Only its host can say that a replica's token is lost.
		return t.couldLearn(a) && (c.machine.off || a.reachesHost(c.machine)) && slices.ContainsFunc(t.machines, func(m *machine) bool { return free(m) && a.reachesHost(m) })
	})
}

// replacementOf returns the latest replica that was made to take another's place, or nil.
func (t *truth) replacementOf(c *copyState) *copyState {
	for _, other := range slices.Backward(t.replicas) {
		if other.registration.GetReplaces() == c.id() {
			return other
		}
	}
	return nil
}

// wanted reports whether the shard has a place for a replica. One that joins
// the cohort is known only by the spec, which comes through the global store.
func (t *truth) wanted(c *copyState) bool {
	joins := t.spec.GetGeneration() > t.record.GetGeneration() && !t.judge.result.Reached[StoreWentBack] &&
		slices.ContainsFunc(t.spec.GetCohort(), func(m *api.Member) bool { return m.GetId() == c.id() }) &&
		t.byCellAgent(c, func(a *agentNode) bool {
			return a.agent.Directory.Spec(t.name).GetGeneration() == t.spec.GetGeneration()
		})
	if c.registration.GetObserver() && t.replacementOf(c) != nil {
		return c.gone() && !c.wiped
	}
	return slices.Contains(t.cohort, c) || c.registration.GetObserver() && c.registration.GetReplaces() == "" || joins
}
