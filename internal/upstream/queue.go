package upstream

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"cellmend/client"
	"cellmend/internal/transport/quick"
)

const (
	// fewestTurns attempts at once keep a near replica busy. More would only make each slower, until they all time out.
	fewestTurns = 16
	// An attempt on a far replica is mostly a wait for the network, so that gets a turn more for each so much of the round trip.
	roundTripPerTurn = 250 * time.Microsecond
	mostTurns        = 1024
	// longestTurn lets the queue move on past attempts that the replica keeps waiting. Those go on meanwhile.
	longestTurn = time.Second
	// These bound the pause after a failed attempt. A newer record ends it.
	firstPause, longestPause = 10 * time.Millisecond, 200 * time.Millisecond
)

// queueKey has a location, so that the failures of one term delay nobody in the next.
type queueKey struct {
	at             *client.Location
	replica, login string
}

// queue has the sessions that want to try one replica. A few have a turn, and the others wait in order at no cost to either end.
type queue struct {
	turns *semaphore.Weighted
	// sessions counts those that have joined, under the Finder's lock.
	sessions int
	widening sync.Once

	mu sync.Mutex
	// heard is when the replica last answered an attempt, and failingSince when it began to refuse them all, or zero.
	heard, failingSince time.Time
}

func (f *Finder) joinQueue(key queueKey) (_ *queue, leave func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	q := f.queues[key]
	if q == nil {
		q = &queue{turns: semaphore.NewWeighted(mostTurns)}
		q.turns.TryAcquire(mostTurns - fewestTurns) // widenFor may give some back
		f.queues[key] = q
	}
	q.sessions++
	return q, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		if q.sessions--; q.sessions == 0 {
			delete(f.queues, key)
		}
	}
}

func (q *queue) awaitTurn(ctx context.Context) (end func(), ok bool) {
	if q.turns.Acquire(ctx, 1) != nil {
		return nil, false
	}
	release := func() { q.turns.Release(1) }
	lapse := time.AfterFunc(longestTurn, release)
	return func() {
		if lapse.Stop() {
			release()
		}
	}, true
}

// widenFor takes the round trip from the first connection. That is the kernel's figure, to which a busy gateway adds nothing.
func (q *queue) widenFor(conn net.Conn) {
	q.widening.Do(func() {
		q.turns.Release(min(int64(quick.New(conn).Stats().RoundTrip/roundTripPerTurn), mostTurns-fewestTurns))
	})
}

// noteAnswer takes the end of an attempt that did not run out of time.
func (q *queue) noteAnswer(serving bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.heard = time.Now(); serving {
		q.failingSince = time.Time{}
	} else if q.failingSince.IsZero() {
		q.failingSince = q.heard
	}
}

func (q *queue) heardSince(since time.Time) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return !q.heard.Before(since)
}

// pause grows with the time for which the replica has refused everybody. It varies, so that the turns spread over that time.
func (q *queue) pause() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	pause := firstPause
	if !q.failingSince.IsZero() {
		pause = min(max(time.Since(q.failingSince), firstPause), longestPause)
	}
	return pause/2 + rand.N(pause/2)
}
