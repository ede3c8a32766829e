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
	// Only the doubts of one vouchSpell in each vouchEvery call for a hurried reading, since a standby's short sessions all look like strangers.
	vouchSpell, vouchEvery = 15 * time.Second, time.Minute
)

// voucher is what is known of one segment.
type voucher struct {
	// doubted is as server.Openers last gave it, and checked says that the segment has been checked since.
	doubted time.Time
	checked bool
	// hurried is the last doubt that called for a hurried reading, and spell the first of its spell.
	hurried, spell time.Time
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
			if v.doubted, v.checked = doubted, false; doubted.Sub(v.spell) >= vouchEvery {
				v.spell = doubted
			}
			if doubted.Sub(v.spell) < vouchSpell {
				v.hurried = doubted
			}
			s.vouchers[segment] = v
		}
		if v.checked {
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

// holdsUpVouching reports whether a part should be hurried, so that its segment can be vouched for. It needs mu.
func (s *scrubber) holdsUpVouching(p part) bool {
	v, watched := s.vouchers[p.Segment()]
	return watched && !v.checked && !s.read[p.Page].checked.After(v.hurried)
}
