package sim

import (
	"testing"
	"time"
)

func rack() Shape {
	shape := spread("abc")
	shape.OtherShards = rackOfShards - 1
	return shape
}

// killed counts the replicas of cell b whose hung process has been ended.
func (s story) killed(hung map[*replica]time.Time) (n int) {
	for r, started := range hung {
		if r.started != started {
			n++
		}
	}
	return n
}

func (s story) hangRack() map[*replica]time.Time {
	hung := map[*replica]time.Time{}
	for _, r := range s.replica("b1").machine.placed() {
		hung[r] = r.started
	}
	s.hit(HangMachine, "b1", 0)
	return hung
}

func TestRackOfHungFollowersIsRestartedInTime(t *testing.T) {
	endure(t, rack(), func(s story) {
		hung := s.hangRack()
		s.until(10*time.Second, "every one is restarted", func() bool { return s.killed(hung) == rackOfShards })
	})
}

func TestReleaseThatNeverComesBackHarmsFewReplicas(t *testing.T) {
	result := play(1, rack(), false, func(sh *simShard) {
		s := story{sh, t}
		sh.run(time.Second)
		hung := s.hangRack()
		for r := range hung {
			r.loadTime = forever
		}
		s.until(10*time.Second, "a first is restarted", func() bool { return s.killed(hung) > 0 })
		s.run(2 * time.Second)
		s.expect(s.killed(hung) <= 4, "%d were killed before any had come back", s.killed(hung))
		// Past the budget of 16 failures, it goes on with one at a time.
		s.until(20*time.Second, "the budget is spent", func() bool { return s.killed(hung) >= 16+4 })
		before := s.killed(hung)
		s.run(9 * time.Second)
		s.expect(s.killed(hung) <= before+3, "%d more were killed in 9 s, though none came back", s.killed(hung)-before)
	})
	passes(t, result)
}

func TestFutileReseedsStarveNoOtherRepair(t *testing.T) {
	shape := spread("abc")
	shape.OtherShards = 7
	endure(t, shape, func(s story) {
		for _, sh := range s.shards[:6] {
			s.undo = append(s.undo, s.slowDisks([]*replica{sh.replicas[1]}, 100*time.Millisecond))
			var write func()
			write = func() { // so much that the slow follower falls off the log after each reseed
				if !s.calmed {
					sh.load.bulk(2 << 10)
					s.world.After(100*time.Millisecond, write)
				}
			}
			write()
		}
		s.run(30 * time.Second)
		for _, sh := range s.shards[6:] {
			story{sh, t}.hit(Pause, sh.replicas[1].id(), 0)
		}
		s.until(10*time.Second, "the hung followers follow again", func() bool { return s.shards[6].look().whole() && s.shards[7].look().whole() })
	})
}

// After a reopening, a term change asks every cell's store before it asks for its lock.
func TestFullDiskThatPassesWhileEveryoneIsAskedMovesNoPrimary(t *testing.T) {
	t.Parallel()
	tell(t, spread("abc"), func(s story) {
		s.load.start(15 * time.Millisecond)
		s.run(2 * time.Second)
		s.cells[1].store.SetLatency(1200 * time.Millisecond)
		defer s.cells[1].store.SetLatency(time.Millisecond)
		s.hit(GlobalEmpty, "a1", 0)
		s.hitFor(FillDisk, "a1", 0, 1300*time.Millisecond)
		s.staysFor(10 * time.Second)
	})
}
