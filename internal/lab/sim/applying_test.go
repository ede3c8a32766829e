package sim

import (
	"slices"
	"testing"
	"time"

	"cellmend/internal/engine"
)

// applySlowly keeps some replicas' databases in the midst of the next write, as a bulk update does, until the result is called.
func (s story) applySlowly(ids ...string) (applied func()) {
	s.mustWrite()
	s.run(time.Second)
	for _, id := range ids {
		r := s.replica(id)
		reached := r.status().GetAppliedIndex()
		r.ailment = func(state *engine.State) {
			state.Applied, state.Opened, state.Backlogged, state.ApplyWaits = min(state.Applied, reached), 0, true, true
		}
	}
	s.mustWrite()
	s.run(time.Second)
	return func() {
		for _, id := range ids {
			r := s.replica(id)
			r.ailment = nil
			s.world.Do(r.process, r.guard.Changed)
		}
	}
}

func TestATermGoesToTheFirstMemberThatHasAppliedTheLog(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		applied := s.applySlowly("b1", "c1")
		s.hit(Kill, "a1", 0)
		s.until(time.Second, "a second term", s.servesAfter(1))
		second := s.term()
		s.expect(s.primary().id() != "a1", "the old primary was back before the failover")
		s.until(3*time.Second, "the old primary leads again", func() bool { return s.servesAfter(second)() && s.primary().id() == "a1" })
		s.mustWrite()
		third := s.term()
		s.run(10 * time.Second)
		s.expect(s.term() == third, "a primary that takes writes was moved")
		applied()
	})
}

func TestAPrimaryThatIsStillApplyingStaysUntilAnotherHasAppliedAll(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		applied := s.applySlowly("b1", "c1")
		old := s.replica("a1")
		old.ailment = s.replica("b1").ailment
		s.hit(Kill, "a1", 0)
		s.until(time.Second, "a second term", s.servesAfter(1))
		second, chosen := s.term(), s.primary().id()
		s.run(20 * time.Second)
		s.expect(s.term() == second, "the term changed while every member was applying")

		other := s.replica(slices.DeleteFunc([]string{"b1", "c1"}, func(id string) bool { return id == chosen })[0])
		other.ailment = nil
		s.world.Do(other.process, other.guard.Changed)
		s.until(2*time.Second, "the member that has finished leads", func() bool { return s.servesAfter(second)() && s.primary() == other })
		s.mustWrite()
		old.ailment = nil
		s.world.Do(old.process, old.guard.Changed)
		applied()
	})
}
