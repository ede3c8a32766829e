package agent

import "slices"

// Only a replica's own cell knows that it is a replacement, or that it alone was fenced. If that cell's agents can't reach the global store, they
// refer the shard to the other cells' agents. Those take nothing on their word, and list the replacements themselves.

// refer does not yield.
func (s *shardWatch) refer() {
	a := s.agent
	for _, m := range s.record().GetCohort() {
		for _, watcher := range a.watchers(s.name, m.GetCell()) {
			if p := a.peers.peer(watcher); m.GetCell() != a.self.GetCell() && !slices.Contains(p.joinable, s.name) {
				p.joinable = append(p.joinable, s.name)
				a.peers.call(p)
			}
		}
	}
}

// takeReferral has the shard, which may be nil, inspected for a while. It does not yield.
func (s *shardWatch) takeReferral() {
	if s != nil && s.agent.globalUp {
		s.referred = s.agent.Sched.Now()
		s.judge()
	}
}

// wasReferred outlasts the time between two referrals, and ends with the term.
func (s *shardWatch) wasReferred() bool {
	return s.referred.After(s.learned) && len(s.replicas) > 0 && s.agent.Sched.Now().Sub(s.referred) < s.agent.Timing.GiveUp()
}
