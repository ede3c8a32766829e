package pace

import (
	"time"

	"cellmend/internal/sched"
)

// Permit is one worker's place among the repairs that may run at once. Workers
// queue for it rather than poll, so that a long queue costs the agent nothing.
type Permit struct {
	held bool
	// The permit came through an admission, and exit leaves that one's window. began is when its repair did, or zero.
	through *Admission
	exit    func()
	began   time.Time
}

// TakeAtOnce takes the permit, and reports whether it did so without waiting.
// After a wait the worker must judge its fault again before it acts.
func (s *Permit) TakeAtOnce(through *Admission) bool {
	atOnce := true
	if !s.held {
		atOnce = through.Vacant()
		s.through, s.exit = through, through.admit()
		if !through.limiter.Acquire(0) {
			atOnce = false
			through.limiter.Acquire(sched.Forever)
		}
	}
	if s.held = true; atOnce {
		s.began = through.sched.Now()
	}
	return atOnce
}

// Held reports whether the permit has been taken.
func (s *Permit) Held() bool { return s.held }

// Leave gives the permit back, if it is held.
func (s *Permit) Leave() {
	if !s.began.IsZero() {
		s.through.completed(s.began)
	}
	if s.exit != nil {
		s.exit()
	}
	if s.held {
		s.through.limiter.Release()
	}
	*s = Permit{}
}
