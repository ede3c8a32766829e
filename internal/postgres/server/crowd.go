package server

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/cpu"
	"cellmend/internal/sched"
)

const (
	// A crowd is so many backends for each processor that all want one.
	crowdPerProcessor = 4
	// One is looked for every countEvery. New backends are looked for every joinEvery, until loginTakes after a client connects.
	countEvery, joinEvery, loginTakes = 200 * time.Millisecond, 20 * time.Millisecond, 500 * time.Millisecond
	// countEach is the pause between two counts of the busy backends, for each backend. It keeps their cost near a hundredth of a processor.
	countEach = 3 * time.Millisecond
	// calmAfter is how long a crowd must have gone before backends get their weight back.
	calmAfter = 10 * time.Second
	// outrunFor outlasts the guard's memory of slow commits.
	outrunFor = 3 * time.Second
	// The scheduler divides a process's weight by stepFactor for each step of niceness.
	stepFactor = 1.25
	// Backends are put behind by a multiple of stride steps, so that each is seldom weighed again.
	stride = 5
)

// KeepRoom keeps a crowd of busy backends from starving the guard and the server's own processes, until ctx ends. The
// scheduler would give each of those one share among hundreds, and the followers would take that silence for a death. So the
// backends are put behind by as many steps as make the busy ones weigh, together, no more than one process for each processor.
func (p *Process) KeepRoom(ctx context.Context) {
	for pause := countEvery; sched.Rest(ctx, pause); {
		p.makeRoom()
		if pause = countEvery; p.Crowded() && time.Since(time.UnixMilli(p.crowd.dialled.Load())) < loginTakes {
			pause = joinEvery
		}
	}
}

// Crowded reports whether the backends have lately been a crowd, or have written faster than the followers take it. Either would move with the primary.
func (p *Process) Crowded() bool {
	outran := p.crowd.outran.Load()
	return p.crowd.present.Load() || outran != nil && time.Since(*outran) < outrunFor
}

// crowd is how far behind a server's backends have been put.
type crowd struct {
	present atomic.Bool
	// outran is when its Writers last outran the followers.
	outran atomic.Pointer[time.Time]
	// dialled is when a client last connected, in Unix milliseconds.
	dialled atomic.Int64
	// mu is held through a look, so that logins wait for one that is overdue.
	mu sync.Mutex
	// steps is where the backends belong, and behind where each was put.
	steps  int
	behind map[int]int
	// A look lists the backends, and a count also finds the busy ones. seen is the last count that found a crowd.
	looked, counted, seen time.Time
}

func (p *Process) makeRoom() {
	c := &p.crowd
	c.mu.Lock()
	defer c.mu.Unlock()
	var allowed unix.CPUSet
	if time.Since(c.looked) < joinEvery || unix.SchedGetaffinity(p.cmd.Process.Pid, &allowed) != nil {
		return
	}
	defer func() { c.looked = time.Now() }()
	if c.steps == 0 && cpu.Wanted() < crowdPerProcessor*allowed.Count() {
		return
	}
	_, serving := p.children()
	if time.Since(c.counted) >= time.Duration(len(serving))*countEach {
		c.counted = time.Now()
		if needed := stepsFor(serving, allowed.Count()); needed > 0 {
			c.steps, c.seen = max(c.steps, needed), c.counted
		} else if c.counted.Sub(c.seen) > calmAfter {
			c.steps = 0
		}
		c.present.Store(c.steps > 0)
	}
	was := c.behind
	c.behind = make(map[int]int, len(serving))
	for _, pid := range serving {
		if c.behind[pid] = c.steps; was[pid] != c.steps {
			cpu.Weigh(pid, c.steps)
		}
	}
}

// stepsFor returns how far behind some backends belong, which is 0 unless they are a crowd.
func stepsFor(serving []int, processors int) int {
	if len(serving) < crowdPerProcessor*processors {
		return 0
	}
	var busy int
	for _, pid := range serving {
		if stateOf(pid) == "R" {
			busy++
		}
	}
	if busy < crowdPerProcessor*processors {
		return 0
	}
	return stride * int(math.Ceil(math.Log(float64(busy)/float64(processors))/math.Log(stepFactor)/stride))
}
