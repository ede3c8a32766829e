package server

import (
	"runtime"
	"slices"
	"time"

	"cellmend/internal/sched"
	"cellmend/internal/simdb/front"
)

const (
	// A primary stops ticking after emptyTicks in a row with no request, and a connection is heard again after quietTicks.
	emptyTicks, quietTicks = 4, 16
	// A batch of fullWeight has paid for its sync and its messages, so the next one does not wait.
	fullWeight = 64
)

// ticks gathers a busy machine's requests. Each of its primaries then takes one batch in each tick, all at
// the same instant, and requests that arrive in between wake nobody. It needs the turn.
type ticks struct {
	s      sched.Scheduler
	demand demand
	// gather keeps the primary's new entries back until its argument returns.
	gather func(during func())
	// count is how many ticks there have been, and running says that more will come.
	count   uint64
	running bool
	// lastBatch is when one last began.
	lastBatch time.Time
	// working counts the batches under way.
	working int
	waiting []*turnstile
}

// turnstile is one connection's place among the ticks.
type turnstile struct {
	// conn is nil while it waits with requests in hand.
	conn front.Muter
	// tick is the count when its last batch began, and due says that the next may begin at once.
	tick   uint64
	began  time.Time
	due    bool
	opened sched.Signal
}

// admit returns when a batch may begin. The caller must call done.
func (t *ticks) admit(c *turnstile, weight int) {
	if t.running && !c.due && weight < fullWeight {
		t.await(c, nil)
	}
	now := t.s.Now()
	// A shard whose requests are further apart than a tick would wait, and gather nothing.
	if length := t.demand.add(t.s.Wall(), weight); !t.running && now.Sub(t.lastBatch) < length {
		t.running = true
		t.s.Go(t.run)
	}
	t.lastBatch, c.began, c.tick, c.due = now, now, t.count, false
	t.working++
}

// done ends a batch. One that took two of the longest ticks shows a machine that is behind.
func (t *ticks) done(c *turnstile) {
	t.working--
	t.demand.late = t.s.Now().Sub(c.began) > 2*longestTick
}

// rest returns when a connection whose batch has been answered is to be read again. A batch that
// outlasts its tick waits for the next, so a machine that falls behind gathers more.
func (t *ticks) rest(c *turnstile, conn front.Muter) {
	if t.running {
		conn.Mute()
		t.await(c, conn)
	}
}

func (t *ticks) await(c *turnstile, conn front.Muter) {
	c.conn, t.waiting = conn, append(t.waiting, c)
	t.s.Wait(&c.opened, sched.Forever)
}

func (t *ticks) run() {
	for empty := 0; empty < emptyTicks; empty++ {
		now := t.s.Wall()
		length := t.demand.add(now, 0)
		if length == 0 {
			break
		}
		t.s.Sleep(length - time.Duration(now.UnixNano())%length)
		t.count++
		due := t.open(false)
		if due > 0 || t.working > 0 || t.s.Now().Sub(t.lastBatch) < length/2 {
			empty = -1
		}
		if due > 1 {
			t.gather(t.letOthersRun)
		}
	}
	t.running = false
	t.open(true)
}

func (t *ticks) letOthersRun() { t.s.Outside(runtime.Gosched) }

// open lets the connections that have requests go on, and returns their number. So do those that have gone quiet.
func (t *ticks) open(all bool) (due int) {
	t.waiting = slices.DeleteFunc(t.waiting, func(c *turnstile) bool {
		if c.due = c.conn == nil || c.conn.Readable(); c.due {
			due++
		} else if !all && t.count-c.tick < quietTicks {
			return false
		}
		c.opened.Broadcast()
		return true
	})
	return due
}
