package port

import (
	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/arrival"
	"cellmend/internal/postgres/pgwire"
)

// A new client is timed until its first request passes the door, since a login alone is of no use to it.
// Once the pump runs, no read waits, so these say whose turn it is.

// timeLogin follows some bytes of a client's credentials.
func (s *portSession) timeLogin() {
	if s.arrived.Proving(); s.requests.AtBoundary() {
		s.arrived.Resume()
	}
}

func (s *portSession) toClient(answer []byte) error {
	if s.answers.Readies == 0 {
		s.arrived.Pause()
	} else {
		s.arrived.LoggedIn()
	}
	return s.pump.ToClient(answer)
}

// letIn gives the server a request that has passed the door.
func (s *portSession) letIn(request []byte) error {
	s.arrived.Admit()
	if s.arrived = nil; s.pooled != nil {
		return s.pooled.Request(request)
	}
	return s.pump.ToServer(request)
}

// turnAway counts a request that the door has refused.
func (s *portSession) turnAway() {
	s.port.arrivals.Note(arrival.Overloaded)
	s.arrived.Refuse()
	s.arrived = nil
}

// explain is the gate's Explain, and also notes a server that has no connection left.
// A role's or a database's own limit says nothing of the server.
func (s *portSession) explain(said *pgproto3.ErrorResponse) bool {
	ownLimit := said.Routine == "InitializeSessionUserId" || said.Routine == "CheckMyDatabase"
	if said.Code == pgwire.TooManyConnections && s.answers.Readies == 0 && !ownLimit {
		s.port.arrivals.Note(arrival.Full)
	}
	return s.gate.Explain(said)
}
