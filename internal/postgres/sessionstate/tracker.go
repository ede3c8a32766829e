package sessionstate

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"regexp"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"
)

// A message of up to maxWhole bytes is looked at whole. A longer one is looked at in parts, which share overlap bytes.
const maxWhole, overlap = 64 << 10, 1 << 10

// hasSensitiveLiteral matches SQL with a string that may be a time or have an escape. Settings decide how such a one is read.
var hasSensitiveLiteral = regexp.MustCompile(`(?i)^[^']*(?:'[^']*'[^']*)*'[^']*(?:[\d\\]|today|tomorrow|yesterday)|\$\pL*\$`)

// staysSynchronous matches the uses of that setting which only read it, or after which a commit still waits for a standby.
var staysSynchronous = regexp.MustCompile(`(?:show +|reset +|current_setting *\( *')synchronous_commit` +
	`|synchronous_commit(?:\s*=|\s+to|'\s*,)\s*'?(?:on|true|remote_write|remote_apply|default)\b`)

// voidType is how a Parse declares a parameter that the server drops from a call, so that the next takes its place.
var voidType = binary.BigEndian.AppendUint32(nil, 2278)

// Tracker follows one client's requests. The zero value is a new session's.
type Tracker struct {
	names names
	calls calls
	draws draws
	// naming has the prepared statements that take a setting's name as a parameter.
	naming map[string][]parameter
	// marks are those of its backend's login, or zero if they are not known.
	marks Marks
	// asynchronous says that it may have turned synchronous_commit off at some time.
	asynchronous bool
	// literals says that it has prepared a statement with a sensitive literal, and readsOtherwise that a setting has changed since.
	literals, readsOtherwise bool
	// unnamed is the body of the Parse that made the unnamed statement, if there is one.
	unnamed []byte
	// unnamedLost says that it was too long to keep, and has yet to be used.
	unnamedLost bool
	// texts counts the Parse and Query messages that have begun, and unnamedAt is the number of the last that was to change that statement.
	texts, unnamedAt int

	// part is what has come of the present message, and long says that its start has been let go of.
	part []byte
	long bool
	// statement is the name in the present Parse, and lower is space for its text.
	statement string
	lower     []byte
}

// Reported is told of each setting that the server says has changed.
func (t *Tracker) Reported(name string) {
	switch name {
	case "TimeZone", "DateStyle", "IntervalStyle", "standard_conforming_strings":
		t.readsOtherwise = t.literals
	}
}

// Take follows the next part of a message's body.
func (t *Tracker) Take(kind byte, body []byte, last bool) {
	if kind != 'Q' && kind != 'P' && kind != 'B' && kind != 'F' {
		return
	}
	if len(t.part) > 0 || !last {
		if t.part = append(t.part, body...); !last && len(t.part) <= maxWhole {
			return
		}
		body = t.part
	}
	if !t.long && (kind == 'Q' || kind == 'P') {
		t.texts++
	}
	switch kind {
	case 'F':
		if !t.long {
			t.takeFunctionCall(body)
		}
	case 'Q':
		if t.unnamed, t.unnamedLost, t.unnamedAt = t.unnamed[:0], false, t.texts; t.scan(body) != nil {
			t.names.unknowable = errComputedName
		}
	case 'P':
		t.takeParse(body, last)
	case 'B':
		t.takeBind(body, last)
	}
	if t.part, t.long = nil, !last; !last {
		t.part = bytes.Clone(body[len(body)-overlap:])
	}
}

// UnnamedAt says which of the session's Parse and Query messages, counted from 1, was the last to make or drop the unnamed statement.
// A Survey must be told its Fate.
func (t *Tracker) UnnamedAt() int { return t.unnamedAt }

// Arrive is told the marks of the backend to which the session has moved.
func (t *Tracker) Arrive(marks Marks) { t.marks = marks }

// takeFunctionCall takes the start of a message that calls a function by its number.
func (t *Tracker) takeFunctionCall(body []byte) {
	const setSeed, setConfig, firstOfUsers = 1599, 2078, 16384
	if len(body) < 4 {
		return
	}
	switch function := binary.BigEndian.Uint32(body); {
	case function == setSeed:
		t.names.unknowable = errSeeded
	case function == setConfig:
		t.names.unknowable = errComputedName
	case function >= firstOfUsers:
		t.calls = calls{many: true}
	}
}

func (t *Tracker) scan(text []byte) []parameter {
	lower := appendLower(t.lower[:0], text)
	if len(lower) <= 4*overlap {
		t.lower = lower
	}
	t.calls.take(lower)
	t.draws.scan(lower)
	t.scanCommits(lower)
	t.names.unknowable = cmp.Or(t.names.unknowable, unlistedInRequest(lower))
	return t.scanSettings(lower)
}

// scanCommits takes SQL that the session may have run, in lower case.
func (t *Tracker) scanCommits(lower []byte) {
	if name := []byte("synchronous_commit"); !t.asynchronous && bytes.Contains(lower, name) {
		t.asynchronous = bytes.Contains(staysSynchronous.ReplaceAll(lower, nil), name)
	}
}

// scanSettings takes a request, or the source of a function, in lower case.
func (t *Tracker) scanSettings(lower []byte) []parameter {
	t.literals = t.literals || bytes.Contains(lower, []byte("prepare")) && hasSensitiveLiteral.Match(lower)
	return t.names.scan(lower)
}

func (t *Tracker) takeParse(body []byte, last bool) {
	if !t.long {
		name, _, _ := bytes.Cut(body, []byte{0})
		if t.statement = string(name); t.statement == "" {
			delete(t.naming, "")
			if t.unnamed, t.unnamedLost, t.unnamedAt = t.unnamed[:0], !last, t.texts; last {
				t.unnamed = append(t.unnamed, body...)
			}
		}
	}
	t.literals = t.literals || t.statement != "" && (!last || hasSensitiveLiteral.Match(body))
	switch naming := t.scan(body); {
	case naming == nil:
	case len(t.naming) >= maxNames || len(naming)+len(t.naming[t.statement]) > maxNames:
		t.names.unknowable = errManyNames
	case t.naming == nil:
		t.naming = map[string][]parameter{t.statement: naming}
	case !slices.Equal(naming, t.naming[t.statement]):
		t.naming[t.statement] = append(t.naming[t.statement], naming...)
	}
	if t.naming[t.statement] != nil && bytes.Contains(body, voidType) {
		t.names.unknowable = errComputedName
	}
}

func (t *Tracker) takeBind(body []byte, last bool) {
	if t.long {
		return
	}
	_, rest, _ := bytes.Cut(body, []byte{0})
	statement, _, _ := bytes.Cut(rest, []byte{0})
	if t.unnamedLost = t.unnamedLost && len(statement) > 0; t.naming[string(statement)] == nil {
		return
	}
	var bind pgproto3.Bind
	if !last || bind.Decode(body) != nil {
		t.names.unknowable = errComputedName
	}
	for _, naming := range t.naming[string(statement)] {
		switch at := naming.number - 1; {
		case at < 0 || at >= len(bind.Parameters):
		case len(bind.Parameters[at]) > overlap:
			t.names.unknowable = errComputedName
		default:
			name := appendLower(nil, bind.Parameters[at])
			t.names.add(name, naming.scope)
			t.asynchronous = t.asynchronous || string(name) == "synchronous_commit"
		}
	}
}
