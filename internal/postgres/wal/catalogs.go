package wal

import "encoding/binary"

// CatalogChanges visits each commit that has sessions forget something of one database's catalog, among whole records that begin at the boundary at.
// The transaction is 0 for a prepared one.
func (s SegmentSize) CatalogChanges(records []byte, at LSN, version func() int, visit func(transaction uint32, end uint64)) {
	ofDatabase := func(m invalidation) bool { return m.database != 0 }
	for r, c := range s.detailedCommits(records, at) {
		if r.length() >= shortestInvalidating && invalidates(c.gather(nil, r.length())[recordHeader:], version, ofDatabase) {
			visit(binary.LittleEndian.Uint32(r.header[recordTransactionAt:]), uint64(r.end))
		}
	}
}
