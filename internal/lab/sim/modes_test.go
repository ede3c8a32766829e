package sim

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

func eachMode(t *testing.T, shape Shape, script func(story)) {
	for _, mode := range []api.Mode{api.Mode_MODE_OBSERVE_ONLY, api.Mode_MODE_REPLICAS_ONLY} {
		t.Run(mode.String(), func(t *testing.T) {
			tell(t, shape, func(s story) {
				s.setMode(mode)
				s.run(time.Second)
				script(s)
			})
		})
	}
}

func TestModeStopsNoStepOfAReplacementThatWasAskedFor(t *testing.T) {
	shape := withSpares("abc")
	shape.Observers = "d"
	for _, id := range []string{"b1", "d1"} {
		eachMode(t, shape, func(s story) {
			s.hit(Replace, id, 0)
			s.until(10*time.Second, id+" is retired", func() bool { return s.replica(id).retired })
			s.until(time.Second, "its replacement follows", s.follows(s.replacements(id)[0].id()))
		})
	}
}

func TestModeStopsNoStepOfAnAppliedChange(t *testing.T) {
	eachMode(t, withSpares("abc"), func(s story) {
		spare := s.machines[len(s.machines)-1]
		spec := s.spec.CloneVT()
		spec.Revision, spec.Generation = spec.Revision+1, spec.Generation+1
		s.world.Do(s.operator, func() {
			placed, err := s.place(spare, "c2", false, spec.GetGeneration())
			s.expect(err == nil, "%v", err)
			spec.Cohort[2] = placed.GetMember()
		})
		s.applySpec(spec)
		s.until(10*time.Second, "c2 joins", func() bool { return shard.Member(s.judge.newest(), "c2") != nil })
		s.until(10*time.Second, "c1 is retired", func() bool { return s.replica("c1").retired })
	})
}

func TestObserverStaysUntilItsReplacementHasCaughtUp(t *testing.T) {
	shape := withSpares("abc")
	shape.Observers = "d"
	tell(t, shape, func(s story) {
		cut := true
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			return nil, cut && p.Caller.Name == "d-host2" && p.Method == "FetchRequest"
		})
		s.hit(Replace, "d1", 0)
		s.run(8 * time.Second)
		s.expect(!s.replica("d1").retired, "d1 was retired, and its replacement has nothing")
		cut = false
		s.until(20*time.Second, "d1 is retired", func() bool { return s.replica("d1").retired })
	})
}

// The cell's second agent sees the observer placed, and next hears of it when it has worked and exited.
func TestObserverWhoseWholeRunAnAgentMissedIsNotStartedInObserveOnly(t *testing.T) {
	shape := withSpares("abc")
	shape.Agents = 2
	tell(t, shape, func(s story) {
		spare := s.machines[1]
		for _, blind := range spare.cell.agents {
			id := "watched-by-" + blind.name
			for _, a := range spare.cell.agents {
				a.loses = isChange
			}
			s.setMode(api.Mode_MODE_OBSERVE_ONLY)
			s.world.Do(s.operator, func() {
				_, err := s.place(spare, id, true, 1)
				s.expect(err == nil, "%v", err)
			})
			s.run(time.Second)
			for _, a := range spare.cell.agents {
				a.loses = nil
			}
			blind.loses = func(m transport.Message) bool {
				asks, is := m.(*api.StatusRequest)
				return isChange(m) || is && asks.GetTarget().GetReplica() == id
			}
			s.until(30*time.Second, "the observer works", func() bool { return s.replica(id).status().GetProven() })
			s.run(100 * time.Millisecond)
			s.hit(Kill, id, 0)
			blind.loses = nil
			s.run(10 * time.Second)
			s.expect(!s.replica(id).running(), "%s was started", id)
		}
	})
}

// Its slow disk keeps the new observer unproven for a while after it has been attached.
func TestNewObserverThatCatchesUpUnaidedIsNotMendedInObserveOnly(t *testing.T) {
	for _, setting := range []int{writable, ackOff, applyOff} {
		tell(t, withSpares("abc"), func(s story) {
			const id = "new"
			s.setMode(api.Mode_MODE_OBSERVE_ONLY)
			s.run(time.Second)
			s.world.Do(s.operator, func() {
				_, err := s.place(s.machines[1], id, true, 1)
				s.expect(err == nil, "%v", err)
			})
			r := s.replica(id)
			s.hit(SlowDisk, id, 1)
			s.until(30*time.Second, "it is attached", func() bool { return r.status().GetStreaming() })
			s.expect(!r.provenNow(), "it is proven already")
			s.hit(Misconfigure, id, setting)
			s.until(30*time.Second, "it is proven", r.provenNow)
			s.run(5 * time.Second)
			now := r.status().GetSettings()
			s.expect(!rightFlags(now) || !now.GetReadOnly(), "setting %d was mended", setting)
			s.setMode(api.Mode_MODE_EVERYTHING)
			s.until(30*time.Second, "it is mended once the mode allows that", s.follows(id))
		})
	}
}

// The order reaches the global store alone, and no agent's watch brings it.
func TestTermChangeFindsAHoldOrAModeAsItTakesItsLock(t *testing.T) {
	for _, action := range []Action{Hold, ChangeMode} {
		for _, harm := range []Action{Kill, Pause} {
			tell(t, spread("abc"), func(s story) {
				s.run(2 * time.Second)
				s.global.watchesLag = true
				for _, c := range s.cells {
					c.store.Partition(operatorName, true)
					defer c.store.Partition(operatorName, false)
				}
				const untoldOfTheShard = 3
				if action == Hold {
					s.hit(Hold, "a1", untoldOfTheShard)
				} else {
					s.hit(ChangeMode, "a1", 0)
				}
				s.run(6 * time.Second)
				s.hit(harm, "a1", 0)
				s.run(10 * time.Second)
				s.expect(!s.traced("fence (2") && s.term() == 1, "%q did not stop a failover", action)
				s.global.watchesLag = false
			})
		}
	}
}

// The term that takes the replica in is committed, but no replica is told, so the stores have its only record.
func TestReplicaWhoseJoiningTheStoresForgotIsNotStartedInObserveOnly(t *testing.T) {
	for _, variant := range []int{fromImages, emptied} {
		passes(t, play(1, spread("abc"), true, func(sh *simShard) {
			s := story{sh, t}
			s.keepImages = true
			s.takeImages()
			s.keepImages = false
			s.intercept(func(p transport.Packet) ([]time.Duration, bool) { return nil, p.Method == "MendRequest" })
			s.until(time.Second, "the first term is committed", func() bool { return s.term() == 1 })
			s.setMode(api.Mode_MODE_OBSERVE_ONLY)
			s.run(500 * time.Millisecond)
			s.hit(Kill, "b1", 0)
			s.hitFor(ForgetOrders, "b1", variant, time.Millisecond)
			s.run(10 * time.Second)
			s.expect(!s.replica("b1").running(), "b1 was started")
			s.calm()
			s.recovers()
		}))
	}
}

func TestReplicaThatDiesInABootstrapIsStartedInObserveOnly(t *testing.T) {
	passes(t, play(1, spread("abc"), true, func(sh *simShard) {
		s := story{sh, t}
		s.setMode(api.Mode_MODE_OBSERVE_ONLY)
		s.until(time.Second, "b1 is fenced", func() bool { return s.replica("b1").status().GetToken().GetTerm() == 1 })
		s.hit(Kill, "b1", 0)
		s.until(10*time.Second, "the shard serves", s.servesAfter(1))
	}))
}

// The replica's machine goes back to before its first term, as every store does. Only the other members know that it has joined.
func TestReplicaThatForgotItsOwnJoiningIsNotStartedInObserveOnly(t *testing.T) {
	t.Parallel()
	for _, variant := range []int{fromImages, emptied} {
		for _, dead := range [][]string{{"b1"}, {"a1", "b1", "c1"}} {
			passes(t, play(1, spread("abc"), true, func(sh *simShard) {
				s := story{sh, t}
				s.until(time.Second, "b1 runs", func() bool { return s.replica("b1").status().GetBootId() != 0 })
				s.keepImages = true
				s.takeImages()
				s.keepImages = false
				s.until(time.Second, "b1 follows", func() bool { return s.term() == 1 && s.follows("b1")() })
				s.setMode(api.Mode_MODE_OBSERVE_ONLY)
				s.run(time.Second)
				s.hitFor(ForgetOrders, "b1", variant, 100*time.Millisecond)
				s.hitFor(OldMachine, "b1", 0, time.Millisecond)
				s.run(50 * time.Millisecond)
				for _, id := range dead {
					s.hit(Kill, id, 0)
				}
				s.run(50 * time.Millisecond)
				s.hit(KillAgent, "a1", 0)
				s.hit(KillAgent, "c1", 0)
				s.run(15 * time.Second)
				s.expect(!s.replica("b1").running(), "b1 was started")
				s.calm()
				s.recovers()
			}))
		}
	}
}
