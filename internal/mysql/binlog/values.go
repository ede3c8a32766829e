package binlog

import (
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"cellmend/internal/mysql/wire"
)

// Column is one of a table's, by its place from 0.
type Column struct {
	Table Table
	Place int
}

// Value stands for one in a column.
type Value struct {
	Column
	digest uint64
}

// Written yields each value that the transaction gives to some columns. It passes over events that it can't read.
func (c Contents) Written(places map[Table][]int) iter.Seq[Value] {
	return func(yield func(Value) bool) {
		mapped := mappings{}
		for header, body := range c {
			m, writes := mapped.note(header.Type(), body)
			if !writes || len(places[m.table]) == 0 {
				continue
			}
			rows := readRows(header.Type(), body, m.columns)
			for rows.next() != nil {
				for _, i := range places[m.table] {
					// Only a NULL has no bytes.
					if i < len(rows.cells) && rows.after.has(i) && !yield(Value{Column{m.table, i}, xxhash.Sum64(rows.cells[i].value)}) {
						return
					}
				}
			}
		}
	}
}

// mapping is what a table map says. It has no columns if they can't be read.
type mapping struct {
	table   Table
	columns []column
}

type mappings map[tableID]mapping

// note takes a transaction's next event. If that inserts or updates rows, it returns their table's mapping.
func (all mappings) note(kind Type, body []byte) (_ mapping, writes bool) {
	if len(body) < rowsHeadBytes {
		return mapping{}, false
	}
	if kind == tableMap {
		c := &wire.Fields{Rest: body[rowsHeadBytes:]}
		all[tableID(body)] = mapping{readTable(c), readColumns(c)}
	}
	return all[tableID(body)], slices.Contains([]Type{Insert, Update, partialUpdate}, kind)
}

// rowReader reads the rows of an event that inserts or updates them.
type rowReader struct {
	wire.Fields
	partial bool
	columns []column
	// head is all that comes before the rows. Before and after say which columns their images have.
	head          []byte
	before, after bitmap
	// cells has the last row as it is after its change, as far as its images show.
	cells []cell
}

func readRows(kind Type, body []byte, columns []column) *rowReader {
	r := &rowReader{Fields: wire.Fields{Rest: body[rowsHeadBytes:]}, partial: kind == partialUpdate, columns: columns, cells: make([]cell, len(columns))}
	r.Take(r.Number(2) - 2)
	if r.Packed() != len(columns) {
		r.Failed = true
	}
	if kind != Insert {
		r.before = r.Take(bitmapBytes(len(columns)))
	}
	r.after = r.Take(bitmapBytes(len(columns)))
	r.head = r.Since(body)
	return r
}

// next returns the bytes of one more row, or nil.
func (r *rowReader) next() []byte {
	start := r.Rest
	if len(start) == 0 {
		return nil
	}
	if readImage(&r.Fields, r.columns, r.before, r.cells); r.partial {
		skipPartialMarks(&r.Fields, r.columns)
	}
	if readImage(&r.Fields, r.columns, r.after, r.cells); r.Failed || len(r.Rest) == len(start) {
		r.Failed = true
		return nil
	}
	return r.Since(start)
}
