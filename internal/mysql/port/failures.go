package port

import (
	"errors"
	"fmt"
	"slices"

	"cellmend/internal/mysql/wire"
	"cellmend/internal/readgate"
)

// errRolledBack is the error of a deadlock, by which every driver knows that its whole transaction has gone.
const errRolledBack = 1213

var errSpoiled = errors.New("a failed statement may have left its transaction unfit for the log, and only the session's end can roll that back")

// failing rolls back a transaction whose binlog may differ from its rows after a failed statement, before the client can commit it.
// The server owes an answer all the while, so the client's next command waits.
type failing struct {
	// running is the SQL that the server is running, until that has been answered.
	running string
	// failure is the packet of the error that is kept from the client, or nil. Its answer had failureNeeds.
	failure      []byte
	failureNeeds readgate.Need
	// rollingBack says that the server has been sent the ROLLBACK. Before that it is asked whether any transaction is open.
	rollingBack bool
}

// undoFailed takes some of the server's answer, and returns what the client is to hear of it now.
func (s *session) undoFailed(p []byte, need readgate.Need) ([]byte, readgate.Need, error) {
	if s.failure != nil {
		heard, err := s.goOnUndoing()
		return heard, s.failureNeeds, err
	}
	running, failed := s.running, s.tracker.MayHaveFailed()
	if failed || s.tracker.Idle() {
		s.running = ""
	}
	if !failed || running == "" || !s.screen.FailureSpoilsLog(running) {
		return p, need, nil
	}
	at := lastFailureIn(p)
	if at < 0 || !s.tracker.Idle() {
		return nil, need, errSpoiled
	}
	s.failure, s.failureNeeds, s.rollingBack = slices.Clone(p[at:]), need, false
	// An error does not say whether a transaction is open, but the answer to a ping does.
	return p[:at], need, s.ask([]byte{1, 0, 0, 0, wire.ComPing})
}

// goOnUndoing is called with each piece of the answer to the port's own request. It returns the client's error once all is done.
func (s *session) goOnUndoing() ([]byte, error) {
	failure := s.failure
	switch {
	case s.tracker.Busy():
		return nil, nil
	case s.tracker.MayHaveFailed(): // The server refuses a ROLLBACK within an XA transaction.
		return nil, errSpoiled
	case s.tracker.MayBeInTransaction() && !s.rollingBack:
		s.rollingBack = true
		return nil, s.ask(s.tracker.Query("rollback and no chain no release"))
	}
	if s.failure = nil; !s.rollingBack {
		return failure, nil
	}
	undone := wire.Reply(wire.Failure(errRolledBack, "40001", fmt.Sprintf("cellmend: the whole transaction was rolled back, since the statement "+
		"may have run a trigger or function with a savepoint or a temporary table, and then failed with %.300v", wire.ErrorIn(failure[wire.HeaderBytes:]))))
	undone[wire.HeaderBytes-1] = failure[wire.HeaderBytes-1]
	return undone, nil
}

// ask sends the server a request of the port's own.
func (s *session) ask(request []byte) error {
	s.tracker.Request(request)
	return s.pump.ToServer(request)
}

// lastFailureIn returns where the packet of an error begins, if some bytes end with the whole of one. Otherwise it returns -1.
func lastFailureIn(p []byte) int {
	for at := len(p) - wire.HeaderBytes - 1; at >= 0; at-- {
		if p[at+wire.HeaderBytes] == wire.Err && wire.PayloadBytes(p[at:]) == len(p)-at-wire.HeaderBytes {
			return at
		}
	}
	return -1
}
