package binlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
)

// Statement is one that the binlog has as text.
type Statement struct {
	// Thread is the id of the session that ran it, and Schema was that session's default.
	Thread       uint32
	Schema, Text string
	// UsesSession says that it has used a temporary table, or its session's id.
	UsesSession bool
	// Framed says that it comes after a BEGIN.
	Framed bool
	// Spelling is how its session wrote text.
	Spelling Spelling
}

// A statement's event has some of its session's values, then its schema, and then its text.
const statusLengthAt, statusAt = 11, 13

func statusEnd(body []byte) int {
	return min(statusAt+int(binary.LittleEndian.Uint16(body[statusLengthAt:])), len(body))
}

// Statement returns the first that does more than frame a transaction, or false if rows come before any.
func (c Contents) Statement() (Statement, bool) {
	const threadSpecific = 0x04
	var framed bool
	for header, body := range c {
		if header.Type() == tableMap {
			break
		}
		if header.Type() != query || len(body) <= statusAt {
			continue
		}
		if schema, text, _ := bytes.Cut(body[statusEnd(body):], []byte{0}); !onlyFrames(text) {
			return Statement{binary.LittleEndian.Uint32(body), string(schema), string(text), header[flagsAt]&threadSpecific != 0, framed, spellingOf(body)}, true
		}
		framed = true
	}
	return Statement{}, false
}

// OriginAfter returns the rest of the statement that has changed a transaction's first rows, if that begins with a prefix.
// The binlog has it only under binlog_rows_query_log_events.
func (c Contents) OriginAfter(prefix string) (rest string, found bool) {
	const rowsQuery, textAt = 29, 1
	for header, body := range c {
		if header.Type() == tableMap {
			break
		}
		if header.Type() == rowsQuery && len(body) > textAt && bytes.HasPrefix(body[textAt:], []byte(prefix)) {
			return string(body[textAt+len(prefix):]), true
		}
	}
	return "", false
}

func onlyFrames(text []byte) bool {
	verb, _, _ := bytes.Cut(text, []byte(" "))
	return slices.Contains([]string{"BEGIN", "SAVEPOINT", "ROLLBACK", "COMMIT"}, string(verb))
}

// XID is that of an XA transaction, as the binlog writes it.
type XID string

// NewXID takes its parts.
func NewXID(global, branch, format string) XID {
	return XID(fmt.Sprintf("X'%x',X'%x',%s", global, branch, format))
}

// FormatID is the last of its parts.
func (x XID) FormatID() string { return string(x[strings.LastIndexByte(string(x), ',')+1:]) }

// XID returns that of an XA statement, or "" for any other.
func (s Statement) XID() XID {
	if !strings.HasPrefix(s.Text, "XA ") {
		return ""
	}
	return XID(s.Text[strings.LastIndexByte(s.Text, ' ')+1:])
}

// Prepares reports whether the transaction ends with an XA PREPARE.
func (c Contents) Prepares() bool {
	const xaPrepare = 38
	for header, body := range c {
		if header.Type() == xaPrepare {
			return bytes.HasPrefix(body, []byte{0}) // Otherwise it commits in one phase.
		}
	}
	return false
}
