package pool

import "strings"

// maxName is how many bytes of a name the server goes by.
const maxName = 63

type tokenKind uint8

const (
	end tokenKind = iota
	// A word is a keyword or a name, in lower case. It may have been in double quotes.
	word
	// A literal is in single quotes, and a body is between dollar signs. Their text is as it was written.
	literal
	body
	// A sign is any other byte.
	sign
)

type token struct {
	kind tokenKind
	text string
}

func (t token) is(text string) bool { return t.text == text && (t.kind == word || t.kind == sign) }

// lexer splits SQL as scan.l does, as far as is needed to tell names from values and comments. A copy of one looks ahead.
type lexer struct {
	rest string
	// escapes says that a backslash escapes in every literal, as when standard_conforming_strings is off.
	escapes bool
}

func beginsName(c byte) bool { return c|0x20 >= 'a' && c|0x20 <= 'z' || c == '_' || c >= 0x80 }
func inTag(c byte) bool      { return beginsName(c) || c >= '0' && c <= '9' }

func cutName(name string) string { return name[:min(len(name), maxName)] }

func (l lexer) peek() token { return l.next() }

func (l *lexer) next() token {
	l.skipBlanks()
	if l.rest == "" {
		return token{}
	}
	switch c := l.rest[0]; {
	case c|0x20 == 'e' && strings.HasPrefix(l.rest[1:], "'"):
		l.rest = l.rest[1:]
		text := l.quoted(true)
		// It goes on in any literal that follows it, with its escapes.
		for l.skipBlanks(); strings.HasPrefix(l.rest, "'"); l.skipBlanks() {
			text = l.quoted(true) + `\` // that is no plain name
		}
		return token{literal, text}
	case c == '\'':
		return token{literal, l.quoted(l.escapes)}
	case c == '"':
		return token{word, strings.ToLower(cutName(strings.ReplaceAll(l.quoted(false), `""`, `"`)))}
	case beginsName(c):
		n := 1
		for n < len(l.rest) && (inTag(l.rest[n]) || l.rest[n] == '$') {
			n++
		}
		return token{word, strings.ToLower(cutName(l.take(n)))}
	case c == '$':
		n := 1
		for n < len(l.rest) && inTag(l.rest[n]) && beginsName(l.rest[1]) {
			n++
		}
		if strings.HasPrefix(l.rest[n:], "$") {
			tag := l.take(n + 1)
			text, rest, _ := strings.Cut(l.rest, tag)
			l.rest = rest
			return token{body, text}
		}
	}
	return token{sign, l.take(1)}
}

func (l *lexer) take(n int) (taken string) {
	taken, l.rest = l.rest[:n], l.rest[n:]
	return taken
}

// quoted takes all up to the quote that matches the next byte.
func (l *lexer) quoted(escapes bool) string {
	quote := l.take(1)[0]
	for i := 0; i < len(l.rest); i++ {
		switch c := l.rest[i]; {
		case c == '\\' && escapes, c == quote && i+1 < len(l.rest) && l.rest[i+1] == quote:
			i++
		case c == quote:
			return l.take(i + 1)[:i]
		}
	}
	return l.take(len(l.rest))
}

func (l *lexer) skipBlanks() {
	for depth := 0; l.rest != ""; {
		switch c := l.rest[0]; {
		case strings.HasPrefix(l.rest, "/*"):
			depth, l.rest = depth+1, l.rest[2:]
		case depth > 0 && strings.HasPrefix(l.rest, "*/"):
			depth, l.rest = depth-1, l.rest[2:]
		case depth > 0 || c == ' ' || c >= '\t' && c <= '\r':
			l.rest = l.rest[1:]
		case strings.HasPrefix(l.rest, "--"):
			if n := strings.IndexAny(l.rest, "\r\n"); n >= 0 {
				l.rest = l.rest[n:]
			} else {
				l.rest = ""
			}
		default:
			return
		}
	}
}
