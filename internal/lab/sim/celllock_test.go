package sim

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/agent"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

// A hold that an agent could not be told of counts as obeyed a lease after its cell's store took it.
func TestAgentCutOffFromItsStoreRepairsNothingUnderAHoldThatItMissed(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.hit(Kill, "b1", 0)
		s.run(2 * time.Second)
		s.expect(s.follows("b1")(), "b1 was not repaired")
		s.hit(CutAgent, "b1", 0)
		hold := &api.Hold{Kind: api.HoldKind_HOLD_KIND_REPAIRS, Scope: "b1", UntilUnixMs: s.world.Now().Add(11 * time.Second).UnixMilli()}
		s.world.Do(s.operator, func() {
			missed, err := s.admin().PutHold(hold)
			s.expect(len(missed) == 0, "the hold missed %v: %v", missed, err)
		})
		s.run(timing.Default().Store().HoldBinds())
		s.hit(Kill, "b1", 0)
		s.run(5 * time.Second)
		s.expect(!s.follows("b1")(), "b1 was repaired under its hold")
	})
}

func TestAgentWhoseWatchLagsRepairsNothingUnderAModeThatComesAsItLocks(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.run(2 * time.Second)
		local := s.replica("b1").machine.cell.store
		s.global.watchesLag, local.watchesLag = true, true
		s.hit(ChangeMode, "b1", 0)
		s.world.Do(s.operator, func() { s.admin().MirrorSpecs([]*api.Spec{s.spec}) })
		s.run(timing.Default().Store().HoldBinds())
		local.SetLatency(400 * time.Millisecond)
		s.hit(Kill, "b1", 0)
		s.run(100 * time.Millisecond)
		s.global.watchesLag, local.watchesLag = false, false
		s.run(3 * time.Second)
		s.expect(!s.follows("b1")(), "b1 was repaired in spite of the mode")
		local.SetLatency(time.Millisecond)
	})
}

func TestASettingAndAnExitAreRepairedThroughAnElectionOfTheCellsStore(t *testing.T) {
	tell(t, Shape{Cohort: "abc", K: 1, Agents: 2}, func(s story) {
		s.run(2 * time.Second)
		s.replica("b1").machine.cell.store.SetCondition(store.Silent)
		for _, fault := range []Action{Misconfigure, Kill, Misconfigure, Misconfigure} {
			s.run(600 * time.Millisecond)
			s.hit(fault, "b1", fetchOff)
			s.run(time.Millisecond / 10)
			s.expect(!s.follows("b1")(), "%s did no harm", fault)
			s.until(20*time.Millisecond, "b1 follows", s.follows("b1"))
		}
		s.replica("b1").machine.cell.store.SetCondition(store.Up)
	})
}

func TestAStandingLocksLateRequestIsRefusedOnceAnotherAgentHasTakenOver(t *testing.T) {
	tell(t, Shape{Cohort: "abc", K: 1, Agents: 2}, func(s story) {
		s.run(2 * time.Second)
		var late *api.Token
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			mend, is := p.Request.(*api.MendRequest)
			if is && late == nil {
				late = mend.GetChange().GetToken()
			}
			return []time.Duration{2 * time.Second}, is && mend.GetChange().GetToken().GetHolder() == late.GetHolder()
		})
		s.hit(Misconfigure, "b1", fetchOff)
		s.run(time.Second)
		token := s.replica("b1").status().GetToken()
		s.expect(s.follows("b1")() && token.GetHolder() != late.GetHolder(), "the second agent did not take over")
		s.run(2 * time.Second)
		s.expect(s.replica("b1").status().GetToken().EqualVT(token), "the late token %v was accepted after %v", late, token)
	})
}

// loseCellStore disables the store of a replica's cell, and waits until no standing lock is left there.
func (s story) loseCellStore(id string, variant int) {
	s.hit(CellOutage, id, variant)
	s.run(timing.Default().Store().AgentLease())
}

func TestTheSecondAgentTakesOverAsSoonAsItKnowsTheFirstIsGone(t *testing.T) {
	for name, test := range map[string]struct {
		harm   func(*sched.Process)
		within time.Duration
	}{
		"killed": {(*sched.Process).Stop, 30 * time.Millisecond},
		"frozen": {(*sched.Process).Pause, 60 * time.Millisecond},
	} {
		for i := range 2 { // either may be the first
			tell(t, Shape{Cohort: "abc", K: 1, Agents: 2}, func(s story) {
				s.run(30 * time.Second)
				agent := s.replica("b1").machine.cell.agents[i]
				test.harm(agent.process)
				s.hit(Misconfigure, "b1", fetchOff)
				s.run(time.Millisecond / 10)
				s.until(test.within, "b1 follows, with an agent "+name, s.follows("b1"))
				agent.process.Stop()
				agent.start()
			})
		}
	}
}

// The host has checked the restart's token when the primary dies, and b1 is the first choice to succeed it.
func TestReplicaThatItsHostIsAboutToKillAnswersNoFence(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		b := s.replica("b1")
		b.machine.beforeKill = 500 * time.Millisecond
		boot := b.status().GetBootId()
		b.machine.cell.agents[0].command(func(a *agent.Agent) (*api.Repair, error) { return a.Restart(firstShard, "b1", boot, operatorName) })
		s.until(time.Second, "the host has decided", func() bool { return s.traced("b1 kill") })
		s.hit(Kill, "a1", 0)
		s.until(time.Second, "b1 is killed", func() bool { return b.status().GetBootId() != boot })
		s.expect(s.judge.latest > 1, "no term change began meanwhile")
		s.expect(!s.traced("b1 fence (2, 0)\n"), "b1 answered a fence, and was then killed under an older token")
	})
}
