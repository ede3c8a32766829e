package integrity

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

const (
	// maxFlaws is about how many are followed up at once.
	maxFlaws = 1 << 18
	// maxReadings is how often a part is read in a row, before its check is given up as failed.
	maxReadings = 8
)

// inspection says how some parts are to be read.
type inspection struct {
	readers int
	// No part is begun after until, unless that is zero.
	until time.Time
	// step may be nil. It is called as the work gets on, by one reader at a time.
	step func()
	// failed has the files that the server could not read either.
	failed map[wal.File]bool
	// unsurveyed says that the parts have no state. One that is found sound then keeps its last reading.
	unsurveyed bool
}

// inspect reads parts in order, and adds to the losses the flaws that a second reading shows too and that the log does not account for.
// It returns how many parts are still due.
func (s *scrubber) inspect(ctx context.Context, parts []part, how inspection) (left int, err error) {
	if how.step == nil {
		how.step = func() {}
	}
	for len(parts) > 0 {
		v, found, err := s.readParts(ctx, parts, how)
		if err != nil {
			return left + len(parts), err
		}
		lost, err := s.confirm(ctx, v, parts[:len(found)], found, how)
		for i, flaws := range found {
			if how.unsurveyed && len(flaws) == 0 {
				continue
			}
			judged := len(flaws) == 0 || lost[parts[i].File]
			if s.noteRead(parts[i], v, judged, len(flaws) > 0); !judged || parts[i].state == (partState{}) {
				left++
			}
		}
		if parts = parts[len(found):]; err != nil || how.over() {
			return left + len(parts), err
		}
	}
	return left, nil
}

func (how inspection) over() bool { return !how.until.IsZero() && time.Now().After(how.until) }

// readParts returns the flaws of each of the first so many parts, which are at least one.
func (s *scrubber) readParts(ctx context.Context, parts []part, how inspection) (view, [][]flaw, error) {
	v, err := s.takeView(ctx, parts)
	if err != nil {
		return v, nil, err
	}
	found := make([][]flaw, len(parts))
	var readers errgroup.Group
	var stepping sync.Mutex
	var begun, flaws atomic.Int64
	for range how.readers {
		readers.Go(func() (err error) {
			for buffer, more := new(window), true; more; more = !how.over() && flaws.Load() < maxFlaws && ctx.Err() == nil {
				i := int(begun.Add(1) - 1)
				if i >= len(parts) {
					return nil
				}
				if found[i], err = s.flawsOf(ctx, v, parts[i], buffer); err != nil {
					return err
				}
				flaws.Add(int64(len(found[i])))
				stepping.Lock()
				how.step()
				stepping.Unlock()
			}
			return nil
		})
	}
	if err := readers.Wait(); err != nil {
		return v, nil, err
	}
	return v, found[:min(int(begun.Load()), len(parts))], ctx.Err()
}

// confirm reads again each part that has a flaw with no excuse, until that is gone, excused or found twice in a row. It returns the files
// that it has added to the losses. A flaw that has only changed still counts: a server that writes to a cut file turns the cut into pages of zeros.
func (s *scrubber) confirm(ctx context.Context, v view, parts []part, found [][]flaw, how inspection) (lost map[wal.File]bool, _ error) {
	lost, how.until = map[wal.File]bool{}, time.Time{}
	var earlier map[wal.Page]flaw
	for readings := 1; ; readings++ {
		flaws := map[wal.Page]flaw{}
		for _, f := range slices.Concat(found...) {
			flaws[f.Page] = f
		}
		if err := s.excuse(ctx, v, flaws, how); err != nil || !s.c.opts.Replica.Snapshot().Sound {
			return lost, err
		}
		var losses []Loss
		for _, f := range slices.Concat(found...) {
			if was := earlier[f.Page]; flaws[f.Page] == f && was.fault == f.fault && was.sum == f.sum && !lost[f.File] {
				losses, lost[f.File] = append(losses, f.loss(s.files)), true
			}
		}
		if err := s.addLosses(v, losses); err != nil {
			return lost, err
		}
		var suspects []part
		for i, p := range parts {
			// A reading that meets many flaws ends before the last of its parts.
			if !lost[p.File] && (i >= len(found) || slices.ContainsFunc(found[i], func(f flaw) bool { return flaws[f.Page] == f })) {
				suspects = append(suspects, p)
			}
		}
		switch {
		case len(suspects) == 0:
			return lost, nil
		case readings == maxReadings:
			return lost, fmt.Errorf("the file %s has another flaw each time that it is read", s.files.Name(suspects[0].Page))
		// A primary writes some files with no buffer, and may have yet to log what it has done to them.
		case v.primary && !sched.Rest(ctx, LookEvery):
			return lost, ctx.Err()
		}
		var err error
		if v, found, err = s.readParts(ctx, suspects, how); err != nil {
			return lost, err
		}
		parts, earlier = suspects, flaws
	}
}

// addLosses takes what was found in a view.
func (s *scrubber) addLosses(v view, losses []Loss) error {
	if len(losses) == 0 {
		return nil
	}
	defer s.c.opts.Home.Lull.Stir(server.FilesChanged) // the Check, which asks the catalog, may be asleep
	return s.c.Amend(func(l *Losses) {
		if s.stillJudges(v) {
			l.add(losses...)
		}
	})
}

// stillJudges reports whether what was found in a view counts. The data may have been replaced since, or an operator may have accepted it.
func (s *scrubber) stillJudges(v view) (still bool) {
	s.c.locked(func() { still = s.c.scrubber == s && s.c.forgiven <= v.forgiven })
	return still
}

// excuse takes out the flaws that the log accounts for. A file may have been cut or dropped. And a record that the server
// had yet to apply may write a page whole, as the first after a checkpoint does, or change its bits in the visibility map.
func (s *scrubber) excuse(ctx context.Context, v view, flaws map[wal.Page]flaw, how inspection) error {
	if len(flaws) == 0 {
		return nil
	}
	log, err := s.c.wholeLog(ctx)
	if err != nil {
		return err
	}
	size := log.Log.Size
	read := func(from, to wal.LSN, applied bool) error {
		uncut, imaged := wal.Extents{}, map[wal.Page]bool{}
		for page := range flaws {
			uncut[page.File] = wal.Extent{Pages: math.MaxUint32}
		}
		err := s.c.readLog(ctx, log, from, to, func(records []byte, at wal.LSN) bool {
			if uncut.Shrink(size, records, at); !applied {
				size.Written(records, at, func(page wal.Page) {
					if fault := flaws[page].fault; fault == outdated || fault == invalid && !how.failed[page.File] {
						delete(flaws, page)
					}
				})
				size.Remapped(records, at, func(page wal.Page) {
					if flaws[page].fault == mismapped {
						delete(flaws, page)
					}
				}, func(page wal.Page) { imaged[page] = true })
			}
			how.step()
			return len(flaws) > 0
		})
		maps.DeleteFunc(flaws, func(page wal.Page, f flaw) bool {
			return uncut[page.File].Pages <= page.Block && (!applied || !f.recent) || f.fault == mismapped && imaged[page.InMap()]
		})
		return err
	}
	if err := read(v.applied, log.End, false); err != nil || len(flaws) == 0 {
		return err
	}
	return read(v.settled, v.applied, true)
}
