package screen

import (
	"bytes"
	"errors"
	"fmt"
)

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

// Screen reads the words of a session's statements, outside their strings and comments.
type Screen struct {
	// Follower says that the session is one of a follower's.
	Follower bool
	// changed is a variable that the session has set and the binlog does not carry, or "".
	changed string
	// Refusal is why the server must not get the present command, or nil.
	Refusal error

	// The rest is about the present command. First is the first word of its present statement, and before are its last two bytes.
	in          lexical
	quote       byte
	before      [2]byte
	word, first []byte
	altersTable bool
	// call is what must still follow for the last word to be a call of CONNECTION_ID.
	call string
}

// Begin is called before each command.
func (s *Screen) Begin() {
	*s = Screen{Follower: s.Follower, changed: s.changed, Refusal: s.Refusal, word: s.word[:0], first: s.first[:0]}
}

// Read takes the command's next bytes.
func (s *Screen) Read(text []byte) {
	for _, b := range text {
		if s.in = s.after(b); s.in == commentStart {
			b = 0 // The star that opens a comment can't also close it.
		}
		s.before = [2]byte{s.before[1], b}
	}
}

func (s *Screen) after(b byte) lexical {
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

func (s *Screen) afterCode(b byte) lexical {
	if letter := b | 0x20; b == '_' || 'a' <= letter && letter <= 'z' {
		if b != '_' {
			b = letter
		}
		if len(s.word) < maxWord {
			s.word = append(s.word, b)
		}
		return code
	}
	s.endWord()
	s.followCall(b)
	switch {
	case b == ';':
		s.first, s.altersTable = s.first[:0], false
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

func (s *Screen) endWord() {
	word := s.word
	if s.word = s.word[:0]; len(word) == 0 {
		return
	}
	switch s.call = ""; {
	case len(s.first) == 0:
		s.first = append(s.first, word...)
	case s.Follower:
		s.refuseOnFollower(word)
	case string(s.first) == "set":
		for _, v := range variables() {
			if string(word) == v.name {
				s.changed = v.name
			}
		}
	case string(s.first) == "alter" && string(word) == "table":
		if s.altersTable = true; s.changed != "" {
			s.Refusal = fmt.Errorf("this session has set %s, which followers would run ALTER TABLE without: use a new session", s.changed)
		}
	case s.altersTable && string(word) == "connection_id":
		s.call = "()"
	}
}

// refuseOnFollower is given a statement's second word.
func (s *Screen) refuseOnFollower(word []byte) {
	switch string(s.first) {
	case "analyze", "optimize", "repair", "xa":
		if string(word) != "recover" {
			s.Refusal = fmt.Errorf("a read-only server may log %s as a transaction of its own: send it to the primary", bytes.ToUpper(s.first))
		}
	}
	s.first = append(s.first[:0], ' ') // No later word matters.
}

func (s *Screen) followCall(b byte) {
	if '0' <= b && b <= '9' {
		s.call = "" // It is a column's name, and this is the length of a key's part.
	}
	if s.call == "" || b != s.call[0] {
		return
	}
	if s.call = s.call[1:]; s.call == "" {
		s.Refusal = errors.New("followers would run this ALTER TABLE with another CONNECTION_ID(): fill the column with UPDATE")
	}
}
