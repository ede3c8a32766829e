package port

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
	tag    [len("PREPARE TRANSACTION")]byte
	tagged int
	// ending is that of the last message, apart from the closing of a statement.
	ending ending
	// ends counts the ReadyForQuery messages that were outside any transaction.
	ends int
	// savepoint says that the transaction has made one.
	savepoint bool
	// altersSystem is set by the tag of ALTER SYSTEM, and cleared by whoever acts on that.
	altersSystem bool
	// failed says that the server has sent an error since the client last had all its answers.
	failed bool
	needs  needs
}

// take follows the next part of a message's body.
func (t *transaction) take(kind byte, body []byte, last bool) {
	const commandComplete, closeComplete, failure, ready = 'C', '3', 'E', 'Z'
	if kind != closeComplete {
		t.ending = goesOn
	}
	switch {
	case kind == commandComplete:
		if t.tagged += copy(t.tag[t.tagged:], body); last {
			t.complete(t.tag[:t.tagged])
			t.tagged = 0
		}
	case kind == failure:
		t.failed = true
	case kind == ready && len(body) > 0 && body[0] == 'I':
		t.savepoint = false
		t.ends++
	}
}

func (t *transaction) complete(tag []byte) {
	tag, _, _ = bytes.Cut(tag, []byte{0})
	command := bytes.TrimRight(tag, " 0123456789")
	t.needs.complete(command)
	switch string(command) {
	case "COMMIT":
		t.ending, t.savepoint = committed, false
	case "ROLLBACK":
		t.ending = rolledBack
	case "SAVEPOINT":
		t.savepoint = true
	case "ALTER SYSTEM":
		t.altersSystem = true
	}
}
