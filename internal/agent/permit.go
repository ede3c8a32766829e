package agent

import (
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
)

// permit is one worker's place among the repairs that may run at once. Workers
// queue for it rather than poll, so that a long queue costs the agent nothing.
type permit struct {
	limiter *sched.Limiter
	held    bool
	// If the permit came through an admission, exit leaves its window. began is when its repair did, or zero.
	through *admission
	exit    func()
	began   time.Time
}

// takeAtOnce takes the permit, and reports whether it did so without waiting.
// After a wait the worker must judge its fault again before it acts.
func (s *permit) takeAtOnce(e *episode, through *admission) bool {
	atOnce := true
	if !s.held {
		e.pause = pause{wait: api.Wait_WAIT_TURN, reason: "other repairs to finish"}
		atOnce = through.vacant()
		s.limiter, s.through, s.exit = through.limiter, through, through.admit()
		if !s.limiter.Acquire(0) {
			atOnce = false
			s.limiter.Acquire(sched.Forever)
		}
	}
	if s.held, e.pause = true, (pause{}); atOnce {
		s.began = through.sched.Now()
	}
	return atOnce
}

func (s *permit) leave() {
	if !s.began.IsZero() {
		s.through.completed(s.began)
	}
	if s.exit != nil {
		s.exit()
	}
	if s.held {
		s.limiter.Release()
	}
	*s = permit{limiter: s.limiter}
}
