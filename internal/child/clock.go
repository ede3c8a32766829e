package child

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"time"

	"cellmend/internal/cpu"
	"cellmend/internal/sched"
)

const (
	// lapsPerTimeout is how often a timeout looks at the server. An answer within the first freeLaps costs no look.
	lapsPerTimeout, freeLaps = 10, 2
	// dilation is how much slower a Clock runs during a wait that may never end, and that nothing else would put an end to.
	dilation = 8
	// busyAfter is how long a goroutine must wait for its turn, for the guard to count as busy. Go preempts after twice that.
	busyAfter = 5 * time.Millisecond
	// sampleSize bounds the clients' processes that one look reads anew, and those that it reads again.
	sampleSize = 128
)

// Account divides a stretch of time into what a server had, and what it spent waiting.
type Account struct {
	Had time.Duration
	// Processor, Disk and Guard are the waits for each of those.
	Processor, Disk, Guard time.Duration
}

// Excused is the time that is not held against the server.
func (a Account) Excused() time.Duration { return a.Processor + a.Disk + a.Guard }

func (a Account) plus(b Account) Account {
	return Account{a.Had + b.Had, a.Processor + b.Processor, a.Disk + b.Disk, a.Guard + b.Guard}
}

// excuse leaves the server at most so much of its time, and puts the rest down to one of the account's waits.
func (a *Account) excuse(wait *time.Duration, left time.Duration) {
	if left < a.Had {
		*wait, a.Had = *wait+a.Had-left, left
	}
}

func (a Account) String() string {
	round := func(d time.Duration) time.Duration { return d.Round(time.Millisecond) }
	return fmt.Sprintf("it had %v, beside %v of waits for a processor, %v for its disk and %v for its guard",
		round(a.Had), round(a.Processor), round(a.Disk), round(a.Guard))
}

// look is what is known of a server and its guard at one instant.
type look struct {
	at    time.Time
	guard cpu.Counts
	// own has all of the server's own processes, and clients a sample of the others.
	own, clients           map[int]cpu.Counts
	guardBusy, diskStalled bool
}

// since accounts for the time between two looks.
func (now look) since(last look) Account {
	passed := now.at.Sub(last.at)
	a := Account{Had: passed}
	// The guard may be late to ask, or to read an answer.
	a.excuse(&a.Guard, now.guard.Had(passed, last.guard))
	var blocked, starved bool
	for _, counts := range now.own {
		if counts.Stopped {
			return a // no processor or disk would help it
		}
		blocked = blocked || counts.Blocked
	}
	if now.diskStalled {
		// A stalled disk has a fault of its own, which heeds the group's patience and the state of the other members' disks.
		a.excuse(&a.Disk, 0)
	}
	// Any of its own processes may be the one that the answer depends on.
	for pid, counts := range now.own {
		a.excuse(&a.Processor, counts.Had(passed, last.own[pid]))
	}
	// A client's process may hold a lock that all others need. It is an excuse only if it has not run at all, since a busy server
	// always has some that wait briefly.
	for pid, counts := range now.clients {
		if before, seen := last.clients[pid]; seen && counts.Ran == before.Ran {
			blocked, starved = blocked || counts.Blocked && before.Blocked, starved || counts.Runnable && before.Runnable
		}
	}
	switch {
	case blocked:
		a.excuse(&a.Disk, a.Had/dilation)
	case starved:
		a.excuse(&a.Processor, a.Had/dilation)
	case now.guardBusy:
		a.excuse(&a.Guard, a.Had/dilation)
	}
	return a
}

// Clock measures the time that a server has had. It is not for concurrent use.
type Clock struct {
	server Server
	last   look
	total  Account
}

// NewClock starts one.
func NewClock(server Server) *Clock {
	c := &Clock{server: server}
	c.last = c.look()
	return c
}

// Lap accounts for the time since the last lap.
func (c *Clock) Lap() Account {
	now := c.look()
	lap := now.since(c.last)
	c.last, c.total = now, c.total.plus(lap)
	return lap
}

// Total adds up the laps so far.
func (c *Clock) Total() Account { return c.total }

func (c *Clock) look() look {
	// The kernel does not see goroutines wait behind each other, so this one measures that by taking its place at the back.
	yielded := time.Now()
	runtime.Gosched()
	now := look{guardBusy: time.Since(yielded) > busyAfter || c.server.AwaitsGuard(), diskStalled: c.server.DiskStalled()}
	own, clients := c.server.Processes()
	now.at, now.guard = time.Now(), cpu.Of(os.Getpid())
	now.own, now.clients = countEach(own, func(pid int) cpu.Counts { return cpu.Of(pid) }), countEach(c.sample(clients), cpu.OfThread)
	now.guard.Runnable = false // it is, as it looks
	return now
}

// sample chooses the clients' processes that waited at the last look, and some others.
func (c *Clock) sample(clients []int) (chosen []int) {
	var others []int
	for _, pid := range clients {
		if last := c.last.clients[pid]; (last.Blocked || last.Runnable) && len(chosen) < sampleSize {
			chosen = append(chosen, pid)
		} else {
			others = append(others, pid)
		}
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return append(chosen, others[:min(len(others), sampleSize)]...)
}

func countEach(pids []int, count func(int) cpu.Counts) map[int]cpu.Counts {
	counts := make(map[int]cpu.Counts, len(pids))
	for _, pid := range pids {
		counts[pid] = count(pid)
	}
	return counts
}

// WithTimeout is context.WithTimeout on a Clock. Once the time is up, the context's cause wraps context.DeadlineExceeded, and gives the account.
func WithTimeout(parent context.Context, server Server, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	lap := timeout / lapsPerTimeout
	late := time.AfterFunc(freeLaps*lap, func() {
		clock := NewClock(server)
		left := timeout - freeLaps*lap
		for left > 0 && sched.Rest(ctx, min(lap, max(left, lap/4))) {
			left -= min(clock.Lap().Had, 2*lap) // a longer lap is a pause of the guard's own, or of the whole machine
		}
		cancel(fmt.Errorf("%w: %v", context.DeadlineExceeded, clock.Total()))
	})
	return ctx, func() { late.Stop(); cancel(nil) }
}
