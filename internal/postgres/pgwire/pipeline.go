package pgwire

import (
	"errors"

	"cellmend/internal/postgres/sessionstate"
)

// ErrOutOfStep ends a session in which nobody can tell any longer which request an answer belongs to.
var ErrOutOfStep = errors.New("the server's answers can't be matched with this session's requests, so the outcome of those is unknown")

// Pipeline matches a server's answers with the messages that its client has sent. A client may send those without waiting,
// so a server that says that it is idle may have begun the next transaction already.
//
// A message alone does not say what the server will do with it. After an error in the extended protocol the server skips all up to
// the next Sync, during a COPY it ignores each Sync, and outside a COPY it ignores that one's data. So messages wait in a queue,
// and each is judged only once the server's own words show that it has finished those before.
//
// A copy of a pipeline may take more requests, to look ahead. It must not hear answers.
type Pipeline struct {
	// Frames follows the client's messages, and heard the server's.
	Frames
	heard Frames
	// Asked counts the ReadyForQuery messages that the server has sent, or owes as far as is known. readies counts the former.
	Asked, readies int
	// unsynced says that a command of the extended protocol has no such message to follow it yet.
	unsynced bool
	// Executed says that one of those commands runs a statement. A driver may prepare one, and leave it at that for any time.
	Executed bool

	// running is the kind of the message that the server is answering, or 0. Those that it has yet to reach are queue[reached:].
	// The sockets' buffers bound their number.
	running byte
	queue   []byte
	reached int
	// taken counts the messages that have joined the queue, and runningNumber is the place of the running one among those.
	taken, runningNumber int
	// batch says that the server has reached a command of the extended protocol since it was last ready, and skipping that one failed.
	batch, skipping bool
	// worked says that one of the batch's commands is not a Close.
	worked bool
	// copying says that the server is reading a COPY's data, and ignored counts the Sync messages among that.
	copying bool
	ignored int
	// Doubtful counts the Sync messages among the data of a COPY that has failed. The server does not say how far it had read, so it
	// may yet answer any of them. They run nothing, and the doubt ends with its first word about a later command.
	Doubtful int
	// texts counts the Parse and Query messages that the server has reached. Fate is what became of the one with the number Watched.
	texts, Watched int
	Fate           sessionstate.Fate
	// Terminated says that the client has sent Terminate.
	Terminated bool
	// Lost says that the session is out of step, and must end.
	Lost bool
}

// Take follows the client's next bytes. It reports whether they end a message that may ask for something new,
// which a password, a COPY's data and a farewell do not.
func (q *Pipeline) Take(p []byte) (asks bool) {
	for len(p) > 0 {
		if _, p, _ = q.Next(p); q.have > 0 {
			break
		}
		kind := q.header[0]
		asks = asks || kind != 'p' && kind != 'd' && kind != 'X'
		q.add(kind)
	}
	return asks
}

func (q *Pipeline) add(kind byte) {
	switch kind {
	case 'Q', 'F', 'S':
		q.Asked, q.unsynced, q.Executed = q.Asked+1, false, false
	case 'P', 'B', 'D', 'E', 'C':
		q.unsynced, q.Executed = true, q.Executed || kind == 'E'
	case 'c', 'f':
	case 'X':
		q.Terminated = true
		return
	default:
		return
	}
	q.queue, q.taken = append(q.queue, kind), q.taken+1
	q.advance()
}

// BeginLogin notes a startup packet, whose answer ends as that of a Query does.
func (q *Pipeline) BeginLogin() { q.add('Q') }

// advance passes the messages that the server will not answer, up to one that it will.
func (q *Pipeline) advance() {
	for ; q.reached < len(q.queue); q.reached++ {
		kind := q.queue[q.reached]
		endsData, simple := kind == 'c' || kind == 'f', kind == 'Q' || kind == 'F'
		switch {
		case q.copying && kind == 'S':
			q.Asked, q.ignored = q.Asked-1, q.ignored+1
		case q.copying && endsData:
			q.copying = false
		case q.running != 0:
			return
		case endsData:
		case q.skipping && kind != 'S':
			// If the server has answered a doubtful Sync it runs this command, and otherwise it never says a word about it.
			if q.Lost = q.Lost || q.Doubtful > 0; simple {
				q.Asked--
			}
			q.noteFate(kind, sessionstate.Skipped)
		default:
			q.noteFate(kind, sessionstate.Ran)
			q.runningNumber = q.taken - (len(q.queue) - 1 - q.reached)
			q.worked = q.batch && q.worked || kind != 'C'
			q.running, q.skipping, q.batch = kind, false, q.batch || !simple && kind != 'S'
		}
	}
	if q.Asked == q.readies {
		q.unsynced = q.batch
	}
}

func (q *Pipeline) noteFate(kind byte, fate sessionstate.Fate) {
	if kind != 'P' && kind != 'Q' {
		return
	}
	if q.texts++; q.texts == q.Watched {
		q.Fate = fate
	}
}

// Hear follows the server's next bytes. Unless they are in step, the client must not get them.
func (q *Pipeline) Hear(p []byte) (inStep bool) {
	for len(p) > 0 && !q.Lost {
		if _, p, _ = q.heard.Next(p); q.heard.have == 0 {
			q.match(q.heard.header[0])
		}
	}
	if q.reached > len(q.queue)/2 {
		q.queue, q.reached = append(q.queue[:0], q.queue[q.reached:]...), 0
	}
	return !q.Lost
}

// match takes the kind of a whole message from the server.
func (q *Pipeline) match(kind byte) {
	switch kind {
	case 'Z':
		q.ready()
	case 'E':
		q.fail()
	case 'G':
		q.copying, q.Doubtful, q.Lost = true, 0, q.running != 'Q' && q.running != 'E'
	case 'V':
		q.Doubtful, q.Lost = 0, q.running != 'F'
	case '1':
		q.complete('P', false)
	case '2':
		q.complete('B', false)
	case '3':
		q.complete('C', false)
	case 'T', 'n':
		q.complete('D', kind == 'T')
	case 'C', 'I', 's':
		q.complete('E', kind != 's')
	default:
		return
	}
	q.advance()
}

// complete takes the last message of the answer to a command of some kind. ofQuery says that a Query's answer may have it too.
func (q *Pipeline) complete(command byte, ofQuery bool) {
	q.copying, q.ignored, q.Doubtful = false, 0, 0
	if q.running == command {
		q.running = 0
	} else {
		q.Lost = q.running != 'Q' || !ofQuery
	}
}

func (q *Pipeline) fail() {
	if q.copying, q.Doubtful = false, 0; q.running == 'P' && q.texts == q.Watched {
		q.Fate = sessionstate.Failed
	}
	if q.batch && q.running != 'Q' && q.running != 'F' && q.running != 'S' {
		q.running, q.skipping, q.Doubtful, q.ignored = 0, true, q.ignored, 0
	}
}

func (q *Pipeline) ready() {
	switch q.readies++; {
	case q.running == 'S':
		q.running, q.batch = 0, false
	case q.Doubtful > 0:
		q.Asked, q.Doubtful, q.skipping, q.batch = q.Asked+1, q.Doubtful-1, false, q.batch && !q.skipping
	case q.running == 'Q' || q.running == 'F':
		q.running, q.batch, q.Doubtful, q.ignored = 0, false, q.ignored, 0
	default:
		q.Lost = true
	}
}

// DropUnanswered notes that the server will answer no more of what it was to be given. One ReadyForQuery of the port's own ends it all.
func (q *Pipeline) DropUnanswered() {
	q.running, q.reached, q.Asked = 'S', len(q.queue), q.readies+1
}

// AwaitsData reports whether the server waits for a COPY's data, and has been sent nothing that ends the wait.
func (q *Pipeline) AwaitsData() bool { return q.copying && q.reached == len(q.queue) }

// Answered reports whether so many ReadyForQuery messages leave nothing that the client has sent unanswered.
func (q *Pipeline) Answered(readies int) bool {
	return q.have == 0 && !q.unsynced && !q.Lost && readies >= q.Asked
}
