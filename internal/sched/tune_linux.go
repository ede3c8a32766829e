package sched

import (
	"runtime"
	"runtime/debug"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A thread's slack is how late the kernel may end its sleeps.
const (
	monitorSlack = 10 * time.Millisecond
	usualSlack   = 50 * time.Microsecond
)

// heapGrowth halves the heap that the runtime lets any process fill, which is most of a small replica's memory.
const heapGrowth = 50

// TuneProcess fits the Go runtime to a process that is one replica among
// hundreds, whose cost is almost all in waking threads.
//
// Its coroutines take turns, so a second processor only spins. And while any
// thread is in a sync, the runtime's monitor wakes every 20 µs unless it has
// slack. It still frees the processor from a stalled disk, in about twice that.
func TuneProcess() {
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(heapGrowth)
	slackenThreads(monitorSlack)
}

// slackenThreads is for the monitor's thread, which can be reached only along with all the others, and
// not at all in a build with cgo, which is only slower for it.
func slackenThreads(slack time.Duration) {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
	BePunctual()
}

// BePunctual takes the slack from the calling thread. With one processor, that
// is the thread that will next sleep until one of the runtime's timers is due.
func BePunctual() {
	unix.RawSyscallNoError(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(usualSlack), 0)
}
