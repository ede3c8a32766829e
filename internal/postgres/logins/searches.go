package logins

import (
	"maps"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// A caller searches in a loop once so many of its sessions in a row were searches, and it has come back within loopGap of one.
	loopAfter, loopGap = 2, 800 * time.Millisecond
	// A caller's searches are remembered for this long after the last, since its next doubt will start the same loop.
	rememberedFor = time.Minute
	// A session that outlasts briefFor is no search, and smallestPool of those are a pool.
	briefFor, smallestPool = 2500 * time.Millisecond, 2
	// A server starts a process in two or three milliseconds. If two in a row take slowStart, the machine is swamped for about swampedFor.
	slowStart, swampedFor = 8 * time.Millisecond, 10 * time.Second
	// A standby's rest is longer than libpq's shortest connect_timeout, so an impatient caller costs it no process.
	// A primary's is shorter, since the caller may need its answer.
	standbyRest, primaryRest = 2500 * time.Millisecond, 1500 * time.Millisecond
	maxCallers               = 1024
)

// Searches slows the callers that search for the primary in a loop, while the machine is short of processors.
//
// A login costs as much as a hundred statements. Clients that answer a late reply by logging in to every replica can so
// keep the replies late for good. Only a caller that knows the answer already is made to rest: one that a standby has
// just turned away, or one that has a pool of sessions on the primary. The zero value is ready for use.
type Searches struct {
	mu           sync.Mutex
	lastWasSlow  bool
	swampedUntil time.Time
	// loops has the callers that are between two searches, and lasting counts each caller's sessions that have outlasted briefFor.
	loops   map[Caller]loop
	lasting map[Caller]int
}

// Caller tells apart the programs that log in, as far as a port can.
type Caller struct {
	Host, User, Application string
	// OfStandby is the replica's role. What a program did before a promotion is not held against it afterwards.
	OfStandby bool
	// Relayed says that it comes through a gateway.
	Relayed bool
}

// Use is what a session was used for.
type Use int

const (
	// Unused says that its client never got in.
	Unused Use = iota
	// Search says that it did no more than find out the replica's role.
	Search
	// Work is any other use.
	Work
)

type loop struct {
	searches int
	// quick says that the caller has come back within loopGap, which a health check does not.
	quick bool
	ended time.Time
}

// NoteStart takes how long the server took to start a process for a client.
func (s *Searches) NoteStart(took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if took >= slowStart && s.lastWasSlow {
		// A machine's replicas are swamped together, and must not all open up together.
		s.swampedUntil = time.Now().Add(swampedFor/2 + rand.N(swampedFor))
	}
	s.lastWasSlow = took >= slowStart
}

// Begin returns how long a login is to rest, and what to call when its session has ended.
func (s *Searches) Begin(caller Caller) (rest time.Duration, end func(Use)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.loops == nil {
		s.loops, s.lasting = map[Caller]loop{}, map[Caller]int{}
	}
	// Only one login continues a loop, so the caller's others are not held up.
	last := s.loops[caller]
	if delete(s.loops, caller); time.Since(last.ended) > rememberedFor {
		last = loop{}
	}
	last.quick = last.quick || time.Since(last.ended) <= loopGap
	switch {
	case last.searches < loopAfter || !last.quick || time.Now().After(s.swampedUntil):
	case caller.OfStandby:
		rest = standbyRest
	case s.lasting[caller] >= smallestPool:
		rest = primaryRest
	}
	brief := time.AfterFunc(rest+briefFor, func() { s.addLasting(caller, 1) })
	return rest, func(use Use) {
		switch {
		case !brief.Stop():
			s.addLasting(caller, -1)
		case use == Search:
			last.searches++
			s.noteLoop(caller, last)
		case use == Unused && last.searches > 0:
			s.noteLoop(caller, last)
		}
	}
}

func (s *Searches) addLasting(caller Caller, more int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lasting[caller] += more; s.lasting[caller] == 0 {
		delete(s.lasting, caller)
	}
}

func (s *Searches) noteLoop(caller Caller, latest loop) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.loops) >= maxCallers {
		maps.DeleteFunc(s.loops, func(_ Caller, l loop) bool { return time.Since(l.ended) > rememberedFor })
	}
	if len(s.loops) < maxCallers {
		latest.ended = time.Now()
		s.loops[caller] = latest
	}
}
