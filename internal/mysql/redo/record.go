package redo

import "math"

// Effect is what a record does to a page.
type Effect uint8

const (
	none Effect = iota
	// Changed means that the page is written to its file before the checkpoint passes the record, unless one of the others follows.
	Changed
	// Reset means that the page begins anew.
	Reset
	// Reindexed is Changed, for the record that begins or ends an index. An index is built on free pages with no records. If its
	// building fails, those pages are never written, not even with the changes that they had before they were freed.
	Reindexed
	// Deleted means that the whole tablespace goes, and that none of its pages is written any more.
	Deleted
)

// Record is one that concerns a page.
type Record struct {
	Effect      Effect
	Space, Page uint32
	// At is where its group begins. A page that has the change has a higher position.
	At uint64
}

// The kinds of record that MySQL 8.4 and 9 write.
const (
	write1, write2, write4, write8, writeString          = 1, 2, 4, 8, 30
	markSecondary, markMinimum, markCompactMinimum       = 11, 26, 36
	createPage, createCompactPage                        = 19, 37
	createSpatialPage, createCompactSpatialPage          = 57, 58
	createDictionaryPage, createCompactDictionaryPage    = 63, 64
	undoInsert, undoErase, undoInit, undoReuse, undoHead = 20, 21, 22, 24, 25
	initBitmap, initPage                                 = 27, 59
	endOfGroup, padding                                  = 31, 32
	createFile, renameFile, deleteFile, extendFile       = 33, 34, 35, 65
	zipNode, zipBlob, zipHeader, zipPage                 = 48, 49, 50, 51
	loadIndex, tableMetadata                             = 61, 62

	// These begin with a description of their index.
	insertRow, markRow, deleteRow, updateRow, copyRows = 67, 68, 69, 70, 71
	reorganize, reorganizeZip, zipAgain                = 72, 73, 74
	deleteToEnd, deleteFromStart                       = 75, 76

	// alone is added to the kind of a record that is a group by itself.
	alone = 0x80
)

// The ids from firstOwnSpace on are for the server's undo files and its dictionary.
const firstOwnSpace = 0xf0000000

// reader takes records apart. Once it has failed, it is at its end and reads only zeros.
type reader struct {
	rest []byte
	// short says that it has failed only for want of more bytes.
	failed, short bool
}

func (r *reader) fail() { r.rest, r.failed = nil, true }

func (r *reader) skip(bytes uint32) (skipped []byte) {
	if uint64(bytes) > uint64(len(r.rest)) {
		r.short = r.short || !r.failed
		r.fail()
		return nil
	}
	skipped, r.rest = r.rest[:bytes], r.rest[bytes:]
	return skipped
}

func (r *reader) fixed(bytes uint32) (number uint32) {
	for _, b := range r.skip(bytes) {
		number = number<<8 | uint32(b)
	}
	return number
}

// number reads one of 32 bits whose first byte gives its length. Both the lowest and the highest numbers are short.
func (r *reader) number() uint32 {
	switch first := r.fixed(1); {
	case first < 0x80:
		return first
	case first < 0xc0:
		return first&0x3f<<8 | r.fixed(1)
	case first < 0xe0:
		return first&0x1f<<16 | r.fixed(2)
	case first < 0xf0:
		return first&0x0f<<24 | r.fixed(3)
	case first < 0xf8:
		return r.fixed(4)
	case first < 0xfc:
		return 0xfffffc00 | first&3<<8 | r.fixed(1)
	case first < 0xfe:
		return 0xfffe0000 | first&1<<16 | r.fixed(2)
	}
	return 0xff000000 | r.fixed(3)
}

// skipLong passes a number of 64 bits whose low half is written in full.
func (r *reader) skipLong() {
	r.number()
	r.skip(4)
}

// skipShortLong passes a number of 64 bits whose high half is written only if it is not 0.
func (r *reader) skipShortLong() {
	if len(r.rest) > 0 && r.rest[0] == 0xff {
		r.skip(1)
		r.number()
	}
	r.number()
}

// group appends the records of the next one, which begins at a position.
func (r *reader) group(records []Record, at uint64) []Record {
	for ended := false; !ended && !r.failed; {
		kind := r.fixed(1)
		switch ended, kind = kind&alone != 0, kind&^alone; kind {
		case endOfGroup, padding:
			ended = true
		case tableMetadata:
			r.skipTableMetadata()
		default:
			record := Record{Space: r.number(), Page: r.number(), At: at}
			if record.Effect = r.body(kind, record.Space); record.Effect != none {
				records = append(records, record)
			}
		}
	}
	return records
}

func (r *reader) skipTableMetadata() {
	const corruptIndexes, autoIncrement = 1, 2
	r.skipShortLong()
	r.skipShortLong()
	switch r.fixed(1) {
	case corruptIndexes:
		r.skip(12 * r.fixed(1))
	case autoIncrement:
		r.skipShortLong()
	default:
		r.fail()
	}
}

func (r *reader) body(kind, space uint32) Effect {
	switch kind {
	case initPage:
		return Reset
	case deleteFile:
		r.skip(r.fixed(2))
		return Deleted
	case createFile:
		r.skip(4)
		r.skip(r.fixed(2))
	case renameFile:
		r.skip(r.fixed(2))
		r.skip(r.fixed(2))
	case extendFile:
		r.skip(16)
	case write4:
		// These are the marks of a segment that is in use, and of one that has been freed. Each index has two segments.
		const used, freed = 97937874, 0xfa051ce3
		r.skip(2)
		if value := r.number(); (value == used || value == freed) && space < firstOwnSpace {
			return Reindexed
		}
		return Changed
	case loadIndex:
		r.skip(8)
	default:
		r.skipChange(kind)
		return Changed
	}
	return none
}

func (r *reader) skipChange(kind uint32) {
	switch kind {
	case createPage, createCompactPage, createSpatialPage, createCompactSpatialPage, createDictionaryPage, createCompactDictionaryPage:
	case undoErase, initBitmap:
	case write1, write2:
		r.skip(2)
		r.number()
	case write8:
		r.skip(2)
		r.skipLong()
	case writeString:
		r.skip(2)
		r.skip(r.fixed(2))
	case markSecondary:
		r.skip(3)
	case markMinimum, markCompactMinimum:
		r.skip(2)
	case undoInsert:
		r.skip(r.fixed(2))
	case undoInit:
		r.number()
	case undoReuse, undoHead:
		r.skipLong()
	case zipNode:
		r.skip(8)
	case zipBlob:
		r.skip(24)
	case zipHeader:
		r.skip(1)
		r.skip(r.fixed(1))
	case zipPage:
		body, trailer := r.fixed(2), r.fixed(2)
		r.skip(8 + body + trailer)
	default:
		r.skipRowChange(kind)
	}
}

func (r *reader) skipIndex() {
	const knownVersion = 1
	const compact, versioned, instant = 1, 2, 4
	if r.fixed(1) != knownVersion {
		r.fail()
	}
	flags := r.fixed(1)
	switch {
	case flags&(compact|instant) == compact|instant:
		r.skip(4 + 2*r.fixed(2))
	case flags&compact != 0:
		r.skip(2 + 2*r.fixed(2))
	case flags&versioned != 0:
		r.skip(2)
	}
	if flags&versioned == 0 {
		return
	}
	// A column's place has a bit for each of the versions that follow: the one that added it, and the one that dropped it.
	for range r.fixed(2) {
		place := r.fixed(4)
		r.skip(place>>15&1 + place>>14&1)
	}
}

func (r *reader) skipRowChange(kind uint32) {
	if kind < insertRow || kind > deleteFromStart {
		r.fail()
	}
	switch r.skipIndex(); kind {
	case reorganize:
	case reorganizeZip, zipAgain:
		r.skip(1)
	case deleteRow, deleteToEnd, deleteFromStart:
		r.skip(2)
	case copyRows:
		r.skip(r.fixed(4))
	case markRow:
		r.skip(2)
		r.skipTransaction()
		r.skip(2)
	case insertRow:
		r.skip(2)
		length := r.number()
		if length&1 != 0 {
			r.skip(1)
			r.number()
			r.number()
		}
		r.skip(length >> 1)
	case updateRow:
		r.skip(1)
		r.skipTransaction()
		r.skip(3)
		r.skipFields()
	}
}

// skipTransaction passes the hidden columns by which a row names the transaction that changed it.
func (r *reader) skipTransaction() {
	r.number()
	r.skip(7)
	r.skipLong()
}

func (r *reader) skipFields() {
	const null = math.MaxUint32
	for left := r.number(); left > 0 && !r.failed; left-- {
		r.number()
		if length := r.number(); length != null {
			r.skip(length)
		}
	}
}
