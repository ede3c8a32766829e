package port

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/door"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/postgres/sessionstate"
	"cellmend/internal/transport/proxy"
)

var errOverloaded = fmt.Errorf("%w are busy: the server is overloaded, and this transaction was not begun", pgwire.ErrFull)

// entering is a session's place at its port's door.
type entering struct {
	visitor door.Visitor
	// exempt says that none of its requests waits, and surveyed that some may be a gateway's own.
	exempt, surveyed bool
	// inside says that the door counts a request of the session's, or will once it lets that in.
	inside bool
	// waiting has the requests that the door has not let in yet.
	waiting []byte
}

// neverWaits reports whether a client is one that an operator needs most during an overload, or that would lose much by a refusal.
func neverWaits(client Client) bool {
	isTool := func(prefix string) bool { return strings.HasPrefix(client.Parameters["application_name"], prefix) }
	return client.Parameters["replication"] != "" || slices.ContainsFunc([]string{"psql", "pg_", "cellmend"}, isTool)
}

// toServer passes a request on, once the door lets it in. It has been followed already, as if the server had it.
func (s *portSession) toServer(request []byte) error {
	e, d := &s.entering, s.port.Door
	switch {
	case len(e.waiting) > proxy.MaxHeld:
		s.refuse(errOverloaded)
		return errOverloaded
	case e.waiting != nil:
		e.waiting = append(e.waiting, request...)
		return nil
	case s.answers.Readies == 0 && s.pooled == nil:
		s.timeLogin()
		return s.pump.ToServer(request)
	case d == nil || s.pooled != nil || e.inside || s.requests.Answered(s.answers.Readies):
		return s.letIn(request)
	}
	// A gateway's survey is no work of the client's, so an overload must not end the session for it. The gateway bounds their rate.
	e.visitor.Exempt = e.exempt || e.surveyed && sessionstate.IsOwn(request)
	if e.inside = true; d.Enter(&e.visitor, s.answers.Outside && len(s.held.bytes) == 0) {
		return s.letIn(request)
	}
	s.arrived.Resume()
	e.waiting = slices.Clone(request)
	s.pump.Go(func() {
		admitted := d.Await(s.pump.Context(), &e.visitor)
		s.pump.Step(func() error { return s.endWait(admitted) })
	})
	return nil
}

func (s *portSession) endWait(admitted bool) error {
	requests := s.entering.waiting
	s.entering.waiting = nil
	// The server may be in the middle of a notification, which a refusal must not cut.
	if admitted || !s.answers.AtBoundary() || len(s.held.bytes) > 0 {
		return s.letIn(requests)
	}
	s.turnAway()
	// A client that overlooked a failed BEGIN would go on outside its transaction, so its session ends. A login is too dear for that to be the rule.
	// The BEGIN may have been prepared long ago.
	if s.hints.ever&beginsBlock != 0 || s.hasRequestBehind() {
		s.refuse(errOverloaded)
		return errOverloaded
	}
	failure := pgproto3.ErrorResponse{Severity: "ERROR", SeverityUnlocalized: "ERROR", Code: pgwire.TooManyConnections, Message: errOverloaded.Error()}
	answer, _ := failure.Encode(nil) // both are short
	answer, _ = (&pgproto3.ReadyForQuery{TxStatus: 'I'}).Encode(answer)
	s.requests.DropUnanswered()
	return s.Answer(answer)
}

// hasRequestBehind reports whether the client has sent anything after its first unanswered request. That may rely on the first.
func (s *portSession) hasRequestBehind() bool {
	held, _ := s.policy.(*heldSession)
	return !s.requests.Answered(s.answers.Readies+1) || held != nil && len(held.waiting) > 0 || s.client.Socket.Stirred()
}

// leave tells the door that the server has answered all that it was given, or that the session has ended.
func (s *portSession) leave(answered bool) {
	if e := &s.entering; e.inside {
		e.inside = false
		s.port.Door.Leave(&e.visitor, answered)
	}
}
