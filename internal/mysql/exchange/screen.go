package exchange

import (
	"errors"
	"fmt"
)

// The binlog has an ALTER TABLE as a statement, so each follower computes by itself any values that it fills in. The binlog lacks
// a few things that such values can depend on. A screen refuses the statement where those could differ.

// lexical is what kind of text a screen is in.
type lexical uint8

const (
	code lexical = iota
	quoted
	escaped
	lineComment
	commentStart
	blockComment
)

const maxWord = 32

// screen reads the words of a session's statements, outside their strings and comments.
type screen struct {
	// changed is a variable that the session has set and the binlog does not carry, or "".
	changed string
	refusal error

	// The rest is about the present command. First is the first word of its present statement, and before are its last two bytes.
	in          lexical
	quote       byte
	before      [2]byte
	word, first []byte
}

func (s *screen) begin() { s.in, s.before, s.word, s.first = code, [2]byte{}, s.word[:0], s.first[:0] }

func (s *screen) read(text []byte) {
	for _, b := range text {
		if s.in = s.after(b); s.in == commentStart {
			b = 0 // The star that opens a comment can't also close it.
		}
		s.before = [2]byte{s.before[1], b}
	}
}

func (s *screen) after(b byte) lexical {
	switch {
	case s.in == code:
		return s.afterCode(b)
	case s.in == escaped:
		return quoted
	case s.in == quoted && b == '\\':
		return escaped
	case s.in == commentStart && b != '!':
		return blockComment
	case s.in == commentStart, s.in == quoted && b == s.quote, s.in == lineComment && b == '\n':
		return code
	case s.in == blockComment && s.before[1] == '*' && b == '/':
		return code
	}
	return s.in
}

func (s *screen) afterCode(b byte) lexical {
	if letter := b | 0x20; b == '_' || 'a' <= letter && letter <= 'z' {
		if b != '_' {
			b = letter
		}
		if len(s.word) < maxWord {
			s.word = append(s.word, b)
		}
		return code
	}
	s.endWord(b)
	switch {
	case b == ';':
		s.first = s.first[:0]
	case b == '\'' || b == '"':
		s.quote = b
		return quoted
	case b == '#', b == ' ' && s.before == [2]byte{'-', '-'}:
		return lineComment
	case b == '*' && s.before[1] == '/':
		return commentStart
	}
	return code
}

func (s *screen) endWord(next byte) {
	word := s.word
	if s.word = s.word[:0]; len(s.first) == 0 {
		s.first = append(s.first, word...)
	}
	switch string(s.first) {
	case "set":
		switch string(word) {
		case "div_precision_increment", "default_week_format", "block_encryption_mode":
			s.changed = string(word)
		}
	case "alter":
		if string(word) == "table" && s.changed != "" {
			s.refusal = fmt.Errorf("this session has set %s, which followers would run ALTER TABLE without: use a new session", s.changed)
		}
		if string(word) == "connection_id" && next == '(' {
			s.refusal = errors.New("followers would run this ALTER TABLE with another CONNECTION_ID(): fill the column with UPDATE")
		}
	}
}
