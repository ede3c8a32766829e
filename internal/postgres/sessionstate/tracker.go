package sessionstate

import (
	"bytes"
	"regexp"

	"github.com/jackc/pgx/v5/pgproto3"
)

// A message of up to maxWhole bytes is looked at whole. A longer one is looked at in parts, which share overlap bytes.
const maxWhole, overlap = 64 << 10, 1 << 10

// hasSensitiveLiteral matches SQL with a string that may be a time or have an escape. Settings decide how such a one is read.
var hasSensitiveLiteral = regexp.MustCompile(`(?i)^[^']*(?:'[^']*'[^']*)*'[^']*(?:[\d\\]|today|tomorrow|yesterday)|\$\pL*\$`)

// Tracker follows one client's requests. The zero value is a new session's.
type Tracker struct {
	names names
	calls calls
	draws draws
	// naming has the prepared statements that take a setting's name as a parameter.
	naming map[string]bool
	// asynchronous says that it has spoken of synchronous_commit.
	asynchronous bool
	// literals says that it has prepared a statement with a sensitive literal, and readsOtherwise that a setting has changed since.
	literals, readsOtherwise bool
	// unnamed is the body of the Parse that made the unnamed statement, if there is one.
	unnamed []byte
	// unnamedLost says that it was too long to keep, and has yet to be used.
	unnamedLost bool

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
	if kind != 'Q' && kind != 'P' && kind != 'B' {
		return
	}
	if len(t.part) > 0 || !last {
		if t.part = append(t.part, body...); !last && len(t.part) <= maxWhole {
			return
		}
		body = t.part
	}
	switch kind {
	case 'Q':
		if t.unnamed, t.unnamedLost = t.unnamed[:0], false; t.scan(body) {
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

func (t *Tracker) scan(text []byte) (byParameter bool) {
	lower := appendLower(t.lower[:0], text)
	if len(lower) <= 4*overlap {
		t.lower = lower
	}
	t.calls.take(lower)
	t.draws.scan(lower)
	return t.scanSettings(lower)
}

// scanSettings takes a request, or the source of a function, in lower case.
func (t *Tracker) scanSettings(lower []byte) (byParameter bool) {
	t.asynchronous = t.asynchronous || bytes.Contains(lower, []byte("synchronous_commit"))
	t.literals = t.literals || bytes.Contains(lower, []byte("prepare")) && hasSensitiveLiteral.Match(lower)
	return t.names.scan(lower)
}

func (t *Tracker) takeParse(body []byte, last bool) {
	if !t.long {
		name, _, _ := bytes.Cut(body, []byte{0})
		if t.statement = string(name); t.statement == "" {
			delete(t.naming, "")
			if t.unnamed, t.unnamedLost = t.unnamed[:0], !last; last {
				t.unnamed = append(t.unnamed, body...)
			}
		}
	}
	t.literals = t.literals || t.statement != "" && (!last || hasSensitiveLiteral.Match(body))
	switch {
	case !t.scan(body):
	case len(t.naming) >= maxNames:
		t.names.unknowable = errManyNames
	case t.naming == nil:
		t.naming = map[string]bool{t.statement: true}
	default:
		t.naming[t.statement] = true
	}
}

func (t *Tracker) takeBind(body []byte, last bool) {
	if t.long {
		return
	}
	_, rest, _ := bytes.Cut(body, []byte{0})
	statement, _, _ := bytes.Cut(rest, []byte{0})
	if t.unnamedLost = t.unnamedLost && len(statement) > 0; !t.naming[string(statement)] {
		return
	}
	var bind pgproto3.Bind
	if !last || bind.Decode(body) != nil {
		t.names.unknowable = errComputedName
	}
	for _, parameter := range bind.Parameters {
		if len(parameter) <= overlap {
			t.names.add(appendLower(nil, parameter))
		}
	}
}
