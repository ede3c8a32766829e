package agent

import (
	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/transport"
)

// hostsOf lists where the members' hosts are reached, as far as that is known.
func (a *Agent) hostsOf(members ...*api.Member) (hosts []transport.Endpoint) {
	for _, m := range members {
		if host := a.findHost(m.GetHost()); host != nil {
			hosts = append(hosts, repair.HostEndpoint(host))
		}
	}
	return hosts
}

// queued is the pause of a new shard whose hosts have yet to call its ticket, or nil.
func (s *shardWatch) queued() *pause {
	if s.record() != nil || !s.ticket.Waiting() {
		return nil
	}
	return &pause{api.Wait_WAIT_TURN, "its machines to finish other work", s.agent.Timing.LongestPoll()}
}
