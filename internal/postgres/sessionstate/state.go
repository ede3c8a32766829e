package sessionstate

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"

	"github.com/jackc/pgx/v5/pgproto3"
)

// The server keeps the whole request in which a PREPARE came. It is sent again as one statement, so if it has
// a second command the server refuses it, and runs neither.
var beginsWithPrepare = regexp.MustCompile(`(?i)^` + blank + `*prepare\b`)

// State is all that a session has. It does not change.
type State struct {
	// Asynchronous says that the session may have commits that did not wait for a standby.
	Asynchronous bool

	settings   []setting
	statements []statement
	// shapes is a digest of the columns that the statements return. A client may remember those, and would misread any others.
	shapes  []byte
	unnamed []byte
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

// Restore gives a backend the state. If it fails, the backend must not be used.
func (s *State) Restore(server Server) error {
	server.Send(s.requests())
	shapes := sha256.New()
	for readies := 0; readies < 2; {
		switch kind, body, err := server.Receive(); {
		case err != nil:
			return err
		case kind == 'Z':
			readies++
		case readies > 0:
			// The client's own Parse of the unnamed statement may have failed too, and left none.
		case kind == 'E':
			return Refusal{decodeError(body)}
		case kind == 'T':
			shapes.Write(body)
		}
	}
	if len(s.statements) > 0 && !bytes.Equal(shapes.Sum(nil), s.shapes) {
		return Refusal{errors.New("a prepared statement would now return other columns")}
	}
	return nil
}

// Refusal is the error of a server that works, and can't take a state.
type Refusal struct{ cause error }

func (r Refusal) Error() string { return fmt.Sprintf("its state could not be restored (%v)", r.cause) }

func (s *State) requests() (out []byte) {
	for _, set := range s.settings {
		out = appendQuery(out, "select pg_catalog.set_config($1, $2, false)", set.name, set.value)
	}
	for _, st := range s.statements {
		if st.inSQL {
			out = appendQuery(out, st.text)
		} else {
			out = encode(out, &pgproto3.Parse{Name: st.name, Query: st.text, ParameterOIDs: st.types})
		}
	}
	out = encode(s.appendDescribe(out), &pgproto3.Sync{})
	if unnamed := new(pgproto3.Parse); len(s.unnamed) > 0 && unnamed.Decode(s.unnamed) == nil {
		out = encode(out, unnamed)
	}
	return encode(out, &pgproto3.Sync{})
}

func (s *State) appendDescribe(out []byte) []byte {
	for _, st := range s.statements {
		out = encode(out, &pgproto3.Describe{ObjectType: 'S', Name: st.name})
	}
	return out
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
