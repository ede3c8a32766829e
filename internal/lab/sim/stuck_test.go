package sim

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/agent"
	"cellmend/internal/transport"
)

// cutBetween cuts the link between two replicas' machines until the script ends.
func (s story) cutBetween(x, y string) {
	is := func(id string) func(*node) bool {
		own := &s.replica(id).machine.node
		return func(n *node) bool { return n == own }
	}
	s.newFault()
	s.disturb(func() { s.undo = append(s.undo, s.net.separate(0, is(x), is(y))) })
}

// hitCell lands a fault of the links on a replica's whole cell.
func (s story) hitCell(action Action, id string) {
	strike{Event: Event{Action: action, Pick: 2, For: forever}, simShard: s.simShard, r: s.replica(id), a: s.agents[0]}.land()
}

// In each of these, the first remedy that comes to mind does not apply, or does not help.
func TestCounterexamplesOfSeveralFaults(t *testing.T) {
	const crossCell, anyCell = api.Durability_DURABILITY_CROSS_CELL, api.Durability_DURABILITY_ANY
	for name, c := range map[string]struct {
		shape  Shape
		script func(story)
	}{
		"a corrupt follower that every quorum needs, whose cell has no agent": {cohort("abc", 2, crossCell), func(s story) {
			s.hit(KillAgents, "c1", 0)
			s.hit(CorruptDisk, "c1", 0)
		}},
		"a follower that parks before a slow primary is promoted": {cohort("abc", 2, anyCell), func(s story) {
			s.hit(KillAgents, "c1", 0)
			s.hit(SlowDisk, "a1", 1)
			s.hit(Reboot, "c1", 0)
		}},
		"a stalled primary that only slow followers hear": {spread("abc"), func(s story) {
			s.hit(DeafenCell, "a1", 0)
			s.hit(SlowAllDisks, "a1", 2)
			s.hit(StallDisk, "a1", 0)
		}},
		"every disk slows while one follower has nothing to sync": {cohort("bbb", 1, anyCell), func(s story) {
			s.hit(ThinLinks, "b3", 0)
			s.run(200 * time.Millisecond)
			s.hit(SlowAllDisks, "b1", 2)
		}},
		"a hung primary, and a stalled follower that can't accuse it": {cohort("abca", 1, anyCell), func(s story) {
			s.hit(StallDisk, "b1", 0)
			s.hit(KillAgents, "a1", 0)
			s.run(2 * time.Second)
			s.hit(Pause, "a1", 0)
		}},
		"a full follower and a slow one": {cohort("abab", 2, crossCell), func(s story) {
			s.hit(SlowDisk, "b2", 1)
			s.hit(FillDisk, "b1", 0)
			s.writesWithin(15 * time.Second)
		}},
		"a closed port, in a cell whose large packets are lost": {cohort("abca", 1, anyCell), func(s story) {
			s.hitCell(DropLarge, "a1")
			s.hit(BlockPort, "a1", 0)
		}},
		"links cut so that only one member can lead": {cohort("aabbb", 2, crossCell), func(s story) {
			s.cutBetween("a1", "b1")
			s.cutBetween("a1", "b3")
			s.cutBetween("a2", "b2")
		}},
		"two followers that every quorum needs can't confirm each other": {cohort("ababa", 2, crossCell), func(s story) {
			s.cutBetween("b1", "b2")
			s.hit(Restart, "b1", 0)
		}},
		"an agent whose changes are lost keeps taking the lock": {spread("ab"), func(s story) {
			s.hit(MuteAgent, "a1", 0)
			s.hit(Misconfigure, "a1", ackOff)
		}},
		"a lost host that neither its store nor the primary can vouch for": {withSpares("aba"), func(s story) {
			s.hit(ConfineAgents, "a1", 0)
			s.hit(StoreElections, "a1", 0)
			s.hit(PowerOff, "a1", 0)
		}},
		"a reseed whose source loses large packets": {spread("abcd"), func(s story) {
			s.net.armed = []*Event{{Aim: Copying, Action: DropLarge, Target: Involved, Stands: true}}
			s.load.bulk(4 * segmentBytes)
			s.needReseed()
			s.until(15*time.Second, "b1 has a copy of another peer's", s.follows("b1"))
		}},
	} {
		t.Run(name, func(t *testing.T) { endure(t, c.shape, c.script) })
	}
}

func TestPrimaryStaysWhenACutHealsAsItIsFoundSilent(t *testing.T) {
	endure(t, cohort("abab", 2, api.Durability_DURABILITY_CROSS_CELL), func(s story) {
		for i := range 12 {
			s.hitFor(CutCell, "a1", 0, time.Second+time.Duration(i)*25*time.Millisecond)
			s.staysFor(4 * time.Second)
		}
	})
}

// Each file is a scenario that once failed, shrunk, and too finely timed for a script.
func TestShrunkCounterexamples(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.json")
	if len(paths) == 0 {
		t.Fatal("there are no scenarios")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			var scenario Scenario
			text, err := os.ReadFile(path)
			if err == nil {
				err = json.Unmarshal(text, &scenario)
			}
			if err != nil {
				t.Fatal(err)
			}
			for range timings {
				passes(t, Run(scenario, true))
				scenario.Seed++
			}
		})
	}
}

// A silent follower makes an inspection take a second, in which the primary's cell may mend it.
func TestLateMendOfAPrimaryNeedsNoTermChange(t *testing.T) {
	for late := 1100 * time.Millisecond; late < 2*time.Second; late += 200 * time.Millisecond {
		endure(t, spread("abc"), func(s story) {
			s.hit(KillAgents, "c1", 0)
			s.hit(Pause, "c1", 0)
			mended := s.world.Elapsed() + late
			s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
				return []time.Duration{mended - s.world.Elapsed()}, p.Method == "MendRequest" && !p.Back && s.world.Elapsed() < mended
			})
			s.hit(Misconfigure, "a1", writable)
			s.run(late)
			before := s.judge.latest
			s.run(3 * time.Second)
			s.expect(s.judge.latest == before, "term %d was reserved after the primary was mended", s.judge.latest)
		})
	}
}

func TestLostMendHoldsUpNoRepairInALaterTerm(t *testing.T) {
	endure(t, spread("abc"), func(s story) {
		lost := false
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			first := p.Method == "MendRequest" && !lost
			lost = lost || first
			return nil, first
		})
		s.hit(Misconfigure, "b1", writable)
		s.until(time.Second, "a mend is lost", func() bool { return lost })
		s.cells[2].agents[0].command(func(a *agent.Agent) (*api.Repair, error) { return a.Switchover(firstShard, "b1", operatorName, 0) })
		s.until(time.Second, "b1 leads", func() bool { return s.servesAfter(1)() && s.primary().id() == "b1" })
		before := s.judge.latest
		s.hit(Misconfigure, "b1", writable)
		s.run(5 * time.Second)
		s.expect(s.judge.latest == before, "term %d was reserved for a setting that its cell could put right", s.judge.latest)
		s.mustWrite()
	})
}

// Both followers restart and park while writes pile up on the primary. Only the far one's cell has an agent to attach it.
func TestParkedFollowerIsAttachedWhileAnotherCatchesUpSlowly(t *testing.T) {
	endure(t, cohort("abc", 1, api.Durability_DURABILITY_ANY), func(s story) {
		s.hitFor(CutCell, "a1", 3, 8*time.Second)
		s.hit(DelayLinks, "c1", 8)
		s.hit(Reboot, "c1", 0)
		s.hit(Reboot, "b1", 0)
		for range 2800 {
			s.load.request()
			s.run(2500 * time.Microsecond)
		}
		s.hit(KillAgents, "b1", 0)
		s.until(10*time.Second, "c1 streams", func() bool { return s.replica("c1").status().GetStreaming() })
		s.expect(!s.replica("c1").provenNow() && !s.replica("b1").status().GetStreaming(), "the shard has a write quorum already")
		s.writesWithin(15 * time.Second)
	})
}
