package child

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
	countEvery, joinEvery, loginTakes = 250 * time.Millisecond, 20 * time.Millisecond, 500 * time.Millisecond
	// countPause is the pause between two counts of the busy backends, for each backend. It keeps their cost near a hundredth of a processor.
	countPause = 3 * time.Millisecond
	// calmAfter is how long a crowd must have gone before backends get their weight back.
	calmAfter = 10 * time.Second
	// The scheduler divides a process's weight by stepFactor for each step of niceness.
	stepFactor = 1.25
	// Backends are put behind by a multiple of stride steps, so that each is seldom weighed again.
	stride = 5
)

// Crowded is a server that may have a crowd.
type Crowded interface {
	Server
	// Tasks has all the clients' processes that Processes would give, among others, and costs much less.
	Tasks() []int
}

// Crowd keeps busy backends, which are the processes that serve clients, from starving the guard and the server's own processes. The
// scheduler would give each of those one share among hundreds, and the followers would take that silence for a death. So the
// backends are put behind by as many steps as make the busy ones weigh, together, no more than one process for each processor.
type Crowd struct {
	// Weigh puts a backend behind. Where those are threads, it must be changed before the Crowd is used.
	Weigh func(id, steps int)

	server Crowded
	// wanted is cpu.Wanted, and state is cpu.State.
	wanted  func() int
	state   func(id int) string
	present atomic.Bool
	// arrived is when a client last connected, in Unix milliseconds.
	arrived atomic.Int64
	// room is how many more backends there can be before they might be a crowd. With any room Run sleeps, until filled wakes it.
	room   atomic.Int64
	filled chan struct{}
	// mu is held through a look, so that logins wait for one that is overdue.
	mu sync.Mutex
	// steps is where the backends belong, and behind where each was put.
	steps  int
	behind map[int]int
	// A look lists the backends, and a count also finds the busy ones. seen is the last count that found a crowd.
	looked, counted, seen time.Time
}

// NewCrowd returns one that has put nobody behind.
func NewCrowd(server Crowded) *Crowd {
	return &Crowd{Weigh: cpu.WeighServer, server: server, wanted: cpu.Wanted, state: cpu.State, filled: make(chan struct{}, 1)}
}

// Run weighs the backends until ctx ends.
func (c *Crowd) Run(ctx context.Context) {
	for pause := countEvery; sched.Rest(ctx, pause); {
		c.weigh()
		// On a beat, the look shares a wake-up with the guard's other rounds.
		if pause = time.Until(sched.BeatAfter(time.Now(), countEvery)); c.Present() && time.Since(time.UnixMilli(c.arrived.Load())) < loginTakes {
			pause = joinEvery
		}
		if c.room.Load() > 0 && !c.present.Load() {
			select {
			case <-c.filled:
			case <-ctx.Done():
			}
		}
	}
}

// Expect says how many backends there are now. While they are too few for a crowd, with those that arrive later, none is looked for.
func (c *Crowd) Expect(backends int) {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(c.server.PID(), &allowed) // with no processors there is no room
	// The other half is for those that are still logging in, and for the workers that a statement starts.
	room := int64(crowdPerProcessor*allowed.Count()/2 - backends)
	if c.room.Store(room); room <= 0 {
		sched.Nudge(c.filled)
	}
}

// Arrive is called before a client connects. In a storm of logins it lets the weighing catch up.
func (c *Crowd) Arrive() {
	if c.room.Add(-1) <= 0 || c.present.Load() {
		sched.Nudge(c.filled)
		c.weigh()
	}
	c.arrived.Store(time.Now().UnixMilli())
}

// Present reports whether the backends have lately been a crowd, which would move with the primary.
func (c *Crowd) Present() bool { return c.present.Load() }

func (c *Crowd) weigh() {
	c.mu.Lock()
	defer c.mu.Unlock()
	var allowed unix.CPUSet
	if time.Since(c.looked) < joinEvery || unix.SchedGetaffinity(c.server.PID(), &allowed) != nil {
		return
	}
	defer func() { c.looked = time.Now() }()
	if c.steps == 0 && !c.mayHaveFormed(crowdPerProcessor*allowed.Count()) {
		return
	}
	_, serving := c.server.Processes()
	if time.Since(c.counted) >= time.Duration(len(serving))*countPause {
		c.counted = time.Now()
		if needed := c.stepsFor(serving, allowed.Count()); needed > 0 {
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
			c.Weigh(pid, c.steps)
		}
	}
}

// mayHaveFormed reports whether a count is due, and might find so many backends busy. A full machine has hundreds of servers whose
// backends are nearly all idle, so it reads no more of their states than it takes to rule that out.
func (c *Crowd) mayHaveFormed(least int) bool {
	if c.wanted() < least {
		return false
	}
	tasks := c.server.Tasks()
	if time.Since(c.counted) < time.Duration(len(tasks))*countPause {
		return false
	}
	for unread := len(tasks); least > 0 && unread >= least; unread-- {
		if c.state(tasks[len(tasks)-unread]) == "R" {
			least--
		}
	}
	if least > 0 {
		c.counted = time.Now()
	}
	return least <= 0
}

// stepsFor returns how far behind some backends belong, which is 0 unless they are a crowd.
func (c *Crowd) stepsFor(serving []int, processors int) int {
	if len(serving) < crowdPerProcessor*processors {
		return 0
	}
	var busy int
	for _, pid := range serving {
		if c.state(pid) == "R" {
			busy++
		}
	}
	if busy < crowdPerProcessor*processors {
		return 0
	}
	return stride * int(math.Ceil(math.Log(float64(busy)/float64(processors))/math.Log(stepFactor)/stride))
}
