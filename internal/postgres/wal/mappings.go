package wal

import (
	"encoding/binary"
	"fmt"
	"math"
)

// The layout of heapam_xlog.h.
const heapOperation, heapRewriteInfo = 0x70, 0x00

// Mappings has, by name, the files by which logical decoding follows catalog rows that a rewrite has moved.
type Mappings map[string][]byte

// Add takes whole records that begin at the boundary at, and writes the files as replay would.
// It leaves out a file whose beginning it has not seen.
func (m Mappings) Add(s SegmentSize, records []byte, at LSN) {
	s.each(records, at, func(r *record, c cursor, head fields) {
		if r.header[recordManagerAt] != heap2Manager || r.header[recordInfoAt]&heapOperation != heapRewriteInfo {
			return
		}
		// This is xl_heap_rewrite_mapping, with its padding, and then the entries.
		data := r.mainData(c, head, math.MaxInt)
		mapped, database, table := data.number(), data.number(), data.number()
		data.take(4)
		offset := binary.LittleEndian.Uint64(data.take(8))
		data.take(8)
		began := binary.LittleEndian.Uint64(data.take(8))
		name := fmt.Sprintf("map-%x-%x-%X_%X-%x-%x", database, table, uint32(began>>32), uint32(began), mapped, r.transaction())
		if offset == uint64(len(m[name])) {
			m[name] = append(m[name], data...)
		}
	})
}
