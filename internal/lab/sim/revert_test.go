package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

// revertedProcess has a guard draw an earlier run's boot id again.
type revertedProcess struct {
	*sched.Process
	replica *replica
	bootID  uint64
}

// Rand is first called for the boot id once the engine is open.
func (p *revertedProcess) Rand() *rand.Rand {
	if p.bootID == 0 || p.replica.engine == nil {
		return p.Process.Rand()
	}
	return rand.New(p)
}

func (p *revertedProcess) Uint64() (id uint64) {
	id, p.bootID = p.bootID, 0
	return id
}

// snapshot images a follower's machine with its memory, and returns what reverts
// to that. A coroutine can't be copied, so the process starts again from its disks
// and its witness under the same boot id, which others can't tell from a revert.
func (s story) snapshot(id string) (revert func()) {
	r := s.replica(id)
	m, bootID := r.machine, r.status().GetBootId()
	data, host, witness := r.data.Clone(), m.disk.Clone(), m.tmpfs.Clone()
	return func() {
		s.judge.notef("FAULT %s is reverted with its memory", m.name)
		s.judge.rolledBack(r)
		s.newFault()
		m.powerOff()
		r.data.Replace(data)
		m.disk.Replace(host)
		m.tmpfs.Replace(witness)
		r.lost, r.everLost, r.lostIn = true, true, bootID
		r.scheduler = func(p *sched.Process) sched.Scheduler {
			r.scheduler = nil
			return &revertedProcess{p, r, bootID}
		}
		m.startHost()
		r.start()
	}
}

// revertAfterWrites leaves acknowledged writes on a1 and b1 alone, long enough for
// b1's agent to hear of them. It returns what takes them from b1, and lets c1 back.
func (s story) revertAfterWrites() (revert func()) {
	b1 := s.replica("b1")
	heal := s.net.separate(0, func(n *node) bool { return n == &s.replica("c1").machine.node }, func(n *node) bool { return n == &s.replica("a1").machine.node })
	s.undo = append(s.undo, heal)
	bootID, goBack := b1.status().GetBootId(), s.snapshot("b1")
	s.run(5 * time.Second)
	return func() {
		goBack()
		s.until(time.Second, "b1 runs again", func() bool { return b1.status() != nil })
		s.expect(b1.status().GetBootId() == bootID && b1.status().GetProven(), "b1 can tell by itself that it was reverted")
	}
}

func TestRevertedFollowerIsNoticedByItsAgent(t *testing.T) {
	endure(t, spread("abc"), func(s story) {
		revert := s.revertAfterWrites()
		s.hit(PowerOff, "a1", 0)
		revert()
		s.run(15 * time.Second)
	})
}

// Its agent's request was lost with the machine, and another cell's agent may fail the shard over before that runs out.
func TestRevertedFollowerIsNoticedWhereverItsAgentsWatchStands(t *testing.T) {
	for later := time.Duration(0); later < 2*time.Second; later += 250 * time.Millisecond {
		endure(t, spread("abc"), func(s story) {
			revert := s.revertAfterWrites()
			s.run(later)
			s.hit(PowerOff, "a1", 0)
			revert()
			s.run(15 * time.Second)
		})
	}
}

func TestRevertedFollowerIsNoticedByItsPrimary(t *testing.T) {
	endure(t, spread("abc"), func(s story) {
		s.hit(KillAgents, "b1", 0)
		revert := s.revertAfterWrites()
		// The primary's answers get through, unless they would give b1 the writes again.
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			_, fetch := p.Request.(*api.FetchRequest)
			batch := new(api.Batch)
			return nil, fetch && p.Back && batch.UnmarshalVT(p.Answer) == nil && batch.GetChunk() != nil
		})
		revert()
		s.run(500 * time.Millisecond)
		s.hit(PowerOff, "a1", 0)
		s.run(15 * time.Second)
		s.net.Route = s.net.route
	})
}
