package inject

import (
	"slices"

	"cellmend/internal/disk"
)

// faultyLog passes appends straight on, unless a rule of the disk is in force.
type faultyLog struct {
	*faultyFile
	inner disk.Log
	// The append under way wrote length bytes at offset, and reserve zeros after them.
	offset          int64
	length, reserve int
	done            func(error)
	// ended is the method, kept so that an append allocates nothing.
	ended func(error)
}

func (d *faultyDisk) OpenLog(path string) (disk.Log, error) {
	l := new(faultyLog)
	file, err := d.open(path, func(path string) (_ disk.File, err error) {
		l.inner, err = d.FS.OpenLog(path)
		return l.inner, err
	})
	if err != nil {
		return nil, err
	}
	l.faultyFile, l.ended = file, l.end
	return l, nil
}

func ofDisk(rule *standing) bool {
	return rule.Effect == DiskSlow || rule.Effect == DiskStall || rule.Effect == DiskFull
}

func (l *faultyLog) Append(p []byte, offset int64, reserve int, done func(error)) {
	if slices.ContainsFunc(l.disk.injector.current(), ofDisk) {
		disk.PlainLog(l.disk.s, l.faultyFile).Append(p, offset, reserve, done)
		return
	}
	l.offset, l.length, l.reserve, l.done = offset, len(p), reserve, done
	l.disk.injector.unsynced.appending(l.history, offset, len(p))
	l.inner.Append(p, offset, reserve, l.ended)
}

func (l *faultyLog) end(err error) {
	var reach int64
	if err == nil {
		reach = l.offset + int64(l.length+l.reserve)
	}
	l.disk.injector.unsynced.appended(l.history, reach)
	l.done(err)
}
