package sim

import (
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/agent"
	"cellmend/internal/repair"
	"cellmend/internal/store"
	"cellmend/internal/transport"
)

// Each test is an operator's order at the worst time.

// wholeCell is a variant of Drain.
const wholeCell = 1

// watchedGlobal calls a function whenever the global store's health is looked at.
type watchedGlobal struct {
	store.Global
	looked func()
}

func (g watchedGlobal) Health() *api.StoreHealth {
	g.looked()
	return g.Global.Health()
}

// The store's health is the last thing that an agent looks at before a failover.
func TestHoldThatArrivesAsAFailoverBeginsWaitsForIt(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.run(2 * time.Second)
		o := s.newOrder(&api.Hold{Kind: api.HoldKind_HOLD_KIND_REPAIRS, Scope: firstShard})
		s.hit(KillAgent, "a1", 0)
		s.hit(KillAgent, "c1", 0)
		a := s.cells[1].agents[0]
		a.agent.Global = watchedGlobal{a.agent.Global, func() { a.obey(o, o.hold) }}
		s.hit(Kill, "a1", 0)
		s.until(10*time.Second, "the hold returns", func() bool { return o.bound[a.process] })
		term := s.term()
		s.expect(s.judge.latest > 1, "the hold returned before the failover that had begun took its lock")
		s.run(time.Second)
		s.expect(s.term() == term, "a failover went on after the hold had returned")
		a.agent.Global = a.agent.Global.(watchedGlobal).Global
	})
}

func TestHoldOnAHungFollowerWaitsForItsRevival(t *testing.T) {
	tell(t, spread("ab"), func(s story) {
		s.run(2 * time.Second)
		o := s.newOrder(&api.Hold{Kind: api.HoldKind_HOLD_KIND_REPAIRS, Scope: "b1"})
		s.hit(KillAgent, "b1", 0)
		a, started := s.cells[0].agents[0], s.replica("b1").started
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			restarts := p.Method == "StartRequest" && !p.Back
			if restarts {
				a.obey(o, o.hold)
			}
			return []time.Duration{100 * time.Millisecond}, restarts
		})
		s.hit(Pause, "b1", 0)
		s.write(s.primary(), time.Second) // it waits for b1
		s.until(30*time.Second, "the hold returns", func() bool { return o.bound[a.process] })
		s.expect(s.replica("b1").started != started, "the hold returned before the restart that had begun")
	})
}

// The only disk left with the last write is that of the follower that answers last.
func TestWaiverStillWaitsForTheReplicasThatItDoesNotName(t *testing.T) {
	tell(t, spread("abcde"), func(s story) {
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			if p.Method == "FenceRequest" && p.Server.Name == "e1" {
				return []time.Duration{300 * time.Millisecond}, true
			}
			return nil, p.Method == "FetchRequest" && p.Caller.Cell != "e"
		})
		s.mustWrite()
		s.hit(PowerOff, "a1", 0)
		s.hit(PowerOff, "b1", 0)
		s.hit(AcceptLoss, "c1", 0)
		s.until(10*time.Second, "a failover", func() bool { return len(s.judge.openings) > 1 })
		s.expect(slices.Equal(s.judge.newest().GetWaived(), []string{"a1", "b1"}), "it waived %v", s.judge.newest().GetWaived())
		s.expect(!s.judge.result.Reached[WritesLost], "a write was lost")
	})
}

// The followers cover the record, and only rule 6 asks for the observer.
func TestWaiverNamesTheReplicasThatAReopenedStoreWaitsFor(t *testing.T) {
	tell(t, Shape{Cohort: "abc", Observers: "a", K: 1, Agents: 1}, func(s story) {
		s.hit(GlobalRestore, "a1", 0)
		s.hit(PowerOff, "a1", 0)
		s.hit(PowerOff, "a2", 0)
		s.run(10 * time.Second)
		s.expect(s.term() == 1, "term %d was committed with no waiver", s.term())
		s.hit(AcceptLoss, "b1", 0)
		s.until(5*time.Second, "a failover", s.servesAfter(1))
		s.mustWrite()
	})
}

// A member that lost its disk vouches for nothing, but the next write quorum needs it.
func TestWaiverKeepsAnEmptyReplicaThatAnswers(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.hit(PowerOff, "a1", 0)
		s.hit(EmptyDisk, "b1", 0)
		s.run(10 * time.Second)
		s.expect(s.term() == 1, "term %d was committed with no waiver", s.term())
		s.hit(AcceptLoss, "c1", 0)
		s.until(5*time.Second, "a failover", s.servesAfter(1))
		s.mustWrite()
	})
}

// The follower with the last write returns while the operator reads the warning.
func TestWaiverSparesAReplicaThatHasComeBack(t *testing.T) {
	tell(t, spread("abcd"), func(s story) {
		s.hit(Hold, "a1", 0)
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			return nil, p.Method == "FetchRequest" && p.Caller.Cell != "b" && s.term() == 1
		})
		s.mustWrite()
		s.hit(PowerOff, "a1", 0)
		s.cells[2].agents[0].command(func(a *agent.Agent) (*api.Repair, error) {
			return a.Failover(firstShard, operatorName, &repair.Waiver{Term: 1, Replicas: []string{"a1", "b1"}})
		})
		s.until(5*time.Second, "a failover", s.servesAfter(1))
		s.expect(!s.judge.result.Reached[WritesLost], "a write was lost that b1 had")
	})
}

// Just after a term change the primary does not serve yet, so the next is not elective.
func TestDrainWithNowhereToGoMovesNoPrimary(t *testing.T) {
	tell(t, Shape{Cohort: "aaa", K: 1, Durability: api.Durability_DURABILITY_ANY, Agents: 1}, func(s story) {
		s.hit(Drain, "a1", wholeCell)
		s.run(time.Second)
		s.hit(Restart, "a1", 0)
		s.run(5 * time.Second)
		s.expect(s.term() == 2, "the shard is at term %d", s.term())
	})
}

// The tokens of a term change name the old run, so no amount of waiting will do.
func TestSwitchoverGivesUpAtOnceIfItsTargetRestarts(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.hit(StallDisk, "b1", 0)
		s.mustWrite()
		var outcome error
		s.cells[2].agents[0].command(func(a *agent.Agent) (entry *api.Repair, err error) {
			entry, outcome = a.Switchover(firstShard, "b1", operatorName, 0)
			return entry, outcome
		})
		s.until(time.Second, "a term is reserved", func() bool { return s.judge.lock != 0 })
		s.hit(Restart, "b1", 0)
		s.calm()
		s.until(2*time.Second, "the switchover ends", func() bool { return outcome != nil })
		s.expect(s.term() == 1, "term %d was committed", s.term())
	})
}

func TestSwitchoverFencesNobodyOnceTheGlobalStoreIsLost(t *testing.T) {
	t.Run("it refuses connections", func(t *testing.T) { loseStoreInSwitchover(t, down) })
	t.Run("it falls silent", func(t *testing.T) { loseStoreInSwitchover(t, silent) })
}

func loseStoreInSwitchover(t *testing.T, outage int) {
	tell(t, spread("abc"), func(s story) {
		s.hitFor(StallDisk, "b1", 0, 700*time.Millisecond)
		s.mustWrite()
		var outcome error
		s.cells[2].agents[0].command(func(a *agent.Agent) (entry *api.Repair, err error) {
			entry, outcome = a.Switchover(firstShard, "b1", operatorName, 0)
			return entry, outcome
		})
		s.until(time.Second, "a term is reserved", func() bool { return s.judge.lock != 0 })
		s.run(100 * time.Millisecond) // the agent now has its lock, and waits for b1 to catch up
		s.hit(GlobalOutage, "a1", outage)
		s.until(10*time.Second, "the switchover ends", func() bool { return outcome != nil })
		s.mustWrite()
		s.calm()
		s.run(10 * time.Second)
		s.expect(s.term() == 1, "term %d was committed", s.term())
	})
}

func TestSwitchoverWaitsForATargetThatIsSetNotToApply(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.load.start(requestEvery)
		s.hitFor(KillAgents, "b1", 0, 20*time.Second)
		s.hit(Misconfigure, "b1", 1)
		s.run(time.Second)
		s.expect(!s.replica("b1").status().GetSettings().GetApply(), "b1 still applies")
		ended, outcome := false, error(nil)
		s.cells[2].agents[0].command(func(a *agent.Agent) (entry *api.Repair, _ error) {
			entry, outcome = a.Switchover(firstShard, "b1", operatorName, 0)
			ended = true
			return entry, outcome
		})
		took := s.until(30*time.Second, "the command ends", func() bool { return ended })
		s.expect(outcome == nil && took > 15*time.Second && s.judge.newest().GetPrimary() == "b1", "after %v, the switchover ended with %v", took, outcome)
	})
}

func TestObserverThatAWaiverMadeAMemberIsReplacedAsOne(t *testing.T) {
	tell(t, Shape{Cohort: "abc", Observers: "a", K: 1, Agents: 1, Spares: true}, func(s story) {
		s.hitFor(PowerOff, "a1", 0, 3*time.Second)
		s.hitFor(PowerOff, "b1", 0, 3*time.Second)
		s.hit(AcceptLoss, "c1", 0)
		s.until(20*time.Second, "a2 joins, and the waived return", func() bool { return len(s.judge.newest().GetCohort()) == 4 })
		s.hit(DestroyHost, "a2", 0)
		s.expect(s.anyDestroyed(), "a2 was spared")
	})
}

func TestSlowReplacementOfAWaivedReplicaIsNotRetired(t *testing.T) {
	tell(t, Shape{Cohort: "abcd", K: 1, Agents: 1, Spares: true}, func(s story) {
		s.hit(PowerOff, "a1", 0)
		s.hit(PowerOff, "b1", 0)
		s.hit(AcceptLoss, "c1", 0)
		s.until(5*time.Second, "a failover", s.servesAfter(1))
		copied := s.world.Now().Add(5 * time.Second)
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			return nil, p.Caller.Name == "a-host2" && p.Method == "FetchRequest" && s.world.Now().Before(copied)
		})
		s.hit(Replace, "a1", 0)
		s.until(15*time.Second, "the replacement joins", func() bool { return len(s.judge.newest().GetCohort()) == 3 })
	})
}

// The new primary's own cell sends it the record first, and its promotion is slow.
func TestCommandSucceedsIfACellTakesItsAnnouncementOver(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		b := s.replica("b1")
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			if p.Method != "MendRequest" || p.Back || p.Server.Name != "b1" || p.Caller.Cell != "c" {
				return nil, false
			}
			return []time.Duration{600 * time.Millisecond}, true
		})
		ended, outcome := false, error(nil)
		s.cells[2].agents[0].command(func(a *agent.Agent) (entry *api.Repair, _ error) {
			entry, outcome = a.Switchover(firstShard, "b1", operatorName, 0)
			ended = true
			return entry, outcome
		})
		b.engine.promotion = time.Second
		s.until(10*time.Second, "the command ends", func() bool { return ended })
		s.expect(s.traced("b-agent1: unannounced b1") || b.status().GetToken().GetSeq() > 0, "its cell took nothing over")
		s.expect(outcome == nil, "the command failed: %v", outcome)
	})
}

func TestAgentThatStartsWhileItsCellsStoreIsDownFailsOver(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.run(3 * time.Second)
		s.hit(KillAgents, "a1", 0)
		for _, id := range []string{"b1", "c1"} {
			s.hit(CellOutage, id, down)
			s.hitFor(KillAgents, id, 0, time.Second)
		}
		s.run(2 * time.Second)
		s.hit(PowerOff, "a1", 0)
		s.until(10*time.Second, "a failover", s.servesAfter(1))
	})
}
