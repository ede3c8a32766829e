package binlog

import (
	"bytes"
	"slices"
)

// WithoutUnchanged returns a transaction whose updates write some columns, given by their places from 0, only in the rows where those change.
// If the result would be too long, it returns the original.
func (t *Transaction) WithoutUnchanged(places map[Table][]int) *Transaction {
	trimmed, _ := t.expand(func() expander {
		mapped := mappings{}
		return func(kind Type, body []byte, put putEvent) {
			var bodies [][]byte
			if m, writes := mapped.note(kind, body); writes && kind != Insert && len(places[m.table]) > 0 {
				bodies = readRows(kind, body, m.columns).withoutUnchanged(places[m.table])
			}
			if bodies == nil {
				put(kind, body)
			}
			for i, part := range bodies {
				if i < len(bodies)-1 {
					part[rowFlagsAt] &^= endsStatement
				}
				put(kind, part)
			}
		}
	})
	return trimmed
}

// withoutUnchanged returns the body of an event for each run of rows that write the same columns, or nil if it can't read them.
func (r *rowReader) withoutUnchanged(places []int) (bodies [][]byte) {
	if r.Failed {
		return nil
	}
	var last bitmap
	var written []int
	old := make([]cell, len(r.columns))
	for len(r.Rest) > 0 {
		start := r.Rest
		if readImage(&r.Fields, r.columns, r.before, old); r.partial {
			skipPartialMarks(&r.Fields, r.columns)
		}
		before := r.Since(start)
		if readImage(&r.Fields, r.columns, r.after, r.cells); r.Failed || len(r.Rest) == len(start) {
			return nil
		}
		written = written[:0]
		for i, now := range r.cells {
			// Only a NULL has no bytes.
			if !slices.Contains(places, i) || !old[i].present || !bytes.Equal(old[i].value, now.value) {
				written = append(written, i)
			}
		}
		present, after, count := imageOf(r.cells, written)
		if count == 0 {
			return nil
		}
		if !bytes.Equal(present, last) {
			bodies, last = append(bodies, slices.Concat(r.head[:len(r.head)-len(present)], present)), present
		}
		bodies[len(bodies)-1] = append(append(bodies[len(bodies)-1], before...), after...)
	}
	return bodies
}
