package port

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/internal/mysql/syntax"
	"cellmend/internal/mysql/wire"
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

// Open also lets held commands go that only free locks, since the open transactions may be waiting for those.
// None goes once nothing is open, because the fence may then fall at any moment.
func (h *holder) Open() (open []quiesce.Transaction) {
	var freeing []*heldSession
	list := func(s *heldSession) {
		open = append(open, quiesce.Transaction{Began: s.began, Session: s, Deciding: s.deciding()})
	}
	for _, s := range h.all() {
		s.pump.Step(func() error {
			if !s.began.IsZero() {
				list(s)
			} else if s.waitsToFree() {
				freeing = append(freeing, s)
			}
			return nil
		})
	}
	if len(open) == 0 {
		return nil
	}
	for _, s := range freeing {
		s.pump.Step(func() error {
			if !s.waitsToFree() {
				return nil
			}
			s.began = time.Now()
			defer list(s)
			return s.giveWaiting()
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

// waitsToFree reports whether all that is held is one command, which frees locks that outlast a transaction.
func (s *heldSession) waitsToFree() bool {
	if len(s.waiting) <= wire.HeaderBytes || len(s.waiting) != wire.HeaderBytes+wire.PayloadBytes(s.waiting) {
		return false
	}
	switch command := s.waiting[wire.HeaderBytes:]; command[0] {
	case wire.ComQuery:
		return freesLocks(string(s.tracker.Text(command)))
	case wire.ComExecute:
		return freesLocks(s.prepared[idIn(command)].Text)
	case wire.ComQuit, wire.ComResetConnection:
		return true
	}
	return false
}

func freesLocks(text string) bool {
	// A move looks at each held command many times, so it does not read long ones.
	const longest = 1 << 10
	if len(text) > longest {
		return false
	}
	statements := slices.Collect(syntax.Dialect{}.Statements(text))
	if len(statements) != 1 {
		return false
	}
	verb, rest := statements[0].At(0), statements[0].From(1)
	return verb.Is("xa") && rest.At(0).Is("commit", "rollback") || verb.Is("unlock") ||
		verb.Is("select", "do", "set") && rest.Has("release_lock", "release_all_locks")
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
