package sim

// An overlay adds this file to the simulation's tests, whose scripts it uses.

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/transport"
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
	report(t, trial.name, seed, result)
	return needless, writes, outage
}

// report leaves out needless term changes, which the trials count themselves.
func report(t *testing.T, name string, seed uint64, result Result) {
	if v := result.Violation; v != nil && v.Check != Needless {
		t.Errorf("%s, seed %d: %s: %s", name, seed, v.Check, v.Detail)
	}
}

// eachSeed plays a story about a shard that has settled.
func eachSeed(t *testing.T, name string, loaded bool, tell func(story)) {
	for seed := range uint64(*trialSeeds) {
		report(t, name, seed+1, play(seed+1, spread("abc"), false, func(f *simShard) {
			s := story{f, t}
			if f.run(bootstrapped); loaded {
				f.load.start(requestEvery)
			}
			f.run(5*time.Second + s.upTo(2*time.Second))
			tell(s)
		}))
	}
}

// messages counts the requests between replicas, and those between machines, in a second.
func messages(t *testing.T, loaded bool) (streams, machines float64) {
	eachSeed(t, "messages", loaded, func(s story) {
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			if _, beat := p.Request.(*api.PresenceRequest); p.Caller.Role == transport.RoleHost && !p.Back && beat {
				machines++
			} else if p.Caller.Role == transport.RoleHost && !p.Back {
				streams++
			}
			return nil, false
		})
		s.run(10 * time.Second)
	})
	return streams / 10 / float64(*trialSeeds), machines / 10 / float64(*trialSeeds)
}

// deaths times the failover after each way of falling silent.
func deaths(t *testing.T, loaded bool) {
	for _, action := range []Action{Pause, Isolate} {
		var outages []time.Duration
		eachSeed(t, string(action), loaded, func(s story) {
			s.hit(action, s.primary().id(), 0)
			outages = append(outages, s.until(time.Minute, "a new primary serves", s.servesAfter(s.term())).Round(time.Millisecond))
		})
		slices.Sort(outages)
		fmt.Printf("  %-20s median %v, worst %v\n", action, outages[len(outages)/2], outages[len(outages)-1])
	}
}

// mix has 100 pauses for each death. Their lengths have a heavy tail: all are over
// 50 ms, a fifth over 200 ms, and one in 36 over a second.
func mix(t *testing.T) {
	var lost time.Duration
	var needless int
	eachSeed(t, "mix", true, func(s story) {
		for n := range 101 {
			length := min(time.Duration(50e6*math.Pow(1-s.world.Rand().Float64(), -1/1.2)), 10*time.Second)
			if n == 100 {
				length = time.Minute
			}
			term, began := s.term(), s.world.Elapsed()
			s.hitFor(Pause, s.primary().id(), 0, length)
			s.world.RunUntil(length, s.servesAfter(term))
			s.until(time.Minute, "it takes a write", func() bool { return s.primary().status().GetServing() })
			if lost += s.world.Elapsed() - began; n < 100 {
				s.run(length + 3*time.Second + s.upTo(time.Second))
				needless += int(s.term() - term)
			}
		}
	})
	fmt.Printf("100 pauses and a death: %.1f s without writes, %.1f needless term changes\n", lost.Seconds()/float64(*trialSeeds), float64(needless)/float64(*trialSeeds))
}

func TestDetectorTrials(t *testing.T) {
	const ms = time.Millisecond
	for _, loaded := range []bool{false, true} {
		streams, machines := messages(t, loaded)
		fmt.Printf("loaded=%v: %.1f requests a second between replicas, %.1f between machines\n", loaded, streams, machines)
		deaths(t, loaded)
	}
	mix(t)
	for _, trial := range []trial{
		{"calm", func(story) {}},
		{"10 pauses of 0.1 to 0.5 s", pauses(100*ms, 500*ms)},
		{"10 pauses of 0.5 to 1 s", pauses(500*ms, 1000*ms)},
		{"stalls of mean 150 ms, at once", starved(150*ms, 0)},
		{"stalls of mean 400 ms, at once", starved(400*ms, 0)},
		{"stalls of mean 400 ms, over 30 s", starved(400*ms, 30*time.Second)},
		{"its host is frozen", func(s story) { s.hitFor(PauseHost, s.primary().id(), 0, 20*time.Second); s.run(20 * time.Second) }},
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
