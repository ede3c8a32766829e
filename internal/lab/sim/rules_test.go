package sim

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/agent"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

// Each test sets up the coincidence that one rule exists for, which is too rare
// for generated scenarios to be relied on to meet.

// A follower is fenced, forgets it, rejoins the old primary and acknowledges a
// write, all before the other follower's fence arrives.
func TestFollowerThatForgotItsFenceStopsTheCommit(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.hit(DeafenCell, "a1", 0)
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			if p.Server.Name == "b1" && p.Method == "FenceRequest" && !p.Back && s.judge.latest == 2 {
				return []time.Duration{900 * time.Millisecond}, true
			}
			return nil, p.Method == "FetchRequest" && p.Caller.Cell == "b"
		})
		s.hit(Failover, "b1", 0)
		c1 := s.replica("c1")
		s.until(3*time.Second, "c1 is fenced", func() bool { return c1.status().GetToken().GetTerm() == 2 })
		s.run(time.Millisecond)
		s.hit(OldMachine, "c1", 0)
		s.hitFor(KillAgent, "c1", 0, 0)
		s.expect(s.write(s.replica("a1"), 800*time.Millisecond), "c1 did not rejoin the old primary")
		s.run(5 * time.Second)
		s.expect(s.judge.recordOf(2) == nil, "term 2 was committed")
	})
}

// After a commit, each fenced member forgets in turn and says yes, and is proven
// again before the next forgets, so no more than k have forgotten at any time.
func TestMembersThatForgetInTurnConfirmNothing(t *testing.T) {
	tell(t, Shape{Cohort: "abc", Observers: "a", K: 1, Agents: 1}, func(s story) {
		s.hit(DeafenCell, "a1", 0)
		asking := false
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			switch {
			case p.Caller.Role != transport.RoleHost || p.Caller.Cell != "a" || p.Server.Name[0] == 'a':
				return nil, false
			case asking && p.Server.Name == s.primary().id() && !p.Back:
				return []time.Duration{600 * time.Millisecond}, true
			default:
				return nil, !asking // or cell a would learn of term 2 from a vote
			}
		})
		s.hit(Failover, "c1", 0)
		s.until(5*time.Second, "a failover", s.servesAfter(1))
		forget := func(r *replica) {
			s.hitFor(KillAgent, r.id(), 0, 20*time.Millisecond)
			s.hit(OldMachine, r.id(), 5)
			s.run(5 * time.Millisecond)
		}
		first := s.followers()[1]
		forget(first)
		asking = true
		s.hit(Misconfigure, "a2", noSource)
		s.until(550*time.Millisecond, "it is proven again", func() bool { return !first.stillLost() })
		s.expect(first.status().GetToken().GetTerm() == 2, "it rejoined the old primary")
		forget(s.primary())
		s.hit(KillAgent, s.primary().id(), 0)
		s.run(3 * time.Second)
		s.expect(s.replica("a2").status().GetSettings().GetSource() != s.replica("a1").member().GetDbAddr(), "the observer was pointed at the old primary")
	})
}

// The old primary's only eligible follower and a joiner would make a new quorum.
// If that follower then forgot its fence, no old member would know of the new term.
func TestOneFencedMemberIsNotEnoughForACohortChange(t *testing.T) {
	tell(t, Shape{Cohort: "aab", Observers: "c", K: 1, Agents: 1}, func(s story) {
		s.hit(CutAgent, "a1", 2)
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			crosses := (p.Caller.Cell == "a") != (p.Server.Name[0] == 'a')
			return nil, crosses && s.judge.latest > 1 && (p.Caller.Role == transport.RoleAgent || p.Server.Name == "c1" || s.replica("b1").provenNow())
		})
		strike{Event: Event{Action: ChangeCohort, Pick: 3}, simShard: s.simShard}.changeSpec()
		s.until(20*time.Second, "b1 is fenced", func() bool { return s.replica("b1").status().GetToken().GetTerm() > 1 })
		s.run(500 * time.Millisecond)
		s.hit(KillAgent, "b1", 0)
		s.hit(OldMachine, "b1", 5)
		s.hit(Misconfigure, "a2", noSource)
		s.run(2 * time.Second)
		s.expect(s.term() == 1, "term %d was committed", s.term())
	})
}

// The source of a reseed loses its disk, and catches up part of the way, between
// being chosen and being asked.
func TestReseedFromAPeerThatWentBackIsRefused(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		b1, c1 := s.replica("b1"), s.replica("c1")
		s.hit(KillAgent, "b1", 0)
		s.hit(Isolate, "c1", 6)
		s.mustWrite()
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			return []time.Duration{time.Millisecond}, p.Method == "CopyRequest"
		})
		before := b1.status()
		request := &api.MendRequest{ReseedFrom: c1.member(), Change: &api.Change{
			Target: before.GetIdentity(), BootId: before.GetBootId(), Record: before.GetRecord(),
			Token: &api.Token{Term: 1, Seq: before.GetToken().GetSeq() + 1, Holder: "b-agent1, late"},
		}}
		s.hit(PowerOff, "a1", 0)
		s.world.Do(s.operator, func() {
			net := s.net.Dial(s.operator, transport.Peer{Name: "b-agent1", Role: transport.RoleAgent, Cell: "b"})
			err := net.Call(transport.Endpoint{Name: "b1", Addr: b1.member().GetAddr()}, request, new(api.Status), time.Second)
			s.expect(err == nil, "%v", err)
		})
		s.run(time.Second)
		// With a1's disk gone too, b1 has the only copy of that write.
		s.calm()
		s.hit(EmptyDisk, "a1", 0)
	})
}

// The store forgets a commit whose holder is paused, and revives its lock.
func TestRestoredStoreReusesNoTerm(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.hit(CutAgent, "a1", 2)
		s.schedule(Event{Aim: Committed, Action: PauseAgent, Target: Involved, For: 10 * time.Second})
		s.schedule(Event{Aim: Committed, Action: GlobalRestore, Variant: 5})
		s.hit(PowerOff, "a1", 0)
		s.until(20*time.Second, "a failover", s.servesAfter(1))
		s.run(15 * time.Second)
		s.calm()
		s.until(10*time.Second, "a1 follows", s.follows("a1"))
		before := s.term()
		s.hit(Switchover, "b1", 0)
		s.until(10*time.Second, "a switchover", s.servesAfter(before))
		s.expect(shard.Epoch(s.term()) > 0, "term %d is of the old epoch", s.term())
	})
}

// The holder is cut off from the store past its lease, and its commit arrives late.
func TestCommitAfterTheLeaseRanOutIsRefused(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		// No other agent raises the counter, so only the lock's test stands in the way.
		s.hit(KillAgent, "b1", 0)
		s.hit(KillAgent, "a1", 0)
		s.schedule(Event{Aim: Rechecked, Skip: 1, Action: LateWrite, Target: Involved, For: timing.Default().Store().GlobalLease() + time.Second})
		s.hit(PowerOff, "a1", 0)
		s.until(20*time.Second, "a failover", s.servesAfter(1))
		s.expect(s.judge.recordOf(2) == nil, "term 2 was committed")
	})
}

func TestWaivedPrimaryIsLeftOutAndReturnsByReseed(t *testing.T) {
	tell(t, Shape{Cohort: "ab", Observers: "c", K: 1, Agents: 1}, func(s story) {
		s.hit(PowerOff, "a1", 0)
		s.run(10 * time.Second)
		s.expect(s.judge.latest == 1, "term %d was reserved with no waiver", s.judge.latest)
		s.replica("b1").machine.cell.agents[0].command(func(a *agent.Agent) (*api.Repair, error) {
			return a.Failover(firstShard, "operator", &repair.Waiver{Term: 1, Replicas: []string{"a1"}})
		})
		s.until(5*time.Second, "a failover", s.servesAfter(1))
		s.mustWrite()
		s.calm()
		s.until(10*time.Second, "a1 follows", s.follows("a1"))
		s.expect(s.traced("a1 takes a whole copy"), "a1 returned without a reseed")
	})
}

func TestLateRetirementSparesAReplicaThatWasPutBack(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		sent := false
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			sent = sent || p.Method == "RetireRequest"
			return []time.Duration{time.Second}, p.Method == "RetireRequest"
		})
		move := strike{Event: Event{Action: ChangeCohort, Pick: 2}, simShard: s.simShard}.changeSpec
		move()
		s.until(10*time.Second, "c1 is to be retired", func() bool { return sent })
		s.hitFor(GlobalOutage, "a1", down, 2*time.Second)
		move()
		s.run(3 * time.Second)
		s.expect(!s.replica("c1").retired, "c1 was retired")
	})
}
