package integrity

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// A shard takes no writes while its next primary is checked, so a promotion relies on the readings that were made before it.
// It looks only at the files that have changed since all were last surveyed and measured. However long that takes, it reads:
//
//   - each part that has not been read since the server started, which is when a disk's lost writes show;
//   - each part whose file has changed though the log gave the server no cause to write it, or in which a flaw has been reported;
//   - each segment that anything but the server may have written since it was last read (vouched.go);
//   - the files that the server has had cause to write, smallest first, up to busyPages.
//
// Of the other busy files, it spares what is proved to have been neither opened (server/leases.go) nor cut (server/uncut.go) by a stranger.
// Only a disk can have harmed those, so it still reads what has left the page cache of the first askedParts, unless that is over tooManyParts.
// It reads the rest for up to busyTime, and unchanged files for a glance.
// What is left is read first of all once the term is open. See journal/postgres-promotion.md.

const (
	// busyPages are 32 MiB.
	busyPages = 4096
	partMiB   = partPages * server.PageSize >> 20
	// tooManyParts are 1 GiB. Of more than that, a promotion could read only a sample, which would most likely miss the harm.
	tooManyParts = 32
	// askedParts are 3 GiB, which take about 30 ms to look for in the page cache. A limit of time would let one wait for a processor end that search.
	askedParts = 96
	// busyTime leaves time for another promotion within the promise of a repair.
	busyTime = 5 * time.Second
	// The routine readings begin again clientsFirst after a promotion that has left some busy file unread, and else othersFirst after.
	// Many shards on a machine are often promoted together.
	clientsFirst, othersFirst = 500 * time.Millisecond, 3 * time.Second
)

// backlog is what the routine readings have yet to see to: some files, and all that has changed since a time.
type backlog struct {
	since time.Time
	files []wal.File
}

// readForPromotion returns nil only if all that it should have found is in the losses.
func (s *scrubber) readForPromotion(ctx context.Context, others time.Duration) error {
	if err := s.follow(ctx, math.MaxInt64, s.c.opts.Replica.Advance); err != nil {
		return unchecked(err)
	}
	changed := s.changedFiles()
	busy, uncut := s.onlyBusySegments(changed)
	unread := 0
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.promoted, s.resumes = time.Now(), time.Now().Add(othersFirst); unread > 0 {
			s.resumes = s.promoted.Add(clientsFirst)
		}
	}()
	// The Check measures them too, but a lock on a catalog can hold that up.
	if s.c.opts.Replica.Snapshot().measurable() {
		if err := s.extents.checkAwaited(ctx, slices.Values(changed)); err != nil {
			return unchecked(err)
		}
	}
	due, _ := s.divide(s.surveyInSteps(ctx, changed), 0)
	var first, last, spared []part
	for _, p := range due {
		switch {
		case !busy[p.Segment()]:
			first = append(first, p)
		case !uncut[p.Page]:
			last = append(last, p)
		default:
			spared = append(spared, p)
		}
	}
	evicted := s.evictedOf(spared)
	if last, unread = append(last, evicted...), len(spared)-len(evicted); unread > 0 {
		s.c.opts.Log.Info("files that only the server has written will be read only after the promotion", "mib", unread*partMiB)
	}
	began := time.Now()
	err := s.hurry(ctx, first, time.Time{})
	if err == nil {
		err = s.hurry(ctx, last, time.Now().Add(busyTime))
	}
	if late := len(s.notReadSince(last, began)); err == nil && late > 0 {
		unread += late
		s.c.opts.Log.Warn("some of the files that replay has been writing will be read only after the promotion", "mib", late*partMiB)
	}
	if err == nil && others > 0 {
		// A disk can change a page and leave no trace.
		unchanged := s.readBefore(began)
		if len(spared) > tooManyParts {
			unchanged = slices.DeleteFunc(unchanged, func(p part) bool { return uncut[p.Page] })
		}
		_, err = s.inspect(ctx, unchanged, inspection{readers: pressedReaders, until: time.Now().Add(others), unsurveyed: true})
	}
	return unchecked(cmp.Or(err, ctx.Err()))
}

// evictedOf returns those of some parts that have left the page cache, and so would show the server what a disk has done to them.
// It looks only at the first ones, which have gone longest unread, and returns none if they are too many to read.
func (s *scrubber) evictedOf(parts []part) (evicted []part) {
	for _, p := range parts[:min(len(parts), askedParts)] {
		if s.files.Evicted(p.Page, partPages) {
			evicted = append(evicted, p)
		}
		if len(evicted) > tooManyParts {
			return nil
		}
	}
	return evicted
}

// notReadSince takes the others out of some parts.
func (s *scrubber) notReadSince(parts []part, then time.Time) []part {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(parts, func(p part) bool { return s.read[p.Page].when.After(then) })
}

// changedFiles returns those that may differ from their last reading or measurement: the shared ones, those of every large
// database, and those of as many small ones as fit. It leaves the other databases to VerifyDatabase.
func (s *scrubber) changedFiles() []wal.File {
	s.mu.Lock()
	left := s.backlog
	s.mu.Unlock()
	if measured := s.extents.measuredAt(); measured.Before(left.since) {
		left.since = measured
	}
	known := map[uint32][]wal.File{}
	for _, file := range left.files {
		known[file.Owner()] = append(known[file.Owner()], file)
	}
	changed, putOff, work, pages := map[wal.File]bool{}, map[uint32]bool{}, 0, sync.OnceValue(s.pagesByDatabase)
	listed := map[wal.File]bool{}
	for _, database := range append([]uint32{0}, s.files.Databases()...) {
		if putOff[database] = work > promotionFiles && pages()[database] <= entrancePages; putOff[database] {
			continue
		}
		// Events would save a look at each file's date, but a write through a mapping, or by another name, makes none.
		all, redated := s.files.ChangedIn(database, left.since)
		work += len(all)
		for _, file := range all {
			listed[file] = true
		}
		for _, file := range slices.Concat(known[database], redated) {
			changed[file] = true
		}
	}
	for _, file := range s.withExpected(nil, func(database uint32) bool { return !putOff[database] }) {
		if !listed[file] {
			changed[file] = true
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.putOff = putOff
	return slices.Collect(maps.Keys(changed))
}

// onlyBusySegments returns those of some changed files' segments that a promotion may leave unread, if it runs out of time.
// It also returns those of their parts that no stranger can have changed.
func (s *scrubber) onlyBusySegments(changed []wal.File) (segments, uncut map[wal.Page]bool) {
	type busyFile struct {
		pages    uint32
		segments []wal.Page
	}
	var busy []busyFile
	vouched := s.takeDoubts()
	for _, file := range changed {
		if len(vouched) == 0 || !file.IsRelation() {
			continue
		}
		pages, _, err := s.files.Pages(file)
		if err != nil || pages < s.leastPages(file) {
			continue
		}
		b := busyFile{pages: pages}
		for at := (wal.Page{File: file}); at.Block < pages; at.Block += wal.SegmentPages {
			if _, known := vouched[at]; known && s.onlyBusy(at, pages) {
				b.segments = append(b.segments, at)
			}
		}
		if len(b.segments) > 0 {
			busy = append(busy, b)
		}
	}
	slices.SortFunc(busy, func(a, b busyFile) int { return cmp.Compare(a.pages, b.pages) })
	segments, uncut = map[wal.Page]bool{}, map[wal.Page]bool{}
	var taken uint64
	for _, b := range busy {
		if taken += uint64(b.pages); taken > busyPages {
			for _, segment := range b.segments {
				if segments[segment] = true; !vouched[segment].Complete {
					continue
				}
				for _, at := range s.files.Uncut(segment, b.pages, partPages, s.writtenBefore) {
					uncut[at] = true
				}
			}
		}
	}
	return segments, uncut
}

// writtenBefore returns how far the server had written a file's changes before one of its parts was last read, or 0 if that never was.
func (s *scrubber) writtenBefore(part wal.Page) wal.LSN {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.read[part].writtenBefore()
}

// leastPages is how many a file must have, unless a record has cut it short.
func (s *scrubber) leastPages(file wal.File) uint32 {
	s.extents.mu.Lock()
	settled := s.extents.least[file].Pages
	s.extents.mu.Unlock()
	s.recent.mu.RLock()
	defer s.recent.mu.RUnlock()
	return max(settled, s.recent.changes.Stamps(file).Reach(func(wal.Stamp) bool { return true }))
}

// onlyBusy reports whether nothing calls for a reading of a segment, but that the server may have written it. Its file has so many pages.
func (s *scrubber) onlyBusy(segment wal.Page, pages uint32) bool {
	var lastRead wal.LSN
	s.mu.Lock()
	for at := segment; at.Block < pages && at.Block-segment.Block < wal.SegmentPages; at.Block += partPages {
		last := s.read[at]
		if last.reported || last.when.IsZero() && at.Block < s.inherited[at.File] {
			s.mu.Unlock()
			return false
		}
		// The parts are read in turn, so the oldest reading says how long the segment's date has gone unexplained.
		if !last.when.IsZero() && (lastRead == 0 || last.settled < lastRead) {
			lastRead = last.settled
		}
	}
	s.mu.Unlock()
	return s.mayHaveWritten(segment, lastRead)
}

// mayHaveWritten reports whether the server has had cause to write a segment, since it had written all that came before settled.
func (s *scrubber) mayHaveWritten(segment wal.Page, settled wal.LSN) bool {
	s.recent.mu.RLock()
	named := s.recent.changes.Named(segment)
	s.recent.mu.RUnlock()
	// The extents may have taken in records before the scrubber had.
	return named > 0 && named >= settled || s.extents.newest(segment.File, wal.Run{From: segment.Block, To: segment.Block + wal.SegmentPages}) > settled
}

// promoting reports whether a promotion is under way, which routine work must not hold up.
func (s Snapshot) promoting() bool { return s.Leading && !s.Promoted }
