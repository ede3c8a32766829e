package port

import (
	"context"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/readgate"
)

// Answer describes some bytes that a server has sent, and that its client has yet to hear.
type Answer struct {
	// Values is false if they only say how the client's requests went, and give nothing from the database.
	Values bool
	// Inert says that they rest on no record. They tell only of a transaction's start, or are files of a backup that has yet to end.
	Inert bool
	// AltersSystem says that they acknowledge an ALTER SYSTEM.
	AltersSystem bool
	// Ticket is that of the latest request which they may answer, and Need what they need of the primary's term.
	Ticket readgate.Ticket
	Need   readgate.Need
}

// and describes a's bytes together with the later ones of b.
func (a Answer) and(b Answer) Answer {
	return Answer{
		Values: a.Values || b.Values, Inert: a.Inert && b.Inert, AltersSystem: a.AltersSystem || b.AltersSystem, Ticket: b.Ticket, Need: max(a.Need, b.Need),
	}
}

// Gate is a replica's say in one session. All methods but AwaitRelease run on the event loop, and must not wait.
type Gate interface {
	// Term gives each request its ticket. The next two ask nothing more for an answer's Ticket and Need than that this is clear for them.
	Term() *readgate.Gate
	// TryRelease reports whether the client may hear, at once, all that its server had said before the call.
	TryRelease(Answer) bool
	// AwaitRelease waits until it may. An error ends the session, with the answer unheard.
	AwaitRelease(context.Context, Answer) error
	// Explain may reword an error that the guard has caused in the server, and reports whether it did.
	Explain(*pgproto3.ErrorResponse) (changed bool)
	// DropsSlot is told that the server is about to get a DROP_REPLICATION_SLOT. It returns what to call
	// when the client next sends a message, and so has heard the answer. That may never happen.
	DropsSlot() (heard func())
}

// Session is what a Gate may read of its session, from any goroutine.
type Session struct {
	backend  atomic.Uint32
	requests atomic.Uint64
}

// Requests counts the times that the client has sent something since its login, be it only to leave.
func (s *Session) Requests() uint64 { return s.requests.Load() }

// Backend is the server's process for the session, or 0 before the login has ended.
func (s *Session) Backend() uint32 { return s.backend.Load() }
