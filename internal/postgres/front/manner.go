package front

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A lane that has carried busyMessages within one mannerWindow is busy for the next.
const (
	mannerWindow = 10 * time.Millisecond
	busyMessages = 50
)

// manner decides whether a lane that is woken may interrupt another thread. A busy one does not: the
// backend that woke it is about to sleep anyway, and more messages gather meanwhile. One that carries few
// must, or each of them would wait out the turn of some long query. journal/postgres-relay.md has the figures.
type manner struct {
	began    time.Time
	messages int
	busy     bool
}

// carried returns the scheduling policy that the lane's thread should have, and whether that is a new one.
func (m *manner) carried(messages int, now time.Time) (policy int, changed bool) {
	m.messages += messages
	if passed := now.Sub(m.began); passed >= mannerWindow {
		busy := m.messages/int(passed/mannerWindow) >= busyMessages
		*m, changed = manner{began: now, busy: busy}, busy != m.busy
	}
	if m.busy {
		return unix.SCHED_BATCH, changed
	}
	return unix.SCHED_NORMAL, changed
}

// setPolicy is for the calling thread. It keeps its niceness, and needs no privilege. Only speed depends on it.
func setPolicy(policy int) {
	var priority int32
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_SETSCHEDULER, 0, uintptr(policy), uintptr(unsafe.Pointer(&priority)))
}
