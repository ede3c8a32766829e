package sim

import (
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/agent"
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

// A robbed machine has often been emptied, and would otherwise be the lightest.
func TestLostHostsReplicasGoToAnOverloadedMachineBeforeARobbedOne(t *testing.T) {
	t.Parallel()
	tell(t, sickFleet(), func(s story) {
		lost := s.replica("b1").machine
		overloaded := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.cell == lost.cell && m != lost })]
		s.cells[1].agents[0].command(func(a *agent.Agent) (*api.Repair, error) { return a.Replace("s2-b1", operatorName) })
		s.until(10*time.Second, "the spare has a member", func() bool { return s.membersOn(overloaded) == 1 })
		s.addHost("b1", "b-host3")
		robbed := s.machines[len(s.machines)-1]
		s.loadEveryShard()
		s.press(FillMachine, 30*time.Millisecond, overloaded)
		s.press(RobMachine, 5*time.Millisecond, robbed)
		s.until(5*time.Second, "both are starved", func() bool { return s.verdictOn(overloaded).GetStarved() && s.verdictOn(robbed).GetStarved() })
		s.hit(PowerOff, "b1", 0)
		s.until(30*time.Second, "all are replaced", func() bool { return s.membersOn(lost) == 0 })
		s.expect(s.membersOn(robbed) == 0, "the robbed machine took %d", s.membersOn(robbed))
	})
}

func TestMachineThatWasEmptiedForItsDiskIsGivenNoFollowers(t *testing.T) {
	t.Parallel()
	tell(t, sickFleet(), func(s story) {
		for _, sh := range s.shards {
			sh.load.start(500 * time.Millisecond)
		}
		first := s.replica("b1").machine
		second := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.cell == first.cell && m != first })]
		s.slowDisks(first.placed(), 300*time.Millisecond)
		s.until(2*time.Minute, "the first is emptied", func() bool { return s.membersOn(first) == 0 })
		s.addHost("b1", "b-host3")
		s.slowDisks(second.placed(), 300*time.Millisecond)
		s.until(2*time.Minute, "the second is emptied", func() bool { return s.membersOn(second) == 0 })
		s.expect(s.membersOn(first) == 0, "the first was given %d", s.membersOn(first))
	})
}
