package front

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
)

// These are a server's whole messages for a session that is outside a transaction, for one that is inside, and for a RELEASE.
const readyIdle, readyBusy, released = "Z\x00\x00\x00\x05I", "Z\x00\x00\x00\x05T", "C\x00\x00\x00\x0cRELEASE\x00"

// checkStaleness refuses a gateway's reader on a standby that is too far behind.
func (s *portSession) checkStaleness() error {
	if s.maxStaleness == 0 {
		return nil
	}
	return s.front.replica.Current(s.maxStaleness)
}

// judgeRequest ends a reader's session if the request that has just come would begin a transaction on rows that are too old.
// A transaction that has begun may finish.
func (s *portSession) judgeRequest() error {
	if s.staleAsked == nil || s.requests.answered(s.answers.readies) {
		s.staleAsked = s.checkStaleness()
	}
	if s.staleAsked != nil && s.beginsTransaction() {
		s.refuse(s.staleAsked)
		return s.staleAsked
	}
	return nil
}

// passCurrent is pass, but ends a reader's session where a transaction begins on rows that are too old.
func (s *portSession) passCurrent(answer []byte) error {
	if s.maxStaleness == 0 {
		return s.pass(answer)
	}
	if n := s.beforeUnjudged(answer); n > 0 {
		// The standby may have caught up while the transaction ran.
		if stale := cmp.Or(s.staleAsked, s.checkStaleness()); stale != nil {
			return errors.Join(stale, s.pass(slices.Concat(answer[:n], refusal(stale))))
		}
	}
	return s.pass(answer)
}

// beginsTransaction reports whether a request that comes now may.
func (s *portSession) beginsTransaction() bool {
	t := &s.answers.transaction
	return s.answers.idle || t.ending != goesOn || t.outside && s.answers.readies >= s.requests.asked && !s.requests.begun
}

// beforeUnjudged returns how much of an answer comes before a transaction that may have begun with no request to an idle session:
// one that waited in a pipeline, or that follows a COMMIT or ROLLBACK in the same request. It is 0 if there is none.
func (s *portSession) beforeUnjudged(answer []byte) int {
	ahead := s.answers
	for rest := answer; len(rest) > 0; {
		frames := ahead.frames
		_, after, _ := frames.next(rest)
		ahead.hasValues(rest[:len(rest)-len(after)])
		rest = after
		if ahead.have == 0 && (s.mayBeginAnother(&ahead.transaction, rest) || ahead.idle && !s.requests.answered(ahead.readies)) {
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
