package sessionstate

import (
	"bytes"
	"errors"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// maxNames bounds the custom settings of one session.
const maxNames = 256

var (
	errComputedName = errors.New("it may have a setting whose name is computed, by itself or by a function of its database")
	errManyNames    = errors.New("it may have too many custom settings")
)

const (
	blank      = `(?:\s|--[^\n]*\n|/\*(?s:.*?)\*/)`
	identifier = `[a-z_[:^ascii:]][\w$[:^ascii:]]*`
)

// The patterns are for text in lower case.
var (
	customName = regexp.MustCompile(`^` + identifier + `(?:\.` + identifier + `)+$`)
	// setName begins after the word "set". It gives any word for the scope, the name, and the character after that.
	setName = regexp.MustCompile(`^` + blank + `*(?:(session|local)` + blank + `+)?((?:[\w$"&[:^ascii:]]|\s*\.\s*)*)(.?)`)
	// setConfig begins there too. It gives the first argument if that is a literal, or else the number of the parameter that it is.
	setConfig = regexp.MustCompile(`^_config"?` + blank + `*\(` + blank + `*(?:(?:'([^']*)'|\$(\d+))(?:\s*::\s*\w+)?\s*,)?`)
	// lastIsTrue matches arguments whose last makes the setting end with its transaction.
	lastIsTrue = regexp.MustCompile(`,\s*(?:true|'t'|'true')\s*$`)
	// endsInUpdate matches what comes before the SET of an UPDATE, if that is not in a comment.
	endsInUpdate = regexp.MustCompile(`(?:^|\n)(?:[^\n-]|-[^\n-])*\bupdate(?:\s+[\w."]+){0,4}\s*$`)
)

// scope is how long a custom setting's value may last. Even one for a transaction leaves the name defined, with an empty value.
type scope int

const (
	forTransaction scope = iota + 1
	forSession
)

// parameter is one that gives a setting's name. Its number counts from 1.
type parameter struct {
	number int
	scope  scope
}

// names has what may be the custom settings of a session.
type names struct {
	found map[string]scope
	// fractions has the numbers that they may have been given.
	fractions fractions
	// unknowable is why the session may have something that no survey would find, or nil.
	unknowable error
}

func (n *names) add(name []byte, lasts scope) {
	switch known := n.found[string(name)]; {
	case string(name) == "seed":
		n.unknowable = errSeeded
	case known >= lasts || !customName.Match(name):
	case known == 0 && len(n.found) >= maxNames:
		n.unknowable = errManyNames
	case n.found == nil:
		n.found = map[string]scope{string(name): lasts}
	default:
		n.found[string(name)] = lasts
	}
}

// list is a parameter of sessionQuery.
func (n *names) list() string { return strings.Join(slices.Sorted(maps.Keys(n.found)), " ") }

// scan finds the names in SQL that is in lower case. It returns the parameters to which any are left.
// The text is not parsed, so what is found may be only a value or a comment. That costs one question more.
func (n *names) scan(text []byte) (naming []parameter) {
	unfinished := false
	for at := 0; ; {
		i := bytes.Index(text[at:], []byte("set"))
		if i < 0 {
			break
		}
		before, resets := bytes.CutSuffix(text[:at+i], []byte("re"))
		at += i + len("set")
		switch rest := text[at:]; {
		case len(rest) == 0 || len(before) > 0 && inWord(before[len(before)-1]):
		case rest[0] == '_' && !resets:
			n.fractions.scan(rest)
			naming = append(naming, n.scanCall(rest)...)
		case !inWord(rest[0]) && !assignsPlainly(rest):
			n.fractions.scan(rest)
			unfinished = n.scanSet(before, rest, resets) || unfinished
		}
	}
	// Only code that executes text can finish a name, and the parameters of a PREPARE come in no Bind.
	if unfinished && bytes.Contains(text, []byte("exec")) || naming != nil && bytes.Contains(text, []byte("prepare")) {
		n.unknowable = errComputedName
	}
	return naming
}

func inWord(c byte) bool { return 'a' <= c && c <= 'z' || c == '_' || c-'0' <= 9 }

// assignsPlainly spares every UPDATE the patterns.
func assignsPlainly(rest []byte) bool {
	if first := bytes.TrimLeft(rest, " \t\r\n\""); bytes.HasPrefix(first, []byte("se")) || bytes.HasPrefix(first, []byte("local")) {
		return false // It may be SESSION, LOCAL or SEED.
	}
	for _, c := range rest[:min(len(rest), overlap)] {
		if !inWord(c) && c > ' ' && c != '"' {
			return c == '='
		}
	}
	return true
}

// scanSet takes the text on both sides of a SET or a RESET. It reports whether a string ends, or has a placeholder, within the name.
func (n *names) scanSet(before, rest []byte, resets bool) (unfinished bool) {
	match := setName.FindSubmatch(rest[:min(len(rest), overlap)])
	name, lasts := bytes.Join(bytes.Fields(bytes.ReplaceAll(match[2], []byte(`"`), nil)), nil), forSession
	if resets || string(match[1]) == "local" {
		lasts = forTransaction
	}
	nested := bytes.Count(match[0], []byte("/*")) > bytes.Count(match[0], []byte("*/"))
	if nested || bytes.Contains(name, []byte("u&")) {
		n.unknowable = errComputedName
	}
	if string(name) != "seed" || !endsInUpdate.Match(before[max(0, len(before)-overlap):]) {
		n.add(name, lasts)
	}
	// An UPDATE has a table before its SET.
	before = bytes.TrimRight(before, " \t\r\n")
	isCommand := len(before) == 0 || bytes.ContainsAny(before[len(before)-1:], "'$;/\x00")
	return (bytes.ContainsAny(match[3], `%'`) || bytes.ContainsRune(name, '$')) && (isCommand || bytes.ContainsRune(name, '.'))
}

func (n *names) scanCall(rest []byte) []parameter {
	match, lasts := setConfig.FindSubmatch(rest[:min(len(rest), overlap)]), forSession
	if match != nil && lastIsTrue.Match(arguments(rest)) {
		lasts = forTransaction
	}
	switch {
	case match == nil:
	case match[1] != nil:
		n.add(match[1], lasts)
	case match[2] != nil:
		number, _ := strconv.Atoi(string(match[2])) // The server refuses one that is too large.
		return []parameter{{number, lasts}}
	default:
		n.unknowable = errComputedName
	}
	return nil
}

// arguments returns a call up to its closing parenthesis, or nothing if that is not near.
func arguments(call []byte) []byte {
	depth, quoted := 0, false
	for i, c := range call[:min(len(call), overlap)] {
		switch {
		case c == '\'':
			quoted = !quoted
		case quoted:
		case c == '(':
			depth++
		case c == ')':
			if depth--; depth == 0 {
				return call[:i]
			}
		}
	}
	return nil
}

// appendLower folds case as the server does for a setting's name, in any encoding.
func appendLower(to, text []byte) []byte {
	from := len(to)
	to = append(to, text...)
	for i, c := range to[from:] {
		if 'A' <= c && c <= 'Z' {
			to[from+i] = c + 'a' - 'A'
		}
	}
	return to
}
