package wal

import (
	"encoding/binary"
	"maps"
	"slices"
)

// The layout of rmgrlist.h, clog.h, multixact.h, heapam_xlog.h and relpath.h.
const (
	commitLogManager, cutCommitLogInfo          = 3, 0x10
	multiManager, newMembersInfo, cutMultisInfo = 6, 0x10, 0x30
	newPageInfo, createInfo                     = 0x00, 0x10
	heap2Manager, multiInsertInfo               = 9, 0x50
	mainFork, forkMask, cutsMainFork            = 0, 0x0F, 1

	// StatusPages is how many pages a file of transactions' statuses has.
	StatusPages = 32
	// These are how many entries such a file holds.
	commitsPerFile, multisPerFile, membersPerFile = commitsPerPage * StatusPages, multisPerPage * StatusPages, membersPerPage * StatusPages
)

// The kinds of file that hold transactions' statuses.
const (
	CommitLog = iota + 1
	MultiOffsets
	MultiMembers
	// Prepared is the state of one prepared transaction, whose ID is its number. It counts as one page, and a checkpoint writes it.
	Prepared
	CommitTimes
)

// File names the main fork of a table or index. With no Space it is a file of transactions' statuses, and Database is its kind.
type File struct {
	Space    uint32 `json:"space"`
	Database uint32 `json:"database"`
	Number   uint32 `json:"number"`
}

// IsRelation reports whether a catalog can say what the file holds.
func (f File) IsRelation() bool { return f.Space != 0 }

// Owner returns the database that the file belongs to, or 0 if all share it.
func (f File) Owner() uint32 {
	if !f.IsRelation() {
		return 0
	}
	return f.Database
}

// Page is one page of a File.
type Page struct {
	File
	Block uint32
}

// Extent is the least that a file holds.
type Extent struct {
	Pages uint32 `json:"pages"`
	// Changed, if it is not 0, is where a record begins that changed the page Block. That page's own LSN is later.
	Block   uint32 `json:"block,omitempty"`
	Changed LSN    `json:"changed,omitempty"`
	// Used has pages that are in use, and so are not all zeros.
	Used Blocks `json:"used,omitempty"`
	// Stamps are of a relation's pages, and Tallies of the pages of a file of statuses.
	Stamps  Stamps            `json:"stamps,omitempty"`
	Tallies map[uint32]*Tally `json:"tallies,omitempty"`
}

// Newest returns an address that rises whenever the log adds to what some pages must hold.
func (e Extent) Newest(run Run) LSN {
	newest := e.Stamps.newest(run)
	for _, tally := range e.Tallies {
		newest = max(newest, tally.Last)
	}
	return newest
}

// Extents is what a server's files must hold. A file grows with the records that a checkpoint has put on disk, and
// shrinks with any record at all, since the server removes pages as soon as that is logged or replayed.
type Extents map[File]Extent

// Settle takes whole records that begin at the boundary at, and whose changes are on the disk of a server of that major version.
func (x Extents) Settle(s SegmentSize, version int, records []byte, at LSN) {
	s.each(records, at, func(r *record, c cursor, head fields) {
		x.shrink(r, c, head, true)
		x.grow(r, c.at, head)
		x.tally(r, c, version)
		x.tallyTimes(r, c, version)
	})
}

// Unsettle forgets the stamps and the tallies that rest on the records from an address on.
func (x Extents) Unsettle(from LSN) {
	for _, extent := range x {
		extent.Stamps.forget(func(stamp Stamp) bool { return stamp.At() >= from })
		maps.DeleteFunc(extent.Tallies, func(_ uint32, tally *Tally) bool { return tally.Last >= from })
	}
}

// Shrink takes whole records that begin at the boundary at, and whose changes may or may not have been made.
func (x Extents) Shrink(s SegmentSize, records []byte, at LSN) {
	s.each(records, at, func(r *record, c cursor, head fields) { x.shrink(r, c, head, false) })
}

// Written passes visit each page that whole records write all of, whatever it held. They begin at the boundary at.
func (s SegmentSize) Written(records []byte, at LSN, visit func(Page)) {
	s.each(records, at, func(r *record, _ cursor, head fields) {
		r.blocks(head, func(page blockRef) {
			if page.fork == mainFork && page.whole {
				visit(page.Page)
			}
		})
	})
}

// Prepares reports whether whole records, which begin at the boundary at, prepare a transaction.
func (s SegmentSize) Prepares(records []byte, at LSN, id uint32) (found bool) {
	s.each(records, at, func(r *record, _ cursor, _ fields) { found = found || r.prepares() && r.transaction() == id })
	return found
}

func (r *record) prepares() bool {
	return r.header[recordManagerAt] == xactManager && r.header[recordInfoAt]&xactOperation == prepareInfo
}

func (r *record) transaction() uint32 {
	return binary.LittleEndian.Uint32(r.header[recordTransactionAt:])
}

// each passes visit every whole record, with a cursor at its start, and its head.
func (s SegmentSize) each(records []byte, at LSN, visit func(r *record, c cursor, head fields)) {
	var r record
	for end := at; ; end = r.end {
		var err error
		if r, err = s.outline(records[end-at:], end); err != nil {
			return
		}
		c := cursor{size: s, data: records[end-at:], at: end}
		visit(&r, c, r.head(c))
	}
}

func (r *record) length() int { return int(binary.LittleEndian.Uint32(r.header[:])) }

func (f *fields) file() File { return File{f.number(), f.number(), f.number()} }

func (x Extents) grow(r *record, at LSN, body fields) {
	reach := func(file File, block uint32) Extent {
		extent := x[file]
		extent.Pages = max(extent.Pages, block+1)
		return extent
	}
	var kind uint32
	switch {
	case r.prepares():
		x[File{Database: Prepared, Number: r.transaction()}] = Extent{Pages: 1}
	case r.is(commitLogManager, newPageInfo):
		kind = CommitLog
	case r.is(multiManager, newPageInfo):
		kind = MultiOffsets
	case r.is(multiManager, newMembersInfo):
		kind = MultiMembers
	}
	if kind != 0 && body.skipHeaders() {
		page := body.number() // the low half, where a later version has 64 bits
		file := File{Database: kind, Number: page / StatusPages}
		x[file] = reach(file, page%StatusPages)
		delete(x[file].Tallies, page%StatusPages)
		return
	}
	var named bool
	r.blocks(body, func(page blockRef) {
		if page.fork != mainFork {
			return
		}
		extent := reach(page.File, page.Block)
		if page.used {
			extent.Used.Add(Run{From: page.Block, To: page.Block + 1})
		}
		if stamp := r.stamp(page, at); stamp != 0 {
			extent.Stamps.set(page.Block, stamp)
			if !named && !stamp.Loose() {
				extent.Block, extent.Changed, named = page.Block, at, true
			}
		}
		x[page.File] = extent
	})
}

func (x Extents) shrink(r *record, c cursor, body fields, settled bool) {
	switch manager := r.header[recordManagerAt]; {
	case manager == xactManager:
		r.ending(c).dropped(func(file File) { delete(x, file) })
	case r.is(storageManager, createInfo):
		if file, _, first := body.created(); first {
			delete(x, file)
		}
	case r.is(storageManager, truncateInfo) && body.skipHeaders():
		pages, file := body.number(), body.file()
		if extent, known := x[file]; known && body.number()&cutsMainFork != 0 {
			if extent.Pages = min(extent.Pages, pages); extent.Block >= pages {
				extent.Block, extent.Changed = 0, 0
			}
			extent.Used = extent.Used.Below(pages)
			extent.Stamps.cut(pages)
			x[file] = extent
		}
	case manager == databaseManager && body.skipHeaders():
		x.remakeDatabase(body, settled && r.is(databaseManager, fileCopyInfo))
	case r.is(commitLogManager, cutCommitLogInfo) && body.skipHeaders():
		x.dropBefore(CommitLog, body.number()/StatusPages, commitsPerFile)
	case r.is(multiManager, cutMultisInfo) && body.skipHeaders():
		body.take(8) // the oldest database, and where the offsets began
		x.dropBefore(MultiOffsets, body.number()/multisPerFile, multisPerFile)
		from, to := body.number()/membersPerFile, body.number()/membersPerFile
		maps.DeleteFunc(x, func(f File, _ Extent) bool {
			return !f.IsRelation() && f.Database == MultiMembers && f.Number-from < to-from
		})
	default:
		x.shrinkTimes(r, c)
	}
}

// dropBefore keeps the files of a kind that hold the half of all IDs from a file on, since IDs wrap around.
func (x Extents) dropBefore(kind, first, perFile uint32) {
	files := uint32((1 << 32) / uint64(perFile))
	maps.DeleteFunc(x, func(f File, _ Extent) bool {
		return !f.IsRelation() && f.Database == kind && (f.Number-first)%files >= files/2-1
	})
}

// remakeDatabase takes a record that makes or removes a database's directory.
func (x Extents) remakeDatabase(body fields, cloned bool) {
	database, space, template, templateSpace := body.number(), body.number(), body.number(), body.number()
	clones := Extents{}
	for f, extent := range x {
		if cloned && f.Space == templateSpace && f.Database == template {
			extent.Used, extent.Stamps = slices.Clone(extent.Used), extent.Stamps.clone()
			clones[File{space, database, f.Number}] = extent
		}
		if f.IsRelation() && f.Database == database {
			delete(x, f)
		}
	}
	maps.Copy(x, clones)
}

// Boundary returns the end of the record before one that begins at an address. A page's header may lie between.
func (s SegmentSize) Boundary(begin LSN) LSN {
	if page := begin &^ (PageSize - 1); begin == page+LSN(s.pageHeader(page)) {
		return page
	}
	return begin
}
