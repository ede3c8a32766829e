package binlog

import (
	"encoding/binary"
	"fmt"
	"iter"
	"strings"

	"github.com/klauspost/compress/zstd"

	"cellmend/internal/mysql/wire"
)

// The types of the events that have rows.
const (
	Insert        Type = 30
	Update        Type = 31
	Delete        Type = 32
	partialUpdate Type = 39
)

// Table names one.
type Table struct{ Schema, Name string }

func (t Table) String() string { return t.Schema + "." + t.Name }

// Quoted is its name in SQL.
func (t Table) Quoted() string {
	return "`" + strings.ReplaceAll(t.Schema, "`", "``") + "`.`" + strings.ReplaceAll(t.Name, "`", "``") + "`"
}

// Change is one kind of change to a table's rows: Insert, Update or Delete.
type Change struct {
	Table Table
	Kind  Type
}

// Contents yields the header and the body of each event of a transaction.
type Contents iter.Seq2[Event, []byte]

// Open returns a transaction's contents, whether it is compressed or not.
func Open(transaction []byte) (Contents, error) {
	events, trailer := transaction, checksumBytes
	for e := range Events(transaction) {
		if e.Type() == compressed {
			var err error
			if events, err = zstd.DecodeTo(nil, payloadOf(e.body())); err != nil {
				return nil, fmt.Errorf("a compressed transaction can't be read: %w", err)
			}
			trailer = 0 // The events within have no checksums of their own.
		}
		if e.Type() != Begin {
			break
		}
	}
	return func(yield func(Event, []byte) bool) {
		for rest := events; len(rest) >= headerBytes; {
			length := int(binary.LittleEndian.Uint32(rest[lengthAt:]))
			if length < headerBytes+trailer || length > len(rest) || !yield(rest[:headerBytes], rest[headerBytes:length-trailer]) {
				return
			}
			rest = rest[length:]
		}
	}, nil
}

// payloadOf passes over the fields of a compressed event. Each is a type, a length and a packed number, and a zero ends them.
func payloadOf(body []byte) []byte {
	for len(body) > 2 && body[0] != 0 {
		body = body[min(len(body), 2+wire.NumberBytes(body[2])):]
	}
	return body[min(len(body), 1):]
}

// A table map and an event with rows begin alike, with the id that the map gives its table, and then with flags.
const rowFlagsAt, rowsHeadBytes, endsStatement = 6, 8, 0x01

type tableID [rowFlagsAt]byte

// readTable takes a table map, after its head. Each name has its length before it, and a zero after it.
func readTable(c *wire.Fields) Table {
	name := func() string {
		defer c.Take(1)
		return string(c.Take(c.Packed()))
	}
	return Table{name(), name()}
}

// Changes yields that of each event with rows, and whether the event is the last of its statement.
func (c Contents) Changes() iter.Seq2[Change, bool] {
	return func(yield func(Change, bool) bool) {
		tables := map[tableID]Table{}
		for header, body := range c {
			kind := header.Type()
			if len(body) <= rowsHeadBytes {
				continue
			}
			if kind == partialUpdate {
				kind = Update
			}
			switch id := tableID(body); kind {
			case tableMap:
				tables[id] = readTable(&wire.Fields{Rest: body[rowsHeadBytes:]})
			case Insert, Update, Delete:
				if !yield(Change{tables[id], kind}, body[rowFlagsAt]&endsStatement != 0) {
					return
				}
			}
		}
	}
}
