package integrity

import (
	"context"
	"iter"
	"maps"
	"slices"

	"cellmend/internal/postgres/wal"
)

// A promotion must not take longer for each database. So on a server with many files it asks no catalog without cause, and leaves
// out most small databases. Each of those is then checked before anybody may enter it.

// manyFiles is about those of six empty databases, which are measured in 10 ms.
const manyFiles = 1000

// entrancePages, which are 64 MiB, is the most that may be read while logins wait. A primary that keeps them waiting long is failed over.
const entrancePages = 8192

// promotionFiles is how many files of small databases a promotion reads itself. They are about those of 35 empty ones.
const promotionFiles = 10_000

// pagesByDatabase goes by the log, which is quicker than a look at each file. It may count a page twice.
func (s *scrubber) pagesByDatabase() map[uint32]uint64 {
	pages := map[uint32]uint64{}
	s.extents.mu.Lock()
	for file, extent := range s.extents.least {
		pages[file.Owner()] += uint64(extent.Pages)
	}
	s.extents.mu.Unlock()
	s.recent.mu.RLock()
	defer s.recent.mu.RUnlock()
	for file := range s.recent.changes.Files() {
		pages[file.Owner()] += uint64(s.recent.changes.Stamps(file).Reach(func(wal.Stamp) bool { return true }))
	}
	return pages
}

func (s *scrubber) hasPutOff(database uint32) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.putOff[database]
}

// putsOff reports whether a promotion is under way that must not wait for a look at every database. There may be no extents.
func (x *extents) putsOff() bool {
	return x != nil && x.many.Load() && x.c.opts.Replica.Snapshot().promoting()
}

// filesOf needs mu.
func (x *extents) filesOf(chosen func(database uint32) bool) iter.Seq[wal.File] {
	return func(yield func(wal.File) bool) {
		for file := range x.least {
			if chosen(file.Owner()) && !yield(file) {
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
			promoting := x.c.opts.Replica.Snapshot().promoting()
			if x.mu.Lock(); promoting {
				cutShort()
				files = slices.Collect(maps.Keys(x.doubted))
			}
			if slices.ContainsFunc(files, func(file wal.File) bool { return !yield(file) }) || promoting {
				return
			}
		}
	}
}

// VerifyDatabase does for one database of a promoted server what VerifyForPromotion has put off, if anything.
func (c *Checker) VerifyDatabase(ctx context.Context, database uint32) error {
	if err := c.opts.Replica.Await(ctx, func(Snapshot) bool { return !c.Owed() }); err != nil {
		return err
	}
	var excused bool
	c.locked(func() { excused = c.accepted || c.waived })
	s := c.running()
	if excused || s == nil || !s.hasPutOff(database) {
		return nil
	}
	if err := s.readWhole(ctx, s.files.ListOf(database), only(database), 0); err != nil {
		return err
	}
	if !slices.ContainsFunc(c.Findings().Losses.Files, func(l Loss) bool { return l.File.Database == database }) {
		return nil
	}
	return c.conclude(ctx)
}

func only(database uint32) func(uint32) bool {
	return func(other uint32) bool { return other == database }
}

// checkAwaited measures files for somebody who waits. It goes through them with mu held.
func (x *extents) checkAwaited(ctx context.Context, files iter.Seq[wal.File]) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.awaited = true
	defer func() { x.awaited = false }()
	short, err := x.shortfalls(ctx, files, nil)
	if err != nil {
		return err
	}
	return x.report(short)
}
