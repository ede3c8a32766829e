package screen

import (
	"strings"

	"cellmend/internal/mysql/syntax"
)

// MayBeKilled reports whether the present command is known to leave the servers alike, wherever a kill stops it.
//
// A statement on accounts does not. The server changes its copy of them in memory first, and a killed session can't load that again
// after its rollback. A statement on a routine changes grants only after it has been logged.
func (s *Session) MayBeKilled() bool { return !s.fragile }

// isPlain reports whether a statement that begins with some word changes nothing but rows, or its own session.
// A SET that changes an account is left to the walk.
func isPlain(verb syntax.Token) bool {
	return verb.Is("select", "insert", "update", "delete", "begin", "commit", "set", "rollback", "start", "replace", "with", "(", ";",
		"table", "values", "load", "do", "handler", "show", "explain", "describe", "desc", "check", "checksum", "use",
		"savepoint", "release", "lock", "unlock", "deallocate")
}

// allPlain is for the commands that are not walked, so it reads no more than it must.
func allPlain(text string) bool {
	first, several := true, strings.Contains(text, ";")
	for token := range (syntax.Dialect{}).Tokens(text) {
		if first && !isPlain(token) {
			return false
		}
		if first = token.Is(";"); !several {
			break
		}
	}
	return true
}

// isAtomic reports whether a killed statement is either done and logged, or neither. What a CALL or an EXECUTE runs is judged by itself.
func isAtomic(statement syntax.Phrase, in scope) bool {
	verb, object := statement.At(0), statement.From(1).Skip("temporary", "unique", "fulltext", "spatial").At(0)
	switch {
	case verb.Is("create", "alter", "drop", "rename"):
		return object.Is("table", "tables", "index", "prepare")
	case verb.Is("set"):
		return !object.Is("password", "default")
	case in.callers != nil:
		// A piece of a procedure may still begin with a label or a condition, so its statement's verb may be any of its words.
		return !verb.Is(Unknown) &&
			!statement.Has("create", "alter", "drop", "rename", "grant", "revoke", "flush", "analyze", "optimize", "repair", "install", "uninstall")
	}
	return len(statement) == 0 || isPlain(verb) || verb.Is("truncate", "xa", "prepare", "execute", "call")
}
