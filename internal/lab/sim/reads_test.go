package sim

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/command"
)

// chooseReads applies a mode of reads to the running shard, which keeps its primary.
func (s story) chooseReads(mode api.Reads) {
	spec, term, primary := s.spec.CloneVT(), s.term(), s.primary()
	spec.Revision, spec.Generation, spec.Policy.Reads = spec.Revision+1, spec.Generation+1, mode
	s.applySpec(spec)
	s.until(15*time.Second, "a new term serves", s.servesAfter(term))
	s.expect(s.primary() == primary && s.judge.newest().GetPolicy().GetReads() == mode, "the record is %v", s.judge.newest())
	s.run(5 * time.Second)
}

// timeRead reports whether a replica answers a read, and how long that takes.
func (s story) timeRead(r *replica) (answered bool, took time.Duration) {
	began := s.world.Elapsed()
	s.world.Do(r.process, func() {
		answered = r.engine.Do(command.Request{Op: command.Get, Key: []byte(s.load.key)}).Outcome == command.Done
	})
	return answered, s.world.Elapsed() - began
}

func TestTheModeOfReadsChangesBothWaysOnARunningShard(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		for _, mode := range []api.Reads{api.Reads_READS_LEASE, api.Reads_READS_CONFIRMED} {
			s.chooseReads(mode)
			s.timeRead(s.primary())
			for range 30 {
				s.run(100 * time.Millisecond)
				answered, took := s.timeRead(s.primary())
				s.expect(answered && (took == 0) == (mode == api.Reads_READS_LEASE), "under %v a read took %v", mode, took)
			}
		}
	})
}

func TestNoLaterTermIsCommittedWhileACutOffPrimaryReadsOnItsLease(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.chooseReads(api.Reads_READS_LEASE)
		old, term, reads := s.primary(), s.term(), 0
		s.timeRead(old)
		s.hit(Isolate, old.id(), 0)
		s.hit(Failover, "b1", 0)
		for ; ; s.run(10 * time.Millisecond) {
			replaced := s.term() > term
			if answered, _ := s.timeRead(old); !answered {
				break
			}
			reads++
			s.expect(!replaced, "it answered read %d after a later term was committed", reads)
		}
		s.expect(reads > 50, "it answered only %d reads", reads)
		s.until(5*time.Second, "a new term serves", s.servesAfter(term))
	})
}
