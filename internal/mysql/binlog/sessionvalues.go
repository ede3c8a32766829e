package binlog

import (
	"bytes"
	"encoding/binary"
	"iter"
)

// A statement's event has some of its session's values, each after one of these codes.
const (
	flagsCode        = 0
	modeCode         = 1
	incrementCode    = 3
	charsetCode      = 4
	zoneCode         = 5
	catalogCode      = 6
	localeCode       = 7
	collationCode    = 8
	updatedCode      = 9
	invokerCode      = 11
	schemasCode      = 12
	microsecondsCode = 13
	explicitCode     = 16
	xidCode          = 17
	utf8mb4Code      = 18
	primaryKeyCode   = 19
	encryptionCode   = 20
)

// sessionValues gives the place of each value in the body of a statement's event, and the value with its code. It stops at one that it can't read.
func sessionValues(body []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for at, end := statusAt, statusEnd(body); at+1 < end; {
			next := at + 1 + valueBytes(body[at], body[at+1:end])
			if next == at+1 || next > end || !yield(at, body[at:next]) {
				return
			}
			at = next
		}
	}
}

// valueBytes returns the length of the value with which rest begins, or 0 for an unknown code.
func valueBytes(code byte, rest []byte) int {
	switch code {
	case explicitCode, primaryKeyCode, encryptionCode:
		return 1
	case localeCode, collationCode, utf8mb4Code:
		return 2
	case microsecondsCode:
		return 3
	case flagsCode, incrementCode:
		return 4
	case charsetCode:
		return 6
	case modeCode, updatedCode, xidCode:
		return 8
	case zoneCode, catalogCode:
		return 1 + int(rest[0])
	case invokerCode:
		if host := 1 + int(rest[0]); host < len(rest) {
			return host + 1 + int(rest[host])
		}
	case schemasCode:
		// A larger count stands for too many to list.
		const mostNames = 16
		length := 1
		for i := byte(0); rest[0] <= mostNames && i < rest[0]; i++ {
			length += bytes.IndexByte(rest[length:], 0) + 1
		}
		return length
	}
	return 0
}

// Spelling is what a session's variables change in the reading of its text.
type Spelling struct {
	ANSIQuotes, NoBackslashEscapes bool
	// Charset is the client's, if that is "utf8" of either width, or "latin1". Otherwise it is "".
	Charset string
}

func spellingOf(body []byte) (s Spelling) {
	const ansiQuotes, noBackslashEscapes = 1 << 2, 1 << 20
	for _, value := range sessionValues(body) {
		switch value[0] {
		case modeCode:
			mode := binary.LittleEndian.Uint64(value[1:])
			s.ANSIQuotes, s.NoBackslashEscapes = mode&ansiQuotes != 0, mode&noBackslashEscapes != 0
		case charsetCode:
			s.Charset = charsetOf(binary.LittleEndian.Uint16(value[1:]))
		}
	}
	return s
}

// charsetOf takes the id of a collation.
func charsetOf(id uint16) string {
	switch {
	case id == 33, id == 45, id == 46, id == 76, id == 83, 192 <= id && id <= 247, 255 <= id && id <= 323:
		return "utf8"
	case id == 5, id == 8, id == 15, id == 31, 47 <= id && id <= 49, id == 94:
		return "latin1"
	}
	return ""
}
