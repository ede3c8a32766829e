package agent

import (
	"cellmend/api"
	"cellmend/internal/sched"
)

// slot is one worker's place among the repairs that may run at once. Workers
// queue for it rather than poll, so that a long queue costs the agent nothing.
type slot struct {
	limiter *sched.Limiter
	held    bool
}

// takeAtOnce takes the slot, and reports whether it did so without waiting.
// After a wait the worker must judge its fault again before it acts.
func (s *slot) takeAtOnce(e *episode) bool {
	atOnce := s.held || s.limiter.Acquire(0)
	if !atOnce {
		e.pause = pause{wait: api.Wait_WAIT_TURN, reason: "other repairs to finish"}
		s.limiter.Acquire(sched.Forever)
	}
	s.held, e.pause = true, pause{}
	return atOnce
}

func (s *slot) leave() {
	if s.held {
		s.held = false
		s.limiter.Release()
	}
}
