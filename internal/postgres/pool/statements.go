package pool

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/pgwire"
)

// Prepared statements keep their names. A reset closes each one that the new session does not have in the same form, so a backend's
// are always among its session's. One that the backend lacks is prepared again just before the message that needs it.

// manner is how a backend is given statements.
type manner uint8

const (
	// placeholders have only the name, and so can't fail because a table has gone.
	placeholders manner = 1 << iota
	// apart ends with a Sync, since a Query follows, which the server would skip after an error.
	apart
	// atRisk is for a Query that can't be kept apart. An error ends the session.
	atRisk
	inFull manner = 0
)

var errMixed = fmt.Errorf("%w: a Query has come before the last request's Sync, and names a statement that can no longer be prepared", pgwire.ErrForbidden)

// lacking returns those of the session's statements that the backend does not have, among some names.
func (s *Session) lacking(names []string, how manner) (missing []*statement) {
	for _, name := range names {
		identity, has := s.loan.statements[name]
		if st := s.state.statements[name]; st != nil && (!has || how&placeholders == 0 && identity == [sha256.Size]byte{}) {
			missing = append(missing, st)
		}
	}
	return missing
}

// provide reports whether the client's next message can go to the backend. If not, it has begun what that must wait for.
func (s *Session) provide(names []string, how manner) (ready bool) {
	l := s.loan
	missing := s.lacking(names, how)
	if len(missing) == 0 || l.loaded && how&apart != 0 || l.pipeline.Heedless() {
		return true
	}
	// An earlier message may yet close the statement, or fail.
	if (l.asked || how&apart != 0) && !l.pipeline.CaughtUp() {
		l.flush()
		return false
	}
	other, parse := ownOther, ownParse
	if how&apart != 0 {
		other = ownQuiet
	}
	for _, st := range missing {
		if _, has := l.statements[st.name]; has {
			l.send(other, nil, 'C', "S", st.name, "\x00")
			delete(l.statements, st.name)
		}
		if how&placeholders != 0 {
			l.send(parse, &statement{name: st.name}, 'P', st.name, "\x00\x00\x00\x00")
		} else if l.send(parse, st, 'P', st.name, "\x00", st.text, "\x00", st.types); how&apart == 0 {
			l.send(ownVerify, st, 'D', "S", st.name, "\x00")
		}
		if how&apart != 0 {
			l.send(ownSync, nil, 'S')
		}
	}
	l.flush()
	l.loading, l.manner = true, how
	return false
}

// provideNamedIn notes that a statement is to run, and is provide for the prepared statements that its text may name or list.
func (s *Session) provideNamedIn(st *statement, isQuery bool) (ready bool) {
	l := s.loan
	l.run(st)
	e := st.effectUnder(l.code)
	if !e.has(namesStatements | listsStatements) {
		return true
	}
	how, words := placeholders, map[string]bool{}
	scan(st.text, false, func(word string) { words[word] = true })
	var names []string
	for name, named := range s.state.statements {
		if name != "" && (e.has(listsStatements) || words[(&lexer{rest: `"` + name + `"`}).next().text]) {
			if names = append(names, name); words["execute"] {
				if l.run(named); len(named.effectUnder(l.code).bound) > 0 || named.effectUnder(l.code).has(namesStatements) {
					l.effect.traits |= pins // its parameters come in no Bind, or it runs yet another
				}
			}
		}
	}
	if slices.Sort(names); e.has(listsStatements) || words["execute"] {
		how = inFull
	}
	if isQuery {
		// A Sync of the port's own would end the client's request, if that has more than a Close. The Query is then lost if the statement fails.
		if (!l.mixed || l.aborted) && (!l.pipeline.InBatch() || !l.asked || l.pipeline.HasOnlyClosed()) {
			how |= apart
		} else {
			how |= atRisk
		}
	}
	return s.provide(names, how)
}

// shapeOf returns a digest of a RowDescription's names and types, or of a NoData.
func shapeOf(kind byte, body []byte) string {
	var described pgproto3.RowDescription
	if kind == 'T' && described.Decode(body) != nil {
		return ""
	}
	var text []byte
	for _, field := range described.Fields {
		text = fmt.Appendf(text, "%q %d %d,", field.Name, field.DataTypeOID, field.TypeModifier)
	}
	digest := sha256.Sum256(text)
	return string(digest[:8])
}

// reading stands for the unusual settings that decide how a statement's text is split into values. A server does that only once.
func (s *Session) reading(st *statement) (unusual string) {
	value := func(name string) string { v, _ := valueOf(s.state.reported, name); return v }
	if encoding := value("client_encoding"); encoding != value("server_encoding") && st.text != "" && inAnyRequest(st.text) {
		unusual = encoding
	}
	if value("standard_conforming_strings") == "off" && strings.Contains(st.text, `\`) {
		unusual += `\`
	}
	return unusual
}

// described takes part of the answer to one of the port's own Describe messages.
func (s *Session) described(step step, kind byte, body []byte) {
	l, st := s.loan, step.statement
	switch {
	case kind == 't' && step.purpose == ownDescribe:
		st.types = string(body)
	case kind == 't':
	case step.purpose == ownDescribe:
		st.shape, st.digest = shapeOf(kind, body)+s.reading(st), [sha256.Size]byte{}
		s.keep(st)
	case st.shape != "" && st.shape != shapeOf(kind, body)+s.reading(st):
		// The client's own backend would have refused to run it. A message that is sure to fail puts this one in the same state.
		delete(l.statements, st.name)
		l.send(ownOther, nil, 'C', "S", st.name, "\x00")
		l.send(ownMismatch, nil, 'P', "cellmend\x00", "a prepared statement would now return other columns", "\x00\x00\x00")
		l.flush()
	}
}

// appendMismatch appends the server's error for a prepared statement whose columns have changed. Drivers know it, and prepare again.
func appendMismatch(out []byte) []byte {
	out, _ = (&pgproto3.ErrorResponse{ // it is short
		Severity: "ERROR", SeverityUnlocalized: "ERROR", Code: "0A000",
		Message: "cached plan must not change result type", File: "plancache.c", Routine: "RevalidateCachedQuery",
	}).Encode(out)
	return out
}

// keep notes that the session and its backend have a named statement.
func (s *Session) keep(st *statement) {
	if s.state.size+st.size() > maxStatements {
		s.forget(st.name) // the backend has it for good, so the port need not
		s.loan.effect.traits |= pins
		return
	}
	s.state.put(st)
	s.loan.statements[st.name] = st.identity()
}

// charge counts the session's prepared statements towards maxPrepared, and reports whether they fit. If not, it must keep its backend,
// so that max_connections bounds them.
func (s *Session) charge() (fits bool) {
	size, sum := s.state.size, &s.kind.pool.all.prepared
	if size <= pgwire.MaxState {
		size = 0
	}
	more := size - s.charged
	if s.charged = size; more == 0 || sum.Add(int64(more)) <= maxPrepared || more < 0 {
		return true
	}
	sum.Add(int64(-size))
	s.charged = 0
	return false
}

// forget notes that neither the session nor its backend has a statement any longer.
func (s *Session) forget(name string) {
	s.state.drop(name)
	delete(s.loan.statements, name)
}

// completed takes the tag of one of the client's commands.
func (s *Session) completed(step step, tag []byte) {
	l := s.loan
	l.effect.traits |= tagTraits(string(tag))
	if l.effect.has(spoils) {
		l.followOwnCode(strings.TrimSuffix(string(tag), "\x00"))
	}
	if bytes.Equal(tag, []byte("DEALLOCATE\x00")) && step.statement != nil {
		if names := deallocated(step.statement.text); l.dropped < len(names) {
			s.forget(names[l.dropped])
		}
		l.dropped++
	}
	if bytes.Equal(tag, []byte("DEALLOCATE ALL\x00")) || bytes.Equal(tag, []byte("DISCARD ALL\x00")) {
		for name := range s.state.statements {
			if name != "" {
				s.forget(name)
			}
		}
	}
}

// deallocated lists the names in a text's DEALLOCATE commands, in order.
func deallocated(text string) (names []string) {
	l := lexer{rest: text}
	for last, t := (token{sign, ";"}), l.next(); t.kind != end; last, t = t, l.next() {
		if !last.is(";") || !t.is("deallocate") {
			continue
		}
		if ahead := l; ahead.next().is("prepare") && ahead.next().kind == word {
			l.next()
		}
		if l.skipBlanks(); strings.HasPrefix(l.rest, `"`) {
			names = append(names, cutName(strings.ReplaceAll(l.quoted(false), `""`, `"`)))
		} else if name := l.next(); !name.is("all") {
			names = append(names, name.text)
		}
	}
	return names
}

// candidates returns the statements that a name may have once the server has caught up, the likeliest last. A Parse may yet fail.
func (s *Session) candidates(name string) (found []*statement) {
	l := s.loan
	if st := s.state.statements[name]; st != nil && (name != "" || !l.parsedUnnamed) {
		found = append(found, st)
	}
	if name == "" && l.parsedUnnamed {
		return append(found, l.unnamed)
	}
	for _, step := range l.steps {
		if step.purpose == clientParse && step.statement.name == name && !l.pipeline.CaughtUp() && step.number >= l.pipeline.Running() {
			found = append(found, step.statement)
		}
	}
	return found
}

func (l *loan) notePortal(name string, candidates []*statement) {
	if delete(l.portals, name); len(candidates) == 0 {
		return
	}
	if st := candidates[len(candidates)-1]; st.effectUnder(l.code).has(namesStatements) {
		if l.portals == nil {
			l.portals = map[string]*statement{}
		}
		l.portals[name] = st
	}
}
