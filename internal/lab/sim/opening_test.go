package sim

import (
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/repair"
	"cellmend/internal/store"
)

// closeEnough is how far the history's times may be from the story's.
const closeEnough = 300 * time.Millisecond

// backlog keeps each new primary's database from taking writes, as one that has much log to apply, until the result is called.
func (s story) backlog() (applied func()) {
	first := s.term()
	for _, r := range s.replicas {
		r.ailment = func(state *engine.State) { state.Opened = min(state.Opened, first) }
	}
	return func() {
		for _, r := range s.replicas {
			if r.ailment = nil; r.running() {
				s.world.Do(r.process, r.guard.Changed)
			}
		}
	}
}

// entryOf returns the history's last word on the change that began a term.
func (s story) entryOf(term uint64) (last *api.Repair) {
	s.run(2 * time.Second)
	s.world.Do(s.operator, func() {
		for _, entry := range s.admin().History(store.HistoryQuery{}).Repairs {
			if entry.NewTerm() && entry.GetToken().GetTerm() == term && last.GetPause() != api.Pause_PAUSE_TIMED {
				last = entry
			}
		}
	})
	return last
}

// expectPause checks an entry's figure, that its steps add up to that, and that one of them took at least so long.
func (s story) expectPause(entry *api.Repair, want time.Duration, step string, least time.Duration) {
	var sum, named int64
	for _, each := range entry.GetSteps() {
		if !each.GetServing() {
			sum += each.GetMicros()
		}
		if each.GetName() == step {
			named += each.GetMicros()
		}
	}
	paused := time.Duration(entry.GetPausedMicros()) * time.Microsecond
	s.expect(entry.GetPause() == api.Pause_PAUSE_TIMED && (paused-want).Abs() < closeEnough, "writes paused for %v, and the history has %v", want, entry)
	s.expect(sum == entry.GetPausedMicros() && named >= least.Microseconds(), "the steps do not add up, or %q took less than %v: %v", step, least, entry)
}

func (s story) expectNoFigure(entry *api.Repair) {
	s.expect(entry.GetPause() == api.Pause_PAUSE_OPEN && entry.GetPausedMicros() == 0, "no write was taken, and the history has %v", entry)
}

func TestAPauseEndsWhenTheNewPrimaryTakesWrites(t *testing.T) {
	for _, action := range []Action{Kill, Switchover, Failover, RestoreShard} {
		for _, busy := range []bool{false, true} {
			tell(t, Shape{Cohort: "abc", K: 1, Agents: 1, Breaks: action == RestoreShard}, func(s story) {
				if busy {
					s.load.start(10 * time.Millisecond)
				}
				s.run(time.Second)
				applied, began := s.backlog(), s.world.Elapsed()
				if action == RestoreShard {
					s.hitFor(action, "a1", 1, 0)
				} else {
					s.hit(action, "a1", 0)
				}
				s.until(time.Second, "a new term", s.servesAfter(1))
				s.run(8 * time.Second)
				s.expectNoFigure(s.entryOf(s.term()))
				paused := s.world.Elapsed() - began
				applied()
				s.expectPause(s.entryOf(s.term()), paused, repair.StepOpening, 10*time.Second-closeEnough)
			})
		}
	}
}

func TestAPauseGoesOnThroughATermThatTookNoWrites(t *testing.T) {
	for _, action := range []Action{Kill, Failover} {
		tell(t, Shape{Cohort: "abcab", K: 2, Agents: 1}, func(s story) {
			s.run(time.Second)
			applied, began := s.backlog(), s.world.Elapsed()
			s.hit(Kill, s.primary().id(), 0)
			s.until(time.Second, "a second term", s.servesAfter(1))
			second := s.term()
			s.run(5 * time.Second)
			s.hit(action, s.primary().id(), 0)
			s.until(time.Second, "a third term", s.servesAfter(second))
			paused := s.world.Elapsed() - began
			applied()
			s.expectNoFigure(s.entryOf(second))
			s.expectPause(s.entryOf(s.term()), paused, repair.StepEarlierTerm, 5*time.Second-closeEnough)

			// That pause has ended, and is no part of the next.
			third := s.term()
			s.hit(Switchover, s.primary().id(), 0)
			s.until(time.Second, "a fourth term", s.servesAfter(third))
			s.expectPause(s.entryOf(s.term()), 0, "fence", time.Microsecond)
		})
	}
}

func TestAPromotionsPauseRunsFromTheLossOfTheRegion(t *testing.T) {
	scenario := farSite(SiteLoss{PowerOff: true})
	passes(t, play(1, scenario.Shape, true, func(sh *simShard) {
		s := story{sh, t}
		s.load.start(requestEvery)
		s.run(bootstrapped + 3*time.Second)
		d := newDisaster(sh, *scenario.Loss)
		d.lose()
		applied := s.backlog()
		s.run(20 * time.Second)
		s.expect(d.promote(), "the site was not promoted")
		s.run(5 * time.Second)
		paused := s.world.Elapsed() - d.lostAt
		applied()
		s.expectPause(s.entryOf(s.term()), paused, repair.StepOperator, 20*time.Second-closeEnough)
	}))
}

func TestAnotherAgentCanTimeAPauseWhoseAgentDied(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.run(time.Second)
		applied, began := s.backlog(), s.world.Elapsed()
		s.hit(Kill, "a1", 0)
		s.until(time.Second, "a new term", s.servesAfter(1))
		open := s.entryOf(s.term())
		s.hit(KillAgent, open.GetCell()+"1", 0)
		s.run(3 * time.Second)
		paused := s.world.Elapsed() - began
		applied()
		s.expectNoFigure(s.entryOf(s.term()))

		other := s.agents[slices.IndexFunc(s.agents, func(a *agentNode) bool { return a.name != open.GetAgent() })]
		var timed *api.Repair
		s.world.Do(other.process, func() { timed = other.agent.TimePause(open, time.Second) })
		s.expectPause(timed, paused, repair.StepOpening, 5*time.Second-closeEnough)
	})
}

func TestTheHistoryNamesAWaitForTheLockOfAnAgentThatHangs(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.run(time.Second)
		s.schedule(Event{Aim: Reserved, Action: PauseAgent, Target: Involved, For: time.Minute})
		s.hit(Kill, "a1", 0)
		paused := s.until(time.Minute, "a new term", s.servesAfter(1))
		s.expectPause(s.entryOf(s.term()), paused, repair.StepLock, paused/4)
	})
}

func TestAnAgentMeasuresItsPrimarysWriteRate(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		rate := func() (rate *api.WriteRate) {
			a := s.primary().machine.cell.agents[0]
			s.world.Do(a.process, func() { rate = a.agent.Survey(firstShard).GetReplicas()[0].GetWriteRate() })
			return rate
		}
		s.run(6 * time.Second)
		s.expect(rate() != nil && rate().GetPerSecond() == 0, "an idle shard has the rate %v", rate())
		s.load.start(10 * time.Millisecond)
		before := s.primary().status().GetPosition().GetIndex()
		s.run(10 * time.Second)
		want, got := float32(s.primary().status().GetPosition().GetIndex()-before)/10, rate().GetPerSecond()
		s.expect(want > 10 && got > want*0.7 && got < want*1.3, "it took %v writes a second, and its agent says %v", want, got)
	})
}

func TestTheHistoryNamesWhatAFailoverWaitedFor(t *testing.T) {
	const wait = 12 * time.Second
	for step, obstruct := range map[string]func(story){
		repair.StepGlobalStore: func(s story) { s.hitFor(GlobalOutage, "a1", 0, wait) },
		repair.StepAnswers:     func(s story) { s.hitFor(Isolate, "b1", 0, wait) },
		repair.StepMode:        func(s story) { s.hitFor(ChangeMode, "a1", 0, wait) },
		repair.StepHold:        func(s story) { s.hitFor(Hold, "a1", 0, wait) },
		repair.StepDetection: func(s story) {
			for _, id := range []string{"a1", "b1", "c1"} {
				s.hitFor(KillAgent, id, 0, wait)
			}
		},
	} {
		t.Run(step, func(t *testing.T) {
			tell(t, spread("abc"), func(s story) {
				s.run(time.Second)
				obstruct(s)
				s.run(time.Second)
				s.hit(PowerOff, "a1", 0)
				paused := s.until(time.Minute, "a new term", s.servesAfter(1))
				s.expectPause(s.entryOf(s.term()), paused, step, wait*2/3)
			})
		})
	}
}
