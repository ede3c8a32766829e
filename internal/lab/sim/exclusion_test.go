package sim

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"cellmend/internal/fault"
	"cellmend/internal/transport"
)

// away takes b1's power for long enough that it is excluded, while writes go on, and returns what brings it back.
func (s story) away() (back func()) {
	s.run(3 * time.Second)
	m := s.replica("b1").machine
	m.powerOff()
	for range 3 {
		s.mustWrite()
		s.run(time.Second)
	}
	return m.startHost
}

func TestFollowerThatRebootedWhileTheShardWentOnNeedsNoWaiver(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		back := s.away()
		s.hit(PowerOff, "a1", 0)
		back()
		s.until(10*time.Second, "a failover", s.servesAfter(1))
		s.mustWrite()
	})
}

func TestMemberThatWasAwayWhenTheTermBeganNeedsNoWaiverEither(t *testing.T) {
	// Followers that restart just before the failover have heard nothing of the store of the primary's cell.
	for _, forgetful := range []bool{false, true} {
		tell(t, spread("abc"), func(s story) {
			s.run(3 * time.Second)
			old := s.replica("a1").machine
			old.powerOff()
			if forgetful {
				s.hit(Restart, "b1", 0)
				s.hit(Restart, "c1", 0)
			}
			s.until(10*time.Second, "a failover", s.servesAfter(1))
			s.run(5 * time.Second)
			term, stores := s.term(), s.followers()[1].status().GetBench().GetCellStores()
			s.expect(len(stores) == 1 && (stores[0] == 0) == forgetful, "a1 was excluded under %v", stores)
			s.hit(PowerOff, s.primary().id(), 0)
			old.startHost()
			s.until(10*time.Second, "a second failover", s.servesAfter(term))
		})
	}
}

// c1 holds the primary's word that b1 is excluded, and hears no more. If b1 counted again, c1 would answer for a disk that has lost a write.
func TestFollowerThatIsBackCountsOnlyOnceNobodyBelievesItExcluded(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.run(3 * time.Second)
		b := s.replica("b1")
		b.process.Pause()
		s.hit(KillAgents, "b1", 0)
		s.run(3 * time.Second)
		s.expect(len(s.replica("c1").status().GetBench().GetReplicas()) == 1, "b1 was not excluded")
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			return nil, (p.Caller.Cell == "c" && p.Method == "FetchRequest" || p.Server.Name == "c1" && p.Method == "ConfirmRequest") && s.term() == 1
		})
		s.hitFor(GlobalOutage, "a1", down, 3*time.Second)
		b.process.Resume()
		s.expect(!s.write(s.primary(), 2*time.Second), "b1 was counted")
		s.until(10*time.Second, "a new term", s.servesAfter(1))
		s.expect(s.primary().id() == "a1", "%s leads", s.primary().id())
		s.mustWrite()
	})
}

// returnAlone has b1 come back from its exclusion once c1, which was told of that, and the global store are out of reach.
func (s story) returnAlone() {
	s.run(3 * time.Second)
	s.hitFor(Isolate, "b1", 0, 3*time.Second)
	s.run(2900 * time.Millisecond)
	s.expect(len(s.replica("c1").status().GetBench().GetReplicas()) == 1, "b1 was not excluded")
	s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
		return nil, (p.Caller.Name == "c-host1" && p.Server.Name == "a1" || p.Caller.Name == "a-host1" && p.Server.Name == "c1") && s.term() == 1
	})
	s.hitFor(GlobalOutage, "a1", down, 12*time.Second)
	s.takeImages()
	s.expect(s.write(s.primary(), 10*time.Second) && s.term() == 1, "b1 did not count again")
}

func TestFollowerThatIsBackCountsWithNeitherTheOtherNorTheGlobalStore(t *testing.T) {
	tell(t, spread("abc"), func(s story) { s.returnAlone() })
}

// c1 still holds the word that b1 is excluded, and only a1 has the last write.
func TestNoFailoverBelievesAnExclusionThatWasRevoked(t *testing.T) {
	for name, harm := range map[string]func(*simStore){
		"its cell's store is sound":   func(*simStore) {},
		"its cell's store is emptied": func(st *simStore) { st.Empty() },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, spread("abc"), func(s story) {
				s.returnAlone()
				s.hit(PowerOff, "a1", 0)
				s.hit(OldMachine, "b1", 0)
				harm(s.cells[1].store)
				s.run(25 * time.Second)
				s.expect(s.term() == 1, "the shard failed over")
			})
		})
	}
}

// Here only b1 has the last write, and a1 is back without it.
func TestNoFailoverDoesWithoutAFollowerWhoseExclusionWasRevoked(t *testing.T) {
	for name, harm := range map[string]func(story){
		"its cell's store is sound":   func(story) {},
		"its cell's store is emptied": func(s story) { s.cells[1].store.Empty() },
		"its cell's store is down":    func(s story) { s.hit(CellOutage, "b1", down) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, spread("abc"), func(s story) {
				s.returnAlone()
				s.hit(PowerOff, "b1", 0)
				s.hit(OldMachine, "a1", 0)
				harm(s)
				s.run(25 * time.Second)
				s.expect(s.term() == 1, "the shard failed over")
			})
		})
	}
}

func TestFollowerThatIsBackNeedsNoTermChangeIfTheOtherOnlyStallsOnItsDisk(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.run(3 * time.Second)
		b := s.replica("b1")
		s.hit(KillAgents, "b1", 0)
		b.process.Pause()
		s.run(3 * time.Second)
		s.hit(StallDisk, "c1", 0)
		s.expect(!s.write(s.primary(), 100*time.Millisecond), "c1 acknowledged")
		b.process.Resume()
		s.expect(s.write(s.primary(), time.Second) && s.term() == 1, "b1 did not count again")
	})
}

func TestNobodyStaysExcludedWhileNoTermChangeCouldRun(t *testing.T) {
	for _, action := range []Action{GlobalOutage, ChangeMode, Hold} {
		tell(t, spread("abc"), func(s story) {
			s.run(3 * time.Second)
			b := s.replica("b1")
			s.hit(KillAgents, "b1", 0)
			b.process.Pause()
			s.run(3 * time.Second)
			s.hit(action, "a1", 0)
			s.run(8 * time.Second)
			s.hit(PowerOff, "c1", 0)
			b.process.Resume()
			s.expect(s.write(s.primary(), 2*time.Second) && s.term() == 1, "under %q, b1 did not count again", action)
		})
	}
}

func TestHungPrimaryIsRestartedOnTheWordOfItsLostFollowersReplacements(t *testing.T) {
	tell(t, withSpares("abc"), func(s story) {
		s.hit(PowerOff, "b1", 0)
		s.hit(PowerOff, "c1", 0)
		s.hit(Pause, "a1", 0)
		s.until(30*time.Second, "the shard serves", s.servesAfter(1))
	})
}

// exclusions has followers come and go around the time that it takes to exclude one, and then loses the primary and a follower's disk.
func exclusions(seed uint64) Scenario {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0xbe9c4))}
	g.Seed, g.Shape = seed, oneOf(g.Rand, spread("abc"), spread("abc"), spread("abcd"), Shape{Cohort: "abcde", K: 2, Agents: 1})
	at, first := bootstrapped+2*time.Second, g.IntN(12)
	away := g.between(2*time.Second, 5*time.Second)
	g.exactly(Event{At: at, Action: oneOf(g.Rand, Isolate, Isolate, PowerOff, Pause), Target: Follower, Pick: first, For: away})
	at += away
	for i := range 1 + g.IntN(len(g.Shape.Cohort)-2) {
		g.exactly(Event{At: at - g.between(time.Millisecond, time.Second), Action: oneOf(g.Rand, Isolate, Isolate, CutLink, Pause), Target: Follower, Pick: first + 1 + i, For: g.between(time.Second, 4*time.Second)})
	}
	if g.IntN(2) == 0 {
		g.exactly(Event{At: at - 500*time.Millisecond, Action: GlobalOutage, Variant: down, For: g.between(time.Second, 4*time.Second)})
	}
	at += g.between(time.Millisecond, 3*time.Second)
	g.exactly(Event{At: at, Action: oneOf(g.Rand, PowerOff, Isolate), Target: Primary, For: g.long()})
	g.exactly(Event{At: at, Action: oneOf(g.Rand, OldMachine, OldMachine, EmptyDisk, Reboot), Target: Follower, Pick: first})
	g.aimed(at, g.IntN(2))
	g.Storm = at + 6*time.Second
	return g.Scenario
}

// revocations is exclusions with outages that are long enough for an exclusion to be revoked, and cells' stores that go back.
func revocations(seed uint64) Scenario {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0x4eca11))}
	g.Seed, g.Shape = seed, oneOf(g.Rand, spread("abc"), Shape{Cohort: "abc", K: 1, Agents: 2})
	at, first := bootstrapped+2*time.Second, g.IntN(12)
	away, alone := g.between(2*time.Second, 5*time.Second), g.between(time.Second, 5*time.Second)
	g.exactly(Event{At: at, Action: oneOf(g.Rand, Isolate, PowerOff, Pause), Target: Follower, Pick: first, For: away})
	at += away
	g.exactly(Event{At: at - g.between(time.Millisecond, time.Second), Action: oneOf(g.Rand, Isolate, Pause), Target: Follower, Pick: first + 1, For: alone + time.Second})
	g.exactly(Event{At: at - 500*time.Millisecond, Action: GlobalOutage, Variant: down, For: alone + time.Second})
	at += alone
	g.exactly(Event{At: at, Action: oneOf(g.Rand, PowerOff, Isolate), Target: Primary, For: g.long()})
	g.exactly(Event{At: at, Action: oneOf(g.Rand, OldMachine, EmptyDisk, Reboot), Target: Follower, Pick: first})
	if g.IntN(2) == 0 {
		g.exactly(Event{At: at, Action: CellRestore, Target: Follower, Pick: first})
	}
	g.aimed(at, g.IntN(2))
	g.Storm = at + 6*time.Second
	return g.Scenario
}

var exclusionSeeds = flag.Uint64("exclusion-seeds", 120, "how many seeds TestFollowersThatComeAndGoKeepThePromises runs")

func TestFollowersThatComeAndGoKeepThePromises(t *testing.T) {
	for seed := range *exclusionSeeds {
		for i, scenario := range []Scenario{exclusions(seed), revocations(seed)} {
			if v := Run(scenario, false).Violation; v != nil {
				t.Errorf("seed %d of kind %d violates %s: %s", seed, i, v.Check, v.Detail)
			}
		}
	}
}

func TestShortageEndsNoExclusionAndKeepsNoneFromBeingMade(t *testing.T) {
	t.Parallel()
	for _, robbed := range []string{"c1", "a1"} {
		for _, first := range []bool{true, false} {
			tell(t, spread("abc"), func(s story) {
				var undo func()
				defer func() { undo() }()
				rob := func() {
					undo = s.press(RobMachine, 30*time.Millisecond, s.replica(robbed).machine)
					s.run(10 * time.Second)
					s.expect(fault.Strained(s.verdictOn(s.replica(robbed).machine)), "the machine is not strained")
				}
				if first {
					rob()
				}
				back := s.away()
				if !first {
					rob()
				}
				s.run(5 * time.Second)
				s.hit(PowerOff, "a1", 0)
				back()
				s.until(10*time.Second, "a failover", s.servesAfter(1))
			})
		}
	}
}

func TestFollowerThatIsOnlyStarvedIsNotExcluded(t *testing.T) {
	t.Parallel()
	tell(t, spread("abc"), func(s story) {
		b := s.replica("b1")
		defer s.press(RobMachine, 30*time.Millisecond, b.machine)()
		s.run(10 * time.Second)
		b.process.Pause()
		defer b.process.Resume()
		s.run(3 * time.Second)
		excluded := s.replica("c1").status().GetBench().GetReplicas()
		s.expect(len(excluded) == 0, "%v are excluded", excluded)
	})
}
