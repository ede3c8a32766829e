package sim

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/transport"
)

func TestAComplaintThroughTheAgentsFindsAFrozenPrimaryAsSoon(t *testing.T) {
	for phase := time.Duration(0); phase < 600*time.Millisecond; phase += 130 * time.Millisecond {
		for _, pause := range []time.Duration{990 * time.Millisecond, forever} {
			tell(t, spread("abc"), func(s story) {
				s.run(7*time.Second + phase)
				request := &api.ComplaintRequest{
					Fleet:      s.replica("b1").status().GetIdentity().GetFleet(),
					Complaints: []*api.Complaint{{Shard: firstShard, Term: 1, SilentMs: 500}},
				}
				s.hitFor(Pause, "a1", 0, pause)
				s.run(500 * time.Millisecond)
				client := s.net.Dial(s.operator, transport.Peer{Name: "client", Role: transport.RoleClient})
				for _, a := range s.agents {
					s.operator.Go(func() {
						err := client.Call(transport.Endpoint{Name: a.name, Addr: a.name + ":1"}, request, new(api.Empty), time.Second)
						s.expect(err == nil, "%v", err)
					})
				}
				s.run(600 * time.Millisecond)
				s.expect(s.servesAfter(1)() == (pause == forever), "1.1 s into a pause of %v, the term is %d", pause, s.term())
			})
		}
	}
}
