package logins

import (
	"sync"
	"time"
)

// Step is a point at which logins may wait. It is stuck once logins have been waiting at it for some time, and none has got past.
// So a queue that moves is never stuck, however long it is. The waits that it counts must be ones that no client can draw out.
type Step struct {
	patience time.Duration
	changed  func()

	mu      sync.Mutex
	waiting int
	// since is when a login last got past, or when one came and found no other. timer runs from then, while any waits.
	since time.Time
	timer *time.Timer
}

// NewStep returns a Step that calls changed, with no lock held, when Stuck may give another answer.
func NewStep(patience time.Duration, changed func()) *Step {
	s := &Step{patience: patience, changed: changed, timer: time.AfterFunc(patience, changed)}
	s.timer.Stop()
	return s
}

// Pass runs one login's wait, which gets past if it returns nil.
func (s *Step) Pass(wait func() error) error {
	s.enter()
	err := wait()
	if wasStuck := s.leave(err == nil); wasStuck {
		s.changed()
	}
	return err
}

// Stuck does not wait.
func (s *Step) Stuck() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stuck()
}

func (s *Step) stuck() bool { return s.waiting > 0 && time.Since(s.since) >= s.patience }

func (s *Step) enter() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting++; s.waiting == 1 {
		s.restart()
	}
}

func (s *Step) leave(passed bool) (wasStuck bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	wasStuck = s.stuck()
	if s.waiting--; s.waiting == 0 {
		s.timer.Stop()
	} else if passed {
		s.restart()
	}
	return wasStuck
}

func (s *Step) restart() {
	s.since = time.Now()
	s.timer.Reset(s.patience)
}
