package sim

import (
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/transport"
)

// endure plays a script under load and under the oracle. Its faults stand until
// nothing has been owed for 10 s, and the shard must then recover.
func endure(t *testing.T, shape Shape, script func(story)) {
	t.Helper()
	passes(t, judged(t, shape, script))
}

func judged(t *testing.T, shape Shape, script func(story)) Result {
	return play(1, shape, true, func(sh *simShard) {
		s := story{sh, t}
		sh.run(bootstrapped + 20*(shape.Latency+shape.SyncTime))
		for _, each := range sh.shards {
			each.load.start(requestEvery)
		}
		sh.startOracles()
		sh.run(time.Second)
		script(s)
		sh.settle(10 * time.Second)
		sh.calm()
		for _, each := range sh.shards {
			each.recovers()
		}
	})
}

func withSpares(cells string) Shape {
	shape := spread(cells)
	shape.Spares = true
	return shape
}

// writesWithin requires a commit under a primary that a new client could reach.
func (s story) writesWithin(limit time.Duration) {
	s.run(10 * time.Millisecond) // a write in flight may still commit
	s.disturbed = s.world.Elapsed()
	s.until(limit, "the shard takes writes", func() bool { return s.judge.lastCommit > s.disturbed && s.look().serves() })
}

// staysFor requires that no other member is made primary for a time.
func (s story) staysFor(length time.Duration) {
	primary, from := s.primary().id(), len(s.judge.commits)
	s.run(length)
	s.expect(!slices.ContainsFunc(s.judge.commits[from:], func(c commit) bool { return c.record.GetPrimary() != primary }), "%s did not stay the primary", primary)
}

// cutReplicas cuts a machine from the other machines, and from no agent.
func (s story) cutReplicas(id string) { s.hit(Isolate, id, 8) }

func TestSickPrimaryIsMovedOnce(t *testing.T) {
	for name, sicken := range map[string]func(story){
		"slow disk":  func(s story) { s.hit(SlowDisk, "a1", 2) },
		"lossy link": func(s story) { s.hit(LossyLinks, "a1", 0) },
		"lossy on the way in": func(s story) {
			own := &s.replica("a1").machine.node
			s.undo = append(s.undo, s.net.impair(flaw{inside: func(n *node) bool { return n == own }, loss: 0.3, inboundOnly: true}))
		},
		"slow link":     func(s story) { s.hit(DelayLinks, "a1", 2) },
		"blocked port":  func(s story) { s.hit(BlockPort, "a1", 0) },
		"large packets": func(s story) { s.hit(DropLarge, "a1", 0) },
	} {
		t.Run(name, func(t *testing.T) {
			endure(t, spread("abc"), func(s story) {
				sicken(s)
				s.until(10*time.Second, "another member serves", func() bool { return s.primary().id() != "a1" && s.primary().status().GetServing() })
				s.staysFor(30 * time.Second)
			})
		})
	}
}

func TestIdlePrimaryWithABlockedPortIsMoved(t *testing.T) {
	endure(t, spread("abc"), func(s story) {
		s.load.every = 0
		s.hit(BlockPort, "a1", 0)
	})
}

func TestPrimaryStaysIfNoMemberWouldDoBetter(t *testing.T) {
	for name, harm := range map[string]func(story){
		"every disk is slow":    func(s story) { s.hit(SlowAllDisks, "a1", 1) },
		"both followers' disks": func(s story) { s.hit(SlowDisk, "b1", 1); s.hit(SlowDisk, "c1", 1) },
		"every link is slow":    func(s story) { s.hit(DelayLinks, "a1", 2); s.hit(DelayLinks, "b1", 2) },
		"one follower's link":   func(s story) { s.hit(LossyLinks, "b1", 0) },
		"every port is blocked": func(s story) { s.hit(BlockPort, "a1", 0); s.hit(BlockPort, "b1", 0); s.hit(BlockPort, "c1", 0) },
		"a pause of 0.9 s":      func(s story) { s.hitFor(Pause, "a1", 0, 900*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			endure(t, spread("abc"), func(s story) {
				harm(s)
				s.staysFor(30 * time.Second)
			})
		})
	}
}

func TestPrimaryStaysWhenItsOnlyLinkHeals(t *testing.T) {
	endure(t, spread("aab"), func(s story) {
		for i := range 8 {
			s.hitFor(CutCell, "b1", 0, 4*time.Second+time.Duration(i)*130*time.Millisecond)
			s.staysFor(9 * time.Second)
		}
	})
}

func TestStalledPrimaryIsDeposedWithoutItsOwnAgents(t *testing.T) {
	for _, action := range []Action{StallDisk, FillDisk} {
		endure(t, spread("abc"), func(s story) {
			s.hit(KillAgents, "a1", 0)
			s.hit(action, "a1", 0)
			s.run(time.Second)
			s.writesWithin(10 * time.Second)
		})
	}
}

func TestLongRecoveryIsLeftToFinish(t *testing.T) {
	endure(t, spread("abc"), func(s story) {
		s.hit(SlowStart, "b1", 2)
		s.until(s.longestLoad+3*time.Second, "b1 follows, after one start", s.follows("b1"))
	})
}

func TestRecoveryThatHangsIsEnded(t *testing.T) {
	endure(t, spread("abc"), func(s story) {
		s.hit(SlowStart, "b1", 1)
		s.run(3 * time.Second)
		s.hit(Pause, "b1", 0)
	})
}

func TestLargeWriteCrossesThinLinks(t *testing.T) {
	endure(t, spread("abc"), func(s story) {
		s.hit(ThinLinks, "b1", 0)
		s.hit(ThinLinks, "c1", 0)
		s.run(time.Second)
		s.writesWithin(15 * time.Second)
	})
}

func TestFarMemberIsFenced(t *testing.T) {
	for variant := range 3 {
		endure(t, spread("abc"), func(s story) {
			s.hit(DelayLinks, "c1", variant)
			s.run(time.Second)
			s.cutReplicas("a1")
			s.writesWithin(10 * time.Second)
		})
	}
}

func TestCutOffPrimaryWithAWrongSettingIsDeposed(t *testing.T) {
	endure(t, spread("abc"), func(s story) {
		s.hitFor(SlowDisk, "c1", 0, time.Second)
		s.run(time.Second)
		s.load.every = 5 * time.Millisecond
		s.run(200 * time.Millisecond)
		s.cutReplicas("a1")
		s.run(1200 * time.Millisecond)
		s.hit(Misconfigure, "a1", writable)
		s.writesWithin(10 * time.Second)
	})
}

func TestPrimarysSettingsAreMendedWithoutTheGlobalStore(t *testing.T) {
	for variant := range wrongSource + 1 {
		endure(t, spread("abc"), func(s story) {
			s.hit(GlobalOutage, "a1", silent)
			s.hit(Misconfigure, "a1", variant)
			s.writesWithin(2 * time.Second)
		})
	}
}

func TestReplicaThatLostItsTokenIsReplaced(t *testing.T) {
	for _, id := range []string{"a1", "b1"} {
		t.Run(id+" on a wiped host", func(t *testing.T) { endure(t, withSpares("abc"), func(s story) { s.hit(WipeHost, id, 1) }) })
		for variant, name := range []string{"its own promise garbled", "its host's garbled", "both garbled", "both lost", "all its files lost"} {
			t.Run(id+" with "+name, func(t *testing.T) { endure(t, withSpares("abc"), func(s story) { s.hit(HarmPromise, id, variant) }) })
		}
	}
}

func TestTermDoesNotFallWhenAFencedMemberLosesItsFiles(t *testing.T) {
	endure(t, withSpares("abcd"), func(s story) {
		s.net.armed = []*Event{
			{Aim: Fenced, Action: GlobalOutage, For: 5 * time.Second},
			{Aim: Fenced, Action: HarmPromise, Target: Involved, Variant: losePromisesAndData},
		}
		s.hit(Switchover, "a1", 0)
	})
}

func TestReplacementPassesOverAFullHost(t *testing.T) {
	shape := withSpares("abc")
	shape.FullHosts = true
	for _, id := range []string{"a1", "b1", "c1"} {
		endure(t, shape, func(s story) { s.hit(DestroyHost, id, 0) })
	}
}

func TestHostIsReplacedWhileItsStoreKeepsElecting(t *testing.T) {
	endure(t, withSpares("abc"), func(s story) {
		s.hit(StoreElections, "b1", 0)
		s.hit(DestroyHost, "b1", 0)
	})
}

func TestMemberThatHangsInAnOpenTermIsRestarted(t *testing.T) {
	endure(t, spread("abc"), func(s story) {
		s.net.armed = []*Event{{Aim: Fenced, Action: Pause, Target: Involved, Stands: true}}
		s.hit(PowerOff, "a1", 0)
		s.writesWithin(15 * time.Second)
	})
}

func TestHungPrimaryThatEveryFailoverNeedsIsRestarted(t *testing.T) {
	endure(t, spread("ab"), func(s story) {
		s.hit(Pause, "a1", 0)
		s.writesWithin(15 * time.Second)
	})
}

func TestHungPrimaryIsRestartedByACellThatMissedItsFailover(t *testing.T) {
	endure(t, spread("abc"), func(s story) {
		s.hit(CutFromGlobal, "a1", 0)
		s.run(3 * time.Second)
		s.hit(Pause, "a1", 0)
	})
}

func TestJoinerWhoseHostDiesHidesNothing(t *testing.T) {
	shape := withSpares("abc")
	shape.Observers = "a"
	endure(t, shape, func(s story) {
		joiner := s.replica("a2")
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			_, fence := p.Request.(*api.FenceRequest)
			return nil, fence && p.Server.Name == joiner.id()
		})
		strike{Event: Event{Action: ChangeCohort, Pick: 3}, simShard: s.simShard, r: joiner, a: s.agents[0]}.land()
		s.until(time.Second, "a2 is placed as a member", func() bool { return s.joining == nil })
		s.run(100 * time.Millisecond)
		s.hit(PowerOff, "a2", 0)
		s.run(time.Second)
		s.hit(Kill, "b1", 0)
		s.hit(Misconfigure, "a1", writable)
		s.writesWithin(10 * time.Second)
		s.until(45*time.Second, "four members are healthy", func() bool { return len(s.judge.newest().GetCohort()) == 4 && s.look().whole() })
	})
}

// whole reports whether every member but the primary follows.
func (t *truth) whole() bool { return count(t.cohort, t.follows) == len(t.cohort)-1 }

func TestSecondCellsTurnComesThoughTheGlobalStoreFlaps(t *testing.T) {
	for phase := range 14 {
		dead := nth([]string{"b1", "c1"}, phase)
		endure(t, spread("abc"), func(s story) {
			s.hit(FlapGlobal, "a1", 0)
			s.hit(KillAgents, dead, 0)
			s.hit(KillAgents, "a1", 0)
			s.run(8*time.Second + time.Duration(phase/2)*500*time.Millisecond)
			s.hit(PowerOff, "a1", 0)
			s.writesWithin(10 * time.Second)
		})
	}
}

func TestReseedNeedsNoAgentToReachItsSource(t *testing.T) {
	endure(t, spread("abc"), func(s story) {
		s.hit(ConfineAgents, "b1", 0)
		s.run(3 * time.Second)
		s.needReseed()
	})
}

func TestRepairsGoOnThroughASlowOrLossyStore(t *testing.T) {
	for variant := range 2 {
		endure(t, spread("abc"), func(s story) {
			s.undo = append(s.undo, s.cells[1].store.degrade(variant), s.global.degrade(variant))
			s.hit(Pause, "b1", 0)
			s.hit(Kill, "a1", 0)
		})
	}
}

func TestSuccessEndsABackOff(t *testing.T) {
	endure(t, spread("abc"), func(s story) {
		b1 := s.replica("b1")
		s.hit(Reboot, "b1", 0)
		for range 2000 { // each start fails for 20 s, while the primary trims its log
			b1.stop()
			s.run(10 * time.Millisecond)
			b1.loadTime = time.Second
			s.newFault()
		}
		b1.loadTime = 0
		s.until(15*time.Second, "b1 starts", func() bool { return b1.status() != nil })
		s.until(2*time.Second, "b1 is mended and reseeded", s.follows("b1"))
	})
}

func TestAgentWhoseRequestsAreLostKeepsNoLock(t *testing.T) {
	for variant := range 2 {
		for i := range 2 {
			endure(t, Shape{Cohort: "abc", K: 1, Agents: 2}, func(s story) {
				b1 := s.replica("b1")
				strike{Event: Event{Action: MuteAgent, Variant: variant, Stands: true}, simShard: s.simShard, r: b1, a: b1.machine.cell.agents[i]}.land()
				s.hit(Misconfigure, "b1", applyOff)
				s.run(10 * time.Millisecond)
				s.until(3*time.Second, "its peer mends b1", s.follows("b1"))
			})
		}
	}
}

func TestFailoverIsSeizedFromAnAgentWhoseRequestsAreLost(t *testing.T) {
	for _, id := range []string{"a1", "b1", "c1"} {
		endure(t, spread("abc"), func(s story) {
			s.hit(MuteAgent, id, 0)
			s.hit(PowerOff, "a1", 0)
			s.writesWithin(10 * time.Second)
		})
	}
}

func TestShardWhosePortsAllCloseIsReportedAsNotServing(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.run(3 * time.Second)
		for _, id := range []string{"a1", "b1", "c1"} {
			s.hit(BlockPort, id, 0)
		}
		s.until(20*time.Second, "a fault is reported", func() bool {
			return slices.ContainsFunc(s.faults(), func(f *api.Fault) bool { return f.GetName() == "not-serving" })
		})
		s.expect(s.term() == 1, "the term is %d", s.term())
	})
}

// Under a primary in cell a, every write quorum needs two of the other cells' members.
func TestPrimaryWithNoWriteQuorumIsMovedToAMemberThatHasOne(t *testing.T) {
	const replicasOnly = 6
	t.Run("a follower is cut off from it, and answers the agents", func(t *testing.T) {
		endure(t, Shape{Cohort: "abcda", K: 2, Agents: 1}, func(s story) {
			s.hit(Isolate, "c1", replicasOnly)
			s.run(100 * time.Millisecond)
			s.hit(StallDisk, "d1", 0)
			s.writesWithin(25 * time.Second)
		})
	})
	t.Run("the other's followers can't confirm it", func(t *testing.T) {
		endure(t, Shape{Cohort: "abab", K: 2, Agents: 1}, func(s story) {
			s.hit(PowerOff, "b1", 0)
			s.hitFor(GlobalOutage, "a1", down, 8*time.Second)
			s.hit(Restart, "a2", 0)
			s.writesWithin(25 * time.Second)
		})
	})
}

// The agent of b sees only b2, which is cut from the primary and as far behind as b1.
func TestReseedTurnsFromAPeerThatIsAsFarBehind(t *testing.T) {
	tell(t, Shape{Cohort: "aabb", K: 1, Durability: api.Durability_DURABILITY_ANY, Agents: 1}, func(s story) {
		apart := true
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			fromB, toA := p.Caller.Cell == "b", s.net.nodes[p.Server.Name].cell.name == "a"
			return nil, fromB && toA && (apart || p.Caller.Name != "b-host1")
		})
		s.load.start(10 * time.Millisecond)
		s.run(8 * time.Second)
		s.load.every, apart = requestEvery, false
		s.until(30*time.Second, "b1 follows", func() bool { return s.traced("b1 takes a whole copy") && s.position("b2").Before(s.position("b1")) })
	})
}

// The answers cover the record, and only rule 6 needs the hung member.
func TestHungMemberIsRestartedForAFailoverAfterAReopening(t *testing.T) {
	endure(t, Shape{Cohort: "abab", K: 2, Agents: 1}, func(s story) {
		s.hit(GlobalEmpty, "a1", 0)
		s.hit(Reboot, "a1", 0)
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			if p.Method == "FenceRequest" && p.Back && p.Server.Name == "a2" && !s.traced("FAULT pause") {
				s.world.After(0, func() { s.hit(Pause, "a2", 0) })
			}
			return nil, p.Method == "FenceRequest" && p.Back && s.world.Elapsed() < 10*time.Second
		})
		s.writesWithin(25 * time.Second)
	})
}

func TestSpecIsCarriedOutThoughTwoOfItsMembersHaveBeenReplaced(t *testing.T) {
	tell(t, withSpares("abcd"), func(s story) {
		s.hit(PowerOff, "d1", 0)
		s.until(time.Minute, "d1 is replaced", func() bool { return len(s.replacements("d1")) > 0 && s.term() > 1 })
		s.hit(PowerOff, "c1", 0)
		s.until(time.Minute, "c1 is replaced", func() bool { return len(s.replacements("c1")) > 0 && s.term() > 2 })
		spec := s.spec.CloneVT()
		spec.Revision, spec.Generation, spec.Policy = spec.Revision+1, spec.Generation+1, &api.Policy{K: 2}
		s.applySpec(spec)
		s.until(20*time.Second, "the spec is carried out", func() bool { return s.judge.newest().GetGeneration() == spec.GetGeneration() })
	})
}
