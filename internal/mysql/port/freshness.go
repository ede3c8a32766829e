package port

import (
	"context"
	"errors"
	"strings"
	"time"

	"cellmend/internal/freshness"
	"cellmend/internal/mysql/syntax"
	"cellmend/internal/mysql/wire"
)

// Bound is how stale a follower's answers may be. With no Judge there is none.
type Bound struct {
	Judge        *freshness.Judge
	MaxStaleness time.Duration
}

// admit refuses a new client of a follower that is too far behind, so that its gateway or driver tries another.
func (b Bound) admit(ctx context.Context) error {
	if b.Judge == nil {
		return nil
	}
	span := b.Judge.Begin(b.MaxStaleness)
	defer span.End()
	return span.AtStart(ctx)
}

// beginning is when a command may begin a transaction. One that began within the bound may finish, however long it takes.
type beginning uint8

const (
	anyTime beginning = iota
	atStart
	// ifChained is that of a COMMIT or a ROLLBACK, whose answer says whether it has begun the next.
	ifChained
	never
)

// beginningOf takes a command's SQL, which is "" if it has none.
func beginningOf(text string, inTransaction bool) beginning {
	if strings.Contains(strings.TrimRight(text, "; \r\n"), ";") {
		return anyTime
	}
	var head syntax.Phrase
	for token := range (syntax.Dialect{}).Tokens(text) {
		if head = append(head, token); len(head) == 3 {
			break
		}
	}
	verb := head.At(0)
	stays := text == "" || verb.Is("select", "(", "with", "table", "values", "show", "describe", "explain", "do", "use", "savepoint", "release") ||
		verb.Is("rollback") && head.Has("to") || verb.Is("set") && !strings.Contains(strings.ToLower(text), "autocommit")
	switch {
	case inTransaction && stays:
		return never
	case inTransaction && verb.Is("commit", "rollback"):
		return ifChained
	case stays || verb.Is("begin", "start"):
		return atStart
	}
	return anyTime
}

// reader keeps a session on a follower within its bound.
type reader struct {
	// span is open from a request until its answer has been heard, and begins is that of its requests.
	span   *freshness.Span
	begins beginning
	// amidAnswer says that the client has heard some of the span's answers.
	amidAnswer bool
}

// foresee is given the SQL of each command, before the server gets that.
func (s *session) foresee(text string) {
	if s.service.Bound.Judge == nil {
		return
	}
	if s.begins = anyTime; s.tracker.Idle() {
		s.endSpan()
		s.begins = beginningOf(text, s.tracker.InTransaction())
	}
}

func (s *session) beginSpan() {
	if bound := s.service.Bound; bound.Judge != nil && s.span == nil {
		if s.span = bound.Judge.Begin(bound.MaxStaleness); s.begins == atStart {
			s.span.Hasten()
		}
	}
}

func (s *session) endSpan() {
	if s.span != nil {
		s.span.End()
	}
	s.span, s.amidAnswer = nil, false
}

// releaseIfFresh waits for other members' word if it must. A session that is refused ends, since the server has run what it asked.
func (s *session) releaseIfFresh() error {
	verdict := s.span.SoFar
	switch {
	case s.begins == never, s.begins == atStart && s.amidAnswer, s.begins == ifChained && !s.tracker.MayBeInTransaction():
		return s.release()
	case s.begins != anyTime && s.span.PassedAtStart():
		return s.release()
	case s.begins != anyTime:
		verdict = s.span.AtStart
	}
	s.pump.Go(func() {
		stale := verdict(s.pump.Context())
		s.pump.Step(func() error {
			if stale == nil {
				return s.release()
			}
			if !s.amidAnswer {
				stale = errors.Join(stale, s.pump.ToClient(wire.Reply(wire.Failure(wire.Unavailable, "08S01", "cellmend: "+stale.Error()))))
			}
			return stale
		})
	})
	return nil
}
