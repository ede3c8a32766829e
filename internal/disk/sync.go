package disk

import (
	"errors"
	"os"
	"syscall"
	"time"

	"cellmend/internal/sched"
)

// A replica has one processor, which a system call keeps for up to 20 ms (see
// sched.TuneProcess). Its other syncs and its answers would wait that long, so a
// sync hands the processor on. That wakes a thread, which is not worth it if the
// file's last sync took less than quickSync and was within trustQuickFor.
const quickSync, trustQuickFor = time.Millisecond, time.Second

func (f *osFile) Sync() error {
	conn, err := f.file.SyscallConn()
	if err != nil {
		return err
	}
	began, call := time.Now(), sched.Fdatasync
	if began.Sub(f.quickAt) < trustQuickFor {
		call = syscall.Fdatasync
	}
	var syncErr error
	err = f.fs.do(func() error { return conn.Control(func(fd uintptr) { syncErr = call(int(fd)) }) })
	if f.quickAt = time.Now(); f.quickAt.Sub(began) >= quickSync {
		f.quickAt = time.Time{}
	}
	return errors.Join(err, os.NewSyscallError("fdatasync", syncErr))
}
