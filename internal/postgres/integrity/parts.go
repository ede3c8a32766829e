package integrity

import (
	"context"
	"hash/crc32"
	"slices"
	"time"

	"cellmend/internal/postgres/wal"
)

const (
	// partPages makes a part 32 MiB.
	partPages = 4096
	// clockTick is more than the step of the clock that dates a file. A second write within one step may leave the date alone.
	clockTick = 20 * time.Millisecond

	askAgainAfter = 30 * time.Second
)

// part is as much of a file as is read in one go, from its Page on.
type part struct {
	wal.Page
	// last says that the file ends in it.
	last  bool
	state partState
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
	when  time.Time
	state partState
	// flawed says that it was reported. The catalog excuses a table whose creation is uncommitted, so it is reported again after askAgainAfter.
	flawed bool
}

// survey divides files into parts.
func (s *scrubber) survey(ctx context.Context, files []wal.File) (parts []part) {
	for _, file := range files {
		if ctx.Err() != nil || !file.IsRelation() && file.Database == wal.Prepared {
			continue // the server checks the sum of a prepared transaction's file
		}
		pages, _, _ := s.files.Pages(file) // its reading meets the error again
		bits := s.mapOf(file, wal.Run{To: pages})
		for from := uint32(0); from == 0 || from < pages; from += partPages {
			p := part{Page: wal.Page{File: file, Block: from}, last: pages-from <= partPages}
			if touched := s.files.Touched(p.Page); time.Since(touched).Abs() > clockTick {
				p.state = partState{touched: touched, mapSum: crc32.ChecksumIEEE(bits.Within(p.run())), newest: s.extents.newest(p)}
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
		if last.flawed {
			lasts = flawsLast
		}
		if p.state != (partState{}) && last.state == p.state && time.Since(last.when) < lasts {
			unchanged = append(unchanged, p)
		} else {
			due = append(due, p)
		}
	}
	slices.SortStableFunc(due, func(a, b part) int { return s.read[a.Page].when.Compare(s.read[b.Page].when) })
	return due, unchanged
}

// unfinished returns the files that have a part which will be due again though nothing changes it.
func (s *scrubber) unfinished(parts []part) (files []wal.File) {
	due, _ := s.divide(parts, 0)
	for _, p := range due {
		files = append(files, p.File)
	}
	return files
}

// overdue reports whether a part has not been read since the server started, or for scrubEvery.
func (s *scrubber) overdue(p part) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.read[p.Page].when) >= scrubEvery
}

func (s *scrubber) noteRead(p part, judged, flawed bool) {
	if !judged {
		p.state = partState{}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.read[p.Page] = reading{time.Now(), p.state, flawed}
}

// forgetOthers drops the readings of files that have gone.
func (s *scrubber) forgetOthers(parts []part) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.read) <= len(parts) {
		return
	}
	kept := make(map[wal.Page]reading, len(parts))
	for _, p := range parts {
		kept[p.Page] = s.read[p.Page]
	}
	s.read = kept
}
