package env

import "time"

// MaxWait bounds how long any request is held.
const MaxWait = time.Minute

// WaitOf converts the wait that a request asks for.
func WaitOf(ms uint32) time.Duration { return min(time.Duration(ms)*time.Millisecond, MaxWait) }

// Millis converts a duration for a message.
func Millis(d time.Duration) uint32 { return uint32(min(d.Milliseconds(), 1<<32-1)) }

// Micros converts a duration for a message.
func Micros(d time.Duration) uint32 { return uint32(min(d.Microseconds(), 1<<32-1)) }

// FromMicros is the inverse of Micros.
func FromMicros(n uint32) time.Duration { return time.Duration(n) * time.Microsecond }

// HeldSince is the held_micros of an answer to a request that arrived at an instant. It is at least 1.
func (e *Env) HeldSince(arrived time.Time) uint32 { return max(Micros(e.Sched.Now().Sub(arrived)), 1) }

// Latest returns the later of two instants.
func Latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
