package wal

import "encoding/binary"

// Image is a page as a primary had it when it began a change. A server logs that with a page's first change since a checkpoint.
type Image struct {
	Page
	// Changed is the page's own LSN, which is still that of its previous change.
	Changed LSN
}

// Images passes visit the uncompressed images of tables' and B-trees' pages that have had an earlier change, among whole records that
// begin at the boundary at. A page that is built in memory or copied from another file may have any LSN, and is left out.
func (s SegmentSize) Images(records []byte, at LSN, visit func(Image)) {
	s.each(records, at, func(r *record, c cursor, head fields) {
		if manager := r.header[recordManagerAt]; manager != heapManager && manager != heap2Manager && manager != btreeManager && !r.is(xlogManager, hintImageInfo) {
			return
		}
		var imaged []blockRef
		r.blocks(head, func(page blockRef) {
			if page.plainImage && page.fork == mainFork {
				imaged = append(imaged, page)
			}
		})
		if imaged == nil {
			return
		}
		var payload int
		rest := r.blocks(head, func(page blockRef) { payload = page.payloadAt + page.payload })
		// The main data ends the record, if it has any. One whose parts do not add up is passed over.
		headers, main := func() int { return recordHeader + len(head) - len(rest) }, 0
		if headers()+payload < r.length() {
			main, _ = rest.mainLength()
		}
		if rest == nil || headers()+payload+main != r.length() {
			return
		}
		for _, page := range imaged {
			from := c
			_ = from.take(headers()+page.payloadAt, func([]byte) {}) // the record is whole
			lsn := from.gather(nil, 8)
			if changed := LSN(binary.LittleEndian.Uint32(lsn))<<32 | LSN(binary.LittleEndian.Uint32(lsn[4:])); changed > 1 {
				visit(Image{page.Page, changed})
			}
		}
	})
}

// Holds returns the extents of one page that has one change.
func Holds(page Page, stamp Stamp) Extents {
	x := Extents{page.File: {Pages: page.Block + 1}}
	x.stamp(page, stamp)
	return x
}
