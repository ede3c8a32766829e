package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/command"
	"cellmend/internal/engine"
	"cellmend/internal/transport"
)

// Each test is a failure that operators of other controllers have met.

func TestUnappliedEntriesSurviveRepeatedRepairsAndAFailover(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.hitFor(Isolate, "c1", 0, 2*time.Second)
		for variant := range 12 {
			s.hit(Misconfigure, "b1", applyOff)
			s.mustWrite()
			s.hit(Misconfigure, "b1", variant)
			s.until(time.Second, "b1 is repaired", func() bool { s.run(5 * time.Millisecond); return s.follows("b1")() })
			s.run(20 * time.Millisecond)
		}
		s.hit(PauseAgent, "b1", 0)
		s.hit(Misconfigure, "b1", applyOff)
		s.mustWrite()
		s.expect(s.counterOn("b1") != s.counterOn("a1"), "b1 applied the last write")
		s.hit(PowerOff, "a1", 0)
		s.until(10*time.Second, "a failover", s.servesAfter(1))
		s.mustWrite()
	})
}

func TestPrimaryThatAgentsCannotSeeIsNotDeposed(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.hit(CutAgents, "a1", 0)
		s.hit(KillAgent, "a1", 0)
		for variant := range 20 {
			// Each fault gives the agents cause to look at the shard.
			s.hit(Misconfigure, "b1", variant)
			s.hit(Kill, "c1", 0)
			s.run(2 * time.Second)
			s.mustWrite()
		}
		s.expect(s.judge.latest == 1, "term %d was reserved", s.judge.latest)
	})
}

func TestRepairInFlightIsRefusedAfterAFailover(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.schedule(Event{Aim: MendSent, Action: Delay, For: time.Second})
		s.run(0)
		s.hit(Misconfigure, "b1", noSource)
		s.run(50 * time.Millisecond)
		s.hit(Kill, "a1", 0)
		s.until(500*time.Millisecond, "a failover", s.servesAfter(1))
		s.run(time.Second)
		s.expect(s.judge.result.Reached[StaleToken], "the late repair was not refused")
		leading := slices.DeleteFunc(s.present(), func(r *replica) bool { return !r.status().GetLeading() })
		s.expect(len(leading) == 1 && s.term() == 2, "%d replicas lead, in term %d", len(leading), s.term())
	})
}

func TestStreamOfRepairsDoesNotSlowAFailover(t *testing.T) {
	outage := func(repairs int) (took time.Duration) {
		tell(t, spread("abcd"), func(s story) {
			for i := range repairs {
				s.schedule(Event{At: time.Duration(i) * 4 * time.Millisecond, Action: Misconfigure, Target: Follower, Pick: i, Variant: i / 3})
			}
			s.run(201 * time.Millisecond)
			s.expect(s.judge.result.Repairs > repairs/4, "only %d repairs ran", s.judge.result.Repairs)
			s.hit(KillHost, "a1", 0)
			s.hit(Kill, "a1", 0)
			took = s.until(time.Second, "a failover", s.servesAfter(1))
			s.run(time.Second)
		})
		return took
	}
	if quiet, busy := outage(0), outage(100); busy > quiet+10*time.Millisecond {
		t.Errorf("the failover took %v among repairs, and %v alone", busy, quiet)
	}
}

func TestSwitchedOffFollowersAreRepairedAndThePrimaryStays(t *testing.T) {
	for _, outage := range []bool{false, true} {
		tell(t, spread("abc"), func(s story) {
			if outage {
				s.hit(GlobalOutage, "a1", silent)
			}
			for _, id := range []string{"b1", "c1"} {
				s.hitFor(PauseAgent, id, 0, 10*time.Second)
				s.hit(Misconfigure, id, fetchOff)
			}
			s.expect(!s.write(s.primary(), 9*time.Second), "a write was acknowledged with no follower")
			s.until(5*time.Second, "both follow", func() bool { return s.follows("b1")() && s.follows("c1")() })
			s.mustWrite()
			s.expect(s.judge.latest == 1, "term %d was reserved", s.judge.latest)
		})
	}
}

func TestCellWithASilentStoreIsStillShownAndStillCounts(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.hit(CellOutage, "b1", silent)
		s.run(10 * time.Second)
		survey := s.replica("b1").machine.cell.agents[0].agent.Survey("")
		s.expect(!survey.GetCellStore().GetUp() && len(survey.GetReplicas()) == 1 && survey.GetReplicas()[0].GetStatus().GetStreaming(), "the survey is %v", survey)
		// No cover is possible without b1's answer.
		s.hit(PowerOff, "a1", 0)
		s.until(3*time.Second, "a failover", s.servesAfter(1))
		s.mustWrite()
	})
}

func TestTermChangeCutShortAtEachStepIsFinishedByAnother(t *testing.T) {
	steps := []Moment{Reserved, FenceSent, Fenced, SyncSent, Copying, RecheckSent, Rechecked, Committed, AnnounceSent}
	for _, step := range steps {
		for action, length := range map[Action]time.Duration{KillAgent: forever, GlobalOutage: 8 * time.Second} {
			t.Run(fmt.Sprintf("%s when %s", action, step), func(t *testing.T) {
				tell(t, Shape{Cohort: "abc", K: 1, Agents: 2}, func(s story) {
					s.hitFor(Isolate, "c1", 6, 100*time.Millisecond)
					s.mustWrite()
					s.mustWrite()
					s.schedule(Event{Aim: step, Action: action, Target: Involved, Variant: down, For: length})
					s.hit(PowerOff, "a1", 0)
					s.until(20*time.Second, "a failover", s.servesAfter(1))
					s.mustWrite()
					s.expect(len(s.net.armed) == 0, "the step was never reached")
					s.expect(s.judge.newest().GetCause() != "no-primary", "the shard was taken for a new one")
					if action == KillAgent && slices.Index(steps, step) < slices.Index(steps, Committed) {
						s.expect(s.term() > 2, "term %d was committed", s.term())
					}
				})
			})
		}
	}
}

func TestOverloadStartsNoChainOfFailovers(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.load.start(requestEvery)
		for range 15 {
			s.hitFor(Pause, "a1", 0, 950*time.Millisecond)
			s.run(time.Second)
		}
		for range 5 {
			for _, r := range s.replicas {
				s.hitFor(Pause, r.id(), 0, 3*time.Second)
			}
			s.run(3200 * time.Millisecond)
		}
		s.net.lag = 400 * time.Millisecond
		s.run(20 * time.Second)
		s.net.lag = 0
		s.run(3 * time.Second)
		s.expect(s.judge.latest == 1, "term %d was reserved", s.judge.latest)
	})
}

func TestRemedyThatAlwaysFailsBacksOffEscalatesAndShowsAsStuck(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		var attempts []time.Duration
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			if p.Method == "MendRequest" {
				attempts = append(attempts, s.world.Elapsed())
			}
			return nil, p.Method == "MendRequest"
		})
		// A restart would cure a setting, so this one is wrong in every run.
		s.replica("b1").ailment = func(state *engine.State) {
			state.Settings = state.Settings.CloneVT()
			state.Settings.Apply = false
		}
		s.undo = append(s.undo, func() { s.replica("b1").ailment = nil })
		s.hit(Misconfigure, "b1", applyOff)
		s.run(3 * time.Minute)
		n := len(attempts)
		s.expect(n > 8 && attempts[n-1]-attempts[n-2] > attempts[1]-attempts[0]+4*time.Second, "the attempts were at %v", attempts)
		s.expect(s.traced("b1 kill"), "the remedy never escalated")
		s.expect(slices.ContainsFunc(s.faults(), (*api.Fault).GetStuck), "the faults are %v", s.faults())
	})
}

func TestSwitchoverUnderHeavyWritesLeavesNothingOnTheOldPrimary(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.load.start(300 * time.Microsecond)
		for term := uint64(1); term <= 4; term++ {
			s.run(30 * time.Millisecond)
			s.hit(Switchover, "a1", 0)
			s.until(time.Second, "a switchover", s.servesAfter(term))
		}
		s.load.every = time.Hour // only retries go on
		s.run(2 * time.Second)
		s.expect(!s.judge.result.Reached[TailCut], "an old primary had entries that the new one lacked")
		s.expect(int64(s.judge.result.Writes) == s.load.sent, "%d of %d writes were acknowledged", s.judge.result.Writes, s.load.sent)
	})
}

func TestWriteThatTimedOutIsNotReadUntilCommitted(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		for _, id := range []string{"b1", "c1"} {
			s.hit(PauseAgent, id, 0)
			s.hit(Misconfigure, id, ackOff)
		}
		s.run(time.Second)
		primary := s.primary()
		s.expect(!s.write(primary, 2*requestTimeout), "the write was acknowledged")
		var reply command.Reply
		s.world.Do(primary.process, func() { reply = primary.engine.Do(command.Request{Op: command.Get, Key: []byte(s.load.key)}) })
		s.expect(reply.Outcome != command.Done || reply.Value == "1", "the read gave %+v", reply)
		for _, r := range s.replicas {
			s.expect(s.counterOn(r.id()) == "1", "%s shows the write", r.id())
		}
	})
}

func TestUnheardOfStoreErrorDemotesNobody(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.hit(GlobalOutage, "a1", garbled)
		for _, r := range s.replicas {
			s.hit(CellOutage, r.id(), garbled)
		}
		for range 20 {
			s.run(time.Second)
			s.mustWrite()
		}
		s.expect(s.judge.latest == 1, "term %d was reserved", s.judge.latest)
		// A commit that only seems to fail must not be made twice, or announced unread.
		s.hit(PowerOff, "a1", 0)
		s.until(time.Minute, "a failover", s.servesAfter(1))
	})
}

func TestPrimaryBackAtOnceWithAnEmptyDiskNeitherLeadsNorCounts(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.hitFor(Isolate, "c1", 6, 100*time.Millisecond)
		s.mustWrite()
		// Only b1 has that write now, so the empty a1 and c1 must not go on without it.
		s.hitFor(Pause, "b1", 0, 4*time.Second)
		s.hit(EmptyDisk, "a1", 0)
		s.run(3900 * time.Millisecond)
		s.expect(s.term() == 1 && !s.replica("a1").status().GetLeading(), "the shard went on without b1")
		s.expect(s.replica("c1").status().GetPosition().GetIndex() > 0, "c1 copied the emptiness")
		s.until(3*time.Second, "a failover", s.servesAfter(1))
	})
}

func TestCellCutOffFor43SecondsLosesNothingAndRejoins(t *testing.T) {
	tell(t, spread("aabc"), func(s story) {
		s.load.start(requestEvery)
		s.run(time.Second)
		s.hitFor(CutCell, "a1", 0, 43*time.Second)
		s.until(2500*time.Millisecond, "a failover", s.servesAfter(1))
		s.run(43 * time.Second)
		s.until(5*time.Second, "the old cell follows", func() bool { return s.follows("a1")() && s.follows("a2")() })
		s.expect(s.term() == 2 && s.judge.result.Reached[TailCut], "it is term %d, or the old primary had no tail", s.term())
	})
}

func TestShardWithNoSafeChoiceWaitsAndSaysForWhom(t *testing.T) {
	tell(t, spread("abcd"), func(s story) {
		s.hit(PowerOff, "a1", 0)
		s.hit(PowerOff, "b1", 0)
		s.run(time.Minute)
		s.expect(s.judge.latest == 1, "term %d was reserved", s.judge.latest)
		a := s.replica("c1").machine.cell.agents[0]
		var seen *api.Inspection
		s.world.Do(a.process, func() { seen, _ = a.agent.Inspect(firstShard) })
		s.expect(slices.Equal(seen.GetAwaited(), []string{"a1", "b1"}) && seen.GetFault().GetWait() == api.Wait_WAIT_REPLICAS, "the inspection is %v", seen)
	})
}
