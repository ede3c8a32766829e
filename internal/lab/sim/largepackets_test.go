package sim

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/transport"
)

// largePacketLosses are the ways in which a link that drops large packets can keep a replica's answers from an agent, and not its host's.
func largePacketLosses() map[string]func(transport.Packet) bool {
	isStatus := func(p transport.Packet) bool { _, is := p.Request.(*api.StatusRequest); return is }
	return map[string]func(transport.Packet) bool{
		"statuses are lost":                func(p transport.Packet) bool { return p.Back && isStatus(p) },
		"statuses and handshakes are lost": func(p transport.Packet) bool { return isStatus(p) || p.Server.Lane == transport.Fresh },
	}
}

// loseBetween loses some packets between the agent of one replica's cell and the machines of others.
func (s story) loseBetween(lost func(transport.Packet) bool, agentOf *replica, others ...*replica) {
	for _, r := range others {
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			return nil, lost(p) && p.Caller.Name == agentOf.machine.cell.agents[0].name && s.net.nodes[p.Server.Name] == s.net.nodes[r.id()]
		})
	}
}

// keepsRunning fails if any of some replicas is restarted within a time.
func (s story) keepsRunning(length time.Duration, ids ...string) {
	began := s.world.Now()
	s.run(length)
	for _, id := range ids {
		s.expect(s.replica(id).running() && s.replica(id).started.Before(began), "%s was restarted", id)
	}
}

func TestAgentThatGetsNoLargeAnswerRestartsNoMemberOfAnotherCell(t *testing.T) {
	t.Parallel()
	for name, lost := range largePacketLosses() {
		t.Run(name, func(t *testing.T) {
			tell(t, spread("abc"), func(s story) {
				cut, other := s.followers()[0], s.followers()[1]
				s.loseBetween(lost, cut, s.primary(), other)
				s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
					return nil, s.net.nodes[p.Caller.Name] == s.net.nodes[cut.id()]
				})
				s.keepsRunning(30*time.Second, s.primary().id(), other.id())
			})
		})
	}
}

func TestAgentThatGetsNoLargeAnswerRestartsNoFollowerOfItsOwnCell(t *testing.T) {
	t.Parallel()
	for name, lost := range largePacketLosses() {
		t.Run(name, func(t *testing.T) {
			tell(t, spread("abc"), func(s story) {
				follower := s.followers()[0]
				s.loseBetween(lost, follower, follower)
				s.keepsRunning(30*time.Second, follower.id())
			})
		})
	}
}

func TestFollowersAreNotRestartedForTheirPrimarysLostPackets(t *testing.T) {
	t.Parallel()
	endure(t, spread("abc"), func(s story) {
		s.hit(GlobalOutage, "a1", 0) // so the primary stays
		s.hit(DropLarge, s.primary().id(), 9)
		s.keepsRunning(20*time.Second, s.followers()[0].id(), s.followers()[1].id())
	})
}
