package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// TestExcuseTrials prints, for each fault, how long the next write waits. compare.sh copies this file into the simulation of each build.
func TestExcuseTrials(t *testing.T) {
	const seeds, patience = 20, 20 * time.Second
	bothFail := func(gap time.Duration) func(story, string) {
		return func(s story, follower string) {
			s.hitFor(PowerOff, follower, 0, gap+time.Second)
			s.run(gap)
			s.hit(PowerOff, "a1", 0)
		}
	}
	for _, trial := range []struct {
		name  string
		fault func(s story, follower string)
	}{
		{"no fault", func(story, string) {}},
		{"a follower reboots as the primary is lost", bothFail(0)},
		{"the same, 20 ms apart", bothFail(20 * time.Millisecond)},
		{"the same, 0.2 s apart", bothFail(200 * time.Millisecond)},
		{"the same, 1 s apart", bothFail(time.Second)},
		{"the same, 3 s apart", bothFail(3 * time.Second)},
		{"both followers reboot as the primary is lost", func(s story, _ string) {
			s.hit(PowerOff, "a1", 0)
			s.hit(RebootAll, "b1", 0)
		}},
		{"a follower loses power", func(s story, follower string) { s.hit(PowerOff, follower, 0) }},
		{"the same, with the global store down", func(s story, follower string) {
			s.hit(GlobalOutage, "a1", silent)
			s.hit(PowerOff, follower, 0)
		}},
		{"the same, with every store down", func(s story, follower string) {
			s.hit(GlobalOutage, "a1", silent)
			s.hit(CellOutage, "b1", silent)
			s.hit(CellOutage, "c1", silent)
			s.hit(PowerOff, follower, 0)
		}},
		{"the same, with no agent in the primary's cell", func(s story, follower string) {
			s.hit(KillAgents, "a1", 0)
			s.hit(PowerOff, follower, 0)
		}},
		{"a follower's syncs take 15 ms", func(s story, follower string) {
			s.slowDisks([]*replica{s.replica(follower)}, 15*time.Millisecond)
			s.run(3 * time.Second)
		}},
		{"a follower is 10 ms away", func(s story, follower string) {
			s.hit(DelayLinks, follower, 0)
			s.run(3 * time.Second)
		}},
	} {
		var waits []time.Duration
		for seed := range uint64(seeds) {
			passes(t, play(seed, spread("abc"), false, func(sh *simShard) {
				s := story{sh, t}
				s.load.start(30 * time.Millisecond)
				s.run(4 * time.Second)
				trial.fault(s, nth([]string{"b1", "c1"}, int(seed)))
				for began := s.world.Elapsed(); s.world.Elapsed()-began < patience; s.run(time.Millisecond) {
					if s.primary().status().GetServing() && s.write(s.primary(), 200*time.Millisecond) {
						waits = append(waits, (s.world.Elapsed() - began).Round(100*time.Microsecond))
						return
					}
				}
			}))
		}
		fmt.Printf("%-50s %2d of %d wrote", trial.name, len(waits), seeds)
		if slices.Sort(waits); len(waits) > 0 {
			fmt.Printf(", median %v, slowest %v", waits[len(waits)/2], waits[len(waits)-1])
		}
		fmt.Println()
	}
}
