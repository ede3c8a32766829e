package sessionstate

import (
	"bytes"
	"errors"
	"regexp"

	"github.com/jackc/pgx/v5/pgproto3"
)

// A backend remembers what it last drew from each sequence, for currval and lastval, and no command can give that to another.
// Nearly every session has drawn, and hardly any asks in a later transaction. So sessions move without it, and one that does ask is
// ended when the server says that it has none. One in which code could catch that error, unseen, does not move.

// ErrDrawsLost is why such a session ends.
var ErrDrawsLost = errors.New("it may ask for a currval or lastval, which stay behind")

// MissesDraw reports whether an error is that of a currval or a lastval with no draw before it.
func MissesDraw(said *pgproto3.ErrorResponse) bool {
	return said.Code == "55000" && (said.Routine == "currval_oid" || said.Routine == "lastval")
}

// catchesMiss matches the conditions under which PL/pgSQL catches that error. Go and the server read it alike.
const catchesMiss = "(when|or)[[:space:]]+(others|object_not_in_prerequisite_state|sqlstate[[:space:]]+.55000)"

var handler = regexp.MustCompile(catchesMiss)

// draws has what a session's code may do about its draws.
type draws struct{ asks, catches bool }

// scan takes a request in lower case.
func (d *draws) scan(text []byte) {
	d.asks = d.asks || bytes.Contains(text, []byte("currval")) || bytes.Contains(text, []byte("lastval"))
	if _, after, found := bytes.Cut(text, []byte("exception")); found && !d.catches {
		d.catches = handler.Match(after)
	}
}

// HidesMissedDraws reports whether the session has sent code that could catch that error.
func (t *Tracker) HidesMissedDraws() bool { return t.draws.asks && t.draws.catches }
