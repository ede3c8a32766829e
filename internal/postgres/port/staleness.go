package port

import (
	"bytes"
	"context"
	"errors"
	"time"

	"cellmend/internal/transport/proxy"
)

// These are a server's whole messages for a session that is outside a transaction, for one that is inside, and for a RELEASE.
const readyIdle, readyBusy, released = "Z\x00\x00\x00\x05I", "Z\x00\x00\x00\x05T", "C\x00\x00\x00\x0cRELEASE\x00"

// Reading judges the transactions of a standby's session while that has unanswered requests.
type Reading interface {
	// AtStart waits until it is sure that a transaction which began with the first of those requests was within its bound.
	AtStart(context.Context) error
	// SoFar does the same for any that has begun between then and the call.
	SoFar(context.Context) error
	End()
}

// reader is the part of a session that keeps a gateway's client on a standby within its bound on staleness. Wherever a
// transaction may have begun, the answers wait for a verdict, and a bad one ends the session. One that began in time may finish.
type reader struct {
	// bound is zero in any other session.
	bound time.Duration
	// reading is nil while every request has been answered.
	reading    Reading
	procedures procedureFinder
	// chained says that a transaction has ended during this reading, with more to follow.
	chained bool
	// waiting says that a verdict is on its way, and again that a later request needs another.
	waiting, again bool
	// held has the answers that have come meanwhile, which the session has not looked at. The verdict covers the first judged of them.
	held   []byte
	judged int
	// serverLeft says that nothing more will come.
	serverLeft bool
}

func (r *reader) takesAnswers() bool {
	return !r.waiting || len(r.held) < proxy.MaxHeld && !r.serverLeft
}

func (r *reader) endReading() {
	if r.reading != nil {
		r.reading.End()
		r.reading, r.chained, r.procedures.asked = nil, false, false
	}
}

// judgeLogin refuses a reader on a standby that is too far behind, so that its gateway tries another.
func (s *portSession) judgeLogin() error {
	if s.reader.bound == 0 {
		return nil
	}
	reading := s.port.replica.BeginReading(s.reader.bound)
	defer reading.End()
	return reading.AtStart(s.pump.Context())
}

// judgeRequest is given a request before the session has looked at it.
func (s *portSession) judgeRequest(request []byte) {
	r := &s.reader
	if r.bound == 0 {
		return
	}
	first := r.reading == nil
	if first {
		r.reading = s.port.replica.BeginReading(r.bound)
	}
	r.procedures.take(request)
	switch ahead := s.requests; {
	case !s.beginsTransaction() || !ahead.Take(request):
	case r.waiting:
		r.again = true
	case first:
		s.awaitVerdict(r.reading.AtStart)
	default:
		s.awaitVerdict(r.reading.SoFar)
	}
}

// passJudged is pass, but holds back what follows the start of a transaction that no request has been judged for.
func (s *portSession) passJudged(answer []byte) error {
	r := &s.reader
	switch {
	case r.reading == nil:
		return s.pass(answer)
	case r.waiting:
		r.held = append(r.held, answer...)
		return nil
	}
	// A procedure can't end a transaction block, and nothing shows where in its answer a transaction of its own began.
	calls := (r.procedures.asked || r.procedures.prepared) && (s.answers.Outside || r.chained)
	n := s.beforeUnjudged(answer)
	r.chained = r.chained || n > 0
	switch {
	case calls && len(answer) > 0:
		n = 0
	case n == 0:
		return s.passAndRest(answer)
	}
	r.held = append(r.held, answer[n:]...)
	s.awaitVerdict(r.reading.SoFar)
	return s.pass(answer[:n])
}

// passAndRest is pass, and ends the reading if that leaves no request unanswered.
func (s *portSession) passAndRest(answer []byte) error {
	err := s.pass(answer)
	if s.requests.Answered(s.answers.Readies) {
		s.reader.endReading()
	}
	return err
}

// awaitVerdict holds the answers until a verdict has come, and then goes on with them or ends the session.
func (s *portSession) awaitVerdict(verdict func(context.Context) error) {
	r := &s.reader
	r.waiting, r.again, r.judged = true, false, len(r.held)
	s.pump.Go(func() {
		stale := verdict(s.pump.Context())
		s.pump.Step(func() error { return s.takeVerdict(stale) })
	})
}

func (s *portSession) takeVerdict(stale error) error {
	r := &s.reader
	if stale != nil {
		if len(s.held.bytes) == 0 && s.answers.AtBoundary() {
			s.refuse(stale)
		}
		return stale
	}
	if r.again {
		s.awaitVerdict(r.reading.SoFar)
		return nil
	}
	judged, later := r.held[:r.judged], r.held[r.judged:]
	r.held, r.waiting = nil, false
	return errors.Join(s.passAndRest(judged), s.passJudged(later))
}

// beginsTransaction reports whether a request that comes now may.
func (s *portSession) beginsTransaction() bool {
	t := &s.answers.transaction
	return s.answers.Idle || t.ending != goesOn || s.answers.Outside && s.answers.Readies >= s.requests.Asked && !s.requests.Executed
}

// beforeUnjudged returns how much of an answer comes before a transaction that may have begun with no request to an idle session:
// one that waited in a pipeline, or that follows a COMMIT or ROLLBACK in the same request. It is 0 if there is none.
func (s *portSession) beforeUnjudged(answer []byte) int {
	ahead := s.answers
	for rest := answer; len(rest) > 0; {
		peek := ahead.Frames
		_, after, _ := peek.Next(rest)
		ahead.hasValues(rest[:len(rest)-len(after)])
		rest = after
		if ahead.AtBoundary() && (s.mayBeginAnother(&ahead.transaction, rest) || ahead.Idle && !s.requests.Answered(ahead.Readies)) {
			return len(answer) - len(rest)
		}
	}
	return 0
}

// mayBeginAnother reports whether the last command may have ended its transaction, with another to follow in the rest of the answer.
func (s *portSession) mayBeginAnother(t *transaction, rest []byte) bool {
	next := func(message string) bool { return bytes.HasPrefix(rest, []byte(message)) }
	// A changed setting may come between, and the question is asked again after it. A notice may be the next transaction's.
	if t.ending == goesOn || next(readyIdle) || next("S") {
		return false
	}
	toSavepoint := t.ending == rolledBack && t.savepoint && (next(released) || next(readyBusy) && s.hints.ever&chainsTransaction == 0)
	return !toSavepoint
}
