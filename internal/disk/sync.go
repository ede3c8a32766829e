package disk

import (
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
	if f.tmpfs != nil {
		return nil
	}
	began, call := time.Now(), sched.Fdatasync
	if began.Sub(f.quickAt) < trustQuickFor {
		call = syscall.Fdatasync
	}
	err := f.fs.do(func() error { return f.control(call) })
	if f.quickAt = time.Now(); f.quickAt.Sub(began) >= quickSync {
		f.quickAt = time.Time{}
	}
	return fileSyncError(os.NewSyscallError("fdatasync", err))
}
