package sim

import (
	"testing"
	"time"

	"cellmend/internal/fault"
)

func TestAHotShardsNeighboursLeaveItsFullMachineOnce(t *testing.T) {
	t.Parallel()
	tell(t, manyShards("abc", 8), func(s story) {
		s.loadEveryShard()
		hot := s.primary()
		hot.millicores = 800
		cool := s.press(FillMachine, 2*time.Millisecond, hot.machine)
		s.run(28 * time.Second)
		s.expectNoTermChange()
		s.until(30*time.Second, "its neighbours leave", func() bool { return s.primariesOn(hot.machine) == 1 })

		// The load follows one of them, and fills its new machine. Those that have only just come there stay.
		next := s.shards[1].primary()
		for _, sh := range s.shards[2:] {
			if s.primariesOn(sh.primary().machine) > 1 {
				next = sh.primary()
			}
		}
		next.millicores = 800
		cool()
		defer s.press(FillMachine, 2*time.Millisecond, next.machine)()
		s.run(90 * time.Second)
		s.expect(s.verdictOn(next.machine).GetCrowdedBy() == next.id(), "the verdict is %v", s.verdictOn(next.machine))
		s.expect(s.primary() == hot, "the hot shard has moved")
		for _, sh := range s.shards[1:] {
			s.expect(sh.judge.latest <= 2 && (sh.judge.latest == 1 || sh.known().GetCause() == fault.MachineCrowded), "%s has %v", sh.name, sh.known())
		}
	})
}

func TestAHotShardMovesNobodyWhileEveryMachineIsFull(t *testing.T) {
	t.Parallel()
	tell(t, manyShards("abc", 6), func(s story) {
		s.loadEveryShard()
		s.primary().millicores = 800
		s.hit(FillMachines, "a1", 0)
		s.run(70 * time.Second)
		s.expectNoTermChange()
	})
}
