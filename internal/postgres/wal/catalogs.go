package wal

import (
	"encoding/binary"
	"slices"
)

const (
	// These kinds of invalidation are for a whole catalog, and for one relation, or with the key 0 for all.
	catalogMessage, relationMessage = -1, -2
	// maxChangedRelations bounds the relations that are listed for one commit.
	maxChangedRelations = 32
)

// CatalogChanges visits each commit that has sessions forget something of one database's catalog, among whole records that begin at
// the boundary at. The transaction is 0 for a prepared one. If it has changed a few relations, and no function or rule, those are listed.
func (s SegmentSize) CatalogChanges(records []byte, at LSN, version func() int, visit func(transaction uint32, end uint64, relations []uint32)) {
	for r, c := range s.detailedCommits(records, at) {
		if r.length() < shortestInvalidating {
			continue
		}
		var relations []uint32
		var changed bool
		major := 0
		wide := invalidates(c.gather(nil, r.length())[recordHeader:], version, func(m invalidation) bool {
			if m.database == 0 {
				return false
			}
			if changed = true; major == 0 {
				major = version()
			}
			if m.kind == relationMessage && !slices.Contains(relations, m.key) {
				relations = append(relations, m.key)
			}
			function, rule := cachesCode(m.kind, major)
			return function || rule || m.kind == catalogMessage || m.kind == relationMessage && m.key == 0 || len(relations) > maxChangedRelations
		})
		if wide {
			relations = nil
		}
		if wide || changed {
			visit(binary.LittleEndian.Uint32(r.header[recordTransactionAt:]), uint64(r.end), relations)
		}
	}
}
