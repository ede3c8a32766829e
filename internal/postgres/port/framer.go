package port

import (
	"strings"

	"cellmend/internal/postgres/pgwire"
)

// bareKinds are the messages that give no value from the database: those of a login, those
// that describe a statement, and those that say that a step is done.
const bareKinds = "RK" + "Ttn" + "123CIsZ"

// framer follows the messages that a server sends, for all that the port must know of them.
type framer struct {
	pgwire.Answers
	transaction transaction
	// failed says that an error has come since the last ReadyForQuery, and completed counts the commands that had ended well before that.
	failed    bool
	completed int
	// backup says that the session copies the server's files, which are of no use until the messages that end the copy.
	// So only those count as values.
	backup bool
	// greeting lasts until the server has given the session its key.
	// It has run none of the database's code, so the settings that it reports are no values.
	greeting bool
}

// hasValues takes the next bytes, and reports whether any belongs to a message that is not bare.
func (f *framer) hasValues(p []byte) (values bool) {
	for len(p) > 0 {
		body, rest, known := f.Next(p)
		if p = rest; !known {
			break
		}
		kind := f.Kind()
		f.transaction.needs.message(kind, body, f.AtBoundary())
		if !pgwire.Unasked(kind) {
			f.transaction.take(kind, body, f.AtBoundary())
		}
		if f.AtBoundary() {
			f.count(kind)
		}
		values, f.greeting = values || f.isValue(kind), f.greeting && kind != 'K'
	}
	return values
}

func (f *framer) isValue(kind byte) bool {
	const copyData, setting = 'd', 'S'
	if f.backup {
		return kind != copyData
	}
	return strings.IndexByte(bareKinds, kind) < 0 && (kind != setting || !f.greeting)
}

// count takes the kind of a message that has ended.
func (f *framer) count(kind byte) {
	switch kind {
	case 'Z':
		f.failed, f.completed = false, 0
	case 'E':
		f.failed = true
	case '1', '2', '3', 'T', 'n', 'C', 'I', 's':
		if !f.failed {
			f.completed++
		}
	}
}
