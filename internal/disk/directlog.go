package disk

import (
	"errors"
	"os"
)

// watcher is a scheduler that can wait for a descriptor with no thread, as sched.Real can.
type watcher interface {
	Watch(fd int, ready func()) (stop func(), err error)
}

// directLog is a Log whose appends are direct. The first is plain. So is any that is long, or that the kernel or the file system does not take.
type directLog struct {
	*osFile
	watcher watcher
	// direct is nil until the first append has ended, and stays so where direct writes are not to be had.
	direct        *direct
	unwatch       func()
	tried, closed bool
	// pending is the append that the ring is writing.
	pending appending
}

type appending struct {
	p       []byte
	offset  int64
	reserve int
	done    func(error)
}

func (o osFS) OpenLog(path string) (Log, error) {
	file, err := o.open(path, 0)
	if err != nil {
		return nil, err
	}
	file.learnMedium()
	o.s.Outside(func() { _ = file.control(func(fd int) error { awaitDirect(fd); return nil }) }) // nobody else has it to close
	if w, ok := o.s.(watcher); ok && file.tmpfs == nil {
		return &directLog{osFile: file, watcher: w}, nil
	}
	return PlainLog(o.s, file), nil
}

func (l *directLog) Append(p []byte, offset int64, reserve int, done func(error)) {
	if a := (appending{p, offset, reserve, done}); l.direct != nil && l.direct.begin(p, offset, reserve) {
		l.pending = a
	} else {
		l.appendPlainly(a)
	}
}

// collect ends the pending append, if the kernel has.
func (l *directLog) collect() {
	a := l.pending
	if !l.direct.ring.Ended() {
		return
	}
	l.pending = appending{}
	switch err := l.direct.finish(); {
	case errors.Is(err, errNotDirect):
		l.appendPlainly(a)
		l.dropDirect().close()
	case errors.Is(err, errCutShort):
		l.appendPlainly(a)
	default:
		a.done(err)
	}
}

func (l *directLog) appendPlainly(a appending) {
	if l.direct != nil {
		a.p, a.offset = l.direct.plainly(a.p, a.offset)
	}
	l.fs.s.Go(func() {
		err := writeAndSync(l.osFile, a.p, a.offset, a.reserve)
		if err == nil {
			l.prepare(a.offset + int64(len(a.p)))
		}
		a.done(err)
	})
}

// prepare lets the next append be direct, if it can.
func (l *directLog) prepare(end int64) {
	if !l.tried && !l.closed {
		l.tried = true
		l.openDirect()
	}
	if l.direct == nil {
		return
	}
	last := make([]byte, end%block)
	if _, err := l.ReadAt(last, end-end%block); err == nil && l.direct != nil {
		l.direct.resume(last, end)
	}
}

// openDirect does not yield.
func (l *directLog) openDirect() {
	var d *direct
	err := l.control(func(fd int) error { d = openDirect(fd, l.file.Name(), 0); return nil })
	if err != nil || d == nil {
		return
	}
	// A call that waits for one replica's disk must not hold up a process that has others.
	if s, ok := l.watcher.(interface{ HasNeighbours() bool }); ok {
		d.ring.ByWorker = s.HasNeighbours()
	}
	if l.unwatch, err = l.watcher.Watch(d.ring.Descriptor(), l.collect); err != nil {
		d.close()
		return
	}
	l.direct = d
}

// dropDirect ends direct writes, and returns their means for the caller to close.
func (l *directLog) dropDirect() *direct {
	d := l.direct
	l.unwatch()
	l.direct = nil
	return d
}

func (l *directLog) forget() {
	if l.direct != nil {
		l.direct.forget()
	}
}

func (l *directLog) WriteAt(p []byte, offset int64) (int, error) {
	l.forget()
	return l.osFile.WriteAt(p, offset)
}

func (l *directLog) Truncate(size int64) error {
	l.forget()
	return l.osFile.Truncate(size)
}

func (l *directLog) Close() error {
	if l.closed = true; l.direct == nil {
		return l.osFile.Close()
	}
	d, done := l.dropDirect(), l.pending.done
	if done != nil {
		l.fs.s.Go(func() { done(os.ErrClosed) })
	}
	return l.fs.do(func() error {
		if done != nil {
			d.ring.Await()
		}
		d.close()
		return l.file.Close()
	})
}
