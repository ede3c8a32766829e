package simdb

import (
	"cmp"
	"errors"
	"path/filepath"
	"time"

	"cellmend/internal/disk"
	"cellmend/internal/sched"
)

// keptFrame is the longest buffer that outlasts the second in which it was used.
const keptFrame = 16 << 10

// flushing is the frame that is on its way to the disk.
type flushing struct {
	// frame holds the entries from first to last.
	frame       []byte
	first, last uint64
	reserve     int
	// done is nil between flushes.
	done func(error)
	// These two are kept so that a flush allocates nothing.
	written, wake func(error)
	// ended and outcome are for a coroutine that waits.
	ended   sched.Signal
	outcome error
}

// startFlush begins to make one frame's worth of entries durable, and does not yield. Later,
// done is called with the turn, and must not yield. After an error that is not damage,
// nothing has changed and the flush may be tried again.
func (l *log) startFlush(done func(error)) {
	l.busySince, l.flushing.done = l.s.Now(), done
	if l.hasRoom() {
		l.writeFrame()
		return
	}
	l.s.Go(func() {
		if err := l.makeRoom(); err != nil {
			l.endFlush(err)
		} else {
			l.writeFrame()
		}
	})
}

// flush is startFlush for a coroutine, and yields until the outcome is known.
func (l *log) flush() error {
	f := &l.flushing
	if f.wake == nil {
		f.wake = func(outcome error) {
			f.outcome = outcome
			f.ended.Broadcast()
		}
	}
	l.startFlush(f.wake)
	l.s.Wait(&f.ended, sched.Forever)
	return f.outcome
}

// advanced notes that the disk has finished a sync. A flush that begins a segment takes
// three, and a disk that is only slow must not seem stalled by their sum.
func (l *log) advanced() {
	if !l.busySince.IsZero() {
		l.busySince = l.s.Now()
	}
}

func (l *log) hasRoom() bool {
	return len(l.segments) > 0 && (l.active().size < l.SegmentBytes || l.active().after == l.durable)
}

// makeRoom begins a segment.
func (l *log) makeRoom() error {
	if len(l.segments) == 0 {
		if err := cmp.Or(l.fs.MkdirAll(l.dir), l.fs.SyncDir(filepath.Dir(l.dir))); err != nil {
			return err
		}
		if err := l.claim(); err != nil {
			return err
		}
	}
	next, file, err := l.newSegment(l.durable)
	if err == nil {
		l.switchTo(next, file)
	}
	return err
}

func (l *log) writeFrame() {
	g, f := l.active(), &l.flushing
	f.frame, f.first, f.last, f.reserve = beginFrame(f.frame, kindEntries), l.durable.Index+1, l.durable.Index, 0
	for _, encoded := range l.cached(f.last) {
		f.frame = append(f.frame, encoded...)
		if f.last++; len(f.frame) >= fullFrame {
			break
		}
	}
	place{g.salt, g.size}.seal(f.frame)
	length := int64(len(f.frame))
	if end := g.size + length; end > l.allocated && 8*length <= l.PreallocateBytes && end < l.SegmentBytes {
		// Zeros pay only if several syncs will land on them. A short log gets few,
		// so that an idle replica stays small.
		f.reserve = int(min(l.PreallocateBytes, max(end, 4<<10)))
	}
	if f.written == nil {
		f.written = l.frameWritten
	}
	l.file.Append(f.frame, g.size, f.reserve, f.written)
}

func (l *log) frameWritten(err error) {
	if err != nil {
		l.s.Go(func() { l.endFlush(l.takeBack(err)) })
		return
	}
	g, f := l.active(), &l.flushing
	l.device.flushed(l.s.Now().Sub(l.busySince))
	g.grow(f.first, f.frame)
	l.allocated = max(l.allocated, g.size+int64(f.reserve))
	l.durable = l.until(f.last).end
	l.endFlush(nil)
}

func (l *log) endFlush(err error) {
	if err != nil || !l.dirty() {
		l.busySince = time.Time{}
	}
	done := l.flushing.done
	l.flushing.done = nil
	done(err)
}

// takeBack removes a frame whose write or sync failed. The kernel may have marked
// its pages clean, so only writing it afresh can make it durable.
func (l *log) takeBack(failure error) error {
	l.allocated = l.active().size
	truncate := func() error { return l.file.Truncate(l.allocated) }
	if disk.IsDamage(failure) {
		return errors.Join(failure, truncate())
	}
	return errors.Join(failure, l.insist(truncate))
}
