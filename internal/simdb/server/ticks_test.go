package server

import (
	"sync/atomic"
	"testing"
	"time"

	"cellmend/internal/sched"
)

// inbox is a connection that counts its unread requests.
type inbox struct {
	unread  int
	oldest  time.Time
	muted   bool
	arrived sched.Signal
}

func (i *inbox) Mute()          { i.muted = true }
func (i *inbox) Readable() bool { return i.unread > 0 }

type gathered struct {
	requests, batches, wakes int
	longest                  time.Duration
}

// runMachine gives each of some primaries four clients, and counts what happens after the first seconds.
func runMachine(primaries, rate, processors int) (sum gathered) {
	world, machine := sched.NewWorld(1), new([2]atomic.Uint64)
	defer world.Close()
	for range primaries {
		p := world.NewProcess()
		t := &ticks{s: p, gather: func(during func()) { during() }, demand: demand{machine: machine, processors: processors}}
		var lastBatch time.Time
		for range 4 {
			in, c := new(inbox), new(turnstile)
			p.Go(func() {
				for {
					p.Sleep(time.Duration(p.Rand().ExpFloat64() * 4 * float64(time.Second) / float64(rate)))
					if in.unread++; in.unread == 1 {
						in.oldest = p.Now()
					}
					if !in.muted {
						in.arrived.Broadcast()
					}
				}
			})
			p.Go(func() {
				for {
					if in.unread == 0 {
						in.muted = false
						p.Wait(&in.arrived, sched.Forever)
						sum.wakes++
					}
					n, since := in.unread, in.oldest
					in.unread = 0
					t.admit(c, n)
					if sum.requests += n; p.Now() != lastBatch {
						sum.batches, lastBatch = sum.batches+1, p.Now()
					}
					sum.longest = max(sum.longest, p.Now().Sub(since))
					p.Sleep(time.Millisecond)
					t.done(c)
					t.rest(c, in)
				}
			})
		}
	}
	world.Run(2 * time.Second)
	sum = gathered{}
	world.Run(2 * time.Second)
	return sum
}

func TestOnlyAMachineWithManyBusyPrimariesGathers(t *testing.T) {
	for name, got := range map[string]gathered{"many cold shards": runMachine(112, 12, 8), "a few hot ones": runMachine(4, 5000, 2)} {
		if got.requests == 0 || got.longest > time.Millisecond {
			t.Errorf("%s: a request waited for more than the batch before it: %+v", name, got)
		}
	}
	got := runMachine(112, 200, 8)
	if got.requests < 112*200*2*9/10 || got.batches > got.requests/3 || got.wakes > got.requests/10 || got.longest > tickFor(1400) {
		t.Errorf("a busy machine: %+v", got)
	}
}

func TestTicksEndWithTheDemand(t *testing.T) {
	d := demand{machine: new([2]atomic.Uint64), processors: 1}
	now := time.Unix(1_800_000_000, 0)
	d.add(now, 1)
	d.publish(1000)
	if tick := d.add(now.Add(window), 1); tick == 0 {
		t.Error("another primary's requests were not counted")
	}
	for _, later := range []time.Duration{2 * window, 100 * window, -time.Hour} {
		if tick := d.add(now.Add(later), 1); tick != 0 {
			t.Errorf("after %v, the tick is still %v", later, tick)
		}
	}
}

func TestTicksLengthenWhileAnswersAreLateThoughFewRequestsCome(t *testing.T) {
	for late, want := range map[bool]time.Duration{false: 0, true: longestTick} {
		machine, now := new([2]atomic.Uint64), time.Unix(1_800_000_000, 0)
		var tick time.Duration
		for range 112 {
			tick = (&demand{machine: machine, processors: 8, late: late}).add(now, 1)
		}
		if tick != want {
			t.Errorf("late %v: the tick is %v", late, tick)
		}
	}
}
