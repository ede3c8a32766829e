package sim

// An overlay adds this file to the simulation's tests, whose scripts it uses.

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"
)

var trialSeeds = flag.Int("trial-seeds", 200, "runs of each trial")

// trial is a minute or so in which the primary never dies, and then its freeze.
type trial struct {
	name    string
	weather func(story)
}

func (s story) upTo(d time.Duration) time.Duration {
	return time.Duration(s.world.Rand().Int64N(int64(d)))
}

// pauses stops the primary ten times, for least to most.
func pauses(least, most time.Duration) func(story) {
	return func(s story) {
		for range 10 {
			s.hitFor(Pause, s.primary().id(), 0, least+s.upTo(most-least))
			s.run(most + 2*time.Second + s.upTo(time.Second))
		}
	}
}

// starved has every replica run for up to 600 ms at a time, and then stall, for
// a minute. Stalls are exponential, with a mean that is reached after ramp.
func starved(mean, ramp time.Duration) func(story) {
	return func(s story) {
		start := s.world.Elapsed()
		for _, r := range s.replicas {
			var stall func()
			stall = func() {
				if since := s.world.Elapsed() - start; since < time.Minute {
					length := time.Duration(s.world.Rand().ExpFloat64() * float64(mean) * min(float64(since+1)/float64(ramp+1), 1))
					s.hitFor(Pause, r.id(), 0, length)
					s.world.After(length+1+s.upTo(600*time.Millisecond), stall)
				}
			}
			s.world.After(s.upTo(time.Second), stall)
		}
		s.run(time.Minute)
	}
}

// queued lets every round trip grow to peak over 30 s, and stay there for as long.
func queued(peak time.Duration) func(story) {
	return func(s story) {
		for second := range time.Duration(60) {
			s.net.lag = peak / 2 * min(second, 30) / 30
			s.run(time.Second)
		}
		s.net.lag = 0
	}
}

// run returns the term changes and the writes during the weather, and the outage of a freeze 5 s after it.
func (trial trial) run(t *testing.T, seed uint64) (needless, writes int, outage time.Duration) {
	result := play(seed, spread("abc"), false, func(f *simShard) {
		s := story{f, t}
		f.run(bootstrapped)
		f.load.start(requestEvery)
		f.run(10 * time.Second)
		before, written := len(f.judge.commits), f.judge.result.Writes
		trial.weather(s)
		f.run(5*time.Second + s.upTo(time.Second))
		needless, writes = len(f.judge.commits)-before, f.judge.result.Writes-written

		frozen := f.world.Elapsed()
		s.hit(Pause, s.primary().id(), 0)
		s.until(time.Minute, "a new primary serves", s.servesAfter(s.term()))
		s.mustWrite()
		outage = f.world.Elapsed() - frozen
		f.calm()
		f.recovers()
	})
	if v := result.Violation; v != nil {
		t.Errorf("%s, seed %d: %s: %s", trial.name, seed, v.Check, v.Detail)
	}
	return needless, writes, outage
}

func TestDetectorTrials(t *testing.T) {
	const ms = time.Millisecond
	for _, trial := range []trial{
		{"calm", func(story) {}},
		{"10 pauses of 0.1 to 0.5 s", pauses(100*ms, 500*ms)},
		{"10 pauses of 0.5 to 1 s", pauses(500*ms, 1000*ms)},
		{"stalls of mean 150 ms, at once", starved(150*ms, 0)},
		{"stalls of mean 400 ms, at once", starved(400*ms, 0)},
		{"stalls of mean 400 ms, over 30 s", starved(400*ms, 30*time.Second)},
		{"round trips grow to 0.5 s", queued(500 * ms)},
		{"round trips grow to 1.2 s", queued(1200 * ms)},
	} {
		var needless, harmed, writes int
		var outages []time.Duration
		for seed := range uint64(*trialSeeds) {
			n, acknowledged, outage := trial.run(t, seed+1)
			writes += acknowledged
			needless, harmed, outages = needless+n, harmed+min(n, 1), append(outages, outage.Round(ms))
		}
		slices.Sort(outages)
		fmt.Printf("%-33s %4d needless term changes in %3d of %d runs, %3d writes a run; then frozen: median %v, worst %v\n",
			trial.name, needless, harmed, len(outages), writes/len(outages), outages[len(outages)/2], outages[len(outages)-1])
	}
}
