package port

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/internal/quiesce"
)

var errOverdue = errors.New("the shard's primary is being moved, and this transaction did not end in time")

// holder is a Service's sessions as a quiesce.Port.
type holder struct {
	holding atomic.Bool

	mu       sync.Mutex
	sessions map[*heldSession]struct{}
}

func (h *holder) add(s *heldSession) (remove func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.sessions[s] = struct{}{}
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.sessions, s)
	}
}

func (h *holder) all() []*heldSession {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Collect(maps.Keys(h.sessions))
}

func (h *holder) Hold(on bool) {
	if h.holding.Store(on); !on {
		for _, s := range h.all() {
			s.pump.Step(s.giveWaiting)
		}
	}
}

func (h *holder) Open() (open []quiesce.Transaction) {
	for _, s := range h.all() {
		s.pump.Step(func() error {
			if !s.began.IsZero() {
				open = append(open, quiesce.Transaction{Began: s.began, Session: s, Deciding: s.deciding()})
			}
			return nil
		})
	}
	return open
}

// heldSession adds to a session what a planned move needs.
type heldSession struct {
	*session
	from fmt.Stringer
	// began is when its open transaction or its present statement did, or zero.
	began time.Time
	// waiting is what the server has not been given, since it would begin a transaction during a hold.
	waiting []byte
	// interrupted says that it is overdue, and that the server has been told to end its statement.
	overdue, interrupted bool
}

func (s *heldSession) Request(p []byte) error {
	if len(s.waiting) > 0 || s.began.IsZero() && s.service.holder.holding.Load() {
		s.waiting = append(s.waiting, p...)
		s.readAhead(s.waiting)
		return nil
	}
	if s.began.IsZero() {
		s.began = time.Now()
	}
	return s.session.Request(p)
}

func (s *heldSession) giveWaiting() error {
	waiting := s.waiting
	if s.waiting = nil; len(waiting) == 0 {
		return nil
	}
	s.pump.PauseRequests(false)
	return s.Request(waiting)
}

func (s *heldSession) Stepped() error {
	if s.overdue && s.heard() {
		return errOverdue
	}
	err := s.session.Stepped()
	if _, inTransaction := s.tracker.Standing(); s.heard() && !inTransaction {
		s.began = time.Time{}
	}
	return err
}

// heard reports whether its client has the answer to every command that has begun.
func (s *heldSession) heard() bool {
	answered, _ := s.tracker.Standing()
	return answered && (len(s.unsent) == 0 || s.queued) && len(s.held) == 0 && !s.pump.AnswersQueued()
}

func (s *heldSession) Describe() string { return fmt.Sprint("a session from ", s.from) }

// deciding reports whether its client would be left in doubt if it ended now. A reader that does not take the rows which
// it has been sent is not waited for, since no interruption would end its statement.
func (s *heldSession) deciding() bool {
	if s.tracker.Reads() && s.pump.AnswersQueued() {
		return false
	}
	return s.tracker.MayCommit() || len(s.held) > 0
}

// End never hangs up amid a commit. It interrupts the statement instead, which then fails unless its commit has begun.
func (s *heldSession) End(force bool) {
	s.pump.Step(func() error {
		switch s.overdue = true; {
		case !force:
		case !s.deciding():
			return errOverdue
		case !s.interrupted:
			s.interrupted = true
			s.pump.Go(func() { s.service.interrupt(s.id) })
		}
		return nil
	})
}

func (s *Service) interrupt(id uint32) {
	s.asking.Lock()
	defer s.asking.Unlock()
	_ = s.backend.Interrupt(s.ctx, id) // The statement then only runs to its end.
}
