package proxy

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A loop that has carried busyMessages within one busyWindow is busy for the next.
const (
	busyWindow   = 10 * time.Millisecond
	busyMessages = 50
)

// schedPolicy decides whether a loop that is woken may interrupt another thread. A busy one does not: the
// backend that woke it is about to sleep anyway, and more messages gather meanwhile. One that carries few
// must, or each of them would wait out the turn of some long query. journal/postgres-relay.md has the figures.
type schedPolicy struct {
	began    time.Time
	messages int
	busy     bool
}

// carried returns the scheduling policy that the loop's thread should have, and whether that is a new one.
func (m *schedPolicy) carried(messages int, now time.Time) (policy int, changed bool) {
	m.messages += messages
	if passed := now.Sub(m.began); passed >= busyWindow {
		busy := m.messages/int(passed/busyWindow) >= busyMessages
		*m, changed = schedPolicy{began: now, busy: busy}, busy != m.busy
	}
	if m.busy {
		return unix.SCHED_BATCH, changed
	}
	return unix.SCHED_NORMAL, changed
}

// setPolicy sets the calling thread's scheduling policy, which keeps its niceness and needs no privilege. Only speed depends on it.
func setPolicy(policy int) {
	var priority int32
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_SETSCHEDULER, 0, uintptr(policy), uintptr(unsafe.Pointer(&priority)))
}
