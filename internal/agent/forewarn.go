package agent

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
)

// forewarn does, while a follower still doubts its primary, all that a failover would otherwise
// wait for and that changes nothing. It finds out which agents and store members can be reached, and tries the primary's host, since
// an agent that has no word from that deposes a primary which the others spare. If it is its turn, it connects to the other followers. It does not yield.
func (s *shardWatch) forewarn() {
	a, record := s.agent, s.record()
	if record == nil {
		return
	}
	a.Global.Rouse()
	s.doubted = a.Sched.Now()
	primary := shard.Primary(record)
	a.tryHost(s.name, primary)
	for _, other := range s.line(false) {
		if a.peers.availabilityOf(other, api.Scope_SCOPE_SHARD, true) != absent {
			return
		}
	}
	far := slices.DeleteFunc(repair.Without(record.GetCohort(), primary.GetId()), func(m *api.Member) bool { return s.replica(m.GetId()) != nil })
	a.Sched.Go(func() {
		defer a.dials.Enter()()
		a.AskWith(glance(), s.name, far, a.Timing.FirstAnswer()).Linger(a.Timing.FirstAnswer())
	})
}

// tryHost keeps one question open to the host of a primary that is in doubt, for all of its shards.
func (a *Agent) tryHost(name string, primary *api.Member) {
	m, host := a.machine(primary.GetHost()), a.findHost(primary.GetHost())
	if host == nil || !m.tried.IsZero() {
		return
	}
	m.tried = a.Sched.Now()
	a.Sched.Go(func() {
		_, _ = a.askProcess(repair.HostEndpoint(host), name, primary, a.Timing.FirstAnswer()) // only the wait for it is of use
		m.tried = time.Time{}
	})
}

// lockAhead asks for the shard's lock beside an episode's first inspection, if a follower of this cell has found the
// primary's port closed. It returns nil unless a failover is all but certain to follow. It does not yield.
func (s *shardWatch) lockAhead() *repair.HeadStart {
	a, record := s.agent, s.record()
	if !a.globalUp || a.Sched.Now().Sub(s.episode.since) > a.Timing.Turn || !a.failovers.Vacant() || s.verdict.Outcome != fault.Leaderless {
		return nil
	}
	i := slices.IndexFunc(s.replicas, func(r *repairer) bool {
		return r.answering() && r.status.GetContact() == api.Contact_CONTACT_DOWN && shard.Member(record, r.member().GetId()) != nil &&
			r.status.GetRecord().GetTerm() == record.GetTerm() && r.status.GetToken().GetTerm() == record.GetTerm()
	})
	if i < 0 || s.mayRepair(&fault.Finding{Entry: &fault.Entry{Scope: api.Scope_SCOPE_SHARD}}, false, shard.Primary(record)) != nil {
		return nil
	}
	runs := slices.Clone(record.GetSynced())
	for _, mark := range s.replicas[i].status.GetHeard() {
		runs = append(runs, &api.Boot{Replica: mark.GetReplica(), BootId: mark.GetBootId()})
	}
	for _, r := range s.replicas {
		runs = append(runs, &api.Boot{Replica: r.member().GetId(), BootId: r.status.GetBootId()})
	}
	return a.LockAhead(record, runs)
}
