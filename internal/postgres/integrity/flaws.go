package integrity

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"syscall"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// windowPages are read at once.
const windowPages = 16

// window is room for them.
type window [windowPages * server.PageSize]byte

// fault is what can be wrong with a page, in words that take its block, its file's name and that file's least length.
type fault string

const (
	sound      fault = ""
	invalid    fault = "block %d is invalid in the file %[2]s"
	outdated   fault = "block %d lacks a change that it once had, in the file %[2]s"
	cutOff     fault = "%d of %[3]d pages are left of the file %[2]s"
	gone       fault = "it has lost the file %[2]s"
	unreadable fault = "its disk fails to read the file %[2]s"
	mismapped  fault = "the visibility map is wrong about block %d of the file %[2]s"
	misstated  fault = "block %d differs from the log, in the file %[2]s"
)

// flaw is a fault as one reading saw it. The page may have been half written then, or be one that the log accounts for.
type flaw struct {
	wal.Page
	fault fault
	// sum is that of a page which the server may have been writing.
	sum uint32
	// least is how many pages a file that is cut off should have.
	least uint32
	// recent says that it was judged by a change since the checkpoint, which no earlier cut of its file can account for.
	recent bool
}

func (f flaw) loss(files *server.Files) Loss {
	return Loss{File: f.File, What: fmt.Sprintf(string(f.fault), f.Block, files.Name(f.Page), f.least)}
}

// expectation is what the log says of a relation's page.
type expectation struct {
	used bool
	// settled is its last change before the checkpoint, and recent its last since.
	settled, recent wal.Stamp
	// remapped says that its bits in the visibility map have changed since the checkpoint.
	remapped bool
}

func (e expectation) logged() bool { return e.settled != 0 || e.recent != 0 }

// flawsOf reads a part. It always learns what pages must hold before it reads them, since the server only adds to both.
func (s *scrubber) flawsOf(ctx context.Context, v view, p part, buffer *window) (flaws []flaw, _ error) {
	if !p.IsRelation() {
		return s.flawsOfStatuses(v, p.File, buffer)
	}
	run := p.run()
	// The server may have lengthened a cut file since the survey. Its length then seems right, so the new pages must be read.
	if p.last {
		var pages uint32
		pages, flaws = s.flawsOfLength(v, p.File)
		run.To = max(run.To, pages)
	}
	// Only a page that the log has changed, or one of zeros, is compared with the map, and most small files have neither.
	bits := sync.OnceValue(func() server.VisibilityMap { return s.mapOf(p.File, run) })
	for at := p.Page; at.Block < run.To && ctx.Err() == nil; {
		expected, settled := s.expect(v, at)
		if slices.ContainsFunc(expected[:], expectation.logged) {
			bits()
		}
		pages, err := s.files.Read(at, buffer[:])
		if err != nil {
			return s.failedRead(flaws, at, err)
		}
		s.extents.learn(at, pages, settled)
		for i := range len(pages) / server.PageSize {
			page := pages[i*server.PageSize:][:server.PageSize]
			switch found := s.judge(v, at, page, expected[i], bits); found {
			case sound:
			case mismapped:
				flaws = append(flaws, flaw{Page: at, fault: found})
			default:
				flaws = append(flaws, flaw{Page: at, fault: found, sum: crc32.ChecksumIEEE(page), recent: expected[i].recent != 0})
			}
			at.Block++
		}
		if len(pages) < len(buffer) {
			break
		}
	}
	return flaws, nil
}

// failedRead ends the reading of a part, given the flaws that were found before.
func (s *scrubber) failedRead(flaws []flaw, at wal.Page, err error) ([]flaw, error) {
	switch {
	case scarce(err):
		return nil, err
	case errors.Is(err, syscall.EIO):
		return append(flaws, flaw{Page: at, fault: unreadable}), nil
	}
	// The server meets the same refusal, and gives its client an error.
	s.c.opts.Log.Warn("a file can't be checked", "error", err)
	return flaws, nil
}

// scarce reports whether an error comes from a shortage in this process, and so says nothing of what the server would read.
func scarce(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

func (s *scrubber) mapOf(file wal.File, run wal.Run) (bits server.VisibilityMap) {
	if file.IsRelation() && run.From < run.To {
		bits = s.files.VisibilityMap(file, run)
	}
	return bits
}

// expect returns what is known of a window's pages, and how far the extents were settled.
func (s *scrubber) expect(v view, from wal.Page) (expected [windowPages]expectation, settled wal.LSN) {
	settled = s.extents.expect(from, expected[:])
	s.recent.mu.RLock()
	defer s.recent.mu.RUnlock()
	stamps := s.recent.changes.Stamps(from.File)
	for i, at := 0, from; i < len(expected); i, at.Block = i+1, at.Block+1 {
		if stamp := stamps.Of(at.Block); v.counts(stamp) {
			expected[i].recent = stamp
		}
		// A checkpoint since the view was taken may have made it forget.
		expected[i].remapped = s.recent.changes.Remapped(at) || s.recent.settled != v.settled
	}
	return expected, settled
}

func (s *scrubber) judge(v view, at wal.Page, page []byte, e expectation, bits func() server.VisibilityMap) fault {
	logged, unwritten := e.logged(), v.unwritten.Pages[at]
	unlessUnwritten := func(found fault) fault {
		if unwritten {
			return sound
		}
		return found
	}
	switch {
	case server.IsZeros(page) && !e.used && !logged && (!bits().Lists(at.Block) || v.forgiven != 0):
		return sound
	case !s.files.Valid(page, at.Block):
		return unlessUnwritten(invalid)
	case !server.HasChange(page, e.settled), !server.HasChange(page, e.recent) && !unwritten:
		return unlessUnwritten(outdated)
	case !logged || bits().Fits(page, at.Block):
		return sound // if the log has never changed a page, every replica has what the shard began with
	case e.remapped && (unwritten || v.unwritten.Maps[at.InMap()]):
		return sound
	}
	return mismapped
}

// flawsOfLength also returns the length. It relies on a server's lengthening a file before it has the page in a buffer.
func (s *scrubber) flawsOfLength(v view, file wal.File) (pages uint32, _ []flaw) {
	settled := s.extents.reach(file)
	s.recent.mu.RLock()
	recent := s.recent.changes.Stamps(file).Reach(v.counts)
	s.recent.mu.RUnlock()
	if settled == 0 && recent == 0 {
		return 0, nil // the server has had no cause to lengthen it
	}
	pages, missing, err := s.files.Pages(file)
	switch {
	case err != nil: // its reading meets that too
	case missing && pages < recent: // the extents report one that the checkpoint had
		return pages, []flaw{{Page: wal.Page{File: file, Block: pages}, fault: gone, recent: true}}
	case !missing && pages < max(settled, recent):
		return pages, []flaw{{Page: wal.Page{File: file, Block: pages}, fault: cutOff, least: max(settled, recent), recent: pages < recent}}
	}
	return pages, nil
}

func (s *scrubber) flawsOfStatuses(v view, file wal.File, buffer *window) (flaws []flaw, _ error) {
	for block, tally := range s.extents.tallies(file, v.primary) {
		at := wal.Page{File: file, Block: block}
		if page, err := s.files.Read(at, buffer[:server.PageSize]); err != nil {
			return s.failedRead(flaws, at, err)
		} else if len(page) > 0 && !tally.MetBy(file.Database, page) {
			flaws = append(flaws, flaw{Page: at, fault: misstated, sum: crc32.ChecksumIEEE(page)})
		}
	}
	return flaws, nil
}
