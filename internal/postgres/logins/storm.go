package logins

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// longestQueue is the most logins that wait for each that goes on, so that one replica's own crowd is not served one by one.
	longestQueue = 12
	// A turn ends after longestTurn, since a client can draw its login out.
	longestTurn = time.Second
	// Before a long rest, the machine must still be swamped secondLook later.
	secondLook = 150 * time.Millisecond
	// A caller is back at once if its last session ended less than backAtOnce ago.
	backAtOnce = 500 * time.Millisecond
)

// Storm bounds a replica's share of the logins on a machine that is swamped. If thousands shared its processors, each would outlast
// its client's timeout and be tried again, and none would ever get in. See journal/postgres-fleet.md.
//
// A primary takes its logins one at a time, a caller with no session first. A standby makes a caller rest that is back at once.
// Neither holds one for longer than standbyRest. S tells sessions apart.
type Storm[S comparable] struct {
	swamped func() bool

	mu sync.Mutex
	// present counts each caller's sessions. On a standby those are only its young ones, and any that have just ended.
	present map[Caller]int
	waiting []turn[S]
	going   map[S]*time.Timer
}

type turn[S comparable] struct {
	session S
	begun   chan struct{}
}

// NewStorm takes the function that says whether the machine is swamped.
func NewStorm[S comparable](swamped func() bool) *Storm[S] {
	return &Storm[S]{swamped: swamped, present: map[Caller]int{}, going: map[S]*time.Timer{}}
}

// Arrive notes a login, whose ctx ends with its session. It returns what to call before the login goes on, with a way to rest.
func (s *Storm[S]) Arrive(ctx context.Context, caller Caller, session S) (awaitTurn func(rest func(until time.Time))) {
	latest, others := time.Now().Add(standbyRest), s.count(caller, 1)-1
	gone := sync.OnceFunc(func() { s.count(caller, -1) })
	if caller.OfStandby {
		time.AfterFunc(standbyRest+backAtOnce, gone)
		context.AfterFunc(ctx, func() { time.AfterFunc(backAtOnce, gone) })
	} else {
		context.AfterFunc(ctx, func() { gone(); s.Ended(session) })
	}
	return func(rest func(time.Time)) {
		switch {
		case caller.OfStandby && others == 0 || !s.swamped():
		case caller.OfStandby:
			if rest(time.Now().Add(secondLook)); s.swamped() {
				rest(latest)
			}
		default:
			s.await(ctx, turn[S]{session, make(chan struct{})}, others == 0, latest)
		}
	}
}

func (s *Storm[S]) count(caller Caller, more int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.present[caller] + more
	if s.present[caller] = now; now == 0 {
		delete(s.present, caller)
	}
	return now
}

func (s *Storm[S]) await(ctx context.Context, mine turn[S], first bool, latest time.Time) {
	s.mu.Lock()
	at := len(s.waiting)
	if first {
		at = 0
	}
	s.waiting = slices.Insert(s.waiting, at, mine)
	s.admit()
	s.mu.Unlock()
	select {
	case <-mine.begun:
		return
	case <-ctx.Done():
	case <-time.After(time.Until(latest)):
	}
	s.Ended(mine.session)
}

// admit is called under mu.
func (s *Storm[S]) admit() {
	for len(s.waiting) > len(s.going)*longestQueue {
		next := s.waiting[0]
		s.waiting, s.going[next.session] = s.waiting[1:], time.AfterFunc(longestTurn, func() { s.Ended(next.session) })
		close(next.begun)
	}
}

// Ended is told that a session has got in, or never will.
func (s *Storm[S]) Ended(session S) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if lapse := s.going[session]; lapse != nil {
		lapse.Stop()
		delete(s.going, session)
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(t turn[S]) bool { return t.session == session })
	s.admit()
}
