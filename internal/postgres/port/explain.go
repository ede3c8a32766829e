package port

import (
	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/pgwire"
)

// maxExplained bounds the errors that are gathered whole. A longer one passes as it is.
const maxExplained = 64 << 10

// errorEditor lets a Gate reword a server's errors.
type errorEditor struct {
	pgwire.Frames
	// gathered is the start of an error whose end has not come.
	gathered []byte
}

// take returns what to pass on in place of a server's next bytes. If they hold no error, that is the same slice.
func (e *errorEditor) take(p []byte, explain func(*pgproto3.ErrorResponse) bool) []byte {
	var edited []byte
	copied := 0
	for at := 0; at < len(p); {
		isError := len(e.gathered) > 0 || e.AtBoundary() && p[at] == 'E'
		_, rest, known := e.Next(p[at:])
		end := len(p) - len(rest)
		if isError {
			edited, copied = append(edited, p[copied:at]...), end
			e.gathered = append(e.gathered, p[at:end]...)
			switch {
			case e.AtBoundary():
				edited, e.gathered = append(edited, e.reword(explain)...), nil
			case known && len(e.gathered)+e.Left() > maxExplained:
				edited, e.gathered = append(edited, e.gathered...), nil
			}
		}
		at = end
	}
	if copied == 0 {
		return p
	}
	return append(edited, p[copied:]...)
}

// reword returns the gathered message as the client is to hear it.
func (e *errorEditor) reword(explain func(*pgproto3.ErrorResponse) bool) []byte {
	var response pgproto3.ErrorResponse
	if response.Decode(e.gathered[pgwire.HeaderBytes:]) == nil && explain(&response) {
		if message, err := response.Encode(nil); err == nil {
			return message
		}
	}
	return e.gathered
}
