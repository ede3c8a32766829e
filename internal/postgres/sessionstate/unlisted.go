package sessionstate

import (
	"bytes"
	"errors"
	"regexp"
)

// Some commands leave something in a backend that no query lists. They are found by their words, in a session's requests and in the
// functions that it may have run. The text is not parsed, so a session may be kept from moving by a mere value or comment.

var (
	errSeeded     = errors.New("it has seeded random()")
	errOrigin     = errors.New("it has set up a replication origin")
	errBackup     = errors.New("it has begun a backup")
	errLoaded     = errors.New("it has run LOAD")
	errHidden     = errors.New("it may have a setting that only a superuser can read")
	errNullEquals = errors.New("it may have prepared a statement under another transform_null_equals")
	errRunsText   = errors.New("it may have run SQL that was put together in the server, which can set anything")
)

// unlistedCalls matches the words that unlistedCall knows.
const unlistedCalls = "setseed|origin_session_setup|pg_backup_start|query_to_xml|ts_stat[^a-z_]|ts_rewrite|dynamic_library_path|extension_control_path|transform_null_equals"

// unlistedCall returns why a session can't move once it has run some SQL, which is in lower case, or nil.
func unlistedCall(text []byte) error {
	switch {
	case bytes.Contains(text, []byte("setseed")):
		return errSeeded
	case bytes.Contains(text, []byte("origin_session_setup")):
		return errOrigin
	case bytes.Contains(text, []byte("pg_backup_start")):
		return errBackup
	case bytes.Contains(text, []byte("query_to_xml")) || hasWord(text, "ts_") && searchesByQuery.Match(text):
		return errRunsText
	case bytes.Contains(text, []byte("dynamic_library_path")) || bytes.Contains(text, []byte("extension_control_path")):
		return errHidden
	case bytes.Contains(text, []byte("transform_null_equals")):
		return errNullEquals
	}
	return nil
}

const (
	parentheses = `(?:[^()']|'[^']*'|\((?:[^()']|'[^']*')*\))*\)`
	// fixedPart is a piece of SQL whose commands are all in the source: a literal, a quoted name or value, or a format of only those.
	fixedPart = `(?:(?:'[^']*')+|quote_(?:ident|literal|nullable)\s*\(` + parentheses +
		`|format\s*\(\s*(?:'(?:[^'%]|%(?:\d+\$)?[il%])*'\s*)+(?:\)|,` + parentheses + `))`
	commandStart = `(?:^|[;\x00])` + blank + `*`
)

var (
	// searchesByQuery matches the functions of text search that run a query which they are given as a value.
	searchesByQuery = regexp.MustCompile(`\bts_(?:stat|rewrite)\b`)
	executes        = regexp.MustCompile(`\bexecute\b`)
	// executesFixed matches an EXECUTE that can run nothing but what its source shows, and the word's other uses.
	executesFixed = regexp.MustCompile(`\bexecute\s*(?:` + fixedPart + `(?:\s*\|\|\s*` + fixedPart + `)*\s*(?:;|into\b|using\b|loop\b)` +
		`|(?:on|function|procedure)\s)`)
	// bringsCode matches a DO block, and the making of a function, which may be dropped again before any survey.
	bringsCode = regexp.MustCompile(commandStart + `(?:do|create)\b`)
	loads      = regexp.MustCompile(commandStart + `load` + blank + `*(?:e?'|\$|u&)`)
)

// unlistedInCode is unlistedCall for a function or a DO block, which may also execute text that comes from a parameter or a table.
func unlistedInCode(source []byte) error {
	if executes.Match(executesFixed.ReplaceAllFunc(source, func(found []byte) []byte { return found[len("execute"):] })) {
		return errRunsText
	}
	return unlistedCall(source)
}

// unlistedInRequest is unlistedCall for a client's own message.
func unlistedInRequest(text []byte) error {
	switch {
	case hasWord(text, "load") && loads.Match(text):
		return errLoaded
	case hasWord(text, "execute") && bringsCode.Match(text):
		return unlistedInCode(text)
	}
	return unlistedCall(text)
}

// hasWord spares a request the patterns if it has the word only at the end of a longer one, as in payload.
func hasWord(text []byte, word string) bool {
	for {
		before, after, found := bytes.Cut(text, []byte(word))
		if !found || len(before) == 0 || !inWord(before[len(before)-1]) {
			return found
		}
		text = after
	}
}
