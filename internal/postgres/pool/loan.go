package pool

import (
	"cellmend/internal/postgres/pgwire"
)

// A transaction's statements are kept until it ends, up to these bounds, in case they must be judged by newer code.
const maxRan, maxRanBytes = 1024, 1 << 20

// loan is one session's time with one backend.
type loan struct {
	*backend
	// pipeline follows all messages, the port's own too, and steps has what is to be done with the answers to some of them.
	pipeline pgwire.Pipeline
	steps    []step
	answers  pgwire.Frames
	// treatment is that of the server's present message.
	treatment treatment
	readies   int
	// asked says that the backend has been given a message of the client's, and flushed that it has been told to send all its answers.
	asked, flushed bool
	// mixed says that a Query or a FunctionCall of this transaction has come before the last request's Sync.
	mixed bool
	// aborted says that the server was last ready within a transaction that has failed, and has completed no command since.
	aborted bool
	// unreported says that a command has run since the server was last ready, and so last told of changed settings.
	unreported bool
	// parsedUnnamed says that the client's present request has its own unnamed statement, which is then unnamed.
	parsedUnnamed bool
	unnamed       *statement
	// portals has the statements of those portals that may drop a prepared one, and dropped counts the drops of the running message.
	portals map[string]*statement
	dropped int

	// resetting says that the reset has yet to be confirmed. Meanwhile unproven has the client's messages that have followed it,
	// and terminated says that those end a request.
	resetting, terminated bool
	unproven              []byte
	// loading says that statements are being prepared again, and queryLost that the client's next Query has got an error of that.
	loading, queryLost bool
	manner             manner
	// refusal is the error that stands for that of an ownRefusal.
	refusal []byte

	// effect is that of all that has run since the last survey, as judged by code. ran has those statements, unless they were too many.
	effect   effect
	code     *code
	ran      []*statement
	ranBytes int
	// reader and survey are set while the port's own query runs, between a transaction's end and its ReadyForQuery.
	reader *codeReader
	survey *survey
	// queryFailed says that it has, and judged that the transaction has been judged by code that was read after it.
	queryFailed, judged bool
	// hearing says that the transaction has ended, and waits for news of the catalog. heard says that it has done that, or need not.
	hearing, heard bool
	// began is the code from before the transaction, and opening says that this is being read, before any of the client's messages.
	began   *code
	opening bool
	// settled says that no code can add to the effect any longer, and madeCode that the last command has made a function.
	settled, madeCode bool
	// outdated says that the code must be read in full.
	outdated      bool
	failedQueries int
	// reset says that the client's present request may have reset application_name.
	reset bool
	// renaming says that the backend is being given the session's application_name again, and heardSetting that it has reported another setting.
	renaming, heardSetting bool
	// renamesIdle says that the renaming is outside any transaction of the client's.
	renamesIdle bool

	// pinned says that the session keeps the backend for good, and holding that it does so until a survey finds nothing there.
	pinned, holding bool
	// kept says that it did not go back at the last ReadyForQuery.
	kept bool
	// signalled keeps it from serving anybody again, as leaving does once it has been given a Terminate.
	signalled, leaving bool
}

// step is one message to the backend whose answer needs more than to be passed on.
type step struct {
	// number is its place in the pipeline.
	number    int
	purpose   purpose
	statement *statement
}

type purpose uint8

const (
	// These are the client's messages.
	clientOther purpose = iota
	clientParse
	clientClose
	clientQuery
	clientExecute
	// clientDescribe is of the unnamed statement.
	clientDescribe
	// The rest are the port's own, whose answers the client does not get. An error is still the client's up to ownRename.
	ownDescribe
	ownParse
	ownVerify
	ownClose
	ownZone
	ownRefusal
	ownRename
	ownReset
	ownLastReset
	ownSync
	ownQuery
)

func (p purpose) own() bool { return p >= ownDescribe }

// send queues one of the port's own messages.
func (l *loan) send(why purpose, st *statement, kind byte, parts ...string) {
	at := len(l.toServer)
	l.toServer = appendMessage(l.toServer, kind, parts...)
	l.pipeline.Take(l.toServer[at:])
	l.expect(why, st)
}

// expect notes the purpose of the message that the pipeline has last taken.
func (l *loan) expect(why purpose, st *statement) {
	l.steps, l.flushed = append(l.steps, step{l.pipeline.Taken(), why, st}), false
}

// flush has the server send the answers that it would keep until the request's end.
func (l *loan) flush() {
	if !l.flushed {
		l.toServer, l.flushed = appendMessage(l.toServer, 'H'), true
	}
}

// awaitsReady reports whether the server has a whole request, and needs no more to answer it.
func (l *loan) awaitsReady() bool { return l.readies < l.pipeline.Asked && !l.pipeline.AwaitsData() }

// step returns the one that the server is answering.
func (l *loan) step() step {
	running := l.pipeline.Running()
	for len(l.steps) > 0 && l.steps[0].number < running {
		l.steps, l.dropped = l.steps[1:], 0
	}
	if len(l.steps) > 0 && l.steps[0].number == running {
		return l.steps[0]
	}
	return step{}
}

// run notes that the backend is given a statement.
func (l *loan) run(st *statement) {
	l.effect.add(st.effectUnder(l.code))
	if n := len(l.ran); l.pinned || n > 0 && l.ran[n-1] == st {
		return
	}
	if l.ranBytes += len(st.text); len(l.ran) < maxRan && l.ranBytes <= maxRanBytes {
		l.ran = append(l.ran, st)
	} else {
		l.ranBytes = maxRanBytes + 1
	}
}

// rejudge adds the effects that newer code gives to what has run.
func (l *loan) rejudge(c *code) {
	if l.code = c; l.ranBytes > maxRanBytes {
		l.effect.add(c.worst)
	}
	for _, st := range l.ran {
		l.effect.add(st.effectUnder(c))
	}
}
