package server

import "cellmend/internal/postgres/wal"

// witnessPages is how many of a part's last pages are searched for one which shows that its file has not been cut.
const witnessPages = 32

// Uncut divides a segment of a file of so many pages into parts. It returns the end of the last that can't have been cut off
// since the server had written all the changes up to written, or 0.
//
// A file can be cut by its name, with no opening, and replay may then fill it up again with zeros and with pages that it writes anew.
// But a cut takes all that follows it. So a page that is still there, though the server has not written it since, speaks for all before it.
func (f *Files) Uncut(segment wal.Page, pages, partPages uint32, written wal.LSN) uint32 {
	buffer := make([]byte, witnessPages*PageSize)
	for end := segment.Block + min(pages-segment.Block, f.segmentPages); end > segment.Block; {
		begin := (end - 1) / partPages * partPages
		at := wal.Page{File: segment.File, Block: end - min(end-begin, witnessPages)}
		wanted := buffer[:(end-at.Block)*PageSize]
		read, err := f.Read(at, wanted)
		if err != nil || len(read) < len(wanted) {
			return 0
		}
		for block := end; block > at.Block; block-- {
			page := read[(block-1-at.Block)*PageSize:][:PageSize]
			if PageLSN(page) == 0 || !f.Valid(page, block-1) {
				break
			}
			if PageLSN(page) <= written {
				return end
			}
		}
		end = begin
	}
	return 0
}
