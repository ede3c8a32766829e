package front

import "bytes"

// ending is how a command may have ended its transaction.
type ending int

const (
	goesOn ending = iota
	committed
	// rolledBack may have gone only as far as a savepoint, since the server's tag is the same.
	rolledBack
)

// transaction follows a session's transactions by the tags with which its server completes commands.
type transaction struct {
	// tag has the first tagged bytes of the tag that is arriving.
	tag    [len("CLOSE CURSOR ALL")]byte
	tagged int
	// ending is that of the last message, apart from the closing of a statement.
	ending ending
	// outside says that the last ReadyForQuery was outside any transaction.
	outside bool
	// savepoint says that the transaction has made one.
	savepoint bool
	// keepsRows says that it may have rows that its client has not been sent: in a cursor, or in a table until it commits.
	keepsRows bool
	// cursors counts those that may be open. They outlast a transaction only with mayHold.
	cursors int
	mayHold bool
	turn    turn
}

// take follows the next part of a message's body.
func (t *transaction) take(kind byte, body []byte, last bool) {
	const commandComplete, closeComplete, portalSuspended, callResult, failure, ready = 'C', '3', 's', 'V', 'E', 'Z'
	if kind != closeComplete {
		t.ending = goesOn
	}
	switch {
	case kind == commandComplete:
		if t.tagged += copy(t.tag[t.tagged:], body); last {
			t.complete(t.tag[:t.tagged])
			t.tagged = 0
		}
	case kind == portalSuspended:
		t.keepsRows = true
		t.turn.commands++
	case kind == callResult && last:
		t.turn.commands++
	case kind == failure:
		t.turn.failed = true
	case kind == ready && len(body) > 0:
		if t.outside = body[0] == 'I'; !t.outside {
			return
		}
		if t.savepoint, t.keepsRows, t.turn.ended = false, false, true; !t.mayHold {
			t.cursors = 0
		}
	}
}

func (t *transaction) complete(tag []byte) {
	tag, _, _ = bytes.Cut(tag, []byte{0})
	tag = bytes.TrimRight(tag, " 0123456789")
	t.turn.complete(tag)
	switch string(tag) {
	case "COMMIT":
		t.ending, t.savepoint, t.keepsRows = committed, false, false
	case "ROLLBACK":
		t.ending = rolledBack
	case "SAVEPOINT":
		t.savepoint = true
	case "FETCH", "MOVE", "INSERT", "UPDATE", "MERGE", "CALL", "DO":
		t.keepsRows = true
	case "DECLARE CURSOR":
		t.cursors++
	case "CLOSE CURSOR":
		t.cursors = max(0, t.cursors-1)
	case "CLOSE CURSOR ALL", "DISCARD ALL":
		t.cursors = 0
	}
}

// sentAll reports whether the session has been sent all the rows that its commands have made, or has committed them.
func (t *transaction) sentAll() bool { return !t.keepsRows && t.cursors == 0 }
