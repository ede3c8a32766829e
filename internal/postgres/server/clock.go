package server

import (
	"context"
	"os"
	"time"

	"cellmend/internal/cpu"
	"cellmend/internal/sched"
)

const (
	// lapsPerTimeout is how often a timeout looks at the server. An answer within the first lap costs no look.
	lapsPerTimeout = 10
	// diskDilation is how much slower a Clock runs while the server waits for a disk, which may never answer.
	diskDilation = 8
)

// Clock measures the time that a server has had, which leaves out its waits for a processor, and most of those for a disk.
// A busy server would be as busy on any other machine, so its deadlines are on this clock. It is not for concurrent use.
type Clock struct {
	p             *Process
	at            time.Time
	server, guard cpu.Counts
}

// NewClock starts one.
func (p *Process) NewClock() *Clock {
	c := &Clock{p: p}
	c.Lap()
	return c
}

// Lap divides the time since the last lap into what the server had, and the rest. It goes by the
// postmaster and its staff, and by the guard, which may itself be late to read an answer.
func (c *Clock) Lap() (had, excused time.Duration) {
	pids, stopped := []int{c.p.cmd.Process.Pid}, stateOf(c.p.cmd.Process.Pid) == "T"
	for _, member := range c.p.staff() {
		pids, stopped = append(pids, member.PID), stopped || stateOf(member.PID) == "T"
	}
	last := *c
	c.at, c.server, c.guard = time.Now(), cpu.Of(pids...), cpu.Of(os.Getpid())
	c.guard.Runnable = false // it is, as it looks
	passed := c.at.Sub(last.at)
	had = c.guard.Had(passed, last.guard)
	// No processor would help a process that has been stopped.
	if !stopped {
		if had = min(had, c.server.Had(passed, last.server)); c.server.Blocked {
			had /= diskDilation
		}
	}
	return had, passed - had
}

// WithTimeout is context.WithTimeout on a Clock. Once the time is up, the context's cause is context.DeadlineExceeded.
func (p *Process) WithTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	lap := timeout / lapsPerTimeout
	late := time.AfterFunc(lap, func() {
		clock := p.NewClock()
		for left := timeout - lap; left > 0 && sched.Rest(ctx, min(lap, max(left, lap/4))); {
			had, _ := clock.Lap()
			left -= had
		}
		cancel(context.DeadlineExceeded)
	})
	return ctx, func() { late.Stop(); cancel(nil) }
}
