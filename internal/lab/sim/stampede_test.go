package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/transport"
)

// requestsDuring counts the requests that are sent while a function runs, by their sender's kind and their method.
func (s story) requestsDuring(run func()) map[string]int {
	counts, counting := map[string]int{}, true
	s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
		if counting && !p.Back {
			kind := fmt.Sprint(p.Caller.Role, " ", p.Method)
			if request, is := p.Request.(*api.StatusRequest); is && request.GetBootId() != 0 {
				kind += " (watch)"
			}
			counts[kind]++
		}
		return nil, false
	})
	run()
	counting = false
	return counts
}

// logEach logs the counts, divided by a number, and returns their sum.
func logEach(t *testing.T, what string, counts map[string]int, by float64) (sum float64) {
	var parts []string
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		each := float64(counts[kind]) / by
		sum, parts = sum+each, append(parts, fmt.Sprintf("%s %.1f", kind, each))
	}
	t.Logf("%s: %.1f: %s", what, sum, strings.Join(parts, ", "))
	return sum
}

// With thousands of failovers at once, the processors are the limit, and requests are most of their work.
func TestDeferredFailoversCostFewRequests(t *testing.T) {
	t.Parallel()
	const shards = 60
	shape := spread("abc")
	shape.OtherShards, shape.Agents, shape.Latency, shape.Processors = shards-1, 2, 15*time.Millisecond, 32
	passes(t, play(1, shape, true, func(sh *simShard) {
		s := story{sh, t}
		s.awaitFleet(time.Minute)
		s.world.Run(6 * time.Second)
		wait := func() { s.world.Run(10 * time.Second) }
		calm := logEach(t, "a calm shard, each second", s.requestsDuring(wait), 10*shards)
		restore := s.global.disable(down)
		s.world.Run(2 * time.Second)
		for _, each := range s.shards {
			story{each, t}.hit(Kill, each.primary().id(), 0)
		}
		s.world.Run(8 * time.Second)
		waiting := logEach(t, "one that waits for the store", s.requestsDuring(wait), 10*shards)
		failover := logEach(t, "its failover", s.requestsDuring(func() {
			restore()
			t.Logf("all were whole after %v", s.awaitFleet(10*time.Second))
		}), shards)
		s.expect(waiting < 1.5*calm, "a shard that waits makes %.1f requests a second, and a calm one %.1f", waiting, calm)
		s.expect(failover < 35, "a failover takes %.1f requests", failover)
	}))
}

// Where a whole fleet shares a few disks, the probes of its troubled shards could keep those slow for good.
func TestShardsWhoseDisksAreAllSlowAreProbedLittle(t *testing.T) {
	t.Parallel()
	const shards = 20
	tellOfFleet(t, shards, func(s story) {
		s.awaitFleet(time.Minute)
		s.world.Run(6 * time.Second)
		wait := func() { s.world.Run(20 * time.Second) }
		calm := logEach(t, "a calm shard, each second", s.requestsDuring(wait), 20*shards)
		for _, m := range s.machines {
			defer s.slowDisks(m.placed(), 200*time.Millisecond)()
		}
		counts := s.requestsDuring(wait)
		logEach(t, "a slow one", counts, 20*shards)
		probes := float64(counts["host ConfirmRequest"]) / (20 * shards)
		s.expect(probes > 0 && probes < calm/2, "a slow shard makes %.1f probes a second, and a calm one %.1f requests in all", probes, calm)
	})
}

// The members learn of each change in the disk's speed at different times, and an idle one only when it next syncs.
func TestADiskThatAllMembersShareMovesNoPrimary(t *testing.T) {
	for _, seed := range []uint64{0, 1, 3} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			shape := spread("abc")
			shape.OtherShards, shape.Agents, shape.Processors = 19, 2, 32
			passes(t, play(seed, shape, true, func(sh *simShard) {
				s := story{sh, t}
				s.awaitFleet(time.Minute)
				for _, each := range s.shards {
					each.load.start([]time.Duration{50 * time.Millisecond, 1500 * time.Millisecond}[seed%2])
					s.world.Run(70 * time.Millisecond)
				}
				s.world.Run(4 * time.Second)
				s.shareErraticDisk(rand.New(rand.NewPCG(seed, 1)))
				s.world.Run(10 * time.Second)
				for _, each := range s.shards {
					s.expect(each.judge.latest == 1, "%s is in term %d", each.name, each.judge.latest)
				}
			}))
		})
	}
}

// shareErraticDisk takes every replica through the same spells of slow syncs. Each sync takes from half to one and a half of its spell's time.
func (s story) shareErraticDisk(random *rand.Rand) {
	var all []*replica
	for _, m := range s.machines {
		all = append(all, m.placed()...)
	}
	for range 14 {
		spell := []time.Duration{0, 20, 100, 300, 600, 1500}[random.IntN(6)] * time.Millisecond
		for range 2 + random.IntN(20) {
			for _, r := range all {
				s.slowDisks([]*replica{r}, time.Duration(float64(spell)*(0.5+random.Float64())))
			}
			s.world.Run(100 * time.Millisecond)
		}
	}
	s.slowDisks(all, 0)
}
