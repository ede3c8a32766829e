package pool

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/pgwire"
)

// Prepared statements keep their names. A reset closes them all, so a backend's are always among its session's.
// One that the backend lacks is prepared again just before the message that needs it.

// manner is how a backend is given statements.
type manner uint8

const (
	// placeholders have only the name, and so can't fail because a table has gone.
	placeholders manner = 1 << iota
	// describing is for a Describe, and forQuery for a Query, which fails in the place of a statement that can't be prepared.
	describing
	forQuery
	// apart ends with a Sync, so that the Query begins a transaction of its own.
	apart
	// lost says that the Query has got an error in place of its answer.
	lost
	inFull manner = 0
)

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
	if len(missing) == 0 || l.pipeline.Heedless() {
		return true
	}
	// An earlier message may yet close the statement, or fail.
	if (l.asked || how&forQuery != 0) && !l.pipeline.CaughtUp() {
		l.flush()
		return false
	}
	if l.aborted() && how&(forQuery|placeholders) == 0 && missing[0].needsOnlyPlaceholder(how) {
		return s.provide(names, placeholders)
	}
	for _, st := range missing {
		if _, has := l.statements[st.name]; has {
			l.send(ownClose, st, 'C', "S", st.name, "\x00")
		}
		if how&placeholders != 0 {
			l.send(ownParse, st, 'P', st.name, "\x00\x00", st.allTypes())
		} else {
			s.prepareAgain(st)
		}
	}
	if how&apart != 0 {
		l.send(ownSync, nil, 'S')
	}
	l.load(how)
	return false
}

// load has the client's next message wait for the answers to the port's own.
func (l *loan) load(how manner) {
	l.flush()
	l.manner = how
	l.enter(loading)
}

// needsOnlyPlaceholder reports whether a failed transaction, which can prepare little else, would answer for one as it does for the statement.
// It checks a Bind's parameters before it refuses that, and it describes a statement that returns no rows.
func (st *statement) needsOnlyPlaceholder(how manner) bool {
	first, second := st.firstWords()
	switch {
	case slices.ContainsFunc([]string{"commit", "end", "rollback", "abort"}, first.is) && !second.is("prepared"), first.is("prepare") && second.is("transaction"):
		return false
	case how&describing == 0:
		return true
	case st.shape != "":
		return strings.HasPrefix(st.shape, shapeOf('n', nil))
	}
	return st.allTypes() == st.types && !strings.Contains(strings.ToLower(st.text), "returning") &&
		!slices.ContainsFunc([]string{"select", "values", "table", "with", "show", "fetch", "explain", "call", "execute", "("}, first.is)
}

// fetches reports whether a statement is a FETCH, whose columns are those of whichever cursor has its name.
func (st *statement) fetches() bool {
	first, _ := st.firstWords()
	return first.is("fetch")
}

func (st *statement) firstWords() (first, second token) {
	l := lexer{rest: st.text}
	first = l.next()
	for first.is(";") {
		first = l.next()
	}
	return first, l.next()
}

// allTypes is types with a zero for each parameter that only the text has, as it may be for a statement that was never described.
func (st *statement) allTypes() string {
	l, count := lexer{rest: st.text}, len(st.types)/4
	for more := st.shape == "" && !l.peek().is("create") && !l.peek().is("prepare"); more; {
		number := l.parameter()
		count, more = max(count, min(number, math.MaxUint16)), number > 0 || l.next().kind != end
	}
	given := st.types[min(len(st.types), 2):]
	return string(binary.BigEndian.AppendUint16(nil, uint16(count))) + given + strings.Repeat("\x00", max(0, 4*count-len(given)))
}

// allows reports whether a statement can get a right answer here. If not, it has begun to fail the client's next message.
func (s *Session) allows(st *statement, how manner) bool {
	l := s.loan
	var why string
	switch e := st.effectUnder(l.code); {
	case e.has(showsOthers):
		why = "the pg_stat_xact_ views would include other clients' transactions"
	case e.has(readsResetName) || e.has(readsName) && l.resetsName:
		if name := s.client.Application; name != "" && name != l.firstName {
			why = "application_name can't be read in the request that resets it"
		}
	}
	if st.effect.has(catchesNoDraw) && !l.pinned() && !l.effect.has(draws) && !st.effect.has(draws) {
		why = "code that catches the error of currval or lastval would miss the draws of earlier transactions"
	}
	if l.mayHide(st) && st.effect.has(runsCode) {
		why = "a function may still go by the type that a temporary table or type hides; give that another name, or make it outside a transaction block"
	}
	if why == "" || l.pipeline.Heedless() {
		return true
	}
	if !l.pipeline.CaughtUp() {
		l.flush()
		return false
	}
	l.fail(pgproto3.ErrorResponse{Code: featureNotSupported, Message: "in a pooled session, " + why})
	l.load(how)
	return false
}

// fail gives the client an error, by a message that is sure to put the backend in the same state.
func (l *loan) fail(said pgproto3.ErrorResponse) {
	said.Severity, said.SeverityUnlocalized = "ERROR", "ERROR"
	l.refusal, _ = said.Encode(nil) // it is short
	l.send(ownRefusal, nil, 'P', "cellmend\x00", "the pool refuses this\x00\x00\x00")
}

// hasSeveralCommands reports whether anything follows a text's first command.
func hasSeveralCommands(text string) bool {
	l := lexer{rest: text}
	for last, t := l.next(), l.next(); t.kind != end; last, t = t, l.next() {
		if last.is(";") && !t.is(";") {
			return true
		}
	}
	return false
}

// nextQuery returns the text of the whole Query with which the input begins.
func (s *Session) nextQuery() string {
	text, _, _ := bytes.Cut(s.input[pgwire.HeaderBytes:], []byte{0})
	return string(text)
}

// endLostQuery takes the place of a Query that has got the error of one of the port's own messages.
func (s *Session) endLostQuery(size int) {
	l := s.loan
	l.send(ownSync, nil, 'S')
	l.send(ownClose, &statement{}, 'C', "S\x00")
	l.send(clientQuery, nil, 'S')
	s.input, l.asked, l.worked, l.unnamed = s.input[size:], true, true, nil
	l.enter(serving)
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
					l.effect.pin("an EXECUTE of a statement that sets or executes something by name")
				}
			}
		}
	}
	if slices.Sort(names); e.has(listsStatements) || words["execute"] {
		how = inFull
	}
	if isQuery {
		// A Sync of the port's own would end the client's request, if that has more than a Close.
		if how |= forQuery; (!l.mixed || l.aborted()) && (!l.pipeline.InBatch() || !l.asked || l.pipeline.HasOnlyClosed()) {
			how |= apart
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

// described takes part of the answer to a Describe of a statement.
func (s *Session) described(step step, kind byte, body []byte) {
	l, st := s.loan, step.statement
	switch {
	case step.purpose == clientDescribe:
		// Many drivers bind it in a later request, with values and formats that suit only this description.
		if st = s.state.statements[""]; st != nil {
			described := *st // the gateway is told of each new one
			if kind == 't' {
				described.types = string(body)
			} else {
				described.shape = shapeOf(kind, body) + s.reading(st)
			}
			described.digest = [sha256.Size]byte{}
			s.state.put(&described)
		}
	case kind == 't' && step.purpose == ownDescribe:
		st.types = string(body)
	case kind == 't':
	case step.purpose == ownDescribe:
		st.shape, st.digest = shapeOf(kind, body)+s.reading(st), [sha256.Size]byte{}
		s.keep(st)
	case st.shape != "" && st.shape != shapeOf(kind, body)+s.reading(st) && !st.fetches():
		// The client's own backend would have refused to run it, with this error. Drivers know it, and prepare again.
		l.fail(pgproto3.ErrorResponse{Code: featureNotSupported, Message: "cached plan must not change result type", File: "plancache.c", Routine: "RevalidateCachedQuery"})
		l.flush()
	default:
		l.statements[st.name] = st.identity()
	}
}

// keep notes that the session and its backend have a named statement.
func (s *Session) keep(st *statement) {
	if s.state.size+st.size() > maxStatements {
		s.forget(st.name) // the backend has it for good, so the port need not
		s.loan.effect.pin("too many prepared statements")
		return
	}
	s.state.put(st)
	s.loan.statements[st.name] = st.identity()
	if l := s.loan; st.effectUnder(l.code).has(freezes) || l.unreported && l.effect.has(rezones) && st.hasDates(l.code) {
		l.effect.pin("a prepared statement with a time that no other backend would read alike")
	}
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
	if l.effect.traits |= tagTraits(string(tag)); l.aborted() {
		l.status = 'T'
	}
	l.unreported = l.unreported || string(tag) != "BEGIN\x00"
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
	if st := s.state.statements[name]; st != nil && (name != "" || l.unnamed == nil) {
		found = append(found, st)
	}
	if name == "" && l.unnamed != nil {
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
