package integrity

import (
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// A standby's segment is vouched for once all of it has been checked since the last time that a stranger may have written it.

const (
	// watchedPages are 4 MiB. A smaller file costs less to read than to watch.
	watchedPages = 512
	// Only the doubts of one vouchSpell in each vouchEvery call for a hurried reading, since a standby's short sessions can all look like strangers.
	// Later ones wait for the next spell.
	vouchSpell, vouchEvery = 15 * time.Second, time.Minute
)

// voucher is what is known of one segment.
type voucher struct {
	// doubted is as server.Openers last gave it, and checked says that the segment has been checked since.
	doubted time.Time
	checked bool
	// hurried is the last doubt that called for a hurried reading, and spell the first of its spell.
	hurried, spell time.Time
	// written is how far the server had written the file's changes, at the last reading of any of the segment.
	written wal.LSN
}

func (s *scrubber) watcher() *server.Openers {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.openers
}

// watchLarge has the large ones of some files watched, and takes in what the watch has heard. A primary needs none.
func (s *scrubber) watchLarge(files []wal.File) {
	openers := s.watcher()
	if s.c.opts.Replica.Snapshot().Promoted {
		openers.Close()
		s.mu.Lock()
		clear(s.vouchers)
		s.mu.Unlock()
	} else {
		var large []wal.Page
		for _, file := range files {
			if pages := s.leastPages(file); file.IsRelation() && pages >= watchedPages {
				for at := (wal.Page{File: file}); at.Block < pages; at.Block += wal.SegmentPages {
					large = append(large, at)
				}
			}
		}
		openers.Watch(large)
	}
	s.takeDoubts()
}

// takeDoubts returns the segments that are vouched for just now.
func (s *scrubber) takeDoubts() map[wal.Page]server.Doubt {
	openers := s.watcher()
	if openers == nil {
		return nil
	}
	doubts, vouched := openers.Doubts(), map[wal.Page]server.Doubt{}
	s.mu.Lock()
	defer s.mu.Unlock()
	for segment, doubt := range doubts {
		v, doubted := s.vouchers[segment], doubt.Since
		if doubted.After(v.doubted) {
			v.doubted, v.checked = doubted, false
		}
		if !v.checked && time.Since(v.spell) >= vouchEvery {
			v.spell = time.Now()
		}
		if v.doubted.Sub(v.spell) < vouchSpell {
			v.hurried = v.doubted
		}
		if s.vouchers[segment] = v; v.checked {
			vouched[segment] = doubt
		}
	}
	return vouched
}

// vouch takes every part of some files, after a reading.
func (s *scrubber) vouch(parts []part) {
	s.mu.Lock()
	defer s.mu.Unlock()
	unchecked := map[wal.Page]bool{}
	for _, p := range parts {
		if v, watched := s.vouchers[p.Segment()]; watched && !v.checked {
			unchecked[p.Segment()] = unchecked[p.Segment()] || !s.read[p.Page].checked.After(v.doubted)
		}
	}
	for segment, still := range unchecked {
		v := s.vouchers[segment]
		v.checked = !still
		s.vouchers[segment] = v
	}
}

// gainsWitness reports whether a promotion could spare a part only after another reading. Its last pages were then all too new to
// show that it has not been cut (server/uncut.go), as just after a bulk load, and one of them has since been written.
func (s *scrubber) gainsWitness(p part) bool {
	s.mu.Lock()
	v, watched := s.vouchers[p.Segment()]
	then, now := s.read[p.Page].writtenBefore(), max(v.written, p.settled)
	s.mu.Unlock()
	if !watched || p.last || then >= now {
		return false
	}
	var tail [server.WitnessPages]expectation
	from, oldest := wal.Page{File: p.File, Block: p.Block + partPages - server.WitnessPages}, now
	s.extents.expect(from, tail[:])
	s.recent.mu.RLock()
	defer s.recent.mu.RUnlock()
	stamps := s.recent.changes.Stamps(p.File)
	for i, e := range tail {
		oldest = min(oldest, max(e.settled, stamps.Of(from.Block+uint32(i))).At())
	}
	return then <= oldest && oldest < now
}

// presses reports whether some parts include more of a standby's large files than a usual turn reads.
func (s *scrubber) presses(overdue []part) bool {
	const usualParts = 2
	s.mu.Lock()
	defer s.mu.Unlock()
	var whole int
	for _, p := range overdue {
		if _, watched := s.vouchers[p.Segment()]; watched && !p.last {
			whole++
		}
	}
	return whole > usualParts
}

// holdsUpVouching reports whether a part should be hurried, so that its segment can be vouched for. It needs mu.
func (s *scrubber) holdsUpVouching(p part) bool {
	v, watched := s.vouchers[p.Segment()]
	return watched && !v.checked && !s.read[p.Page].checked.After(v.hurried)
}
