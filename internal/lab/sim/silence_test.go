package sim

import (
	"slices"
	"testing"
	"time"

	"cellmend/internal/transport"
)

func TestASilentMachineIsSoughtOnceForAllOfItsReplicas(t *testing.T) {
	tellOfFleet(t, 60, func(s story) {
		s.awaitFleet(time.Minute)
		machine, questions := s.replica("b1").machine, 0
		machine.powerOff()
		s.world.Run(5 * time.Second)
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			ownAgent := p.Caller.Role == transport.RoleAgent && p.Caller.Cell == "b"
			if ownAgent && !p.Back && s.net.nodes[p.Server.Name] == &machine.node {
				questions++
			}
			return nil, false
		})
		s.world.Run(10 * time.Second)
		s.expect(questions > 0 && questions < 60, "its two agents asked it %d questions in 10 s", questions)
		machine.startHost()
		s.awaitFleet(2 * time.Second)
	})
}

func TestTheFirstMachineBackIsNotGivenItsNeighboursReplicas(t *testing.T) {
	shape := withSpares("abc")
	shape.OtherShards = 1
	tell(t, shape, func(s story) {
		s.awaitFleet(time.Minute)
		other := story{s.shards[1], t}
		late := other.replica("s2-b1").machine
		s.hit(Replace, "b1", 0)
		s.until(30*time.Second, "b1 has moved to the cell's other host", s.replaced("b1"))
		s.run(5 * time.Second)
		early := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.cell == late.cell && m != late })]

		early.powerOff()
		late.powerOff()
		s.run(10 * time.Second)
		early.startHost()
		s.run(3 * time.Second)
		late.startHost()
		s.awaitFleet(10 * time.Second)
		s.expect(len(other.replicas) == 3, "the later machine's replica was replaced")
	})
}

// At this distance a failover is nearly all waiting, so hundreds should take little longer than one.
func TestAMachinesFailoversDoNotWaitForEachOther(t *testing.T) {
	shape := spread("abc")
	shape.OtherShards, shape.Latency, shape.Processors = 359, 15*time.Millisecond, 32
	passes(t, play(1, shape, true, func(sh *simShard) {
		s := story{sh, t}
		s.awaitFleet(time.Minute)
		s.world.Run(2 * time.Second)
		began := s.world.Elapsed()
		s.primary().machine.powerOff()
		for _, each := range s.shards {
			for !(story{each, t}).servesAfter(1)() && s.world.Elapsed()-began < 10*time.Second {
				s.world.Run(10 * time.Millisecond)
			}
		}
		took := s.world.Elapsed() - began
		t.Logf("the last shard served again after %v", took)
		s.expect(took < 1800*time.Millisecond, "the last shard served again after %v", took)
	}))
}
