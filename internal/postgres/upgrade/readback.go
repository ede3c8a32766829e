package upgrade

import (
	"context"
	"maps"
	"path/filepath"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// A promotion reads every page that its replica has not read yet, and the upgraded data is all new to it. So that the pause does not grow
// with the tables, the primary reads its staged copy before the fence, and the promotion reads only the segments that have been written since.
// Those include any that replay has written, since a date can't tell that write from a stranger's.

// readBack has the segments of the staged copy whose pages were all valid. Its zero value has none.
type readBack struct {
	files *server.Files
	// dates has when each last changed.
	dates map[wal.Page]time.Time
}

// readCopy needs a server that has nothing to replay.
func (a *attempt) readCopy(ctx context.Context) (read readBack, err error) {
	a.progress.Begin("reading the copy")
	if read.files, err = a.home.OpenFiles(ctx, stagedData); err != nil {
		return read, err
	}
	read.dates = map[wal.Page]time.Time{}
	buffer := make([]byte, stretch)
	for _, file := range read.files.List() {
		pages, _, _ := read.files.Pages(file) // the promotion reads what is left out here
		for segment := (wal.Page{File: file}); file.IsRelation() && segment.Block < pages && ctx.Err() == nil; segment.Block += wal.SegmentPages {
			time.Sleep(min(time.Until(read.files.Touched(segment).Add(server.ClockTick)), server.ClockTick))
			date, end := read.files.Touched(segment), min(pages, segment.Block+wal.SegmentPages)
			if time.Since(date) > server.ClockTick && allValid(read.files, segment, end, buffer) {
				read.dates[segment] = date
			}
			a.progress.Reach(0)
		}
	}
	return read, ctx.Err()
}

// allValid reads the pages from one up to the block end.
func allValid(files *server.Files, at wal.Page, end uint32, buffer []byte) bool {
	for at.Block < end {
		pages, err := files.Read(at, buffer)
		if err != nil || len(pages) == 0 {
			return false
		}
		for ; len(pages) > 0; pages, at.Block = pages[server.PageSize:], at.Block+1 {
			if page := pages[:server.PageSize]; !server.IsZeros(page) && !files.Valid(page, at.Block) {
				return false
			}
		}
	}
	return true
}

// keep forgets each segment whose date has changed.
func (r readBack) keep(date func(wal.Page) time.Time) {
	maps.DeleteFunc(r.dates, func(segment wal.Page, was time.Time) bool { return was.IsZero() || !date(segment).Equal(was) })
}

// written gives when a segment of some data was last written, or zero. Unlike Files.Touched, that stays as pg_upgrade links it.
func (r readBack) written(home *server.Home, data string) func(wal.Page) time.Time {
	return func(segment wal.Page) time.Time {
		info, err := home.Stat(filepath.Join(data, r.files.Name(segment)))
		if err != nil {
			return time.Time{}
		}
		return info.ModTime()
	}
}

// redate goes over to another kind of date, and forgets each segment that has been touched before that.
func (r readBack) redate(date func(wal.Page) time.Time) {
	for segment, was := range r.dates {
		if r.dates[segment] = date(segment); !r.files.Touched(segment).Equal(was) {
			delete(r.dates, segment)
		}
	}
}
