package sim

import (
	"testing"
	"time"

	"cellmend/internal/engine"
	"cellmend/internal/transport"
)

// damage spoils a replica's files and leaves its log sound, as a lost table does in PostgreSQL.
func (s story) damage(id string) {
	r := s.replica(id)
	s.world.Do(r.process, func() { r.engine.damage = "it has lost a file"; r.guard.Changed() })
}

func (s story) damaged(id string) bool { return s.replica(id).engine.State().Why(engine.Damaged) != "" }

func TestFollowersWithDamagedFilesAreReseededInTurnWhileWritesGoOn(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.damage("b1")
		s.damage("c1")
		s.until(10*time.Second, "both are reseeded", func() bool {
			s.expect(s.write(s.primary(), 200*time.Millisecond), "a write was held up")
			return !s.damaged("b1") && !s.damaged("c1")
		})
		s.expect(s.term() == 1, "the term is %d", s.term())
	})
}

// aheadAndDamaged leaves b1 as the only follower with a write, so it can't be spared for a reseed.
func (s story) aheadAndDamaged() {
	s.hit(PauseAgent, "c1", 0)
	s.hit(Misconfigure, "c1", fetchOff)
	s.damage("b1")
	s.write(s.primary(), time.Second)
	s.expect(s.position("c1").Before(s.position("b1")), "b1 is not ahead")
}

func TestReplicaWithDamagedFilesPassesOnItsLogAndCountsButDoesNotLead(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.aheadAndDamaged()
		s.hit(PowerOff, "a1", 0)
		s.until(10*time.Second, "a failover", s.servesAfter(1))
		s.expect(s.primary().id() == "c1" && s.term() == 2, "%s leads term %d", s.primary().id(), s.term())
		s.expect(s.damaged("b1"), "the shard waited for a copy to b1")
		s.mustWrite()
	})
}

func TestDamagedFilesAreNeverCopiedAndLeadOnlyUnderAWaiver(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.hitFor(PauseAgent, "b1", 0, 2*time.Second)
		s.damage("b1")
		s.unready("c1")
		s.hit(PowerOff, "a1", 0)
		s.run(10 * time.Second)
		s.expect(s.judge.latest == 1 && !s.traced("takes a whole copy"), "term %d was reserved, or b1 was copied", s.judge.latest)
		s.replica("c1").engine.unready = ""
		s.damage("c1")
		s.run(5 * time.Second)
		s.expect(s.judge.latest == 1, "term %d was reserved", s.judge.latest)
		err := s.waive("b1", s.shown("b1"))
		s.expect(err == nil, "the waiver failed: %v", err)
		s.expectNothingLost()
		s.until(10*time.Second, "the other is reseeded", func() bool { return !s.damaged("b1") && !s.damaged("c1") })
	})
}

func TestReplicaWithFilesIsReseededIfItsDiskWentBackward(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.replica("b1").hasFiles = true
		s.mustWrite()
		s.run(time.Second)
		s.hitFor(OldDisk, "b1", 0, time.Millisecond)
		s.until(10*time.Second, "a whole copy", func() bool { return s.traced("b1 takes a whole copy") })
	})
}

// Each copy costs its source a checkpoint and the whole of its data, so those to a disk that spoils them all must back off.
func TestFilesThatAreDamagedAgainAtOnceAreNotCopiedAgainAtOnce(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		copies, began := 0, s.world.Now()
		for range 600 {
			if r := s.replica("b1"); r.running() && r.engine != nil && !s.damaged("b1") {
				copies++
				s.run(time.Second)
				s.damage("b1")
			}
			s.run(time.Second)
		}
		apart := s.world.Now().Sub(began) / time.Duration(copies)
		s.expect(apart > 5*time.Second && apart < 30*time.Second, "the copies came %v apart", apart)
		s.mustWrite()
	})
}

func TestFollowerWhoseFilesAreBeingReplacedStillCountsInAFailover(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.loseCopies()
		s.damage("b1")
		s.until(10*time.Second, "the reseed begins", func() bool { return s.replica("b1").status().GetReseeding() })
		s.mustWrite()
		s.hit(PowerOff, "a1", 0)
		s.until(10*time.Second, "a failover", s.servesAfter(1))
		s.mustWrite()
	})
}

// b1 is the only follower with the last write. Its engine finds its disk emptied while its guard is saving the new boot id.
func TestDataThatIsLostDuringAStartVouchesForNothing(t *testing.T) {
	tell(t, spread("abcd"), func(s story) {
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			return nil, p.Method == "FetchRequest" && p.Caller.Name != "b-host1" && s.term() == 1
		})
		s.mustWrite()
		b := s.replica("b1")
		was := b.engine
		s.hit(PowerOff, "a1", 0)
		s.hit(Kill, "b1", 0)
		recovers := s.slowDisks([]*replica{b}, 3*time.Second)
		s.until(time.Minute, "b1 opens its data", func() bool { return b.engine != nil && b.engine != was })
		s.run(100 * time.Millisecond)
		s.hit(SwapDisk, "b1", 0)
		recovers()
		s.until(time.Minute, "b1 answers", func() bool { return b.status() != nil })
		s.expect(!b.provenNow(), "b1 is proven at %v", s.position("b1"))
		s.run(15 * time.Second)
		s.expect(s.term() == 1, "the shard failed over")
	})
}
