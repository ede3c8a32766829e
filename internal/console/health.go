package console

import (
	"cmp"
	"slices"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
)

// working reports whether the replica plays its part in the given term.
func (r *replicaView) working(term uint64) bool {
	return r.term == term && (r.condition == api.Condition_CONDITION_SERVING || r.condition == api.Condition_CONDITION_FOLLOWING)
}

// heard reports whether the replica's own word is in this report.
func (r *replicaView) heard() bool {
	return r != nil && r.fresh && r.condition != api.Condition_CONDITION_UNREACHABLE
}

// missesPrimary reports whether the replica finds the given term's primary dead or silent.
func (r *replicaView) missesPrimary(term uint64) bool {
	contact := r.status.GetContact()
	return r.heard() && r.term == term && (contact == api.Contact_CONTACT_DOWN || contact == api.Contact_CONTACT_SILENT)
}

// soundStatus stands for the answer of a replica that has nothing to report.
func soundStatus(record *api.Record, primary bool) *api.Status {
	return &api.Status{
		Record: record, Token: &api.Token{Term: record.GetTerm()}, Position: &api.Position{Term: record.GetTerm(), Index: 1}, AppliedIndex: 1,
		HasClientData: true, Proven: true, Leading: primary, Serving: primary, Streaming: !primary, Contact: api.Contact_CONTACT_OK,
		Settings: &api.Settings{Fetch: true, Apply: true, Ack: true, ReadOnly: !primary},
	}
}

// answer restores the status of a replica that was heard. It is nil for an idle
// one whose agent did not say why.
func (r *replicaView) answer(record *api.Record) *api.Status {
	if r.status != nil || r.condition == api.Condition_CONDITION_IDLE {
		return r.status
	}
	if r.term != record.GetTerm() {
		record = &api.Record{Term: r.term}
	}
	return soundStatus(record, r.condition == api.Condition_CONDITION_SERVING)
}

// hopefulAnswers takes each member that was not heard to be sound, since unseen is not absent.
func hopefulAnswers(record *api.Record, answerOf func(id string) (status *api.Status, heard bool)) repair.Answers {
	answers := repair.Answers{}
	for _, m := range record.GetCohort() {
		status, heard := answerOf(m.GetId())
		if !heard {
			status = soundStatus(record, m.GetId() == record.GetPrimary())
			status.Contact = api.Contact_CONTACT_UNKNOWN // so that it is no witness for the primary's port
		}
		if status != nil {
			answers[m.GetId()] = status
		}
	}
	return answers
}

// outage asks the judge why a shard whose members gave these answers takes no writes. It returns "" if the shard does.
func outage(record *api.Record, answers repair.Answers) string {
	return (&fault.Shard{Record: record, Answers: answers}).Outage()
}

// outage says why the shard is of no use to a new client, or returns "".
func (s *shardView) outage() string {
	if why := s.writesStopped(); why != "" {
		return why
	}
	term, primary := s.newest()
	record, answers := &api.Record{Term: term, Primary: primary}, repair.Answers{}
	for _, r := range s.replicas {
		// Only members try the port.
		if r.heard() && (r.id == primary || shard.Member(s.current(), r.id) != nil) {
			answers[r.id] = r.answer(record)
		}
	}
	return clientsKeptOut(record, answers)
}

// clientsKeptOut says why a primary whose log commits is still of no use to a new client, or returns "". No repair goes by this:
// either none would help, or the evidence is too little to depose a primary.
func clientsKeptOut(record *api.Record, answers repair.Answers) string {
	var failing, getsIn bool
	for id, a := range answers {
		if id != record.GetPrimary() && a.GetRecord().GetTerm() == record.GetTerm() && a.GetContact() == api.Contact_CONTACT_OK {
			failing = failing || a.GetPrimaryPortFailing()
			getsIn = getsIn || !a.GetPrimaryPortDoubted() && !a.GetPrimaryDoubted() && !a.GetPrimaryOverdue()
		}
	}
	switch own := answers[record.GetPrimary()]; {
	case own.GetShutOut() != "":
		return "its primary takes no new client: " + own.GetShutOut()
	case own.GetOutOfRoom() != "":
		return "its primary is out of room: " + own.GetOutOfRoom()
	case failing && !getsIn:
		return "no new client gets in to its primary: its followers' tries at its database port fail"
	}
	return ""
}

// writesStopped says why the replicas that were heard rule out writes in the newest known term, or returns "".
func (s *shardView) writesStopped() string {
	term, primary := s.newest()
	record, leader := s.current(), s.replica(primary)
	told := slices.IndexFunc(s.replicas, func(r replicaView) bool {
		return r.fresh && r.term == term && r.status.GetPrimaryFlow() == api.Flow_FLOW_STALLED
	})
	switch {
	case term == 0:
		return "it has never had a primary"
	case told >= 0 && !leader.heard():
		return "its primary told " + s.replicas[told].id + " that " + s.replicas[told].status.GetPrimaryTrouble()
	case record.GetTerm() == term:
		why := outage(record, hopefulAnswers(record, func(id string) (*api.Status, bool) {
			if r := s.replica(id); r.heard() {
				return r.answer(record), true
			}
			return nil, false
		}))
		if why != "" && !leader.heard() && slices.ContainsFunc(s.replicas, func(r replicaView) bool { return r.missesPrimary(term) }) {
			return "its primary is out of its followers' reach"
		}
		return why
	case leader.heard() && !leader.working(term): // the term's cohort is not known here
		return "its primary takes no writes: " + cmp.Or(fault.Outage(leader.status), "it has yet to lead in the newest term")
	default:
		return ""
	}
}

// mayMissTerms reports whether some agent could begin a term that this one would not hear of.
// One whose port is closed is not running. But a firewall that rejects connections looks the same, so an agent
// that reaches fewer than half of the cells takes itself for cut off.
func (v *view) mayMissTerms() bool {
	if v.inTouch {
		return false
	}
	silent := slices.ContainsFunc(v.agents, func(a *agentReport) bool { return !a.fresh() && !a.stopped })
	return silent || 2*len(v.unreachedCells()) > len(v.cellNames())
}

// mayHaveMovedOn reports whether the members that no agent vouches for are enough to serve in a term of their own.
func (s *shardView) mayHaveMovedOn() bool {
	record := cmp.Or(s.current(), &api.Record{Cohort: s.spec.GetCohort(), Policy: s.spec.GetPolicy()})
	return shard.Count(record.GetCohort(), func(id string) bool { r := s.replica(id); return r == nil || !r.fresh }) > shard.K(record)
}

// line judges a shard. It is down only on evidence, and serves only on the word of
// its primary, or of a follower that has that word.
func (v *view) line(s *shardView) *api.ShardLine {
	term, primary := s.newest()
	line := &api.ShardLine{Name: s.name, Term: term, Primary: primary, Exposed: exposed(term, v.epoch)}
	whole, witnessed, seen := len(s.faults) == 0 && !line.GetExposed(), false, false
	for r := range s.present {
		// A replica's own answer says nothing of the faults that only its cell's agents can find.
		vouched := r.fresh && v.watched[r.cell]
		line.Stale = line.Stale || !r.fresh
		seen = seen || r.fresh
		whole = whole && vouched && r.working(term) && !troubled(r.status) && r.status.GetPrimaryTrouble() == "" && !r.status.GetPrimaryPortDoubted()
		witnessed = witnessed || r.fresh && r.working(term) && !r.noWitness
	}
	leader := s.replica(primary)
	leaderKnown := leader != nil && leader.fresh
	// A primary that says that it serves, on evidence that is too old, shows nothing either way.
	claimed := leaderKnown && leader.working(term)
	if claimed {
		line.WriteRate, line.Millicores, line.DataBytes = leader.writeRate, leader.millicores, new(leader.dataBytes)
	}
	switch down := s.outage() != "" || !witnessed && !claimed && (leaderKnown || !line.GetStale() || v.leaderless(s) || s.primaryRefuses()); {
	case !seen || down && v.mayMissTerms() && s.mayHaveMovedOn():
		line.Health = api.Health_HEALTH_UNKNOWN
	case down:
		line.Health = api.Health_HEALTH_DOWN
	case whole && leaderKnown && witnessed:
		line.Health = api.Health_HEALTH_HEALTHY
	case witnessed:
		line.Health = api.Health_HEALTH_DEGRADED
	}
	return line
}

// primaryRefuses reports whether a replica finds the newest primary's port closed. Too few may say so for a failover, and so for a fault.
func (s *shardView) primaryRefuses() bool {
	term, _ := s.newest()
	return slices.ContainsFunc(s.replicas, func(r replicaView) bool {
		return r.missesPrimary(term) && r.status.GetContact() == api.Contact_CONTACT_DOWN
	})
}

// leaderless reports whether an agent that answered finds the shard with no working primary.
func (v *view) leaderless(s *shardView) bool {
	return slices.ContainsFunc(s.faults, func(open *api.OpenFault) bool {
		return !open.GetStale() && slices.ContainsFunc(v.table, func(e fault.Entry) bool { return e.Down && e.Name == open.GetFault().GetName() })
	})
}
