package proxy

import (
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A loop that has carried busyMessages within one busyWindow is busy for busyLasts.
const (
	busyWindow, busyLasts = 10 * time.Millisecond, 50 * time.Millisecond
	busyMessages          = 100
)

// traffic tells whether a loop is busy.
type traffic struct {
	began, lastBusy time.Time
	messages        int
	busy            bool
}

func (t *traffic) count(messages int, now time.Time) {
	t.messages += messages
	if passed := now.Sub(t.began); passed >= busyWindow {
		if t.messages/int(passed/busyWindow) >= busyMessages {
			t.lastBusy = now
		}
		t.began, t.messages, t.busy = now, 0, now.Sub(t.lastBusy) < busyLasts
	}
}

// threads counts the loops of a pool that have one of their own. They leave one of the runtime's processors to the rest of the process.
type threads struct{ taken atomic.Int32 }

func (t *threads) spared() bool { return int(t.taken.Load()) < runtime.GOMAXPROCS(0) }

func (t *threads) take() bool {
	taken := t.taken.Load()
	return int(taken)+1 < runtime.GOMAXPROCS(0) && t.taken.CompareAndSwap(taken, taken+1)
}

func (t *threads) giveBack() { t.taken.Add(-1) }

// setPolicy sets the calling thread's scheduling policy, which keeps its niceness and needs no privilege. Only speed depends on it.
func setPolicy(policy int) {
	var priority int32
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_SETSCHEDULER, 0, uintptr(policy), uintptr(unsafe.Pointer(&priority)))
}
