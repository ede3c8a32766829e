package sim

import (
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
)

// membersOn counts the members of all cohorts that are on a machine.
func (s story) membersOn(m *machine) (n int) {
	for _, sh := range s.shards {
		if slices.ContainsFunc(sh.known().GetCohort(), func(member *api.Member) bool { return member.GetHost() == m.name }) {
			n++
		}
	}
	return n
}

func sickFleet() Shape {
	shape := manyShards("abc", 6)
	shape.Spares = true
	return shape
}

// robAll starts a light load, and robs the machine that has every primary.
func (s story) robAll() *machine {
	for _, sh := range s.shards {
		sh.load.start(500 * time.Millisecond)
	}
	s.run(3 * time.Second)
	m := s.primary().machine
	s.press(RobMachine, 30*time.Millisecond, m)
	return m
}

func TestFollowersLeaveAMachineThatStaysSick(t *testing.T) {
	t.Parallel()
	tell(t, sickFleet(), func(s story) {
		m := s.robAll()
		s.run(time.Minute)
		s.expect(s.primariesOn(m) == 0 && s.membersOn(m) == 6, "after a minute it has %d members, and %d lead", s.membersOn(m), s.primariesOn(m))
		s.until(30*time.Second, "its followers leave", func() bool { return s.membersOn(m) == 0 })
	})
}

func TestFollowersStayOnASickMachineWhileTheOthersAreFull(t *testing.T) {
	t.Parallel()
	tell(t, sickFleet(), func(s story) {
		m := s.robAll()
		s.press(FillMachine, 5*time.Millisecond, slices.DeleteFunc(slices.Clone(s.machines), func(other *machine) bool { return other.cell != m.cell })...)
		s.run(80 * time.Second)
		s.expectVerdict(m, api.MachineState_MACHINE_SICK)
		s.expect(s.membersOn(m) == 6, "%d members are left", s.membersOn(m))
	})
}

func TestAFollowerThatASickMachineHoldsBackLeavesWithinP1(t *testing.T) {
	t.Parallel()
	tell(t, sickFleet(), func(s story) {
		m := s.robAll()
		s.until(15*time.Second, "its primaries leave", func() bool { return s.primariesOn(m) == 0 })
		s.run(2 * time.Second)
		slow := s.replica("a1")
		reached := slow.status().GetAppliedIndex()
		slow.ailment = func(state *engine.State) { state.Applied = min(state.Applied, reached+(state.Applied-reached)/2) }
		s.until(28*time.Second, "it is replaced", func() bool { return !s.member("a1") })
		s.run(time.Second)
		s.expect(s.membersOn(m) == 5, "%d members are left", s.membersOn(m))
	})
}
