package wal

import (
	"context"
	"errors"
	"io"
	"sync"
)

const (
	// A look reads up to usualLook, and four times as much after each that found no whole record.
	usualLook = 256 << 10
	// A backend copies a record in less time than this many looks take, unless it has lost its processor.
	maxVainLooks = 4
)

// Draws follows a running server's WAL for the records that Drawing tells.
type Draws struct {
	buffers *Buffers

	mu sync.Mutex
	// scanned is a boundary, and drawn the last record before it that may have been a draw.
	scanned, drawn LSN
	drawing        Drawing
	commits        Commits
	// missed says that drawing has not seen every record. Because of that, commits may be incomplete up to unsure.
	missed bool
	unsure LSN
	// changed is the end of the last commit that is long enough to have changed a catalog.
	changed LSN
	window  [usualLook]byte
}

// NewDraws takes buffers that have been checked.
func NewDraws(buffers *Buffers) *Draws { return &Draws{buffers: buffers} }

// Last returns a boundary, no lower than after, that is past every draw
// made before the call. What can't be read counts as one. If ctx has
// ended, it fails rather than read a file, or much. known has followed the records up to after.
func (d *Draws) Last(ctx context.Context, after LSN, known Drawing) (LSN, error) {
	end, err := d.buffers.end()
	if err != nil || end <= after {
		return after, err
	}
	for vain := 0; ; {
		d.mu.Lock() // for one look at a time, since other callers may be hurried
		// What this caller skips may hold a draw, and be past another caller's after.
		if d.scanned < after {
			d.scanned, d.drawn = after, after
		}
		if d.scanned == after {
			d.drawing, d.missed = known, false
		}
		d.commits = d.commits.After(after)
		from := d.scanned
		done := from >= end
		if !done {
			done, err = d.look(ctx, end, usualLook<<(2*vain))
		}
		if vain++; d.scanned > from {
			vain = 0
		}
		if !done && err == nil && vain == maxVainLooks {
			d.scanned, d.drawn, done = end, end, true
			d.unsure, d.missed = end, true
		}
		drawn := d.drawn
		d.mu.Unlock()
		if done || err != nil {
			return max(after, min(drawn, end)), err
		}
	}
}

// End is how far the server's WAL has got. It reads no record.
func (d *Draws) End() (LSN, error) { return d.buffers.end() }

// Commits returns those that Last has passed, except any that end at or before some caller's after. Some
// records can't be read here, so others may end at or before unsure too.
func (d *Draws) Commits() (commits Commits, unsure LSN) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.commits, d.unsure
}

// Changed returns a boundary past each commit that Last has passed, and that may have changed a catalog.
func (d *Draws) Changed() LSN {
	d.mu.Lock()
	defer d.mu.Unlock()
	return max(d.changed, d.unsure)
}

// look scans at most limit bytes, and reports whether that leaves no finished record before end.
func (d *Draws) look(ctx context.Context, end, limit LSN) (done bool, err error) {
	from := d.scanned &^ (PageSize - 1)
	if err := ctx.Err(); err != nil && end-from > usualLook {
		return false, err
	}
	length := min(end-from, limit)
	window := d.window[:min(length, usualLook)]
	if length > usualLook {
		window = make([]byte, length)
	}
	placed, err := d.buffers.read(ctx, window, from)
	if err != nil {
		return false, err
	}
	size := d.buffers.files.Size
	for lap := min(SegmentSize(d.buffers.ring), size); d.scanned < end; {
		at := d.scanned
		r, err := size.record(window[min(at-from, placed):placed], at)
		// A record can't be finished until its pages have places, which can take a whole sync.
		// Once a whole lap is placed, its page may have been replaced, and its length be any bytes.
		if errors.Is(err, io.ErrUnexpectedEOF) && placed < length && from+length == end && from+placed <= at+d.buffers.ring {
			break
		}
		// A page may hold sound records from another lap of the ring, or an earlier life of its file.
		// None of those points to just before at.
		if whole := err == nil && r.previous() < at && !lap.recycled(r, at); !whole {
			return false, nil
		}
		if d.scanned = r.end; d.missed && r.commits() {
			d.unsure = r.end
		}
		prepared := r.header[recordManagerAt] == xactManager && r.header[recordInfoAt]&xactOperation == commitPreparedInfo
		if (r.commits() || prepared) && r.length() >= shortestInvalidating {
			d.changed = r.end
		}
		d.drawn, d.commits = d.drawing.take(&r, cursor{size: size, data: window[at-from : placed], at: at}, d.drawn, d.commits)
	}
	return true, nil
}
