package agent

import (
	"slices"

	"cellmend/api"
	"cellmend/internal/engine/kind"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
)

// planner gives the planner an inspection, and what this agent remembers of the shard.
func (a *Agent) planner(seen *inspection) repair.Planner {
	p := repair.Planner{Shard: &seen.Shard, Holds: a.holds(), Kind: a.kind(seen.Spec.GetEngine())}
	if s := a.shards[seen.name]; s != nil && a.Sched.Now().Sub(s.triedAt) < a.Timing.Repair {
		p.Tried = s.tried
	}
	return p
}

func (a *Agent) kind(engine string) kind.Kind {
	if a.kindOf == nil {
		return kind.Kind{}
	}
	return a.kindOf(engine)
}

func (a *Agent) attempt(seen *inspection) repair.Attempt {
	return repair.Attempt{Promised: seen.HungTerm, Allowance: seen.DiskAllowance(), Marks: a.gatherMarks(seen), Waits: a.shards[seen.name].waits()}
}

// noteTerm takes in a new record. If that blames the primary before it, the next plans try the other members first.
func (s *shardWatch) noteTerm(record *api.Record) {
	a := s.agent
	if s.primary != "" && slices.ContainsFunc(a.faults, func(e fault.Entry) bool { return e.Suspect && e.Name == record.GetCause() }) {
		s.noteTried(s.primary)
	}
	s.sawTermBegin = s.term != 0
	s.term, s.primary, s.learned, s.lines = record.GetTerm(), record.GetPrimary(), a.Sched.Now(), nil
}

func (s *shardWatch) noteTried(id string) {
	now := s.agent.Sched.Now()
	if now.Sub(s.triedAt) >= s.agent.Timing.Repair {
		s.tried = nil
	}
	s.tried, s.triedAt = append(slices.DeleteFunc(slices.Clone(s.tried), func(other string) bool { return other == id }), id), now
}

// findFarStandIns lists the other cells' replacements, if this cell has one that is not enough by itself. Only a
// replacement's own cell knows of it, and a shard that has lost several members may need them all in one record.
// If its primary hangs here and no member answers, they are also the only ones that can say that it is silent.
func (s *shardWatch) findFarStandIns(seen *inspection) {
	a, e := s.agent, s.episode
	waits := func(r *repairer) bool {
		// A spec that has yet to be carried out may name several replicas that have been replaced since.
		named := func(m *api.Member) bool { return m.GetId() == r.registration.GetReplaces() }
		return r.answering() && (r.standsIn() || slices.ContainsFunc(joining(seen.Record, seen.Spec), named))
	}
	needed := s.wasReferred() || slices.ContainsFunc(s.replicas, waits)
	alone := slices.Contains(seen.Hung, seen.Record.GetPrimary()) && len(seen.Answers) == 0
	if a.Sched.Now().Sub(e.farListed) < a.Timing.Watch() || !alone && !needed {
		return
	}
	e.farListed = a.Sched.Now()
	a.Sched.Go(func() {
		registered, _ := a.Global.Registered(s.name) // a store that is down lists none, and is asked again
		e.farStandIns = slices.DeleteFunc(registered, func(reg *api.Registration) bool {
			return reg.GetReplaces() == "" || reg.GetMember().GetCell() == a.self.GetCell()
		})
		s.changed.Broadcast()
	})
}
