package sim

import (
	"slices"
	"testing"
	"time"

	"cellmend/internal/fault"
	"cellmend/internal/transport"
)

// starve keeps a replica's machine from running its replicas. Its host goes first, and still answers.
func (s story) starve(id string, length time.Duration) {
	s.replica(id).machine.processor.Occupy(length)
}

// starts notes when each replica's present run began.
func (s story) starts() map[*replica]time.Time {
	began := map[*replica]time.Time{}
	for _, sh := range s.shards {
		for _, r := range sh.replicas {
			began[r] = r.started
		}
	}
	return began
}

func TestStarvedReplicasAreNeitherKilledNorFailedOver(t *testing.T) {
	for id, length := range map[string]time.Duration{"a1": 4 * time.Second, "b1": 12 * time.Second} {
		tell(t, withSpares("abc"), func(s story) {
			s.load.start(requestEvery)
			before := s.starts()
			for range 3 {
				s.run(2 * time.Second)
				s.starve(id, length)
				s.run(length)
			}
			s.run(2 * time.Second)
			s.expect(s.judge.latest == 1, "term %d was reserved while %s was starved", s.judge.latest, id)
			s.expect(s.killed(before) == 0 && len(s.replicas) == 3, "a replica was restarted or replaced while %s was starved", id)
		})
	}
}

func TestPrimaryThatStaysStarvedIsFailedOver(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.load.start(requestEvery)
		s.starve("a1", 10*time.Second)
		s.until(7*time.Second, "another primary serves", s.servesAfter(1))
		s.run(5 * time.Second)
	})
}

func TestReplicasThatHangOnAFullProcessorAreStillRepaired(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.load.start(requestEvery)
		s.hit(Pause, "a1", 0)
		s.starve("a1", 4*time.Second)
		s.until(1600*time.Millisecond, "another primary serves", s.servesAfter(1))
		hung := s.starts()
		s.until(10*time.Second, "the old one is restarted", func() bool { return s.killed(hung) == 1 })
	})
}

// On a half, a quarter and an eighth of a processor, a fleet starts, and comes back
// from a power cut, in a time that grows about as its shortage does, and wastes no work.
func TestShortOfProcessorsWorkOnlyTakesLonger(t *testing.T) {
	const shards, step = 120, 15 * time.Microsecond
	var first [2]time.Duration
	for _, shortage := range []time.Duration{1, 2, 4, 8} {
		shape := withSpares("abc")
		shape.OtherShards, shape.Agents, shape.Step = shards-1, 2, shortage*step
		passes(t, play(1, shape, true, func(sh *simShard) {
			s := story{sh, t}
			whole := func(what string, limit time.Duration) time.Duration {
				began := s.world.Elapsed()
				for _, each := range s.shards {
					for each.judge.latest == 0 || !each.primary().status().GetServing() || each.unrepaired() != "" {
						if s.world.Run(50 * time.Millisecond); s.world.Elapsed()-began > limit {
							s.expect(false, "at %v a step, the fleet is not whole %v after %s", shape.Step, limit, what)
							return limit
						}
					}
				}
				return s.world.Elapsed() - began
			}
			limit := func(i int) time.Duration {
				if shortage == 1 {
					return time.Minute
				}
				return 2 * shortage * first[i]
			}
			started := whole("its start", limit(0))
			machine := s.replica("b1").machine
			untouched := s.starts()
			for _, r := range machine.placed() {
				delete(untouched, r)
			}
			machine.powerOff()
			s.world.Run(time.Second)
			machine.startHost()
			back := whole("a power cut", limit(1))
			if shortage == 1 {
				first = [2]time.Duration{started, back}
			}
			t.Logf("at %v a step, it started in %v, and was back in %v", shape.Step, started, back)
			s.expect(s.killed(untouched) == 0, "at %v a step, %d replicas were killed", shape.Step, s.killed(untouched))
			for _, each := range s.shards {
				s.expect(each.judge.latest == 1 && len(each.replicas) == 3, "at %v a step, %s has term %d and %d replicas", shape.Step, each.name, each.judge.latest, len(each.replicas))
			}
		}))
	}
}

// crowd has each replica's machine keep it waiting for a time, again and again.
func (s story) crowd(wait, length time.Duration, each func()) {
	for range length / wait {
		for _, id := range []string{"a1", "b1", "c1"} {
			s.starve(id, wait)
		}
		s.run(wait + time.Microsecond)
		each()
	}
}

func TestPrimaryIsNotFailedOverToMachinesThatAreAsShort(t *testing.T) {
	tell(t, withSpares("abc"), func(s story) {
		s.load.start(requestEvery)
		before := s.starts()
		s.crowd(100*time.Millisecond, 5*time.Second, func() {})
		s.starve("a1", time.Second) // which the next waits add to
		s.crowd(100*time.Millisecond, 12*time.Second, func() {})
		s.run(30 * time.Second)
		s.expect(s.judge.latest == 1, "term %d was reserved", s.judge.latest)
		s.expect(s.killed(before) == 0 && len(s.replicas) == 3, "a replica was restarted or replaced")

		s.hit(Pause, "a1", 0)
		s.until(1600*time.Millisecond, "a silence is found as soon as ever, once the shortage is over", s.servesAfter(1))
		s.run(10 * time.Second)
	})
}

func TestPrimaryThatHangsInAShortageIsFailedOver(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.load.start(requestEvery)
		s.crowd(40*time.Millisecond, 5*time.Second, func() {})
		s.hit(Pause, "a1", 0)
		s.crowd(40*time.Millisecond, 10*time.Second, func() {})
		s.expect(s.servesAfter(1)(), "no other primary serves")
		s.run(20 * time.Second)
	})
}

// A shard that has an open report is never called healthy.
func TestShortageIsReportedForAsLongAsItLasts(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.load.start(requestEvery)
		s.crowd(60*time.Millisecond, 4*time.Second, func() {})
		s.crowd(60*time.Millisecond, 10*time.Second, func() { s.expect(s.shows(fault.ShortOfProcessors), "the shortage is not reported") })
		s.until(15*time.Second, "the report ends", func() bool { return len(s.faults()) == 0 })
	})
}

// Each question and its answer then take over a second, which is how long a confirmation usually lasts.
func TestFollowerIsAttachedInAGraveShortageAtTheFirstAttempt(t *testing.T) {
	shape := withSpares("abc")
	shape.Agents = 2
	shape.RequestEvery = requestEvery / 100 // this sizes the log: behind the usual tiny one, b1 would rightly need a copy
	tell(t, shape, func(s story) {
		s.load.start(requestEvery)
		for _, wait := range []time.Duration{50, 150, 700} {
			s.crowd(wait*time.Millisecond, 8*time.Second, func() {})
		}
		before, token := s.starts(), s.replica("b1").status().GetToken()
		s.hit(Misconfigure, "b1", 0)
		var tokens []uint64
		s.crowd(700*time.Millisecond, 20*time.Second, func() {
			if seq := s.replica("b1").status().GetToken().GetSeq(); seq != token.GetSeq() && !slices.Contains(tokens, seq) {
				tokens = append(tokens, seq)
			}
		})
		s.expect(s.follows("b1")(), "b1 does not follow: %v", s.replica("b1").status())
		s.expect(len(tokens) == 1, "it was mended under the tokens %v", tokens)
		s.expect(s.judge.latest == 1 && s.killed(before) == 0 && len(s.replicas) == 3, "something was failed over, restarted or replaced")
		s.run(30 * time.Second)
	})
}

// An idle replica's own looks at its waits are as slow as its other timers.
func TestIdleShardSoonForgetsAShortage(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.crowd(300*time.Millisecond, 20*time.Second, func() {})
		s.expect(s.shows(fault.ShortOfProcessors), "the shortage is not reported")
		s.until(12*time.Second, "the report ends", func() bool { return len(s.faults()) == 0 })
		s.run(10 * time.Second)
	})
}

func TestFailoverPassesOverAFollowerThatIsShortOfProcessors(t *testing.T) {
	for short, sound := range map[string]string{"b1": "c1", "c1": "b1"} {
		tell(t, spread("abc"), func(s story) {
			for i := range 250 {
				if i == 100 {
					s.expect(s.shows(fault.ShortOfProcessors), "the shortage is not reported")
					s.hit(Pause, "a1", 0)
				}
				s.starve(short, 60*time.Millisecond)
				s.run(60*time.Millisecond + time.Microsecond)
			}
			s.expect(s.term() == 2 && s.judge.newest().GetPrimary() == sound, "with %s short, %s leads in term %d", short, s.judge.newest().GetPrimary(), s.term())
			s.run(10 * time.Second)
		})
	}
}

// Their replicas still answer promptly, so either would serve where the primary can't.
func TestStarvedPrimaryIsWaitedForNoLongerThoughTheOtherMachinesAreFull(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.load.start(requestEvery)
		defer s.press(FillMachine, 2*time.Millisecond, s.replica("b1").machine, s.replica("c1").machine)()
		s.run(2 * time.Second)
		s.starve("a1", 20*time.Second)
		s.run(5 * time.Second)
		s.expectNoTermChange()
		s.until(3*time.Second, "it is replaced", s.servesAfter(1))
		s.run(20 * time.Second)
	})
}

// The agent whose turn is first has its answer by the time that it needs one. The others must not act for want of theirs.
func TestStarvedPrimaryStaysThoughItsHostAnswersLate(t *testing.T) {
	shape := spread("abc")
	shape.Agents = 2
	tell(t, shape, func(s story) {
		s.load.start(requestEvery)
		s.run(2 * time.Second)
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			return []time.Duration{150 * time.Millisecond}, p.Back && p.Method == "ProcessRequest"
		})
		s.starve("a1", 4*time.Second)
		s.run(6 * time.Second)
		s.expectNoTermChange()
	})
}

// Each follower is broken again just after its cell has put it right, so nearly every look finds neither at work.
func TestTermIsNotRenewedForFollowersThatTheirCellsKeepRepairing(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.load.start(requestEvery)
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			return []time.Duration{1500 * time.Millisecond}, !p.Back && p.Method == "MendRequest"
		})
		for end := s.world.Elapsed() + 30*time.Second; s.world.Elapsed() < end; s.run(30 * time.Millisecond) {
			for _, r := range s.followers() {
				if r.status().GetStreaming() && r.status().GetPosition().GetIndex() >= s.primary().status().GetPosition().GetIndex() {
					s.hit(Misconfigure, r.id(), fetchOff)
				}
			}
		}
		s.expectNoTermChange()
	})
}

func TestSilencesOfAStarvedPrimaryAreNotAddedUp(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.load.start(requestEvery)
		s.run(2 * time.Second)
		for range 8 {
			s.starve("a1", 2500*time.Millisecond)
			s.run(2700 * time.Millisecond)
		}
		s.expectNoTermChange()
		s.run(30 * time.Second)
	})
}
