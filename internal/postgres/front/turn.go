package front

// turn tracks one burst of a session's commands: from its first request until every answer that it is owed has come.
// A backend's settings can be read only once its answer has come, and any command may have changed them since an earlier one.
type turn struct {
	// commands counts those that may read or write, and earlier those that the same transaction had before the turn.
	commands, earlier int
	// ended says that a transaction has ended, which undoes a SET LOCAL. A failure undoes any SET.
	ended, failed bool
	// maySetLocally says that the session has spoken of SET LOCAL, whose tag is that of any SET.
	maySetLocally bool
}

func (t *turn) begin(inTransaction bool) {
	next := turn{maySetLocally: t.maySetLocally}
	if inTransaction {
		next.earlier = t.earlier + t.commands
	}
	*t = next
}

// complete takes a command's tag, without its counts.
func (t *turn) complete(tag []byte) {
	switch string(tag) {
	case "BEGIN", "START TRANSACTION", "SAVEPOINT", "RELEASE":
	case "COMMIT":
		t.ended = true
	case "SET":
		if t.commands > 0 || t.maySetLocally {
			t.commands++
		}
	default:
		t.commands++
	}
}

// lone reports whether the turn has at most one command, and nothing after it that may have changed a setting.
func (t *turn) lone() bool {
	return !t.failed && (t.commands == 0 || t.commands == 1 && (!t.ended || t.earlier == 0))
}
