package console

import (
	"slices"

	"cellmend/api"
	"cellmend/internal/shard"
)

// replacedRole is the role of a replica that is gone and has no place in its shard. It stays registered until its host returns.
const replacedRole = "replaced"

// replaced reports whether the replica is such a one. No count takes it in.
func (s *shardView) replaced(r *replicaView) bool {
	// An older agent does not say which replicas are wanted, but it reports a fault of each that is.
	faulty := func(open *api.OpenFault) bool { return open.GetFault().GetReplica() == r.id }
	return r.condition == api.Condition_CONDITION_UNREACHABLE && !r.wanted && s.record != nil &&
		shard.Member(s.record, r.id) == nil && !slices.ContainsFunc(s.faults, faulty)
}

// present yields the replicas that have not been replaced.
func (s *shardView) present(yield func(replicaView) bool) {
	for i := range s.replicas {
		if !s.replaced(&s.replicas[i]) && !yield(s.replicas[i]) {
			return
		}
	}
}

// surveyPresent is this agent's own view, without the replicas that have been replaced.
func (c *Console) surveyPresent() *api.Survey {
	survey := c.Agent.Survey("")
	survey.Replicas = slices.DeleteFunc(survey.Replicas, func(s *api.Sighting) bool {
		if s.GetUnreachable() == "" {
			return false
		}
		r := replicaOf(glance(s), c.Self.GetCell(), true)
		return (&shardView{record: c.Directory.Record(s.GetShard())}).replaced(&r)
	})
	return survey
}

// replicaLines judges each of a shard's replicas: those that were asked, in that order, and then those that are only remembered.
func (s *shardView) replicaLines(inspection *api.Inspection) (lines []*api.ReplicaLine) {
	record, end := inspection.GetRecord(), endOfLog(inspection)
	add := func(seen *api.Sighting) {
		m := seen.GetMember()
		if slices.ContainsFunc(lines, func(l *api.ReplicaLine) bool { return l.GetReplica() == m.GetId() }) {
			return
		}
		line := &api.ReplicaLine{Replica: m.GetId(), Cell: m.GetCell(), Host: m.GetHost(), Role: shard.Role(record, m.GetId())}
		line.Lag, line.LagKnown = end.lagOf(seen)
		r := s.replica(m.GetId())
		if line.Pinned = r != nil && r.pinned; r != nil && s.replaced(r) {
			line.Role, line.Pinned = replacedRole, false
		} else if shard.Far(record, m) {
			line.FarLag = end.farLagOf(seen)
		}
		lines = append(lines, line)
	}
	for _, seen := range inspection.GetReplicas() {
		add(seen)
	}
	for _, r := range s.replicas {
		add(&api.Sighting{Member: &api.Member{Id: r.id, Cell: r.cell, Host: r.host}})
	}
	return lines
}
