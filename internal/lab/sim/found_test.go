package sim

import (
	"testing"
	"time"

	"cellmend/api"
)

func cohort(cells string, k uint32, durability api.Durability) Shape {
	return Shape{Cohort: cells, K: k, Durability: durability, Agents: 1}
}

// The oracle found each of these. It is also what judges them here.
func TestCounterexamplesOfStandingFaults(t *testing.T) {
	const crossCell, anyCell = api.Durability_DURABILITY_CROSS_CELL, api.Durability_DURABILITY_ANY
	for name, c := range map[string]struct {
		shape  Shape
		script func(story)
	}{
		"a cut-off primary, and more followers than a quick answer needs": {spread("abcd"), func(s story) {
			s.hit(DelayLinks, "d1", 0)
			s.cutReplicas("a1")
		}},
		"a cut-off primary that restarts": {cohort("abca", 2, anyCell), func(s story) {
			s.hit(DelayLinks, "c1", 0)
			s.cutReplicas("a1")
			s.run(1700 * time.Millisecond)
			s.hit(Kill, "a1", 0)
		}},
		"a far primary that is then cut off": {cohort("baa", 1, anyCell), func(s story) {
			s.hit(KillAgents, "a1", 0)
			s.hit(KillAgents, "b1", 0)
			s.hit(DelayLinks, "b1", 2)
			s.run(4 * time.Second)
			s.hit(Isolate, "b1", 0)
			s.cells[0].agents[0].start()
		}},
		"a stalled follower that answers, and is not fenced": {cohort("baaa", 1, anyCell), func(s story) {
			s.hit(StallDisk, "a3", 0)
			s.run(time.Second)
			s.hit(BlockPort, "b1", 0)
		}},
		"a stalled follower, and a hung primary": {cohort("abcdab", 1, anyCell), func(s story) {
			s.hit(Pause, "a1", 0)
			s.run(300 * time.Millisecond)
			s.hit(StallDisk, "b2", 0)
			s.writesWithin(15 * time.Second)
		}},
		"a write quorum that only another primary has": {cohort("abca", 2, crossCell), func(s story) { s.hit(CutCell, "b1", 0) }},
		"a hung primary whose cell has no agent": {spread("ab"), func(s story) {
			s.hit(KillAgents, "a1", 0)
			s.hit(Pause, "a1", 0)
		}},
		"a hung follower that every quorum needs, whose cell's store is down": {spread("ab"), func(s story) {
			s.hit(CellOutage, "b1", silent)
			s.hit(Pause, "b1", 0)
		}},
		"a blocked port, and no agent in the follower's cell": {spread("ab"), func(s story) {
			s.hit(KillAgents, "b1", 0)
			s.hit(BlockPort, "a1", 0)
		}},
		"a slow primary, and a follower that hangs for a moment": {spread("abc"), func(s story) {
			s.run(time.Second)
			s.hit(DelayLinks, "a1", 2)
			s.hit(Pause, "c1", 0)
			s.until(15*time.Second, "another member serves", s.servesAfter(1))
		}},
		"a reseed whose source dies": {spread("abcd"), func(s story) {
			s.net.armed = []*Event{{Aim: Copying, Action: Isolate, Target: Involved, Stands: true}}
			s.needReseed()
			s.until(15*time.Second, "b1 has a copy of another peer's", s.follows("b1"))
		}},
	} {
		t.Run(name, func(t *testing.T) { endure(t, c.shape, c.script) })
	}
}
