package sessionstate

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
)

// maxState bounds the text of a session's settings and statements.
const maxState = 2 << 20

// ownStatement has a name, so that the client's unnamed statement stays as it is.
const ownStatement = "cellmend gateway"

var (
	errLarge          = errors.New("its settings and prepared statements are too large")
	errReadsOtherwise = errors.New("its time zone or a like setting has changed since it prepared a statement with a literal")
	errOfItsMoment    = errors.New("it has prepared a statement with a literal such as 'now', which would stand for another time")
	errLongUnnamed    = errors.New("it is about to use a long unnamed statement")
	errUnnamedSkipped = errors.New("an error in its last pipeline has left it unknown what its unnamed statement is")
	errManyCommands   = errors.New("it has a statement that was prepared together with other commands")
	errAsynchronous   = errors.New("it may have commits that did not wait for a write quorum, and that the next primary lacks")
	errUnmarked       = errors.New("its database could not be read at its login")
	errOtherCode      = errors.New("a function, view, policy or trigger of its database has changed since it logged in, and may have set anything")
	errOtherDefaults  = errors.New("the default settings of its role or database have changed since it logged in")
)

// Fate is what a server did with a message.
type Fate int

// A Parse that fails leaves no unnamed statement. A message that is skipped, after an earlier one's error, leaves the one from before.
const (
	Ran Fate = iota
	Failed
	Skipped
)

// Survey is one reading of a session's state. The server must be sent nothing else while it lasts.
type Survey struct {
	tracker *Tracker
	state   State
	// next returns the questions that follow the present ones, if any.
	next func() []byte
	// size counts toward maxState.
	size int
	// begun says that the server has begun to answer.
	begun bool
	// shapes is set once the statements are being described.
	shapes hash.Hash
	stays  error
	// codeChanges is from the port's CodeLog, and codeGone says that what one of those made is no longer there.
	codeChanges string
	codeGone    bool
	// expressions is the database's, as far as that has been read. stage says how far that is.
	expressions Expressions
	stage       stage
	// horizon is from horizonQuery.
	horizon string
}

// Mark begins a survey that reads only a session's Marks, before its first request. It has no Result.
// It returns what to send the server.
func (t *Tracker) Mark() (*Survey, []byte) {
	s := &Survey{tracker: t}
	s.next = func() []byte {
		t.marks = s.state.marks
		return nil
	}
	return s, encode(appendQuery(appendQuery(appendQuery(opening(), uncompiled), horizonQuery), marksQuery), &pgproto3.Sync{})
}

// Survey begins one, in a session that is between transactions. It takes the fate of the message that UnnamedAt gives,
// and returns what to send the server. The database's code is read first, since that may name settings.
func (t *Tracker) Survey(unnamed Fate) (*Survey, []byte) {
	s := &Survey{tracker: t, stage: versionAsked}
	switch s.next = s.askExpressions; {
	case unnamed == Skipped:
		s.stays = errUnnamedSkipped
	case unnamed == Failed:
	case t.unnamedLost:
		s.stays = errLongUnnamed
	default:
		s.state.unnamed = bytes.Clone(t.unnamed)
	}
	questions := appendQuery(appendQuery(opening(), uncompiled), codeQuery, t.calls.list(), strconv.Itoa(maxState))
	return s, encode(appendQuery(questions, signature+versionQuery), &pgproto3.Sync{})
}

// TakeCodeChanges is given what CodeLog.Since lists for the session's login, before the server's first answer.
func (s *Survey) TakeCodeChanges(list []byte) { s.codeChanges = string(list) }

func (s *Survey) askSession() []byte {
	s.next, s.stage = s.askShapes, expressionsKnown
	questions := appendSessionQuery(opening(), s.tracker.names.list())
	// This comes after the marks, so that a function which is dropped between the two shows in either.
	if s.codeChanges != "" {
		questions = appendQuery(questions, goneQuery, s.codeChanges)
	}
	return encode(questions, &pgproto3.Sync{})
}

func (s *Survey) askShapes() []byte {
	s.state.asked, s.shapes, s.next = s.tracker.names.list(), sha256.New(), func() []byte { return nil }
	if s.stays = s.doubt(); s.stays != nil || len(s.state.statements) == 0 {
		return nil
	}
	return encode(s.state.appendDescribe(appendQuery(opening(), patience)), &pgproto3.Sync{})
}

// doubt returns why the session may have more than has been read, or nil.
func (s *Survey) doubt() error {
	switch t, now := s.tracker, s.state.marks; {
	case t.names.unknowable != nil:
		return t.names.unknowable
	case t.HidesMissedDraws():
		return ErrDrawsLost
	case t.asynchronous:
		return errAsynchronous
	case t.marks == Marks{}:
		return errUnmarked
	case t.marks.defaults != now.defaults:
		return errOtherDefaults
	case t.marks != now || s.codeGone:
		return errOtherCode
	}
	return nil
}

// Expects reports whether a message of some kind can be the next of the answer. The first question is a Close.
func (s *Survey) Expects(kind byte) bool {
	among := func(kinds string) bool { return strings.IndexByte(kinds, kind) >= 0 }
	return among("3EN") || s.begun && among("12DCZ") || s.shapes != nil && among("tTn")
}

// Take is given each message that it expects. It returns what to send next, if anything, and whether the survey has ended.
func (s *Survey) Take(kind byte, body []byte) (questions []byte, done bool) {
	s.begun = s.begun || kind != 'N'
	var row pgproto3.DataRow
	switch kind {
	case 'D':
		if row.Decode(body) == nil && len(row.Values) == 4 && s.stays == nil {
			s.stays = s.takeRow(string(row.Values[0]), string(row.Values[1]), string(row.Values[2]), string(row.Values[3]))
		}
	case 'T':
		s.shapes.Write(body)
	case 'E':
		s.stays = fmt.Errorf("its state could not be read (%w)", decodeError(body))
	case 'Z':
		if s.stays == nil {
			questions = s.next()
		}
		return questions, questions == nil
	}
	return nil, false
}

func (s *Survey) takeRow(kind, name, value, types string) error {
	if s.size += len(name) + len(value); s.size >= maxState {
		return errLarge
	}
	switch kind {
	case "has":
		return errors.New("it has " + name)
	case "fraction":
		if !s.tracker.names.fractions.exact(value) {
			return errors.New("it has set " + name + " to a value that the server may show only rounded")
		}
	case "asynchronous":
		return errAsynchronous
	case "code":
		s.state.marks.code = value
	case "horizon":
		s.horizon = value
	case "version":
		s.expressions.version = value
	case "expression":
		s.expressions.texts = append(s.expressions.texts, value)
		return s.takeCode(kind, appendLower(nil, []byte(value)))
	case "gone":
		s.codeGone = true
	case "defaults":
		s.state.marks.defaults = value
	case "roles":
		s.state.roles = value
	case "setting", "defined", "configured":
		return s.takeSetting(kind, name, value)
	case "prepare", "parse":
		return s.takeStatement(statement{name: name, text: value, types: parseTypes(types), inSQL: kind == "prepare"})
	default:
		return s.takeCode(kind, appendLower(nil, []byte(value)))
	}
	return nil
}

func (s *Survey) takeSetting(kind, name, value string) error {
	switch names := &s.tracker.names; {
	case kind == "setting":
		// A library's setting is listed here, but not in a backend that has yet to load the library.
		names.add(appendLower(nil, []byte(name)), forSession)
		s.state.settings = append(s.state.settings, setting{name, value})
	case kind == "configured" && names.found[name] == forSession:
		return fmt.Errorf("it has the server's value of %s, and may or may not have set that itself", name)
	default:
		s.state.defined = append(s.state.defined, name)
	}
	return nil
}

func (s *Survey) takeStatement(st statement) error {
	switch {
	case s.tracker.readsOtherwise && hasSensitiveLiteral.MatchString(st.text):
		return errReadsOtherwise
	case hasMoment(st.text):
		return errOfItsMoment
	case st.inSQL && !beginsWithPrepare.MatchString(st.text):
		return errManyCommands
	}
	s.state.statements = append(s.state.statements, st)
	return nil
}

// takeCode takes a row of codeQuery.
func (s *Survey) takeCode(kind string, source []byte) error {
	switch t := s.tracker; kind {
	case "asks":
		t.draws.asks = true
	case "catches":
		return ErrDrawsLost
	case "clause":
		t.names.add(source, forTransaction)
	case "reached":
		t.scanCommits(source)
		return unlistedInCode(source)
	case "expression", "function":
		if kind == "expression" {
			t.scanCommits(source)
			t.names.unknowable = cmp.Or(t.names.unknowable, unlistedCall(source))
		}
		if t.scanSettings(source) != nil {
			return errComputedName
		}
	}
	return nil
}

func parseTypes(list string) (types []uint32) {
	for word := range strings.FieldsSeq(list) {
		oid, _ := strconv.ParseUint(word, 10, 32) // the server wrote it
		types = append(types, uint32(oid))
	}
	return types
}

// Result returns the state of a survey that has ended, or why the session can't move.
func (s *Survey) Result() (*State, error) {
	if s.stays != nil {
		return nil, s.stays
	}
	s.state.shapes = s.shapes.Sum(nil)
	return &s.state, nil
}
