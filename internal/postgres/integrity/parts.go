package integrity

import (
	"cmp"
	"context"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

const (
	// partPages makes a part 32 MiB.
	partPages     = 4096
	askAgainAfter = 30 * time.Second
)

// part is as much of a file as is read in one go, from its Page on.
type part struct {
	wal.Page
	// last says that the file ends in it, and empty that the file has no page.
	last, empty bool
	state       partState
	// settled is how far the extents had got before the state was taken.
	settled wal.LSN
	// surveyed is a time before that.
	surveyed time.Time
}

func (p part) run() wal.Run { return wal.Run{From: p.Block, To: p.Block + partPages} }

// partState changes with a part's file, with its bits in the visibility map, and with what it must hold. It is zero if it may miss a change.
type partState struct {
	touched time.Time
	mapSum  uint32
	// newest is its last change before the checkpoint, and recent its last since.
	newest, recent wal.LSN
	// reach is, for a file's last part, how many pages the changes since the checkpoint call for.
	reach uint32
}

// reading is when a part was read. It has the state that the part was in, if every page could be judged.
type reading struct {
	when    time.Time
	state   partState
	settled wal.LSN
	// written is as its view gave it.
	written wal.LSN
	// reported says that it had a flaw. The catalog excuses a table whose creation is uncommitted, so it is reported again after askAgainAfter.
	reported bool
	// repeated says that the reading before found the file as this one did. So the log had been followed past all that is in it.
	repeated bool
	// checked is a time since which all of its pages have been found sound, or unchanged.
	checked time.Time
	// last and empty are the part's.
	last, empty bool
}

func (r reading) writtenBefore() wal.LSN { return max(r.settled, r.written) }

// stands reports whether a part is as it was read. A change since the checkpoint is only in a buffer, for as long as the file's date stays.
func (r reading) stands(now partState) bool {
	if r.repeated {
		now.recent, now.reach = r.state.recent, r.state.reach
	}
	return !now.touched.IsZero() && now == r.state
}

// survey divides files into parts.
func (s *scrubber) survey(ctx context.Context, files []wal.File) (parts []part) {
	settled, surveyed := s.extents.settledAt(), time.Now()
	var dates []time.Time
	for _, file := range files {
		if ctx.Err() != nil || !file.IsRelation() && file.Database == wal.Prepared {
			continue // the server checks the sum of a prepared transaction's file
		}
		dates = dates[:0]
		pages, _, _ := s.files.Segments(file, func(touched time.Time) { dates = append(dates, touched) }) // its reading meets the error again
		bits := s.mapOf(file, wal.Run{To: pages})
		for from := uint32(0); from == 0 || from < pages; from += partPages {
			p := part{Page: wal.Page{File: file, Block: from}, last: pages-from <= partPages, empty: pages == 0, settled: settled, surveyed: surveyed}
			var touched time.Time
			if segment := s.files.SegmentOf(from); segment < len(dates) {
				touched = dates[segment]
			}
			// A date that was a tick old before the survey began would have moved with any later write.
			if surveyed.Sub(touched) > server.ClockTick || time.Until(touched) > server.ClockTick {
				p.state = partState{touched: touched, mapSum: crc32.ChecksumIEEE(bits.Within(p.run())), newest: s.extents.newest(file, p.run())}
				p.state.recent, p.state.reach = s.recent.of(p)
			}
			parts = append(parts, p)
		}
	}
	return parts
}

func (r *recent) of(p part) (newest wal.LSN, reach uint32) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if p.last {
		reach = r.changes.Stamps(p.File).Reach(func(wal.Stamp) bool { return true })
	}
	return r.changes.Newest(p.File, p.run()), reach
}

// files returns those that have been changed since the checkpoint.
func (r *recent) files() []wal.File {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return slices.Collect(r.changes.Files())
}

// divide tells the parts that are due from those that are as they were last read. Those that have waited longest are due first.
func (s *scrubber) divide(parts []part, flawsLast time.Duration) (due, unchanged []part) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range parts {
		last, lasts := s.read[p.Page], scrubEvery
		if last.reported {
			lasts = flawsLast
		}
		if last.stands(p.state) && time.Since(last.when) < lasts {
			last.settled, last.checked = max(last.settled, p.settled), p.surveyed
			s.read[p.Page], unchanged = last, append(unchanged, p)
		} else {
			due = append(due, p)
		}
	}
	slices.SortStableFunc(due, func(a, b part) int { return s.read[a.Page].when.Compare(s.read[b.Page].when) })
	return due, unchanged
}

// readBefore returns, in order, the parts with pages whose last reading was before a time, as they were then. That spares a survey,
// which costs more than their reading if they are small.
func (s *scrubber) readBefore(then time.Time) (parts []part) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for page, r := range s.read {
		if r.when.Before(then) && !r.when.IsZero() && !r.empty && !s.putOff[page.Owner()] {
			parts = append(parts, part{Page: page, last: r.last})
		}
	}
	slices.SortFunc(parts, func(a, b part) int {
		return cmp.Or(cmp.Compare(a.Owner(), b.Owner()), cmp.Compare(a.Number, b.Number), cmp.Compare(a.Block, b.Block))
	})
	return parts
}

// unfinished returns the files that have a part which will be due again though nothing changes it.
func (s *scrubber) unfinished(parts []part) (files []wal.File) {
	due, _ := s.divide(parts, 0)
	for _, p := range due {
		files = append(files, p.File)
	}
	return files
}

// overdue reports whether a part that is due should be hurried. That is one which a promotion would have to read or has
// left, or whose last reading is scrubEvery old. What the server has only been busy with can wait.
func (s *scrubber) overdue(p part) bool {
	s.mu.Lock()
	last, promoted, doubted := s.read[p.Page], s.promoted, s.holdsUpVouching(p)
	s.mu.Unlock()
	switch {
	case doubted, last.when.Before(promoted), last.when.IsZero() && p.Block < s.inherited[p.File]:
		return true
	case !last.when.IsZero() && time.Since(last.when) >= scrubEvery:
		return true
	}
	if s.gainsWitness(p) {
		return true
	}
	// A reading that could not be kept says nothing of its file's date.
	redated := last.when.IsZero() || !last.state.touched.IsZero() && !p.state.touched.IsZero() && !last.state.touched.Equal(p.state.touched)
	return redated && p.IsRelation() && !s.mayHaveWritten(p.Segment(), last.settled)
}

func (s *scrubber) noteRead(p part, v view, judged, flawed bool) {
	if !judged {
		p.state = partState{}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.read[p.Page]
	repeated := last.state.touched.Equal(p.state.touched) && time.Since(last.when) > LookEvery
	if !flawed {
		last.checked = p.surveyed
	}
	if voucher, watched := s.vouchers[p.Segment()]; watched {
		voucher.written = v.written(p.File)
		s.vouchers[p.Segment()] = voucher
	}
	s.read[p.Page] = reading{time.Now(), p.state, p.settled, v.written(p.File), judged && flawed, repeated, last.checked, p.last, p.empty}
}

// forgetOthers drops what is known of the files that have gone.
func (s *scrubber) forgetOthers(parts []part) {
	s.mu.Lock()
	if len(s.read) > len(parts) {
		kept := make(map[wal.Page]reading, len(parts))
		for _, p := range parts {
			kept[p.Page] = s.read[p.Page]
		}
		s.read = kept
	}
	maps.DeleteFunc(s.vouchers, func(segment wal.Page, _ voucher) bool {
		_, known := s.read[segment]
		return !known && s.files.Touched(segment).IsZero()
	})
	s.mu.Unlock()
	files := make(map[wal.File]bool, len(parts))
	for _, p := range parts {
		files[p.File] = true
	}
	s.recent.mu.Lock()
	defer s.recent.mu.Unlock()
	s.recent.changes.KeepNames(files, s.recent.settled)
}
