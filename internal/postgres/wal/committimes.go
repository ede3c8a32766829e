package wal

import (
	"encoding/binary"
	"maps"
	"math"
)

// The layout of rmgrlist.h, commit_ts.c, xact.h and xl_parameter_change.
const (
	commitTimeManager, cutCommitTimesInfo = 18, 0x10
	commitTimeBytes, commitTimesPerPage   = 10, PageSize / 10
	hasOrigin                             = 1 << 5
	parametersInfo, tracksTimesAt         = 0x60, 25
)

// TimesKept is no file. It is among the Extents while the log is known to be that of a server with track_commit_timestamp.
func TimesKept() File { return File{Database: CommitTimes, Number: math.MaxUint32} }

// HoldsTimes reports whether the file is one of pg_commit_ts. Those have tallies and no least length: the server removes them all when
// the setting goes off, and it fails a question about a page that is missing.
func (f File) HoldsTimes() bool { return !f.IsRelation() && f.Database == CommitTimes }

// timeEntry gives only whether a transaction has a time, which tells a page that is old or zeroed.
func timeEntry(page []byte, place uint32) uint64 {
	return commitEntry(binary.LittleEndian.Uint64(page[place*commitTimeBytes:]) != 0)
}

// tallyTimes takes any record. A commit with a replication origin has that origin's time, which may be zero.
func (x Extents) tallyTimes(r *record, c cursor, version int) {
	switch {
	case r.is(commitTimeManager, newPageInfo):
		body := r.data(c)
		page := body.number()
		delete(x[File{Database: CommitTimes, Number: page / StatusPages}].Tallies, page%StatusPages)
		x[TimesKept()] = Extent{}
	case r.is(xlogManager, parametersInfo) && r.tracksTimes(c), r.isCheckpoint() && parseCheckpoint(r.head(c)).KeepsTimes:
		x[TimesKept()] = Extent{}
	case r.header[recordManagerAt] == xactManager:
		if _, kept := x[TimesKept()]; !kept {
			return
		}
		if e := r.ending(c); e.has&hasOrigin == 0 {
			e.ended(version, func(id uint32) {
				x.count(CommitTimes, id/commitTimesPerPage, id%commitTimesPerPage, commitEntry(e.commits), c.at)
			})
		}
	}
}

func (r *record) tracksTimes(c cursor) bool {
	body := r.data(c)
	return body.take(tracksTimesAt + 1)[tracksTimesAt] != 0
}

func (x Extents) shrinkTimes(r *record, c cursor) {
	switch {
	case r.is(commitTimeManager, cutCommitTimesInfo):
		body := r.data(c)
		extent, kept := x[TimesKept()]
		if x.dropBefore(CommitTimes, body.number()/StatusPages, commitTimesPerPage*StatusPages); kept {
			x[TimesKept()] = extent
		}
	case r.is(xlogManager, parametersInfo) && !r.tracksTimes(c):
		maps.DeleteFunc(x, func(f File, _ Extent) bool { return f.HoldsTimes() })
	}
}
