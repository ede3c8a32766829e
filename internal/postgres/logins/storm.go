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
	// smallPool is how many sessions a caller may have before its logins through a gateway take turns.
	smallPool = 8
	// A turn ends after longestTurn, since a client can draw its login out.
	longestTurn = time.Second
	// Before a long rest, the machine must still be swamped secondLook later.
	secondLook = 150 * time.Millisecond
	// mostHeld is how many of one caller's logins in a row a standby holds.
	mostHeld = 3
	// A caller is back at once if it searched or gave up less than backAtOnce ago.
	backAtOnce = 500 * time.Millisecond
)

// Storm bounds a replica's share of the logins on a machine that is swamped. If thousands shared its processors, each would outlast
// its client's timeout and be tried again, and none would ever get in. See journal/postgres-fleet.md.
//
// A primary takes its logins one at a time, a caller with no session first. A standby makes a caller rest that is back at once.
// Neither holds one for longer than standbyRest. S tells sessions apart.
//
// A gateway's clients do not search, so their logins can't keep a storm going. A small pool's therefore take no turns, which would
// only keep them until their clients gave up. See journal/mass-failovers.md.
type Storm[S comparable] struct {
	swamped func() bool

	mu sync.Mutex
	// present counts each caller's sessions. On a standby those are only the ones that follow counts.
	present map[Caller]int
	// held counts the logins of each present caller that a standby would hold, and entering has what to call as each login ends.
	held     map[Caller]int
	entering map[S]func()
	waiting  []turn[S]
	going    map[S]*time.Timer
}

type turn[S comparable] struct {
	session S
	begun   chan struct{}
}

// NewStorm takes the function that says whether the machine is swamped.
func NewStorm[S comparable](swamped func() bool) *Storm[S] {
	return &Storm[S]{
		swamped: swamped, present: map[Caller]int{}, held: map[Caller]int{}, entering: map[S]func(){}, going: map[S]*time.Timer{},
	}
}

// Arrive notes a login, whose ctx ends with its session. searched then says whether it asked a standby for a primary's work.
// Arrive returns what to call before the login goes on, with a way to rest.
func (s *Storm[S]) Arrive(ctx context.Context, caller Caller, session S, searched func() bool) (awaitTurn func(rest func(time.Time))) {
	latest, others := time.Now().Add(standbyRest), s.count(caller, 1)-1
	if caller.OfStandby {
		s.follow(ctx, caller, session, searched)
		return func(rest func(time.Time)) { s.hold(caller, latest, rest) }
	}
	context.AfterFunc(ctx, func() {
		s.count(caller, -1)
		s.Ended(session)
	})
	return func(func(time.Time)) {
		if few := caller.Relayed && others < smallPool; !few && s.swamped() {
			s.await(ctx, turn[S]{session, make(chan struct{})}, others == 0, latest)
		}
	}
}

// follow counts a standby's login while it lasts, and for backAtOnce after a session that was a search or was given up.
func (s *Storm[S]) follow(ctx context.Context, caller Caller, session S, searched func() bool) {
	var answered bool
	end := sync.OnceFunc(func() {
		answered = ctx.Err() == nil
		s.count(caller, -1)
	})
	s.mu.Lock()
	s.entering[session] = end
	s.mu.Unlock()
	context.AfterFunc(ctx, func() {
		s.count(caller, 1) // first, since a caller that is absent for an instant has its holds forgotten
		s.Ended(session)
		if end(); !answered || searched() {
			time.AfterFunc(backAtOnce, func() { s.count(caller, -1) })
		} else {
			s.count(caller, -1)
		}
	})
}

func (s *Storm[S]) hold(caller Caller, latest time.Time, rest func(time.Time)) {
	unwanted := func() bool { return s.count(caller, 0) > 1 && s.swamped() }
	if !unwanted() {
		return
	}
	if rest(time.Now().Add(secondLook)); unwanted() && s.mayHold(caller) {
		rest(latest)
	}
}

// mayHold lets a login in after mostHeld have been held, so that a caller with a short timeout is not kept out for good.
func (s *Storm[S]) mayHold(caller Caller) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.present[caller] == 0 {
		return false
	}
	s.held[caller]++
	return s.held[caller]%(mostHeld+1) != 0
}

func (s *Storm[S]) count(caller Caller, more int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.present[caller] + more
	if s.present[caller] = now; now == 0 {
		delete(s.present, caller)
		delete(s.held, caller)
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
	if end := s.entering[session]; end != nil {
		delete(s.entering, session)
		defer end()
	}
	defer s.mu.Unlock()
	if lapse := s.going[session]; lapse != nil {
		lapse.Stop()
		delete(s.going, session)
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(t turn[S]) bool { return t.session == session })
	s.admit()
}
