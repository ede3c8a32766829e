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
	"cellmend/internal/overload"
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
	// Behind a call that has had no answer for lateAfter, up to mostGathered wait for each other, for about longestGathering.
	lateAfter, longestGathering = 30 * time.Millisecond, 100 * time.Millisecond
	mostGathered                = 64
	// tickEvery is how often deadlines and silence are looked at, while calls run.
	tickEvery = 50 * time.Millisecond
	// With no answer and no progress for this long, the client makes a new connection. It
	// waits twice as long on each such connection, up to longestSilence, until one answers.
	reconnectAfter, longestSilence = 3 * time.Second, 24 * time.Second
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
	backlog overload.Backlog
	// link is nil unless a connection is ready.
	link *link
	// successor is nil unless a replica has said that it is about to lead.
	successor *successor
	// heard is when the shard last answered, or was first waited for.
	heard time.Time
	// resumed is when the shard last got over an outage. What a call waited until then was not for overload.
	resumed time.Time
	// refused is when a call was last refused for overload, and refusedTime the longest time that such a call had lately.
	refused     time.Time
	refusedTime time.Duration
	// silence is how long a link may stand still, or 0 for reconnectAfter.
	silence time.Duration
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
		r.heard, r.backlog = now, overload.Backlog{}
	}
	if !r.admits(call.deadline.Sub(now)) {
		r.noteRefusal(call, now)
		return overloaded("shard " + r.shard + " has more requests than it can answer in time")
	}
	r.queued = append(r.queued, call)
	if r.ticker == nil {
		r.ticker = time.AfterFunc(tickEvery, r.tick)
	}
	if r.link != nil {
		r.sendUnlessGathering(now)
	} else if r.stopAttempt == nil {
		r.stopAttempt = func() {}
		r.client.running.Go(r.run)
	}
	return nil
}

// sendUnlessGathering wakes the link's writer, unless the primary is late with earlier calls. It reads no more before it has
// answered those, so the next ones lose little by going together, and each write costs both ends. The caller holds the lock.
func (r *route) sendUnlessGathering(now time.Time) {
	late := len(r.sent) > 0 && r.sent[0] != nil && now.Sub(r.sent[0].started) > lateAfter+4*r.link.roundTrip
	if !late || len(r.queued) >= mostGathered || now.Sub(r.queued[0].started) >= longestGathering {
		r.link.wakeWriter()
	}
}

// admits reports whether a call with so much time left should be queued. As many as
// are sent always may be, so that the shard never waits for work.
func (r *route) admits(left time.Duration) bool {
	n := len(r.queued)
	return n < maxQueued && (n <= max(len(r.sent), mostGathered) || r.backlog.Admits(n, left/burstShare, left/usualShare))
}

func (r *route) refusedLately(now time.Time) bool { return now.Sub(r.refused) < overloadLasts }

func (r *route) noteRefusal(call *Call, now time.Time) {
	if !r.refusedLately(now) {
		r.refusedTime = 0
	}
	r.refused, r.refusedTime = now, max(r.refusedTime, call.time())
}

// overdue reports whether an overloaded shard has kept a call from being sent for too long. The refusal
// of a hurried call says nothing of one that has much more time. The caller holds the lock.
func (r *route) overdue(call *Call, now time.Time) bool {
	waited := min(now.Sub(call.started), now.Sub(r.resumed))
	return call.Sends == 0 && call.time()/2 <= r.refusedTime && waited > call.time()/usualShare*2
}

// learn takes a record, and turns to its primary if it is newer.
func (r *route) learn(record *api.Record) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if record.GetTerm() <= r.record.GetTerm() || record.GetShard() != r.shard {
		return
	}
	r.record, r.pause, r.silence, r.heard = record, 0, 0, time.Now()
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
		r.abandon(ErrOverloaded, func(call *Call) bool { return r.overdue(call, now) })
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
	if r.link != nil {
		if len(r.queued) > 0 {
			r.sendUnlessGathering(now)
		}
		r.watchSilence(r.link, now)
	}
}

// watchSilence ends a link that neither answers nor moves a long value. The caller holds the lock.
func (r *route) watchSilence(l *link, now time.Time) {
	if now.Sub(r.heard) < reconnectAfter/4 {
		return
	}
	// A value that nobody waits for any more must not hold up the calls behind it.
	if moved := l.moved(); moved-l.movedBytes >= leastProgress && len(r.sent) > 0 && r.sent[0] != nil {
		l.since, l.movedBytes = now, moved
	}
	if limit := max(r.silence, reconnectAfter); now.Sub(r.heard) >= limit && now.Sub(l.since) >= limit {
		r.silence, l.since = min(2*limit, longestSilence), now
		l.end(errors.New("it does not answer"))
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
	if len(ended) == 0 {
		r.mu.Unlock()
		return
	}
	if errors.Is(cause, ErrOverloaded) {
		r.refused = time.Now()
	}
	trouble := r.trouble
	// Close can't find these calls any more, and must still wait until they have been told.
	r.client.running.Add(1)
	defer r.client.running.Done()
	r.mu.Unlock()
	reason := fmt.Sprintf("shard %s: %v", r.shard, cause)
	if trouble != nil {
		reason += fmt.Sprintf(" (%v)", trouble)
	}
	for _, call := range ended {
		call.fail(reason, cause)
	}
	finish(ended)
}
