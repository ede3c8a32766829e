package front

// pipeline follows the messages that a client sends. It may send them without waiting for
// answers, so a server that says that it is idle may have begun the next transaction already.
type pipeline struct {
	frames
	// asked counts the ReadyForQuery messages that the server owes, or has sent.
	asked int
	// syncs counts the Sync messages since the last command, and unsynced says that a command has had none yet.
	syncs    int
	unsynced bool
	// begun says that one of those commands begins a transaction, which a Close does not.
	begun bool
	// commands counts those of the latest run. mixed says that a Query or a FunctionCall came last, with no Sync between it and them.
	commands int
	mixed    bool
}

// take follows the next bytes. It reports whether they end a message that may ask for something new,
// which a password, a COPY's data and a farewell do not.
func (q *pipeline) take(p []byte) (asks bool) {
	for len(p) > 0 {
		if _, p, _ = q.next(p); q.have > 0 {
			break
		}
		kind := q.header[0]
		asks = asks || kind != 'p' && kind != 'd' && kind != 'X'
		q.begun = q.begun && kind != 'Q' && kind != 'F' && kind != 'S' || kind == 'P' || kind == 'B' || kind == 'D' || kind == 'E'
		switch kind {
		case 'Q', 'F':
			q.asked, q.syncs, q.unsynced, q.mixed = q.asked+1, 0, false, q.unsynced
		case 'S':
			q.asked, q.syncs, q.unsynced, q.mixed = q.asked+1, q.syncs+1, false, false
		case 'P', 'B', 'D', 'E', 'C':
			if !q.unsynced {
				q.commands = 0
			}
			q.syncs, q.unsynced, q.mixed, q.commands = 0, true, false, q.commands+1
		case 'd', 'c', 'f': // a server that waits for the data of a COPY ignores each Sync
			q.asked, q.syncs, q.unsynced = q.asked-q.syncs, 0, q.unsynced || q.syncs > 0
		}
	}
	return asks
}

// answered reports whether so many ReadyForQuery messages leave nothing that the client has sent unanswered.
func (q *pipeline) answered(readies int) bool {
	return q.have == 0 && !q.unsynced && readies >= q.asked
}

// noteSkipped takes back a mixed request that the server will never answer. After an error in one of the commands before it, the
// server skips everything up to the next Sync. This holds only if the server is given one request at a time.
func (q *pipeline) noteSkipped(answers *framer) {
	if q.mixed && answers.failed && answers.completed < q.commands && answers.readies < q.asked {
		q.asked, q.unsynced, q.mixed = q.asked-1, true, false
	}
}
