// Package delay decides how much of its log a delayed replica may replay.
//
// The replica takes the log at once, as any other does, and notes from time to time how far that is committed. Its server is given the
// log up to such a mark once the mark is as old as the delay. Only the replica's own clock is read, and the server never waits in replay.
package delay

import (
	"slices"
	"time"

	"cellmend/internal/postgres/wal"
)

// steps is about how many marks a delay spans. The data is up to one step older than the delay.
const steps = 256

// Mark says that the log was committed up to End by a time. Term is that of the record which ends there.
type Mark struct {
	End  wal.LSN   `json:"end"`
	Term uint64    `json:"term"`
	At   time.Time `json:"at"`
}

// Schedule is what a delayed replica stores. It is replaced, never modified.
type Schedule struct {
	// Due is as far as the server may have been fed.
	Due Mark `json:"due"`
	// Waiting is oldest first.
	Waiting []Mark `json:"waiting"`
}

// Facts are what the next Schedule depends on.
type Facts struct {
	// Committed is the present mark.
	Committed Mark
	Delay     time.Duration
	// Room is how many bytes of log may be held back.
	Room uint64
	// InLog reports whether the log still has a mark. A waiver may have cut it.
	InLog func(Mark) bool
}

// Next returns the schedule to store, which is s itself if nothing has changed. Early says that a mark has come due for want of room.
func (s *Schedule) Next(f Facts) (next *Schedule, early bool) {
	now, committed := f.Committed.At, f.Committed.End
	next = &Schedule{Due: s.Due, Waiting: slices.DeleteFunc(slices.Clone(s.Waiting), func(m Mark) bool { return !f.InLog(m) })}
	for i, m := range next.Waiting {
		if m.At.After(now) { // the clock has been set back
			next.Waiting[i].At = now
		}
	}
	if last := next.last(); committed > last.End && (len(next.Waiting) == 0 || now.Sub(last.At) >= f.Delay/steps) {
		next.Waiting = append(next.Waiting, f.Committed)
	}
	// After a restart nothing is known to be committed until the primary has been heard.
	for len(next.Waiting) > 0 && next.Waiting[0].End <= committed {
		ripe := now.Sub(next.Waiting[0].At) >= f.Delay
		if !ripe && uint64(committed-next.Due.End) <= f.Room {
			break
		}
		next.Due, next.Waiting, early = next.Waiting[0], next.Waiting[1:], !ripe
	}
	if next.Due == s.Due && slices.Equal(next.Waiting, s.Waiting) {
		return s, false
	}
	return next, early
}

func (s *Schedule) last() Mark {
	if n := len(s.Waiting); n > 0 {
		return s.Waiting[n-1]
	}
	return s.Due
}
