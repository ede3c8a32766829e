package sim

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/agent"
	"cellmend/internal/engine"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

func (s story) member(id string) bool { return shard.Member(s.judge.newest(), id) != nil }

// keepDown ends each run of a replica as soon as it starts.
func (s story) keepDown(id string) {
	if r := s.replica(id); r.running() {
		r.stop()
	}
	s.world.After(100*time.Microsecond, func() {
		if !s.calmed && s.member(id) {
			s.keepDown(id)
		}
	})
}

func TestOneRecordReplacesAllTheFollowersThatAQuorumLacks(t *testing.T) {
	shape := withSpares("abcde")
	shape.K = 3
	endure(t, shape, func(s story) {
		for _, id := range []string{"b1", "c1", "d1"} {
			s.hit(PowerOff, id, 0)
		}
		s.writesWithin(20 * time.Second)
		s.expect(s.primary().id() == "a1", "the primary moved to %s", s.primary().id())
	})
}

// Its followers share a cell, so neither has a write quorum without a new member in the primary's.
func TestPrimaryThatIsAloneInItsCellIsReplacedAsItIsDeposed(t *testing.T) {
	for name, harm := range map[string]func(story){
		"it does not start":   func(s story) { s.keepDown("b1") },
		"its machine is lost": func(s story) { s.hit(PowerOff, "b1", 0) },
		"its disk stalls":     func(s story) { s.hit(StallDisk, "b1", 0) },
		"its disk is full":    func(s story) { s.hit(FillDisk, "b1", 0); s.load.bulk(4 * segmentBytes) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, withSpares("baa"), func(s story) {
				s.load.start(requestEvery)
				harm(s)
				s.run(3 * time.Second)
				s.writesWithin(20 * time.Second)
				s.expect(!s.member("b1"), "b1 is still a member")
			})
		})
	}
}

func TestMoveGoesOnToAnotherHostIfItsFirstDies(t *testing.T) {
	tell(t, withSpares("abc"), func(s story) {
		s.addHost("b1", "b-host3")
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			return nil, p.Method == "MendRequest" && len(s.replacements("b1")) == 1
		})
		s.cells[1].agents[0].command(func(a *agent.Agent) (*api.Repair, error) { return a.Replace("b1", operatorName) })
		s.until(time.Second, "a replacement runs", func() bool { return len(s.replacements("b1")) == 1 && s.replacements("b1")[0].status() != nil })
		s.hit(PowerOff, s.replacements("b1")[0].id(), 0)
		s.until(15*time.Second, "another takes b1's place", func() bool { return !s.member("b1") })
		s.expect(len(s.replacements("b1")) == 2, "b1 was replaced %d times", len(s.replacements("b1")))
	})
}

func TestFollowersThatStillAcknowledgeAreNotReseededTogether(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.load.start(requestEvery)
		copied := map[string]bool{}
		for _, id := range []string{"b1", "c1"} {
			s.replica(id).ailment = func(state *engine.State) {
				if !copied[id] {
					state.Report(engine.Unusable, "a file is missing")
				}
			}
		}
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			return []time.Duration{200 * time.Millisecond}, p.Method == "CopyRequest"
		})
		s.until(30*time.Second, "both have new copies", func() bool {
			b, c := s.replica("b1").status().GetReseeding(), s.replica("c1").status().GetReseeding()
			s.expect(!b || !c, "both are being reseeded")
			copied["b1"], copied["c1"] = copied["b1"] || b, copied["c1"] || c
			return copied["b1"] && copied["c1"]
		})
	})
}
