package sessionstate

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
)

// The server keeps the whole request in which a PREPARE came. It is sent again as one statement, so if it has
// a second command the server refuses it, and runs neither.
var beginsWithPrepare = regexp.MustCompile(`(?i)^` + blank + `*prepare\b`)

// State is all that a session has. It does not change.
type State struct {
	settings []setting
	// defined has the custom settings that exist with no value of the session's own, and asked all that may exist.
	defined []string
	asked   string
	// roles has the numbers of its two roles, since another role may take the name of either.
	roles      string
	marks      Marks
	statements []statement
	// shapes is a digest of the columns that the statements return. A client may remember those, and would misread any others.
	shapes  []byte
	unnamed []byte
}

// Marks show whether something has changed since a backend's login, where a survey could not tell what it was before.
type Marks struct {
	// code stands for the database's functions, views, policies and triggers. What has been replaced may have set anything.
	code string
	// defaults stands for the role that logged in, the database, and the settings that those give.
	defaults string
}

type setting struct{ name, value string }

type statement struct {
	name, text string
	types      []uint32
	// inSQL says that the text is a PREPARE command.
	inSQL bool
}

// Server is a new backend that has just logged in.
type Server interface {
	Send(requests []byte)
	Receive() (kind byte, body []byte, err error)
}

// Restore gives a backend the state, and then reads that back, since a login may run code of the database's too.
// It returns the backend's marks. If it fails, the backend must not be used.
func (s *State) Restore(server Server) (Marks, error) {
	check := &Survey{tracker: new(Tracker), shapes: sha256.New()}
	requests := encode(s.appendDescribe(appendSessionQuery(s.requests(), s.asked)), &pgproto3.Sync{})
	if unnamed := new(pgproto3.Parse); len(s.unnamed) > 0 && unnamed.Decode(s.unnamed) == nil {
		requests = encode(requests, unnamed)
	}
	server.Send(encode(requests, &pgproto3.Sync{}))
	for readies := 0; readies < 2; {
		switch kind, body, err := server.Receive(); {
		case err != nil:
			return Marks{}, err
		case kind == 'Z':
			readies++
		case readies > 0:
			// The unnamed statement is mostly done with. If it can no longer be prepared, it could no longer have been run either.
		case kind == 'E':
			return Marks{}, Refusal{decodeError(body)}
		default:
			check.Take(kind, body)
		}
	}
	check.state.shapes = check.shapes.Sum(nil)
	if err := cmp.Or(check.stays, s.differenceFrom(&check.state)); err != nil {
		return Marks{}, Refusal{err}
	}
	return check.state.marks, nil
}

func (s *State) differenceFrom(found *State) error {
	same := func(a, b statement) bool {
		return a.name == b.name && a.text == b.text && slices.Equal(a.types, b.types)
	}
	switch {
	case found.roles != s.roles:
		return errors.New("another role has taken the name of its own")
	case !sameDefaults(found.marks.defaults, s.marks.defaults):
		return errOtherDefaults
	case !maps.Equal(found.values(), s.values()):
		return errors.New("it would now have other settings")
	case !slices.EqualFunc(found.statements, s.statements, same):
		return errors.New("it would now have other prepared statements")
	case !bytes.Equal(found.shapes, s.shapes):
		return errors.New("a prepared statement would now return other columns")
	}
	return nil
}

// sameDefaults compares two marks, each of which has the defaults' text, the major version and the rows' versions, with slashes between.
// A major upgrade writes every row anew, so across one only the text can be compared.
func sameDefaults(a, b string) bool {
	x, y := strings.Split(a, "/"), strings.Split(b, "/")
	return a == b || len(x) == 3 && len(y) == 3 && x[0] == y[0] && x[1] != y[1]
}

// values has no order, since a library's setting comes among the custom ones in a backend that has not loaded it.
func (s *State) values() map[string]string {
	values := map[string]string{}
	for _, set := range s.settings {
		values[string(appendLower(nil, []byte(set.name)))] = set.value
	}
	return values
}

// Refusal is the error of a server that works, and can't take a state.
type Refusal struct{ cause error }

func (r Refusal) Error() string { return fmt.Sprintf("its state could not be restored (%v)", r.cause) }

func (s *State) requests() []byte {
	out := opening()
	for _, set := range s.settings {
		out = appendQuery(out, "select pg_catalog.set_config($1, $2, false)", set.name, set.value)
	}
	for _, name := range s.defined {
		out = appendQuery(out, "select pg_catalog.set_config($1, null, true)", name)
	}
	for _, st := range s.statements {
		if st.inSQL {
			out = appendQuery(out, st.text)
		} else {
			out = encode(out, &pgproto3.Parse{Name: st.name, Query: st.text, ParameterOIDs: st.types})
		}
	}
	return appendQuery(out, "discard sequences") // A login trigger may have drawn from one.
}

func (s *State) appendDescribe(out []byte) []byte {
	for _, st := range s.statements {
		out = encode(out, &pgproto3.Describe{ObjectType: 'S', Name: st.name})
	}
	return out
}

// opening returns the first requests of a transaction.
func opening() []byte { return appendQuery(nil, ownIsolation) }

// IsOwn reports whether some requests begin as those of a survey or a Restore do.
func IsOwn(requests []byte) bool { return bytes.HasPrefix(requests, []byte(ownStart)) }

// ownStart is the Close of ownStatement.
const ownStart = "C\x00\x00\x00" + string(rune(4+1+len(ownStatement)+1)) + "S" + ownStatement + "\x00"

// appendSessionQuery reads the session's own value of jit before it turns that off.
func appendSessionQuery(out []byte, names string) []byte {
	return appendQuery(appendQuery(appendQuery(out, jitQuery), uncompiled), sessionQuery, names, strconv.Itoa(maxState))
}

// appendQuery runs one statement. It first closes the last, which an error may have left.
func appendQuery(out []byte, query string, parameters ...string) []byte {
	closing, bind := &pgproto3.Close{ObjectType: 'S', Name: ownStatement}, &pgproto3.Bind{PreparedStatement: ownStatement}
	for _, parameter := range parameters {
		bind.Parameters = append(bind.Parameters, append([]byte{}, parameter...))
	}
	return encode(out, closing, &pgproto3.Parse{Name: ownStatement, Query: query}, bind, &pgproto3.Execute{}, closing)
}

func encode(out []byte, messages ...pgproto3.FrontendMessage) []byte {
	for _, message := range messages {
		out, _ = message.Encode(out) // none is near the protocol's limits
	}
	return out
}

func decodeError(body []byte) error {
	var said pgproto3.ErrorResponse
	if err := said.Decode(body); err != nil {
		return err
	}
	return errors.New(said.Message)
}
