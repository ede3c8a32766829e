package binlog

import (
	"iter"
	"strings"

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

// Contents yields the header and the body of each event of a transaction, whether that is compressed or not.
type Contents iter.Seq2[Event, []byte]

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
