package server

import (
	"math"

	"golang.org/x/sys/unix"

	"cellmend/internal/postgres/wal"
)

// WitnessPages is how many of a part's last pages are searched for one which shows that its file has not been cut.
const WitnessPages = 32

// Uncut divides a segment of a file of so many pages into parts, and returns the first page of each that can't have been cut off since it was read.
// written says of a part how far the server had written its file's changes before that reading, or gives 0.
//
// A file can be cut by its name, with no opening, and replay may then fill it up again with zeros and with pages that it writes anew.
// But a cut takes all that follows it. So a page that is still there, though the server has not written it since, speaks for all before it.
func (f *Files) Uncut(segment wal.Page, pages, partPages uint32, written func(part wal.Page) wal.LSN) (uncut []wal.Page) {
	buffer, witness := make([]byte, WitnessPages*PageSize), wal.LSN(math.MaxUint64)
	for end := segment.Block + min(pages-segment.Block, f.segmentPages); end > segment.Block; {
		part := wal.Page{File: segment.File, Block: (end - 1) / partPages * partPages}
		since := written(part)
		if witness > since && since != 0 {
			witness = min(witness, f.oldestChange(part.File, wal.Run{From: end - min(end-part.Block, WitnessPages), To: end}, buffer))
		}
		if witness <= since {
			uncut = append(uncut, part)
		}
		end = part.Block
	}
	return uncut
}

// oldestChange returns the least LSN of the sound pages with which a run ends, or the greatest that there can be.
func (f *Files) oldestChange(file wal.File, run wal.Run, buffer []byte) wal.LSN {
	oldest, wanted := wal.LSN(math.MaxUint64), buffer[:(run.To-run.From)*PageSize]
	read, err := f.Read(wal.Page{File: file, Block: run.From}, wanted)
	if err != nil || len(read) < len(wanted) {
		return oldest
	}
	for block := run.To; block > run.From; block-- {
		page := read[(block-1-run.From)*PageSize:][:PageSize]
		if PageLSN(page) == 0 || !f.Valid(page, block-1) {
			break
		}
		oldest = min(oldest, PageLSN(page))
	}
	return oldest
}

// Evicted reports whether the kernel says that some of so many pages, from one on and within one segment, are not in its cache.
// The server would then take them from the disk. A kernel before 6.5 says nothing.
func (f *Files) Evicted(from wal.Page, pages uint32) bool {
	segment, err := f.openCounted(from.File, f.Name(from))
	if err != nil {
		return false
	}
	defer f.closeCounted(from.File, segment)
	var info unix.Stat_t
	if unix.Fstat(segment, &info) != nil {
		return false
	}
	at := int64(from.Block%f.segmentPages) * PageSize
	length := min(int64(pages)*PageSize, info.Size-at)
	var state unix.Cachestat_t
	return length > 0 && unix.Cachestat(uint(segment), &unix.CachestatRange{Off: uint64(at), Len: uint64(length)}, &state, 0) == nil &&
		int64(state.Cache)*int64(unix.Getpagesize()) < length
}
