package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Once a client's own queue is as long as its patience, each request gets a connection just as its time runs out. The driver cancels
// it, closes that connection and logs in again, which costs as much as twenty writes and serves nobody. A few such clients would take
// the processors from all the others, so their logins wait. See journal/crowded-cores.md.
const (
	// A login has been of use once its session has had enoughAnswers, or has lasted for longEnough.
	enoughAnswers, longEnough = 8, 3 * time.Second
	// Once a caller has wasted leastWasted in a row, its logins go on in rounds until one is of use. A whole pool at once reaches past
	// the oldest requests in its queue, which a single connection never does. Each round waits twice as long as the last, up to longestRest.
	leastWasted            = 4
	firstRest, longestRest = 125 * time.Millisecond, 8 * time.Second
	// A caller that has wasted no login for wasteLasts is forgotten.
	wasteLasts = 10 * time.Second
)

// caller names the sessions that are taken to be one client's pool of connections.
type caller struct{ host, login, shard string }

// waste paces the logins of callers that get no use out of them. The zero value is ready, and it is safe for concurrent use.
type waste struct {
	mu      sync.Mutex
	callers map[caller]*wasteful
}

// wasteful is a caller whose latest logins were all wasted. The lock of its waste guards it.
type wasteful struct {
	// wasted counts those, and present its logins since that are waiting or are still on trial.
	wasted, present int
	// next is when its latest round goes on, and rest how long the one after will wait.
	next    time.Time
	rest    time.Duration
	lapse   *time.Timer
	cleared chan struct{}
}

// await returns once a caller's login may go on, or ctx has ended. The caller must end the trial.
// A login that is its caller's only one never waits, since a client with one connection can't waste much.
func (w *waste) await(ctx context.Context, who caller) *trial {
	t := &trial{waste: w, who: who}
	w.mu.Lock()
	c := w.callers[who]
	if t.among = c; c != nil {
		c.present++
	}
	if c == nil || c.wasted < leastWasted || c.present == 1 {
		w.mu.Unlock()
		return t
	}
	if now := time.Now(); !now.Before(c.next) {
		c.next, c.rest = now.Add(c.rest), min(2*c.rest, longestRest)
	}
	round := time.After(time.Until(c.next))
	w.mu.Unlock()
	select {
	case <-round:
	case <-c.cleared:
	case <-ctx.Done():
	}
	return t
}

// count notes a wasted login, and reports whether the caller's logins wait from now on.
func (w *waste) count(who caller) (begins bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	c := w.callers[who]
	if c == nil {
		if w.callers == nil {
			w.callers = map[caller]*wasteful{}
		}
		c = &wasteful{rest: firstRest, cleared: make(chan struct{}), lapse: time.AfterFunc(wasteLasts, func() { w.clear(who) })}
		w.callers[who] = c
	}
	c.lapse.Reset(wasteLasts)
	c.wasted++
	return c.wasted == leastWasted
}

func (w *waste) clear(who caller) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if c := w.callers[who]; c != nil {
		c.lapse.Stop()
		close(c.cleared)
		delete(w.callers, who)
	}
}

// trial follows one login until it is known whether that was wasted. It is safe for concurrent use, but for begin and end.
//
// A login is wasted if its client cancels a request that has been answered already, and leaves having had little else. The cancelling
// of a request that is still under way shows nothing, since a long query or a stalled primary is cause enough for that.
type trial struct {
	waste *waste
	who   caller
	// among is what counts it as present, if anything does.
	among *wasteful
	// lasted is set once it has logged in.
	lasted *time.Timer
	// answered says that it has had an answer, and is owed none. needless says that this was so at a cancel request.
	answered, cancelled, needless, judged atomic.Bool
}

func (t *trial) begin() { t.lasted = time.AfterFunc(longEnough, t.pass) }

func (t *trial) pass() {
	if !t.judged.Swap(true) {
		t.waste.clear(t.who)
	}
}

// progress takes how many answers the session has had, and whether it is owed any.
func (t *trial) progress(answers int, owed bool) {
	if t.judged.Load() {
		return
	}
	if t.answered.Store(answers > 0 && !owed); answers >= enoughAnswers {
		t.pass()
	}
}

func (t *trial) cancel() {
	t.needless.Store(t.answered.Load())
	t.cancelled.Store(true)
}

// end reports whether the caller's logins wait from now on. A session that has become pooled is of use.
func (t *trial) end() (paced bool) {
	if t.among != nil {
		t.waste.mu.Lock()
		t.among.present--
		t.waste.mu.Unlock()
	}
	if t.lasted == nil {
		return false
	}
	if t.lasted.Stop(); !t.cancelled.Load() {
		t.pass()
	}
	return !t.judged.Swap(true) && t.needless.Load() && t.waste.count(t.who)
}
