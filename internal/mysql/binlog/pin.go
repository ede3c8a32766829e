package binlog

import (
	"encoding/binary"
	"slices"
)

// Generated describes the generated columns whose values a table keeps. Each column is given by its place in the table, from 0.
type Generated struct {
	// Width counts all of the table's columns, and Key has those of its primary key.
	Width int
	Key   []int
	// Computed has those that can't be pinned. An applier always computes one that has an index.
	Computed []int
	// Stored has the others. None reads another of its own group, or of a later one.
	Stored [][]int
}

// Pinned returns a transaction after which an applier has the logged values in the stored generated columns of some tables.
//
// An applier computes such a column again whenever an event writes one that it reads, and ignores the logged value. Its version
// or its settings may give another. So each row is followed by an update that writes only the generated columns. Each update is an
// event of its own, since an applier takes every column for written from an event's second row on.
//
// It also reports whether it has pinned every row of those tables.
func (t *Transaction) Pinned(tables map[Table]Generated) (_ *Transaction, complete bool) {
	complete = true
	pinned, fits := t.expand(func() expander {
		mapped := mappings{}
		return func(kind Type, body []byte, put putEvent) {
			m, writes := mapped.note(kind, body)
			if generated, wanted := tables[m.table]; writes && wanted {
				if len(m.columns) == generated.Width && generated.split(kind, readRows(kind, body, m.columns), put) {
					return
				}
				complete = false
			}
			put(kind, body)
		}
	})
	return pinned, complete && fits
}

// split puts each row of an event with its updates, since the next row may change its key. It puts nothing if it returns false.
func (g Generated) split(kind Type, rows *rowReader, put putEvent) bool {
	type part struct {
		kind Type
		body []byte
	}
	var parts []part
	for row := rows.next(); row != nil; row = rows.next() {
		updates, keyed := g.updates(rows.head, rows.cells)
		if !keyed {
			return false
		}
		parts = append(parts, part{kind, slices.Concat(rows.head, row)})
		for _, update := range updates {
			parts = append(parts, part{Update, update})
		}
	}
	if rows.Failed {
		return false
	}
	for i, part := range parts {
		if i < len(parts)-1 {
			part.body[rowFlagsAt] &^= endsStatement
		}
		put(part.kind, part.body)
	}
	return len(parts) > 0
}

// updates returns the bodies of those that pin one row, or false if its cells lack some of the key.
func (g Generated) updates(head []byte, cells []cell) (bodies [][]byte, keyed bool) {
	const twoBytes = 0xfc
	// The first number is the length of the event's optional fields, and counts itself.
	sizes := binary.LittleEndian.AppendUint16([]byte{2, 0, twoBytes}, uint16(g.Width))
	inKey, key, found := imageOf(cells, g.Key)
	for _, group := range g.Stored {
		if inGroup, values, count := imageOf(cells, group); count > 0 {
			bodies = append(bodies, slices.Concat(head[:rowsHeadBytes], sizes, inKey, inGroup, key, values))
		}
	}
	return bodies, found > 0 && found == len(g.Key)
}
