package disk

import (
	"errors"
	"os"
	"syscall"
	"time"
	_ "unsafe" // for go:linkname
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
	began, call := time.Now(), fdatasyncAside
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

// fdatasyncAside is syscall.Fdatasync, but tells the runtime that it will block.
//
//go:nosplit
//go:norace
func fdatasyncAside(fd int) error {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall(syscall.SYS_FDATASYNC, uintptr(fd), 0, 0)
	exitsyscall()
	if errno != 0 {
		return errno
	}
	return nil
}

// The runtime has undertaken to keep these two: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
