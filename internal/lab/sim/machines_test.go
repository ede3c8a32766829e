package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/agent"
	"cellmend/internal/fault"
	"cellmend/internal/transport"
)

// manyShards has every primary on a-host1.
func manyShards(cells string, shards int) Shape {
	return Shape{Cohort: cells, K: 1, Agents: 2, OtherShards: shards - 1}
}

func (s story) loadEveryShard() {
	for _, sh := range s.shards {
		sh.load.start(requestEvery)
	}
	s.run(3 * time.Second)
}

func (s story) primariesOn(m *machine) (n int) {
	for _, sh := range s.shards {
		if sh.primary().machine == m {
			n++
		}
	}
	return n
}

func (s story) expectNoTermChange() {
	for _, sh := range s.shards {
		s.expect(sh.judge.latest == 1, "%s has reserved term %d, and its record's cause is %s", sh.name, sh.judge.latest, sh.known().GetCause())
	}
}

// verdictOn asks the first agent of the machine's cell.
func (s story) verdictOn(m *machine) (found *api.Machine) {
	a := m.cell.agents[0]
	s.world.Do(a.process, func() {
		all := a.agent.Survey("").GetMachines()
		found = all[slices.IndexFunc(all, func(v *api.Machine) bool { return v.GetHost() == m.name })]
	})
	return found
}

func (s story) expectVerdict(m *machine, want api.MachineState) {
	got := s.verdictOn(m)
	s.expect(got.GetState() == want, "the verdict is %v, not %v", got, want)
}

// Waits of 150 ms make commits slow, and those of 5 ms leave every shard's own test satisfied.
func TestSickMachineIsDrainedAsOneEvent(t *testing.T) {
	t.Parallel()
	for name, sicken := range map[string]func(story, *machine) (undo func()){
		"short thefts": func(s story, m *machine) func() { return s.press(RobMachine, 5*time.Millisecond, m) },
		"long thefts":  func(s story, m *machine) func() { return s.press(RobMachine, 150*time.Millisecond, m) },
		"a slow disk":  func(s story, m *machine) func() { return s.slowDisks(m.placed(), 200*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, manyShards("abc", 12), func(s story) {
				s.loadEveryShard()
				m := s.primary().machine
				undo := sicken(s, m)
				took := s.until(15*time.Second, "the drain ends", func() bool { return s.verdict.result.Reached[MachineDrained] })
				t.Logf("it was drained after %v", took)
				s.expectVerdict(m, api.MachineState_MACHINE_SICK)
				undo()
				s.run(45 * time.Second)
				s.expectVerdict(m, api.MachineState_MACHINE_WELL)
				s.expect(s.primariesOn(m) == 0, "%d primaries are left", s.primariesOn(m))
				events := strings.Count(strings.Join(s.verdict.result.Trace, "\n"), fault.MachineDrained)
				s.expect(events == 1, "the history has %d drains", events)
				for _, sh := range s.shards {
					s.expect(sh.judge.latest == 1 || sh.judge.latest == 2 && sh.known().GetCause() == fault.MachineSick, "%s has %v", sh.name, sh.known())
				}
			})
		})
	}
}

// The observers' machines are well, so that the two that are robbed stand out.
func TestSickMachineIsDrainedThoughAFollowersMachineIsSickToo(t *testing.T) {
	t.Parallel()
	shape := manyShards("abc", 3)
	shape.Observers = "de"
	tell(t, shape, func(s story) {
		s.loadEveryShard()
		m, other, well := s.primary().machine, s.replica("b1").machine, s.replica("c1").machine
		s.press(RobMachine, 5*time.Millisecond, other)
		s.run(10 * time.Second)
		s.expectVerdict(other, api.MachineState_MACHINE_SICK)
		s.press(RobMachine, 30*time.Millisecond, m)
		s.until(20*time.Second, "the well member leads every shard", func() bool { return s.primariesOn(well) == len(s.shards) })
	})
}

func TestShortageThatPassesMovesNoPrimary(t *testing.T) {
	t.Parallel()
	tell(t, manyShards("abc", 6), func(s story) {
		s.loadEveryShard()
		m := s.primary().machine
		for _, trouble := range []func() (undo func()){
			func() func() { return s.press(RobMachine, 150*time.Millisecond, m) },
			func() func() { return s.slowDisks(m.placed(), 300*time.Millisecond) },
			func() func() { return s.press(RobMachine, 5*time.Millisecond, m) },
		} {
			undo := trouble()
			s.run(3 * time.Second)
			undo()
			s.run(10 * time.Second)
			s.expectNoTermChange()
		}
	})
}

// A full machine's kernel is late with packets, though its replicas' own waits are short. To each shard, that looks like a bad link.
func TestFullMachineKeepsItsPrimaries(t *testing.T) {
	t.Parallel()
	tell(t, manyShards("abc", 6), func(s story) {
		s.loadEveryShard()
		m := s.primary().machine
		undo := s.press(FillMachine, 2*time.Millisecond, m)
		s.hit(DelayLinks, s.primary().id(), 2)
		s.run(30 * time.Second)
		s.expectVerdict(m, api.MachineState_MACHINE_FULL)
		s.expectNoTermChange()
		undo()
		s.until(20*time.Second, "they leave once load can't be the cause", func() bool { return s.primariesOn(m) == 0 })
	})
}

func TestBadLinkIsLeftThoughEveryMachineIsBusy(t *testing.T) {
	t.Parallel()
	tell(t, manyShards("abc", 6), func(s story) {
		s.hit(FillMachines, "a1", 0)
		s.loadEveryShard()
		m := s.primary().machine
		s.hit(DelayLinks, s.primary().id(), 2)
		s.until(25*time.Second, "its primaries leave", func() bool { return s.primariesOn(m) == 0 })
	})
}

func TestOneSlowDiskOnAFullMachineIsStillLeft(t *testing.T) {
	t.Parallel()
	tell(t, manyShards("abc", 6), func(s story) {
		s.loadEveryShard()
		m, sound := s.primary().machine, s.primariesOn(s.primary().machine)-2
		s.hit(FillMachine, s.primary().id(), 0)
		defer s.slowDisks([]*replica{s.shards[0].primary(), s.shards[1].primary()}, 400*time.Millisecond)()
		s.until(10*time.Second, "both leave", func() bool { return s.primariesOn(m) == sound })
		s.expectVerdict(m, api.MachineState_MACHINE_FULL)
	})
}

func TestSickMachineIsNotDrainedOntoMachinesThatAreNoBetter(t *testing.T) {
	t.Parallel()
	for others, want := range map[Action]api.MachineState{RobMachine: api.MachineState_MACHINE_FULL, FillMachine: api.MachineState_MACHINE_SICK} {
		tell(t, manyShards("abc", 3), func(s story) {
			s.loadEveryShard()
			m := s.primary().machine
			s.hit(RobMachine, s.primary().id(), 0)
			undo := s.press(others, 5*time.Millisecond, s.machines...)
			s.run(20 * time.Second)
			s.expectVerdict(m, want)
			s.expectNoTermChange()
			undo()
			s.until(15*time.Second, "it is drained once they have room", func() bool { return s.primariesOn(m) == 0 })
		})
	}
}

// A hypervisor that caps a machine takes time from whichever has the load.
func TestSicknessThatFollowsThePrimaryMovesItOnce(t *testing.T) {
	t.Parallel()
	tell(t, spread("abc"), func(s story) {
		s.loadEveryShard()
		for range 60 {
			undo := s.press(RobMachine, 5*time.Millisecond, s.primary().machine)
			s.run(time.Second)
			undo()
		}
		s.expect(s.term() == 2, "the shard is in term %d", s.term())
	})
}

func TestCellDrainsOneMachineAtATimeWithinEachDestinationsBudget(t *testing.T) {
	t.Parallel()
	const shards, budget, agents = 24, 4, 2
	tell(t, manyShards("aabcd", shards), func(s story) {
		first, second := s.machines[0], s.machines[1]
		for i, sh := range s.shards {
			to := sh.replicas[slices.IndexFunc(sh.replicas, func(r *replica) bool { return r.machine == s.machines[i%2] })]
			s.agents[0].command(func(a *agent.Agent) (*api.Repair, error) { return a.Switchover(sh.name, to.id(), operatorName, 0) })
		}
		s.loadEveryShard()
		s.expect(s.primariesOn(first) == shards/2 && s.primariesOn(second) == shards/2, "the primaries are not shared out")
		// Only one destination has room, and it has little.
		refuge := s.machines[2]
		defer s.press(RobMachine, 5*time.Millisecond, first, second)()
		defer s.press(FillMachine, time.Millisecond, s.machines[3:]...)()
		var taken []int
		for range 1500 {
			refuge.processor.Occupy(8 * time.Millisecond)
			s.run(10 * time.Millisecond)
			s.expect(s.primariesOn(first) == 0 || s.primariesOn(second) == shards/2, "both machines are being drained")
			taken = append(taken, s.primariesOn(refuge))
			lately := s.primariesOn(refuge) - taken[max(len(taken)-70, 0)]
			s.expect(lately <= agents*budget, "%s took %d primaries in 0.7 s", refuge.name, lately)
		}
		s.expect(s.primariesOn(refuge) == shards, "%s has only %d primaries", refuge.name, s.primariesOn(refuge))
	})
}

func TestOrdersStopTheDrainOfASickMachine(t *testing.T) {
	t.Parallel()
	for _, order := range []Action{Hold, ChangeMode} {
		tell(t, spread("abc"), func(s story) {
			s.loadEveryShard()
			s.hit(order, "a1", 0)
			s.hit(RobMachine, "a1", 0)
			s.run(15 * time.Second)
			s.expectNoTermChange()
			s.expect(s.shows(fault.MachineSick), "the fault is not shown")
		})
	}
}

func TestHostThatIsLateOrSilentDeposesNobody(t *testing.T) {
	t.Parallel()
	tell(t, manyShards("abc", 3), func(s story) {
		s.loadEveryShard()
		m := s.primary().machine
		for range 20 {
			s.hitFor(PauseHost, "a1", 0, 800*time.Millisecond)
			s.run(801 * time.Millisecond)
		}
		s.expectVerdict(m, api.MachineState_MACHINE_WELL)
		s.hit(PauseHost, "a1", 0)
		s.run(15 * time.Second)
		s.expectVerdict(m, api.MachineState_MACHINE_SILENT)
		s.expectNoTermChange()
	})
}

// Busy primaries say at once that their syncs are slow. Followers with little to do may never find out.
func TestSlowDiskThatPassesMovesNoPrimaryOfAMachineWithManyFollowers(t *testing.T) {
	t.Parallel()
	for _, primaries := range []int{1, 3} {
		tell(t, manyShards("abc", 9), func(s story) {
			m := s.primary().machine
			for _, sh := range s.shards[primaries:] {
				s.agents[0].command(func(a *agent.Agent) (*api.Repair, error) { return a.Switchover(sh.name, "", operatorName, 0) })
			}
			for _, sh := range s.shards[:primaries] {
				sh.load.start(requestEvery)
			}
			s.run(3 * time.Second)
			for _, lasts := range []time.Duration{2000, 2300, 2600, 2900, 3200} {
				undo := s.slowDisks(m.placed(), 150*time.Millisecond)
				s.run(lasts * time.Millisecond)
				undo()
				s.run(8500 * time.Millisecond)
				s.expect(s.primariesOn(m) == primaries, "%d of %d primaries are left", s.primariesOn(m), primaries)
			}
		})
	}
}

// Its packets are held up, so its replicas sleep and do not wait for a processor. Its host goes first, and still answers.
func TestRobbedMachineKeepsItsPrimariesThroughAShortSilence(t *testing.T) {
	t.Parallel()
	tell(t, manyShards("abc", 3), func(s story) {
		s.loadEveryShard()
		m := s.primary().machine
		robHalf := func(tenths int) {
			for range tenths {
				m.rob(50 * time.Millisecond)
				s.run(100 * time.Millisecond)
			}
		}
		robHalf(12)
		until := s.world.Elapsed() + 1700*time.Millisecond
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			ofReplica := s.net.nodes[p.Server.Name] == &m.node && p.Server.Name != m.name
			return []time.Duration{until - s.world.Elapsed()}, ofReplica && s.world.Elapsed() < until
		})
		robHalf(17)
		s.run(10 * time.Second)
		s.expectNoTermChange()
	})
}

func TestRobbedMachinesPrimaryIsReplacedAtOnceIfItFreezesOrLosesPower(t *testing.T) {
	t.Parallel()
	for _, harm := range []Action{Pause, PowerOff} {
		tell(t, spread("abc"), func(s story) {
			s.loadEveryShard()
			defer s.press(RobMachine, 5*time.Millisecond, s.primary().machine)()
			s.run(1200 * time.Millisecond)
			s.hit(harm, "a1", 0)
			s.until(1600*time.Millisecond, "another member leads", s.servesAfter(1))
		})
	}
}

func TestLostMachineIsReplacedOnTimeThoughItsNeighbourAnswersLate(t *testing.T) {
	t.Parallel()
	shape := withSpares("abbc")
	shape.OtherShards = 19
	tell(t, shape, func(s story) {
		s.run(time.Second)
		for _, sh := range s.shards { // so that their watches end at different times
			story{sh, t}.hit(Misconfigure, sh.replicas[1].id(), applyOff)
			s.run(110 * time.Millisecond)
		}
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			late := s.net.nodes[p.Server.Name] == &s.replica("b1").machine.node && p.Method == "StatusRequest"
			return []time.Duration{200 * time.Millisecond}, late
		})
		s.run(10 * time.Second)
		s.hit(PowerOff, "b2", 0)
		s.until(10*time.Second, "a replacement is placed", func() bool { return len(s.replicas) > 4 })
	})
}

// Its idle replicas' watches are slow to run out, and each has been deposed meanwhile.
func TestMachineThatIsKnownToBeSilentIsSentNoMend(t *testing.T) {
	t.Parallel()
	tellOfFleet(t, 20, func(s story) {
		s.awaitFleet(time.Minute)
		for _, sh := range s.shards { // so that their watches end at different times
			story{sh, t}.hit(Misconfigure, sh.primary().id(), applyOff)
			s.run(100 * time.Millisecond)
		}
		s.hitFor(GlobalOutage, "a1", down, 2500*time.Millisecond)
		s.hit(PowerOff, "a1", 0)
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			withinCell := p.Caller.Cell == "a" && s.net.nodes[p.Server.Name].cell.name == "a"
			s.expect(p.Method != "MendRequest" || !withinCell, "%s was sent a mend", p.Server.Name)
			return nil, false
		})
		s.run(5 * time.Second)
	})
}

func TestTwoAgentsThatAskAtOnceAreBothToldThatADiskIsSlow(t *testing.T) {
	t.Parallel()
	tell(t, spread("abc"), func(s story) {
		r, slow := s.followers()[0], 0
		undo := s.slowDisks([]*replica{r}, 150*time.Millisecond)
		for _, node := range s.agents[:2] {
			node.command(func(a *agent.Agent) (*api.Repair, error) {
				round := a.AskWith(&api.StatusRequest{WaitMs: 1, TimeSync: true}, s.name, []*api.Member{r.member()}, time.Second)
				if round.Linger(time.Second); round.Answers[r.id()].GetVitals().GetSyncMicros() > 70_000 {
					slow++
				}
				return nil, nil
			})
		}
		s.until(time.Second, "both are told", func() bool { return slow == 2 })
		undo()
	})
}

func TestRobbedMachineKeepsItsPrimariesUntilTheyHaveWork(t *testing.T) {
	t.Parallel()
	tell(t, manyShards("abc", 4), func(s story) {
		m := s.primary().machine
		for _, sh := range s.shards {
			sh.load.start(7 * time.Second)
		}
		defer s.press(RobMachine, 30*time.Millisecond, m)()
		s.run(30 * time.Second)
		s.expectVerdict(m, api.MachineState_MACHINE_SICK)
		s.expectNoTermChange()
		s.shards[0].load.start(requestEvery)
		s.until(10*time.Second, "the one with work leaves", func() bool { return s.primariesOn(m) < len(s.shards) })
		s.run(10 * time.Second)
		s.expect(s.primariesOn(m) == len(s.shards)-1, "%d primaries are left", s.primariesOn(m))
	})
}

func TestMachineWithASlowDiskKeepsThePrimariesThatHaveNoClients(t *testing.T) {
	t.Parallel()
	tell(t, manyShards("abc", 6), func(s story) {
		m := s.primary().machine
		for _, sh := range s.shards[:4] {
			sh.load.start(requestEvery)
		}
		s.run(3 * time.Second)
		defer s.slowDisks(m.placed(), 200*time.Millisecond)()
		s.run(30 * time.Second)
		s.expectVerdict(m, api.MachineState_MACHINE_SICK)
		s.expect(s.primariesOn(m) == 2, "%d primaries are left", s.primariesOn(m))
	})
}

func TestPrimaryThatOnlyAnswersReadsLeavesARobbedMachine(t *testing.T) {
	t.Parallel()
	tell(t, manyShards("abc", 3), func(s story) {
		m := s.primary().machine
		defer s.press(RobMachine, 30*time.Millisecond, m)()
		s.run(10 * time.Second)
		for range 150 {
			if r := s.load.target(); r != nil {
				s.load.read(r)
			}
			s.run(100 * time.Millisecond)
		}
		s.expect(s.primary().machine != m && s.primariesOn(m) == 2, "%d primaries are left", s.primariesOn(m))
	})
}

func TestDrainGivesNoMachineMoreThanItHasRoomFor(t *testing.T) {
	t.Parallel()
	const cost, usual = 150, 550
	tell(t, manyShards("abc", 8), func(s story) {
		m := s.primary().machine
		for _, sh := range s.shards {
			sh.primary().millicores = cost
		}
		s.loadEveryShard()
		s.run(10 * time.Second)
		defer s.press(RobMachine, 5*time.Millisecond, m)()
		refuges := []*machine{s.replica("b1").machine, s.replica("c1").machine}
		for range 3000 {
			for _, refuge := range refuges {
				busy := usual + cost*s.primariesOn(refuge)
				s.expect(busy < 900, "%s has been given %d primaries", refuge.name, s.primariesOn(refuge))
				refuge.processor.Occupy(time.Duration(busy) * 10 * time.Microsecond)
			}
			s.run(10 * time.Millisecond)
		}
		s.expect(s.primariesOn(m) == 4, "%d primaries are left, though each of two machines has room for two", s.primariesOn(m))
	})
}
