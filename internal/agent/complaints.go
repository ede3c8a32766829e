package agent

import (
	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/transport"
)

// serveComplaints passes a client's word on silent primaries to their followers in this cell.
// That spares the client and each follower a handshake, which a full machine can ill afford.
func (a *Agent) serveComplaints(_ transport.Peer, request *api.ComplaintRequest) (*api.Empty, error) {
	if err := a.ofFleet(request.GetFleet()); err != nil {
		return nil, err
	}
	for _, complaint := range request.GetComplaints() {
		if s := a.shards[complaint.GetShard()]; s != nil && len(s.before) == 0 {
			s.passOn(complaint)
		}
	}
	return new(api.Empty), nil
}

// passOn tells the followers once for each silence, however many clients complain of it. It does not yield.
func (s *shardWatch) passOn(complaint *api.Complaint) {
	a := s.agent
	if complaint.GetTerm() != s.term || a.Sched.Now().Sub(s.complained) < a.Timing.Pause {
		return
	}
	s.complained = a.Sched.Now()
	for _, r := range s.replicas {
		if r.answering() && r.member().GetId() != s.primary {
			request := &api.LocateRequest{Target: r.identity(), AfterTerm: s.term, WaitMs: 1, SilentMs: complaint.GetSilentMs()}
			a.Sched.Go(func() {
				_ = a.Net.Call(repair.Endpoint(r.member()), request, new(api.Location), a.Timing.Answer()) // the watch shows what comes of it
			})
		}
	}
}
