package binlog

import (
	"encoding/binary"

	"cellmend/internal/mysql/wire"
)

// MajorVersion is that of the server which wrote it, such as 8.
func (t *Transaction) MajorVersion() int {
	const hasSecond, perMajor = 1 << 31, 10_000
	body := wire.Fields{Rest: t.first.body()}
	body.Take(bytesAt(t.first.body()))
	body.Packed()
	var version [4]byte
	copy(version[:], body.Rest)
	return int(binary.LittleEndian.Uint32(version[:])&^hasSecond) / perMajor
}

// Quoting returns those flags of a statement's sql_mode that say where its strings end.
func (c Contents) Quoting() (ansiQuotes, noBackslashEscapes bool) {
	// The server always writes its session's flags first, and its sql_mode next.
	const modeAt, ansi, noEscapes = statusAt + 1 + 4 + 1, 1 << 2, 1 << 20
	for header, body := range c {
		if header.Type() == query && len(body) >= modeAt+8 {
			mode := binary.LittleEndian.Uint64(body[modeAt:])
			return mode&ansi != 0, mode&noEscapes != 0
		}
	}
	return false, false
}
