package exchange

import (
	"bytes"
	"encoding/binary"

	"cellmend/internal/mysql/wire"
	"cellmend/internal/readgate"
)

// maxPrepared bounds the prepared statements that are remembered. Any beyond it count as other.
const maxPrepared = 4096

// noAttributes comes before a query that has none, in a session that could give some.
const noAttributes = "\x00\x01"

// The flags of a server's status that matter here.
const (
	inTransaction = 0x01
	moreResults   = 0x08
	cursorOpen    = 0x40
)

// stage is what the server is to send next.
type stage uint8

const (
	nothing stage = iota
	result
	columns
	rows
	prepared
	definitions
	// statistics is one message of plain text.
	statistics
	// During an upload it reads a file from the client, and during a login the two take turns until it has decided.
	upload
	login
	lost
)

// Tracker follows one session.
type Tracker struct {
	chosen            wire.Capabilities
	requests, answers framer
	classes           map[uint32]class
	// inTransaction is as the last status said. Failed says that an error has come since, and spoke that the server has spoken last,
	// with no word of more results.
	inTransaction, failed, spoke bool
	// several says that the present command may have more than one statement.
	several bool
	// continued says that its answer has had more than one result.
	continued bool

	// These describe the command that is being answered. Left counts the packets of definitions that are still to come.
	stage stage
	class class
	need  readgate.Need
	left  int
}

// NewTracker returns one for a session that has just logged in with some capabilities.
func NewTracker(chosen wire.Capabilities) *Tracker {
	t := &Tracker{chosen: chosen, classes: map[uint32]class{}}
	if chosen&wire.Protocol41 == 0 {
		t.lose()
	}
	return t
}

func (t *Tracker) lose() { t.stage, t.need = lost, readgate.Commit }

// Request takes the client's next bytes, and reports whether their answer is sure to be a read.
func (t *Tracker) Request(p []byte) (read bool) {
	t.spoke = false
	t.requests.take(p, t.command)
	return t.stage != nothing && (t.need == readgate.Read || t.class == writes && !t.MayCommit())
}

func (t *Tracker) command(head []byte, _ bool) {
	if t.stage == upload || t.stage == login {
		if t.stage == upload && len(head) == 0 {
			t.stage = result
		}
		return
	}
	if t.continued = false; len(head) > 0 {
		if head[0] == wire.ComSetOption {
			t.chosen |= wire.MultiStatements
		}
		t.several = head[0] == wire.ComQuery && t.chosen&wire.MultiStatements != 0
	}
	if t.stage != nothing || len(head) == 0 {
		t.lose()
		return
	}
	var id [4]byte
	copy(id[:], head[1:])
	statement := binary.LittleEndian.Uint32(id[:])
	switch text := head[1:]; head[0] {
	case wire.ComQuery:
		if t.chosen&wire.QueryAttributes != 0 {
			var none bool
			if text, none = bytes.CutPrefix(text, []byte(noAttributes)); !none {
				text = nil
			}
		}
		t.expect(result, classOf(text))
	case wire.ComPrepare:
		t.expect(prepared, classOf(text))
		t.need = readgate.Read
	case wire.ComExecute:
		t.expect(result, t.classes[statement])
	case wire.ComFetch, wire.ComFieldList:
		t.expect(rows, reads)
	case wire.ComPing, wire.ComInitDB, wire.ComResetStatement, wire.ComResetConnection, wire.ComSetOption:
		t.expect(result, reads)
	case wire.ComCloseStatement:
		delete(t.classes, statement)
	case wire.ComLongData:
	case wire.ComChangeUser:
		t.expect(login, other)
	case wire.ComStatistics:
		t.expect(statistics, reads)
	default:
		t.expect(result, other)
	}
}

func (t *Tracker) expect(next stage, of class) {
	if t.stage, t.class, t.need = next, of, readgate.Commit; of == reads {
		t.need = readgate.Read
	}
}

// Answer takes the server's next bytes, and returns what they need.
func (t *Tracker) Answer(p []byte) readgate.Need {
	t.spoke = true
	t.answers.take(p, t.message)
	return t.need
}

// Standing reports whether the server has answered every command, and whether a transaction is open. Once the thread is lost it guesses.
func (t *Tracker) Standing() (answered, inTransaction bool) {
	if t.stage == lost {
		return t.spoke, t.inTransaction
	}
	return t.Idle(), t.inTransaction
}

// Idle reports whether the server is sure to have answered every command.
func (t *Tracker) Idle() bool {
	return t.stage == nothing && t.requests.between() && t.answers.between()
}

// Busy reports whether the server is sure to owe some of an answer.
func (t *Tracker) Busy() bool { return t.stage != lost && !t.Idle() }

// AwaitsFile reports whether the server has asked the client for one, and has not had its end.
func (t *Tracker) AwaitsFile() bool { return t.stage == upload }

// InTransaction reports whether one is sure to be open.
func (t *Tracker) InTransaction() bool { return t.inTransaction && !t.failed && t.Idle() }

// MayBeInTransaction reports whether one may be open. An error does not say.
func (t *Tracker) MayBeInTransaction() bool { return t.inTransaction || t.failed || !t.Idle() }

// MayHaveFailed reports whether the answer to the latest query or execution has come to an error, or can't be followed.
func (t *Tracker) MayHaveFailed() bool { return t.stage == nothing && t.failed || t.stage == lost }

// Continued reports whether the answer to the latest command has had more than one result.
func (t *Tracker) Continued() bool { return t.continued }

// MayCommit reports whether the command that is being answered may commit a transaction. Outside one, even a SELECT may,
// through a function that writes. And after an error there may be none, since that may have rolled it back.
func (t *Tracker) MayCommit() bool {
	if answered, _ := t.Standing(); answered {
		return false
	}
	oneRowStatement := t.stage != lost && !t.several && (t.class == reads || t.class == writes)
	return !oneRowStatement || !t.inTransaction || t.failed
}

// Reads reports whether the latest answer is known to be that of a read.
func (t *Tracker) Reads() bool { return t.need == readgate.Read }

// NextCommand returns the kind of command that the next bytes of an idle session begin, or 0.
func (t *Tracker) NextCommand(p []byte) byte {
	if len(p) <= wire.HeaderBytes || !t.Idle() {
		return 0
	}
	return p[wire.HeaderBytes]
}

// Query frames a short one as this session's client would.
func (t *Tracker) Query(text string) []byte {
	if t.chosen&wire.QueryAttributes != 0 {
		text = noAttributes + text
	}
	return append(append(binary.LittleEndian.AppendUint32(nil, uint32(1+len(text))), wire.ComQuery), text...)
}

func (t *Tracker) message(head []byte, long bool) {
	switch {
	case t.stage == nothing || len(head) == 0:
		t.lose()
	case t.stage == lost:
		t.guess(head)
	case head[0] == wire.Err:
		// It has no status, and the statement may have opened a transaction.
		t.stage, t.failed = nothing, true
	case t.stage == upload:
		t.lose()
	case t.stage == statistics:
		t.stage = nothing
	case t.stage == login && head[0] != wire.OK:
	case t.stage == result, t.stage == login:
		t.beginResult(head)
	case t.stage == prepared:
		t.notePrepared(head)
	case t.stage == definitions:
		if t.left--; t.left == 0 {
			t.stage = nothing
		}
	case head[0] == wire.EOF && !long:
		if status := t.status(head); t.stage == columns && status&cursorOpen == 0 {
			t.stage = rows
		} else {
			t.endResult(status)
		}
	}
}

// guess takes a message for the end of a result if it looks like one. A row that only looks so is soon followed by the real end.
func (t *Tracker) guess(head []byte) {
	if t.spoke = true; head[0] == wire.OK || head[0] == wire.EOF {
		status := t.status(head)
		t.spoke, t.inTransaction = status&moreResults == 0, status&inTransaction != 0
	}
}

func (t *Tracker) beginResult(head []byte) {
	switch head[0] {
	case wire.OK, wire.EOF:
		status := t.status(head)
		switch {
		case status&inTransaction == 0:
		case t.class == begins && !t.inTransaction && !t.failed:
			t.need = readgate.Provisional
		case t.class == writes:
			t.need = readgate.Read // Its count of rows tells of the database's state.
		}
		t.endResult(status)
	case wire.LocalFile:
		t.stage = upload
	default:
		if t.stage = rows; t.chosen&wire.DeprecateEOF == 0 {
			t.stage = columns
		}
	}
}

func (t *Tracker) endResult(status byte) {
	if t.stage, t.inTransaction, t.failed = nothing, status&inTransaction != 0, false; status&moreResults != 0 {
		t.continued = true
		t.expect(result, other)
	}
}

// status returns the low byte of that in a message that ends a result.
func (t *Tracker) status(head []byte) byte {
	var fields [20]byte
	copy(fields[:], head[1:])
	if head[0] == wire.EOF && t.chosen&wire.DeprecateEOF == 0 {
		return fields[2]
	}
	at := wire.NumberBytes(fields[0])
	return fields[at+wire.NumberBytes(fields[at])]
}

func (t *Tracker) notePrepared(head []byte) {
	const namesFollowAt = 11
	fields := [...]byte{namesFollowAt: 1}
	copy(fields[:], head[1:])
	if len(t.classes) < maxPrepared {
		t.classes[binary.LittleEndian.Uint32(fields[:])] = t.class
	}
	t.stage, t.left = nothing, 0
	for _, count := range []uint16{binary.LittleEndian.Uint16(fields[4:]), binary.LittleEndian.Uint16(fields[6:])} {
		if count == 0 {
			continue
		}
		if t.chosen&wire.OptionalMetadata == 0 || fields[namesFollowAt] != 0 {
			t.left += int(count)
		}
		if t.chosen&wire.DeprecateEOF == 0 {
			t.left++
		}
	}
	if t.left > 0 {
		t.stage = definitions
	}
}
