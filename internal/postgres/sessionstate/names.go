package sessionstate

import (
	"bytes"
	"errors"
	"regexp"
)

// maxNames bounds the custom settings of one session.
const maxNames = 256

var (
	errComputedName = errors.New("it may have a setting whose name is computed, by itself or by a function of its database")
	errManyNames    = errors.New("it may have too many custom settings")
	errOrigin       = errors.New("it has set up a replication origin")
	errSeeded       = errors.New("it has seeded random()")
)

const (
	blank      = `(?:\s|--[^\n]*\n|/\*(?s:.*?)\*/)`
	identifier = `[a-z_[:^ascii:]][\w$[:^ascii:]]*`
)

// The patterns are for text in lower case, and all but customName begin after the word "set".
var (
	customName = regexp.MustCompile(`^` + identifier + `(?:\.` + identifier + `)+$`)
	setName    = regexp.MustCompile(`^` + blank + `*(?:session` + blank + `+)?((?:[\w$"&[:^ascii:]]|\s*\.\s*)*)(.?)`)
	// setConfig gives the first argument if that is a literal, or else if it is a parameter.
	setConfig = regexp.MustCompile(`^_config"?` + blank + `*\(` + blank + `*(?:(?:'([^']*)'|(\$\d+))(?:\s*::\s*\w+)?\s*,)?`)
	// lastIsTrue matches arguments whose last makes the setting end with its transaction.
	lastIsTrue = regexp.MustCompile(`,\s*(?:true|'t'|'true')\s*$`)
)

// names has what may be the custom settings of a session.
type names struct {
	found map[string]bool
	// unknowable is why there may be others, or nil.
	unknowable error
}

func (n *names) add(name []byte) {
	switch {
	case n.found[string(name)] || !customName.Match(name):
	case len(n.found) >= maxNames:
		n.unknowable = errManyNames
	case n.found == nil:
		n.found = map[string]bool{string(name): true}
	default:
		n.found[string(name)] = true
	}
}

// scan finds the names in SQL that is in lower case. It reports whether one is left to a parameter.
// The text is not parsed, so what is found may be only a value or a comment. That costs one question more.
func (n *names) scan(text []byte) (byParameter bool) {
	unfinished := false
	for at := 0; ; {
		i := bytes.Index(text[at:], []byte("set"))
		if i < 0 {
			break
		}
		before := text[:at+i]
		at += i + len("set")
		switch rest := text[at:]; {
		case bytes.HasSuffix(before, []byte("origin_session_")):
			n.unknowable = errOrigin
		case len(rest) == 0 || len(before) > 0 && inWord(before[len(before)-1]):
		case bytes.HasPrefix(rest, []byte("seed")):
			n.unknowable = errSeeded
		case rest[0] == '_':
			byParameter = n.scanCall(rest) || byParameter
		case !inWord(rest[0]) && !assignsPlainly(rest):
			unfinished = n.scanSet(before, rest) || unfinished
		}
	}
	// Only code that executes text can finish a name, and the parameters of a PREPARE come in no Bind.
	if unfinished && bytes.Contains(text, []byte("exec")) || byParameter && bytes.Contains(text, []byte("prepare")) {
		n.unknowable = errComputedName
	}
	return byParameter
}

func inWord(c byte) bool { return 'a' <= c && c <= 'z' || c == '_' || c-'0' <= 9 }

// assignsPlainly spares every UPDATE the patterns.
func assignsPlainly(rest []byte) bool {
	if bytes.HasPrefix(bytes.TrimLeft(rest, " \t\r\n"), []byte("se")) {
		return false // it may be SESSION or SEED
	}
	for _, c := range rest[:min(len(rest), overlap)] {
		if !inWord(c) && c > ' ' && c != '"' {
			return c == '='
		}
	}
	return true
}

// scanSet takes the text on both sides of a SET. It reports whether a string ends, or has a placeholder, within the name.
func (n *names) scanSet(before, rest []byte) (unfinished bool) {
	match := setName.FindSubmatch(rest[:min(len(rest), overlap)])
	name := bytes.Join(bytes.Fields(bytes.ReplaceAll(match[1], []byte(`"`), nil)), nil)
	// An UPDATE has a table before its SET.
	before = bytes.TrimRight(before, " \t\r\n")
	isCommand := len(before) == 0 || bytes.ContainsAny(before[len(before)-1:], "'$;/\x00")
	switch {
	case bytes.Contains(name, []byte("u&")):
		n.unknowable = errComputedName
	case string(name) == "seed" && isCommand:
		n.unknowable = errSeeded
	}
	n.add(name)
	return (bytes.ContainsAny(match[2], `%'`) || bytes.ContainsRune(name, '$')) && (isCommand || bytes.ContainsRune(name, '.'))
}

func (n *names) scanCall(rest []byte) (byParameter bool) {
	match := setConfig.FindSubmatch(rest[:min(len(rest), overlap)])
	switch {
	case match == nil:
	case match[1] != nil:
		n.add(match[1])
	case lastIsTrue.Match(arguments(rest)):
	case match[2] != nil:
		return true
	default:
		n.unknowable = errComputedName
	}
	return false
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
