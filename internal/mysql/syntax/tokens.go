package syntax

import (
	"iter"
	"slices"
	"strings"

	"golang.org/x/text/encoding/htmlindex"
)

// Kind is that of a token.
type Kind uint8

// The kinds of token.
const (
	// Symbol is one character of punctuation.
	Symbol Kind = iota
	// Word is a keyword, a number or a bare name, and Quoted is a name in quotes.
	Word
	Quoted
	// String still has its quotes and escapes.
	String
	// Variable is a user's, without its @. A system variable is the symbol @@, and then words.
	Variable
	// Unclosed is the rest of a text in which a quote does not end.
	Unclosed
	// Hint is what an optimizer's comment has.
	Hint
)

// Token is one of a statement. The zero Token stands for none.
type Token struct {
	Kind Kind
	Text string
}

// Is reports whether the token is one of some keywords or symbols.
func (t Token) Is(texts ...string) bool {
	return t.Kind <= Word && slices.ContainsFunc(texts, func(text string) bool { return strings.EqualFold(t.Text, text) })
}

// IsName reports whether the token could name something.
func (t Token) IsName() bool { return t.Kind == Word || t.Kind == Quoted }

// Lower is its text in lower case.
func (t Token) Lower() string { return strings.ToLower(t.Text) }

// Dialect is what a session's variables change in the reading of its text. The zero Dialect is MySQL's default.
type Dialect struct {
	ANSIQuotes, NoBackslashEscapes bool
	// Charset is the client's, or "" for UTF-8.
	Charset string
	// Hints says that those are wanted as tokens.
	Hints bool
}

// DialectOf takes the values of sql_mode and character_set_client.
func DialectOf(mode, charset string) Dialect {
	if strings.HasPrefix(charset, "utf8") {
		charset = ""
	}
	return Dialect{strings.Contains(mode, "ANSI_QUOTES"), strings.Contains(mode, "NO_BACKSLASH_ESCAPES"), charset, false}
}

// Decode returns a client's text in UTF-8, in which no part of a character looks like a quote or a backslash.
func (d Dialect) Decode(text string) string {
	if charset, err := htmlindex.Get(strings.Replace(d.Charset, "cp932", "sjis", 1)); err == nil {
		text, _ = charset.NewDecoder().String(text) // It replaces what it can't read.
	}
	return text
}

// Tokens yields those of a text in UTF-8. It passes over comments, but for those that the server runs.
func (d Dialect) Tokens(text string) iter.Seq[Token] {
	return func(yield func(Token) bool) {
		for token := range d.Spans(text) {
			if !yield(token) {
				return
			}
		}
	}
}

// Span is where a text has a token.
type Span struct{ Start, End int }

// Spans is Tokens, with the place of each but a Hint.
func (d Dialect) Spans(text string) iter.Seq2[Token, Span] {
	return func(yield func(Token, Span) bool) {
		for rest, running := text, false; rest != ""; {
			switch {
			case rest[0] <= ' ':
				rest = rest[1:]
			case rest[0] == '#', strings.HasPrefix(rest, "--") && (len(rest) == 2 || rest[2] <= ' '):
				_, rest, _ = strings.Cut(rest, "\n")
			case strings.HasPrefix(rest, "/*!") && !strings.HasPrefix(rest, "/*!99999"):
				rest, running = strings.TrimLeft(rest[3:], "0123456789"), true
			case d.Hints && strings.HasPrefix(rest, "/*+"):
				var hint string
				if hint, rest, _ = strings.Cut(rest[3:], "*/"); !yield(Token{Hint, hint}, Span{}) {
					return
				}
			case strings.HasPrefix(rest, "/*"):
				_, rest, _ = strings.Cut(rest[2:], "*/")
			case running && strings.HasPrefix(rest, "*/"):
				rest, running = rest[2:], false
			default:
				token, length := d.first(rest)
				start := len(text) - len(rest)
				if rest = rest[length:]; !yield(token, Span{start, start + length}) {
					return
				}
			}
		}
	}
}

// EndsWord reports whether a character can be no part of a bare name.
func EndsWord(r rune) bool {
	letter := r | 0x20
	return r < 0x80 && r != '_' && r != '$' && (r < '0' || r > '9') && (letter < 'a' || letter > 'z')
}

func lengthUntil(text string, ends func(rune) bool) int {
	if length := strings.IndexFunc(text, ends); length >= 0 {
		return length
	}
	return len(text)
}

func isQuote(b byte) bool { return b == '\'' || b == '"' || b == '`' }

func (d Dialect) first(text string) (_ Token, length int) {
	switch {
	case isQuote(text[0]):
		return d.quoted(text)
	case strings.HasPrefix(text, "@@"):
		return Token{Symbol, "@@"}, 2
	case text[0] == '@' && len(text) > 1 && isQuote(text[1]):
		name, length := d.quoted(text[1:])
		return Token{Variable, d.Value(name)}, 1 + length
	case text[0] == '@':
		length = 1 + lengthUntil(text[1:], func(r rune) bool { return r != '.' && EndsWord(r) })
		return Token{Variable, text[1:length]}, length
	}
	if length = lengthUntil(text, EndsWord); length > 0 {
		return Token{Word, text[:length]}, length
	}
	return Token{Symbol, text[:1]}, 1
}

func (d Dialect) quoted(text string) (_ Token, length int) {
	quote := text[:1]
	name := quote == "`" || quote == `"` && d.ANSIQuotes
	for i := 1; i < len(text); i++ {
		switch {
		case text[i] == '\\' && !name && !d.NoBackslashEscapes, text[i] == quote[0] && strings.HasPrefix(text[i+1:], quote):
			i++
		case text[i] != quote[0]:
		case name:
			return Token{Quoted, strings.ReplaceAll(text[1:i], quote+quote, quote)}, i + 1
		default:
			return Token{String, text[:i+1]}, i + 1
		}
	}
	return Token{Unclosed, text}, len(text)
}

// Value returns what a string stands for, or the text of any other token.
func (d Dialect) Value(t Token) string {
	if t.Kind != String {
		return t.Text
	}
	const letters, meanings = "0bnrtZ", "\x00\b\n\r\t\x1a"
	var value strings.Builder
	for i := 1; i < len(t.Text)-1; i++ {
		escaped := t.Text[i] == '\\' && !d.NoBackslashEscapes
		if escaped || t.Text[i] == t.Text[0] {
			i++
		}
		if letter := strings.IndexByte(letters, t.Text[i]); escaped && letter >= 0 {
			value.WriteByte(meanings[letter])
		} else {
			value.WriteByte(t.Text[i])
		}
	}
	return value.String()
}
