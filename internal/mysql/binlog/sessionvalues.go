package binlog

import (
	"bytes"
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
