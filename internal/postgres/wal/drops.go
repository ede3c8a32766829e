package wal

import (
	"encoding/binary"
	"slices"
	"time"
)

// The layout of xlogrecord.h, heapam_xlog.h and dbcommands_xlog.h.
const (
	inPlaceInfo   = 0x70
	dropFilesInfo = 0x20
)

// markPatience is how long after it has marked a database's row a DROP DATABASE is still expected to delete that. Only a sync comes in between.
const markPatience = time.Minute

// drops follows the DROP DATABASE commands that are under way. One marks the database's row as invalid, in place, deletes that row,
// waits for a checkpoint, removes the files, and commits. A vacuum changes such a row in place too, so only the deletion tells them apart.
type drops []drop

type drop struct {
	row sharedRow
	// at is where its first record begins. before is the time of the last transaction before that, and after that of the next.
	at            LSN
	before, after time.Time
	// transaction is 0 until it is known to be a drop.
	transaction uint32
}

// sharedRow is one of a catalog that all databases share.
type sharedRow struct {
	Page
	item uint16
}

// note takes the next record, and its time if it ends a transaction. Once the moment is passed, no drop begins or ends any more.
func (d *drops) note(r *record, c cursor, stamp time.Time, m *Moment) {
	transaction := r.transaction()
	switch {
	case r.is(heapManager, inPlaceInfo) && !m.Passed:
		if row, shared := r.sharedRow(c, 0); shared {
			d.forget(func(old drop) bool { return old.row == row })
			*d = append(*d, drop{row: row, at: c.at, before: m.Transaction})
		}
	case r.is(databaseManager, dropFilesInfo) && !m.Passed: // before 15.4 this is the first such step
		*d = append(*d, drop{at: c.at, before: m.Transaction, transaction: transaction})
	case len(*d) == 0:
	case r.is(heapManager, deleteInfo):
		row, shared := r.sharedRow(c, 4)
		if i := slices.IndexFunc(*d, func(old drop) bool { return old.row == row }); shared && i >= 0 {
			(*d)[i].transaction = transaction
		}
	case r.is(xlogManager, promotionInfo):
		d.forget(func(old drop) bool { return old.transaction == 0 || !m.Passed })
	case !stamp.IsZero():
		d.noteEnd(transaction, stamp, m.Passed)
	}
}

func (d *drops) noteEnd(transaction uint32, stamp time.Time, passed bool) {
	for i, old := range *d {
		if old.after.IsZero() {
			(*d)[i].after = stamp
		}
	}
	d.forget(func(old drop) bool {
		if old.transaction == 0 {
			return stamp.Sub(old.after) > markPatience
		}
		return old.transaction == transaction && !passed
	})
}

func (d *drops) forget(which func(drop) bool) { *d = slices.DeleteFunc(*d, which) }

func (d *drops) unsureBefore(end LSN) bool {
	return slices.ContainsFunc(*d, func(old drop) bool { return old.at < end && old.transaction == 0 })
}

func (d *drops) begunBefore(end LSN) (before time.Time, begun bool) {
	for _, old := range *d {
		if old.at < end && old.transaction != 0 {
			return old.before, true
		}
	}
	return time.Time{}, false
}

// sharedRow returns the row that a record changes, if that is a shared catalog's. Its number is so far into the record's main data.
func (r *record) sharedRow(c cursor, itemAt int) (row sharedRow, shared bool) {
	head := r.head(c)
	r.blocks(head, func(page blockRef) { row.Page = page.Page })
	main := r.mainData(c, head, itemAt+2)
	if row.Database != 0 || main == nil {
		return row, false
	}
	main.take(itemAt)
	row.item = binary.LittleEndian.Uint16(main.take(2))
	return row, true
}
