package pool

import (
	"slices"
	"strings"
)

// PL/pgSQL looks up a variable's type once in each backend. A temporary table or type that takes the name of a lasting one is found first,
// but not by a function that an earlier session has compiled. So a session that makes one gets a new backend, or may run no function.

// A scanner shows these before a word that may be a variable's type, and before a name that a command gives to a table, a view or a type.
const declared, naming = "(declared)", "(naming)"

// hiding takes the token before a word that is outside a function's declarations, that word, and a lexer for the rest.
// defines says that its command is a CREATE or an ALTER.
func (s *scanner) hiding(last, t token, l lexer, defines bool) {
	switch {
	case t.is("temp") || t.is("temporary"):
		if !slices.ContainsFunc([]string{"create", "replace", "into", "local", "global"}, last.is) {
			return
		}
		s.traits |= temporary
	case strings.HasPrefix(t.text, "pg_temp") && l.peek().is("."):
		if s.traits |= temporary; !last.is("into") && !last.is("table") {
			return
		}
		l.next()
	case t.is("to") && last.is("rename"):
	case t.is("table") && (defines || last.is("temp") || last.is("temporary")):
	case !defines || !slices.ContainsFunc([]string{"view", "type", "domain"}, t.is):
		return
	}
	name := l.next()
	if name.is("if") && l.next().is("not") && l.next().is("exists") {
		name = l.next()
	}
	if l.peek().is(".") {
		if l.next(); !strings.HasPrefix(name.text, "pg_temp") {
			return
		}
		name = l.next()
	}
	s.visit(naming + name.text)
}

// markHideable finds the names of lasting types that a function's variable may have.
func (r *codeReader) markHideable() {
	for _, name := range r.listed["type"] {
		if len(r.users[declared+name]) > 0 {
			r.raise(naming+name, effect{traits: takesTypeName})
		}
	}
}

// mayHide notes a statement, and reports whether the session may then have hidden a type that another has compiled in the backend.
func (l *loan) mayHide(st *statement) bool {
	e := st.effectUnder(l.code)
	l.madeTemporary = l.madeTemporary || e.has(temporary)
	l.hidType = l.hidType || l.madeTemporary && e.has(takesTypeName)
	return l.hidType && l.shared
}

// tradesFor gives up a backend in which a statement may hide a type, if the session has nothing there yet, and reports whether it did.
// The request then asks for one that has served nobody.
func (s *Session) tradesFor(st *statement) bool {
	if l := s.loan; !l.mayHide(st) || l.asked || l.kept || l.pinned() {
		return false
	}
	s.replaceBackend()
	s.needsUnused = true
	return true
}
