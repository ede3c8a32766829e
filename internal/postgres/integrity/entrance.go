package integrity

import (
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"cellmend/internal/postgres/wal"
)

// A promotion must not take longer for each database. So on a server with many files it waits only for those that are shared, or
// are known to have changed. Each database's own are then measured before anybody may enter it.

// manyFiles is about those of six empty databases, which are measured in 10 ms.
const manyFiles = 1000

// beforeEntrance is how long a database's pages may be read while logins wait. A primary that keeps them waiting much longer is failed over.
const beforeEntrance = 500 * time.Millisecond

// promotionFiles is how many files' pages a promotion reads itself. They are about those of 35 empty databases.
const promotionFiles = 10_000

// filesForPromotion lists the shared files, and those of as many databases as fit. It leaves the rest to VerifyDatabase.
func (s *scrubber) filesForPromotion() []wal.File {
	files, left := s.files.ListOf(0), s.files.Databases()
	for ; len(left) > 0; left = left[1:] {
		own := s.files.ListOf(left[0])
		if len(files)+len(own) > promotionFiles {
			break
		}
		files = append(files, own...)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.putOff = left
	return files
}

func (s *scrubber) hasPutOff(database uint32) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Contains(s.putOff, database)
}

// putsOff reports whether a promotion is under way that leaves the databases to VerifyDatabase. There may be no extents.
func (x *extents) putsOff() bool {
	if x == nil || !x.many.Load() {
		return false
	}
	if now := x.c.opts.Replica.Snapshot(); !now.Leading || now.Promoted {
		return false
	}
	x.c.locked(func() { x.c.putOff = x })
	return true
}

// filesOf needs mu.
func (x *extents) filesOf(database uint32) iter.Seq[wal.File] {
	return func(yield func(wal.File) bool) {
		for file := range x.least {
			if file.Database == database && !yield(file) {
				return
			}
		}
	}
}

// politely gives every file. The caller holds mu, which others may have now and then. If a promotion begins, it calls cutShort and ends.
func (x *extents) politely(cutShort func()) iter.Seq[wal.File] {
	const turn = 256
	return func(yield func(wal.File) bool) {
		for files := range slices.Chunk(slices.Collect(maps.Keys(x.least)), turn) {
			x.mu.Unlock()
			promoting := x.putsOff()
			if x.mu.Lock(); promoting {
				cutShort()
				files = slices.AppendSeq(slices.Collect(x.filesOf(0)), maps.Keys(x.doubted))
			}
			if slices.ContainsFunc(files, func(file wal.File) bool { return !yield(file) }) || promoting {
				return
			}
		}
	}
}

// VerifyDatabase does for one database of a promoted server what VerifyForPromotion has put off, if anything.
func (c *Checker) VerifyDatabase(ctx context.Context, database uint32) error {
	var x *extents
	var excused bool
	c.locked(func() { x, excused = c.putOff, c.accepted || c.waived })
	s := c.running()
	unread := s != nil && s.hasPutOff(database)
	if excused || x == nil && !unread {
		return nil
	}
	if x != nil {
		if err := x.checkDatabase(ctx, database); err != nil {
			return err
		}
	}
	if unread {
		s.hurry(ctx, s.files.ListOf(database), allowance{due: beforeEntrance})
	}
	if !slices.ContainsFunc(c.Findings().Losses.Files, func(l Loss) bool { return l.File.Database == database }) {
		return nil
	}
	return c.conclude(ctx)
}

func (x *extents) checkDatabase(ctx context.Context, database uint32) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	short, err := x.shortfalls(ctx, x.filesOf(database), nil)
	if err != nil {
		return err
	}
	return x.report(short)
}
