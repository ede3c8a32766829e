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
// Those are then as sure as a file that has not changed. It reads the rest for up to busyTime, and unchanged files for a glance.
// What is left is read first of all once the term is open. See journal/postgres-promotion.md.

const (
	// busyPages are 32 MiB.
	busyPages = 4096
	partMiB   = partPages * server.PageSize >> 20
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
	busy, unread := s.onlyBusySegments(changed), 0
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
	var first, last []part
	for _, p := range due {
		switch spared, only := busy[p.Segment()]; {
		case !only:
			first = append(first, p)
		case p.Block >= spared:
			last = append(last, p)
		default:
			unread++
		}
	}
	if unread > 0 {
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
		_, err = s.inspect(ctx, s.readBefore(began), inspection{readers: pressedReaders, until: time.Now().Add(others), unsurveyed: true})
	}
	return unchecked(cmp.Or(err, ctx.Err()))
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
// Each has the block before which its parts need no reading at all.
func (s *scrubber) onlyBusySegments(changed []wal.File) map[wal.Page]uint32 {
	type busyFile struct {
		pages uint32
		// segments has what onlyBusy gave for each.
		segments map[wal.Page]wal.LSN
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
		b := busyFile{pages: pages, segments: map[wal.Page]wal.LSN{}}
		for at := (wal.Page{File: file}); at.Block < pages; at.Block += wal.SegmentPages {
			if _, known := vouched[at]; !known {
				continue
			}
			if written, only := s.onlyBusy(at, pages); only {
				b.segments[at] = written
			}
		}
		if len(b.segments) > 0 {
			busy = append(busy, b)
		}
	}
	slices.SortFunc(busy, func(a, b busyFile) int { return cmp.Compare(a.pages, b.pages) })
	segments, taken := map[wal.Page]uint32{}, uint64(0)
	for _, b := range busy {
		if taken += uint64(b.pages); taken > busyPages {
			for segment, written := range b.segments {
				if segments[segment] = 0; vouched[segment].Complete {
					segments[segment] = s.files.Uncut(segment, b.pages, partPages, written)
				}
			}
		}
	}
	return segments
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
// It also returns how far the server had written the file's changes, before all of the segment's last readings.
func (s *scrubber) onlyBusy(segment wal.Page, pages uint32) (written wal.LSN, only bool) {
	var lastRead wal.LSN
	written = math.MaxUint64
	s.mu.Lock()
	for at := segment; at.Block < pages && at.Block-segment.Block < wal.SegmentPages; at.Block += partPages {
		last := s.read[at]
		if last.reported || last.when.IsZero() && at.Block < s.inherited[at.File] {
			s.mu.Unlock()
			return 0, false
		}
		// The parts are read in turn, so the oldest reading says how long the segment's date has gone unexplained.
		if !last.when.IsZero() && (lastRead == 0 || last.settled < lastRead) {
			lastRead = last.settled
		}
		// A part that has been added since those readings has only later changes.
		if !last.when.IsZero() || at == segment {
			written = min(written, max(last.settled, last.written))
		}
	}
	s.mu.Unlock()
	return written, s.mayHaveWritten(segment, lastRead)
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
