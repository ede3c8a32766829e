package binlog

import (
	"bytes"
	"encoding/binary"
)

// Statement is one that the binlog has as text.
type Statement struct {
	// Thread is the id of the session that ran it, and Schema was that session's default.
	Thread       uint32
	Schema, Text string
	// UsesSession says that it has used a temporary table, or its session's id.
	UsesSession bool
}

// Statement returns the first that is no BEGIN, or false if rows come before any.
func (c Contents) Statement() (Statement, bool) {
	const statusLengthAt, statusAt, threadSpecific = 11, 13, 0x04
	for header, body := range c {
		if header.Type() == tableMap {
			break
		}
		if header.Type() != query || len(body) <= statusAt {
			continue
		}
		schemaAt := min(statusAt+int(binary.LittleEndian.Uint16(body[statusLengthAt:])), len(body))
		if schema, text, _ := bytes.Cut(body[schemaAt:], []byte{0}); string(text) != "BEGIN" {
			return Statement{binary.LittleEndian.Uint32(body), string(schema), string(text), header[flagsAt]&threadSpecific != 0}, true
		}
	}
	return Statement{}, false
}
