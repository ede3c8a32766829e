package pool

import (
	"fmt"

	"cellmend/internal/postgres/pgwire"
)

// A transaction's statements are kept until it ends, up to these bounds, in case they must be judged by newer code.
const maxRan, maxRanBytes = 1024, 1 << 20

// phase is what a loan waits for. The client's messages go on only while it is serving.
type phase uint8

const (
	serving phase = iota
	// opening reads the database's code, before any of the client's messages.
	opening
	// loading prepares statements again, or fails, ahead of the client's next message. If that is a Query and has got an error so, queryLost follows.
	loading
	queryLost
	// renaming gives the backend the session's application_name again.
	renaming
	// syncing ends a request that has only prepared statements, and whose client has fallen silent before its Sync.
	syncing
	// These come between a transaction's end and its ReadyForQuery. They wait for news of the catalog, for the code, and for the session's state.
	hearing
	reading
	surveying
)

// proof is how far the backend has shown that it lives, and has been reset.
type proof uint8

const (
	proven proof = iota
	// With awaited, the client's first request may follow the probe. With awaitedAlone that is whole, and no more may.
	awaited
	awaitedAlone
)

// verdict is how far a transaction has been judged.
type verdict uint8

const (
	// With provisional, it has been judged only by code from before its end. With rejudged, also by code from after that.
	provisional verdict = iota
	rejudged
	// With settled, no code can add to its effect any longer.
	settled
)

// loan is one session's time with one backend.
type loan struct {
	*backend
	phase phase
	proof proof
	// unproven has the client's messages that have followed the probe, until that is answered.
	unproven []byte
	// pinnedBy says why the session keeps the backend for good, and heldBy why it does so until a survey finds nothing there. Both may be empty.
	pinnedBy, heldBy string
	// signalled says that a signal may be on its way to the backend, which so serves nobody again.
	signalled bool
	// madeTemporary says that the session may have made a temporary object here, and hidType that one may have the name of a variable's type.
	madeTemporary, hidType bool

	conversation
	transaction
	// code is the newest that is known, and began is that from before the transaction.
	code, began *code
	// reader and survey take the rows of the port's own query, whose failure sets queryFailed.
	reader        *codeReader
	survey        *survey
	queryFailed   bool
	failedQueries int
	// outdated says that the code must be read in full.
	outdated bool
	// manner is that of the present loading, and refusal is the error that stands for that of an ownRefusal.
	manner  manner
	refusal []byte
}

// conversation follows the messages of a loan.
type conversation struct {
	// pipeline follows all messages, the port's own too, and steps has what is to be done with the answers to some of them.
	pipeline pgwire.Pipeline
	steps    []step
	answers  pgwire.Frames
	// treatment is that of the server's present message.
	treatment treatment
	readies   int
	// status is that of the last ReadyForQuery, but is 'E' only until a command completes. kept says that the backend did not go back then.
	status byte
	kept   bool
	// flushed says that the backend has been told to send all its answers.
	flushed bool
	// unreported says that a command has run since the server last told of changed settings, and heardSetting that it has told of one.
	unreported, heardSetting bool
	// unnamed is the unnamed statement that the client's present request has made, if any.
	unnamed *statement
	// resetsName says that the present request may have reset application_name.
	resetsName bool
	// dropped counts the prepared statements that the running message has dropped.
	dropped int
}

// transaction is what a loan knows of the client's present one. It is cleared when that ends.
type transaction struct {
	// effect is that of all that has run since the last survey. ran has those statements, unless they were too many.
	effect   effect
	ran      []*statement
	ranBytes int
	verdict  verdict
	// heard says that Changes has been told of all that the server showed when the transaction was last judged.
	heard bool
	// asked says that the backend has been given a message of the client's, and worked that one does more than to prepare, describe or close.
	asked, worked bool
	// abridged says that the port has ended it, so that the client expects no ReadyForQuery.
	abridged bool
	// mixed says that a Query or a FunctionCall has come before the last request's Sync.
	mixed bool
	// madeCode says that the last command has made a function.
	madeCode bool
	// portals has the statements of those portals that may drop a prepared one.
	portals map[string]*statement
}

// enter is the only way to another phase. Each begins from serving, so that two of the port's own exchanges never overlap.
func (l *loan) enter(next phase) {
	if next != serving && l.phase != serving {
		panic(fmt.Sprintf("a pooled session can't go from phase %d to %d", l.phase, next))
	}
	l.phase = next
}

func (l *loan) pinned() bool  { return l.pinnedBy != "" }
func (l *loan) aborted() bool { return l.status == 'E' }

// pinIf has the session keep the backend for good, if there is cause. The first reason stands.
func (l *loan) pinIf(cause bool, why string) {
	if cause && !l.pinned() {
		l.pinnedBy = why
	}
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
	ownProbe
	ownSync
	ownEnd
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
	if n := len(l.ran); l.pinned() || n > 0 && l.ran[n-1] == st {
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
	l.verdict, l.heard = rejudged, false
	if l.code = c; l.ranBytes > maxRanBytes {
		l.effect.add(c.worst)
	}
	for _, st := range l.ran {
		l.effect.add(st.effectUnder(c))
	}
}
