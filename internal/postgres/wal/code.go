package wal

import "encoding/binary"

const (
	// These are the files of pg_proc, pg_class and pg_rewrite, unless a catalog has been rewritten. A row of the first two has its schema at schemaAt.
	functionsFile, relationsFile, rulesFile, schemaAt = 1255, 1259, 2618, 4 + 64
	// maxCoders bounds the open transactions that a Code follows.
	maxCoders = 4096
)

// CodeChange is a commit that may have made a function, a view or a rule.
type CodeChange struct {
	// Transaction is 0 for a prepared one. Schema is that of all that it has made, or 0 if that is not known.
	Database, Transaction, Schema uint32
}

// Code follows a primary's log for such commits. A commit's invalidations say for sure that it has changed code. Its rows, where they
// can be read, may then show that it has made none, or only in one schema, which may be a temporary one. The zero value is ready.
type Code struct {
	open map[uint32]*coder
	// What was known of the transactions up to forgotten has been dropped, if that is not 0.
	forgotten, latest uint32
	// newest is the highest transaction ID in any record. unchanged says that no commit has invalidated anything since Changed was called.
	newest    uint32
	unchanged bool
}

// Changed reports whether any catalog may have changed since the last call, as is so at the first, and gives the newest transaction.
func (k *Code) Changed() (newest uint32, changed bool) {
	changed, k.unchanged = !k.unchanged, true
	return k.newest, changed
}

// coder is what a transaction has done to those catalogs.
type coder struct {
	functions, rules, made bool
	// schema is that of the rows that it has added, unless those are mixed or unreadable.
	schema uint32
	mixed  bool
}

// Take passes visit the changes among the next whole records, which begin at the boundary at.
func (k *Code) Take(s SegmentSize, records []byte, at LSN, version func() int, visit func(CodeChange)) {
	for end := at; ; {
		r, err := s.outline(records[end-at:], end)
		if err != nil {
			return
		}
		c, xid := cursor{size: s, data: records[end-at:], at: end}, binary.LittleEndian.Uint32(r.header[recordTransactionAt:])
		if end = r.end; xid != 0 && (k.newest == 0 || int32(xid-k.newest) > 0) {
			k.newest = xid
		}
		switch info := r.header[recordInfoAt]; r.header[recordManagerAt] {
		case heapManager:
			k.takeRow(&r, c, xid)
		case xactManager:
			operation := info & xactOperation
			if (operation == commitInfo || operation == commitPreparedInfo) && info&hasMoreInfo != 0 && r.length() >= shortestInvalidating {
				k.takeCommit(c.gather(nil, r.length())[recordHeader:], xid, version(), visit)
			}
			if operation == commitInfo || operation == abortInfo {
				delete(k.open, xid)
			}
		}
	}
}

func (k *Code) takeRow(r *record, c cursor, xid uint32) {
	file := r.firstFile(c).Number
	inserts := r.header[recordInfoAt]&xactOperation == insertInfo
	if file != functionsFile && file != rulesFile && (file != relationsFile || !inserts) {
		return
	}
	if len(k.open) >= maxCoders || k.open == nil {
		k.open, k.forgotten = map[uint32]*coder{}, k.latest
	}
	if k.latest == 0 || int32(xid-k.latest) > 0 {
		k.latest = xid
	}
	if k.open[xid] == nil {
		k.open[xid] = &coder{mixed: k.forgotten != 0 && int32(xid-k.forgotten) <= 0}
	}
	t := k.open[xid]
	t.functions, t.rules, t.made = t.functions || file == functionsFile, t.rules || file == rulesFile, t.made || inserts && file != relationsFile
	if inserts && file != rulesFile {
		row := r.insertedRow(c)
		row.take(schemaAt)
		schema := row.number()
		t.schema, t.mixed = schema, t.mixed || schema == 0 || t.schema != 0 && t.schema != schema
	}
}

func (k *Code) takeCommit(body fields, xid uint32, version int, visit func(CodeChange)) {
	t, change := k.open[xid], CodeChange{Transaction: xid}
	// A subtransaction's rows have another ID.
	info := body
	info.skipHeaders()
	info.take(8) // the time
	known := t != nil && !t.mixed && info.number()&hasSubtransactions == 0
	unread := invalidates(body, func() int { return version }, func(m invalidation) bool {
		k.unchanged = false
		if function, rule := cachesCode(m.kind, version); m.database != 0 && (function || rule) {
			change.Database, known = m.database, known && (t.functions || !function) && (t.rules || !rule)
		}
		return false
	})
	k.unchanged = k.unchanged && !unread
	switch {
	case change.Database == 0 || known && !t.made:
		return
	case known:
		change.Schema = t.schema
	}
	visit(change)
}

// cachesCode reports whether a cache is PROCOID or RULERELNAME of syscache.h. In a version that is not known, any may be.
func cachesCode(kind int8, version int) (function, rule bool) {
	switch version {
	case 15, 16, 17:
		return kind == 45, kind == 58
	case 18:
		return kind == 47, kind == 60
	}
	return kind >= 0, kind >= 0
}

// insertedRow returns the columns of the row that a heap's insert adds, or nil if it is in a compressed image. The layout is that of
// heapam_xlog.h, bufpage.h and htup_details.h.
func (r *record) insertedRow(c cursor) fields {
	const rowHeader, loggedHeader, itemsAt, itemOffset = 23, 5, 24, 0x7FFF
	le := binary.LittleEndian
	body := fields(c.gather(nil, r.length())[recordHeader:])
	// The page of the visibility map may follow the row's.
	var page blockRef
	var payload int
	rest := r.blocks(body, func(next blockRef) {
		if payload += next.payload; next.id == 0 {
			page = next
		}
	})
	if _, understood := rest.mainLength(); !understood || len(rest) < payload+2 {
		return nil
	}
	row, main := rest[:page.payload], rest[payload:]
	if page.image == 0 {
		row.take(max(0, int(row.take(loggedHeader)[loggedHeader-1])-rowHeader))
		return row
	}
	item := itemsAt + 4*(int(le.Uint16(main))-1)
	if !page.plainImage || item < itemsAt || item+2 > page.image {
		return nil
	}
	// The rows come after the free space, which the image leaves out.
	row.take(max(0, int(le.Uint16(row[item:])&itemOffset)-(PageSize-page.image)))
	row.take(max(0, int(row.take(rowHeader)[rowHeader-1])-rowHeader))
	return row
}
