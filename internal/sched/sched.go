// Package sched runs a process's decisions as coroutines that take turns.
//
// Only one coroutine of a Scheduler runs at a time, and it keeps the turn until
// it yields: by Sleep, Wait or Outside, or by a disk, network or store call,
// which are built on those. So state shared among them needs no lock, but
// anything may have changed across a yield.
//
// Code under a Scheduler takes its time and randomness from it, and uses no
// goroutine, channel, lock or map order. It then runs unchanged on Real, and on
// a World, where a seed replays it exactly.
//
// There is no cancellation. Stopping a Scheduler unwinds each coroutine at its
// next yield, as a crash would, except that deferred calls run.
package sched

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Forever is a timeout that never runs out.
const Forever time.Duration = 1<<63 - 1

// Scheduler is a process's clock and its turns. Its methods may be called only
// by the coroutine that has the turn.
type Scheduler interface {
	// Now is monotonic, for deadlines and durations.
	Now() time.Time
	// Wall is for timestamps that people read. It may step.
	Wall() time.Time
	Rand() *rand.Rand
	// Go starts a coroutine. The caller keeps the turn.
	Go(run func())
	// After starts a coroutine later, unless cancel is called first. Nothing wakes in between.
	After(d time.Duration, run func()) (cancel func())
	// NewTimer is After for a deadline that is set again and again. Fire has the turn, and must not yield.
	NewTimer(fire func()) Timer
	Sleep(d time.Duration)
	// Wait yields until the signal's next Broadcast, or reports false after timeout.
	Wait(signal *Signal, timeout time.Duration) bool
	// Outside yields while a blocking call runs, which must touch no shared state.
	Outside(block func())
}

// Timer fires once, some time after it was last set. Its methods need the turn.
type Timer interface {
	Set(after time.Duration)
	Stop()
}

// Signal wakes the coroutines that wait on it. The zero value is ready for use.
type Signal struct {
	waiters []waiter
}

type waiter interface{ wake() }

// Broadcast wakes every waiter, in the order that they came. It does not yield.
func (s *Signal) Broadcast() {
	for _, w := range s.waiters {
		w.wake()
	}
	clear(s.waiters)
	s.waiters = s.waiters[:0]
}

// forget removes w, and reports whether it was still waiting.
func (s *Signal) forget(w waiter) bool {
	i := slices.Index(s.waiters, w)
	if i >= 0 {
		s.waiters = slices.Delete(s.waiters, i, i+1)
	}
	return i >= 0
}

// stopped is the panic that unwinds a coroutine whose Scheduler has stopped.
type stopped struct{}

// unwound runs f, and reports whether a stop cut it short.
func unwound(f func()) (cut bool) {
	defer func() {
		if r := recover(); r != nil {
			if _, cut = r.(stopped); !cut {
				panic(r)
			}
		}
	}()
	f()
	return false
}
