package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/api"
	"cellmend/internal/command"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

const (
	// maxQueued bounds the calls that wait to be sent to one shard.
	maxQueued = 1 << 16
	// A call may spend one part in so many of its time behind others: more in a burst than once the queue stands.
	burstShare, usualShare = 2, 20
	// overloadLasts is how long after a refusal a shard that answers counts as overloaded.
	overloadLasts = time.Second
	// tickEvery is how often deadlines and silence are looked at, while calls run.
	tickEvery = 50 * time.Millisecond
	// With no answer for this long, the client makes a new connection.
	reconnectAfter = 3 * time.Second
	// The pause between attempts on one primary. A new primary ends it.
	firstPause, longestPause = 2 * time.Millisecond, 200 * time.Millisecond
)

// route is the client's side of one shard: one session, and its calls in order.
type route struct {
	client  *Client
	shard   string
	session uint64
	// listed says that an agent has named this shard.
	listed atomic.Bool
	// failoverAfterMs is the shard's as last heard, or 0 for the default.
	failoverAfterMs atomic.Uint32

	mu     sync.Mutex
	record *api.Record
	seq    uint64
	// A running call is in exactly one of these. Together they are in the order
	// of Start. sent has nil for a call that was given up on.
	again, sent, queued []*Call
	// backlog is the pace of queued, on the present link.
	backlog command.Backlog
	// link is nil unless a connection is ready.
	link *link
	// successor is nil unless a replica has said that it is about to lead.
	successor *successor
	// heard is when the shard last answered, or was first waited for.
	heard time.Time
	// refused is when a call was last refused for overload.
	refused time.Time
	// doubted is when there was last a reason to search.
	doubted time.Time
	// trouble is why the latest attempt failed, until a request succeeds.
	trouble error
	pause   time.Duration
	// Each is nil unless that work is going on, and ends it.
	stopAttempt, stopSearch context.CancelFunc
	ticker                  *time.Timer
}

func newRoute(c *Client, shard string) *route {
	return &route{client: c, shard: shard, session: max(rand.Uint64(), 1)}
}

func (r *route) idle() bool { return len(r.again)+len(r.sent)+len(r.queued) == 0 }

func (r *route) add(call *Call) error {
	now := time.Now()
	if call.started, call.deadline = now, call.Deadline; call.deadline.IsZero() {
		call.deadline = now.Add(r.client.options.Timeout)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.client.ctx.Err() != nil {
		return errClosed
	}
	if r.idle() {
		r.heard, r.backlog = now, command.Backlog{}
	}
	if !r.admits(call.deadline.Sub(now)) {
		r.refused = now
		return overloaded("shard " + r.shard + " has more requests than it can answer in time")
	}
	r.queued = append(r.queued, call)
	if r.ticker == nil {
		r.ticker = time.AfterFunc(tickEvery, r.tick)
	}
	if r.link != nil {
		r.link.wakeWriter()
	} else if r.stopAttempt == nil {
		r.stopAttempt = func() {}
		r.client.running.Go(r.run)
	}
	return nil
}

// admits reports whether a call with so much time left should be queued. As many as
// are sent always may be, so that the shard never waits for work.
func (r *route) admits(left time.Duration) bool {
	n := len(r.queued)
	return n < maxQueued && (n <= len(r.sent) || r.backlog.Admits(n, left/burstShare, left/usualShare))
}

func (r *route) refusedLately(now time.Time) bool { return now.Sub(r.refused) < overloadLasts }

// learn takes a record, and turns to its primary if it is newer.
func (r *route) learn(record *api.Record) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if record.GetTerm() <= r.record.GetTerm() || record.GetShard() != r.shard {
		return
	}
	r.record, r.pause, r.heard = record, 0, time.Now()
	r.endSearch()
	if r.stopAttempt != nil {
		r.stopAttempt()
	}
}

// run makes one connection after another, for as long as there are calls.
func (r *route) run() {
	for {
		ctx, cancel := context.WithCancel(r.client.ctx)
		r.mu.Lock()
		record, over := r.record, r.idle() || ctx.Err() != nil
		if r.stopAttempt = cancel; over {
			r.stopAttempt = nil
		}
		r.mu.Unlock()
		if over {
			cancel()
			r.abandonIfClosed()
			return
		}
		err := errors.New("it has no primary yet")
		if primary := shard.Primary(record); primary != nil {
			err = r.use(ctx, primary, record.GetTerm())
		}
		if ctx.Err() == nil {
			sched.Rest(ctx, r.failed(err))
		}
		cancel()
	}
}

func (r *route) abandonIfClosed() {
	if r.client.ctx.Err() != nil {
		r.abandon(errClosed, everyCall)
	}
}

// failed notes why an attempt ended, and returns how long to wait for the next.
func (r *route) failed(err error) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.idle() {
		return 0
	}
	r.trouble, r.pause = err, min(max(2*r.pause, firstPause), longestPause)
	r.beginSearch()
	return jitter(r.pause)
}

func jitter(d time.Duration) time.Duration { return d/2 + rand.N(d) }

func (r *route) tick() {
	now := time.Now()
	r.mu.Lock()
	// A call that would run out of time on its way is not sent, since the shard's work on it would be wasted.
	tooLate := now.Add(2 * r.backlog.Wait(len(r.sent)))
	shedding := r.refusedLately(now) && now.Sub(r.heard) < overloadLasts
	r.mu.Unlock()
	if shedding {
		// What was admitted before the pace was known would keep newer calls waiting, or out.
		r.abandon(ErrOverloaded, func(call *Call) bool {
			return call.Sends == 0 && now.Sub(call.started) > 2*call.deadline.Sub(call.started)/usualShare
		})
	}
	r.abandon(context.DeadlineExceeded, func(call *Call) bool {
		return !now.Before(call.deadline) || call.Sends == 0 && call.deadline.Before(tooLate)
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Sub(r.doubted) >= searchLingers || r.client.ctx.Err() != nil {
		r.endSearch()
	}
	if r.idle() || r.client.ctx.Err() != nil {
		if r.stopSearch == nil {
			r.ticker = nil
		} else {
			r.ticker.Reset(tickEvery)
		}
		return
	}
	if left := r.searchAfter() - now.Sub(r.heard); left > 0 {
		r.ticker.Reset(min(left, tickEvery))
	} else {
		r.ticker.Reset(tickEvery)
		r.beginSearch()
	}
	if r.link != nil && now.Sub(r.heard) >= reconnectAfter && now.Sub(r.link.since) >= reconnectAfter {
		r.link.end(errors.New("it does not answer"))
	}
}

func everyCall(*Call) bool { return true }

// abandon fails the running calls that match.
func (r *route) abandon(cause error, match func(*Call) bool) {
	var ended []*Call
	take := func(call *Call) bool {
		if call == nil || !match(call) {
			return false
		}
		ended = append(ended, call)
		return true
	}
	r.mu.Lock()
	r.again = slices.DeleteFunc(r.again, take)
	for i, call := range r.sent {
		if take(call) {
			call.mayApply, r.sent[i] = call.Op != Get, nil
		}
	}
	r.queued = slices.DeleteFunc(r.queued, take)
	if len(ended) > 0 && errors.Is(cause, ErrOverloaded) {
		r.refused = time.Now()
	}
	trouble := r.trouble
	r.mu.Unlock()
	if len(ended) == 0 {
		return
	}
	reason := fmt.Sprintf("shard %s: %v", r.shard, cause)
	if trouble != nil {
		reason += fmt.Sprintf(" (%v)", trouble)
	}
	for _, call := range ended {
		call.fail(reason, cause)
	}
	finish(ended)
}
