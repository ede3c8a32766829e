package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// loseFollowersInTurn leaves b1 and c1 registered on machines that are off, and others in their places.
func (s story) loseFollowersInTurn() {
	for _, id := range []string{"b1", "c1"} {
		s.hit(PowerOff, id, 0)
		s.until(time.Minute, id+" is replaced", func() bool { return shard.Member(s.judge.newest(), id) == nil })
	}
	s.run(3 * time.Second)
}

func (s story) reopen() {
	s.world.Do(s.operator, func() {
		_, err := s.admin().Reopen("")
		s.expect(err == nil, "%v", err)
	})
}

func TestTermIsRenewedAfterAReopeningThoughFormerMembersAreDead(t *testing.T) {
	tell(t, withSpares("abc"), func(s story) {
		s.loseFollowersInTurn()
		term := s.term()
		s.reopen()
		s.until(15*time.Second, "the term is renewed", s.servesAfter(term))
		term = s.term()
		s.hit(Kill, s.primary().id(), 0)
		s.until(5*time.Second, "a failover", s.servesAfter(term))
	})
}

// The fence erases the promises that showed that no record was forgotten.
func TestRenewalThatIsCutShortIsFinishedThoughFormerMembersAreDead(t *testing.T) {
	tell(t, withSpares("abc"), func(s story) {
		s.loseFollowersInTurn()
		term, struck := s.term(), false
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			if p.Method == "FenceRequest" && p.Back && !struck {
				struck = true
				s.world.After(0, func() {
					s.hitFor(KillAgents, s.replica(p.Caller.Cell+"1").id(), 0, 5*time.Second)
					s.hit(Kill, s.primary().id(), 0)
				})
			}
			return nil, false
		})
		s.reopen()
		s.until(30*time.Second, "a new term", s.servesAfter(term))
		s.expect(s.judge.latest > shard.EpochStart(s.epoch)+1, "the first attempt was not cut short")
	})
}

func TestExposedShardFailsOverThoughFormerMembersAreDead(t *testing.T) {
	tell(t, withSpares("abc"), func(s story) {
		s.loseFollowersInTurn()
		term := s.term()
		s.hit(GlobalEmpty, "a1", 0)
		s.hit(PowerOff, "a1", 0)
		s.until(10*time.Second, "a failover", s.servesAfter(term))
	})
}

// With the primary dead nothing shows that it has not gone on with the observer, so only a waiver ends the wait.
func TestExposedShardIsShownToWaitAndItsWaivedFormerMembersGetNoPlace(t *testing.T) {
	shape := withSpares("abc")
	shape.Observers = "d"
	tell(t, shape, func(s story) {
		s.loseFollowersInTurn()
		s.hit(KillAgents, "d1", 0)
		s.hit(PowerOff, "d1", 0)
		r := &rehearsal{story: s, globalCells: "abc"}
		r.startConsoles()
		term := s.term()
		s.hit(GlobalEmpty, "a1", 0)
		s.hit(PowerOff, "a1", 0)
		s.run(8 * time.Second)
		s.expect(s.term() == term, "it failed over with no waiver")
		a := s.cells[1].agents[0]
		s.world.Do(a.process, func() {
			overview, _ := r.consoles[a].Overview(&api.OverviewRequest{})
			summary := overview.GetFailovers().GetSummary()
			s.expect(strings.Contains(summary, "reopened"), "the outlook is %q", summary)
		})
		waiver := s.shown("b1")
		waiver.Replicas = append(waiver.Replicas, "b1", "c1")
		err := s.waive("b1", waiver)
		s.expect(err == nil, "the waiver failed: %v", err)
		waived := s.judge.newest().GetWaived()
		s.expect(slices.Equal(waived, []string{"a1", "d1"}), "%v keep places", waived)
	})
}

// replacePrimaryUnheard loses the primary while the global store is down, and returns its replacement, which no primary can prove.
func (s story) replacePrimaryUnheard() *replica {
	s.hitFor(GlobalOutage, "a1", down, 12*time.Second)
	s.hit(PowerOff, "a1", 0)
	s.run(11 * time.Second)
	s.expect(len(s.replacements("a1")) == 1, "a1 has %d replacements", len(s.replacements("a1")))
	return s.replacements("a1")[0]
}

func TestDeadPrimarysReplacementDoesNotBlockItsFailoverAfterAReopening(t *testing.T) {
	for name, harm := range map[string]func(story, *replica){
		"it has run all along": func(story, *replica) {},
		"it was killed":        func(s story, r *replica) { s.hit(Kill, r.id(), 0) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, withSpares("abc"), func(s story) {
				harm(s, s.replacePrimaryUnheard())
				s.hit(GlobalEmpty, "a1", 0)
				s.until(15*time.Second, "a failover", s.servesAfter(1))
			})
		})
	}
}

// It could be an image from before a term in which it and the primary were a write quorum.
func TestReplacementThatHasRebootedVouchesForNothingAfterAReopening(t *testing.T) {
	tell(t, withSpares("abc"), func(s story) {
		s.replacePrimaryUnheard().reboot()
		s.hit(GlobalEmpty, "a1", 0)
		s.run(20 * time.Second)
		s.expect(s.term() == 1, "the shard failed over")
	})
}

// If a former member came back into the cohort with no word to those that replaced it, and the stores then forgot that, the
// replacements would show what they do if it had stayed dead. A failover goes on without it, so it must not come back.
func TestWaiverTakesNoFormerMemberBack(t *testing.T) {
	tell(t, withSpares("abc"), func(s story) {
		s.hitFor(Isolate, "b1", 0, 20*time.Second)
		s.until(15*time.Second, "b1 is replaced", func() bool { return shard.Member(s.judge.newest(), "b1") == nil })
		s.run(time.Second)
		s.takeImages()
		s.hitFor(KillAgents, "b1", 0, 30*time.Second)
		s.hitFor(KillAgents, "c1", 0, 30*time.Second)
		for _, id := range []string{s.replacements("b1")[0].id(), "c1"} {
			s.hitFor(Isolate, id, 0, 30*time.Second)
		}
		s.run(15 * time.Second)
		waiver := s.shown("a1")
		waiver.Shown = append(waiver.Shown, s.replica("b1").member())
		refusal := s.waive("a1", waiver)
		if refusal == nil {
			s.until(5*time.Second, "writes", s.servesAfter(1))
			s.mustWrite()
		}

		term := s.term()
		s.hitFor(KillAgents, "a1", 0, time.Second)
		s.hit(PowerOff, "a1", 0)
		s.hit(PowerOff, "b1", 0)
		s.hit(CellRestore, "a1", 0)
		s.hit(GlobalEmpty, "a1", 0)
		s.until(time.Minute, "a failover", s.servesAfter(term))
		s.expect(refusal != nil && strings.Contains(refusal.Error(), "would have a write quorum"), "the waiver was not refused for want of b1: %v", refusal)
	})
}
