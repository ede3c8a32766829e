package disk

import (
	"slices"

	"cellmend/internal/sched"
)

// Log is a file that grows by durable appends.
type Log interface {
	File
	// Append writes p at offset, where the file's content ends and only zeros may follow. It then
	// writes reserve zeros, so that the next appends need change no metadata. It does not yield.
	//
	// Later, done is called with the turn, and must not yield. With no error, p is durable. Until
	// then p must not change, and the file takes no other change but Close.
	Append(p []byte, offset int64, reserve int, done func(error))
}

// PlainLog returns a Log whose appends are a write and a sync of the file.
func PlainLog(s sched.Scheduler, file File) Log { return plainLog{file, s} }

type plainLog struct {
	File
	s sched.Scheduler
}

func (l plainLog) Append(p []byte, offset int64, reserve int, done func(error)) {
	l.s.Go(func() { done(writeAndSync(l.File, p, offset, reserve)) })
}

func writeAndSync(file File, p []byte, offset int64, reserve int) error {
	if reserve > 0 {
		p = slices.Concat(p, make([]byte, reserve))
	}
	if _, err := file.WriteAt(p, offset); err != nil {
		return err
	}
	return file.Sync()
}

// OpenPlainLog implements FS.OpenLog by FS.Open.
func OpenPlainLog(s sched.Scheduler, fsys FS, path string) (Log, error) {
	file, err := fsys.Open(path)
	if err != nil {
		return nil, err
	}
	return PlainLog(s, file), nil
}
