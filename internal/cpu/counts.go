// Package cpu tells a process that is waiting for a processor from one that is
// hung, by the Linux scheduler's own counts, and sets who waits for whom.
package cpu

import (
	"bytes"
	"time"
)

// Counts is what the kernel knows of some threads at one instant. The zero
// value excuses nothing, and is what a process that has gone gives.
type Counts struct {
	// Ran and Waited are their total times on a processor and in the queue for one. A wait is added once it has ended.
	Ran, Waited time.Duration
	// Runnable says that one of them is on a processor or in the queue now. A stopped or deadlocked process has none.
	Runnable bool
	// Blocked says that one of them is in a call that can't be interrupted, as for a disk.
	Blocked bool
	// Stopped says that a signal has stopped one of them.
	Stopped bool
}

// Of adds up the counts of all the threads of some processes. It reads two small files for each thread, and no disk.
func Of(pids ...int) (sum Counts) {
	for _, pid := range pids {
		for _, id := range threads(pid) {
			thread := threadDir(pid, id)
			// A thread that has ended meanwhile has no files, and counts for nothing.
			state := stateIn(thread)
			ran, queue := schedstat(thread)
			sum.Ran, sum.Waited = sum.Ran+ran, sum.Waited+queue.Waited
			sum.Runnable, sum.Blocked, sum.Stopped = sum.Runnable || state == "R", sum.Blocked || Blocked(state), sum.Stopped || state == "T"
		}
	}
	return sum
}

// State returns the kernel's letter for what a process is doing, or nothing if it has ended.
func State(pid int) string { return stateIn(processDir(pid)) }

// Blocked reports whether a State is that of a call which can't be interrupted. Some kernels leave a wait behind another process's
// sync out of the load average, and so give it the letter of an idle thread.
func Blocked(state string) bool { return state == "D" || state == "I" }

func stateIn(dir string) string {
	state, _, _ := bytes.Cut(afterName(beginning(dir+"/stat", make([]byte, headBytes))), []byte(" "))
	return string(state)
}

// schedstat reads the scheduler's counts of a thread. They are zero if it has ended.
func schedstat(thread string) (ran time.Duration, queue Queue) {
	return parseSchedstat(beginning(thread+"/schedstat", make([]byte, headBytes)))
}

func parseSchedstat(text []byte) (ran time.Duration, queue Queue) {
	numbers(text, 0, (*int64)(&ran), (*int64)(&queue.Waited), &queue.Waits)
	return ran, queue
}

// WaitsForSockets reports whether a process is asleep in poll or select, as one that accepts connections is between them. It reports
// false for one that is at work, stopped or stuck elsewhere, and on a kernel that does not tell.
func WaitsForSockets(pid int) bool {
	waitsIn := beginning(processDir(pid)+"/wchan", make([]byte, headBytes))
	return bytes.Contains(waitsIn, []byte("poll")) || bytes.Contains(waitsIn, []byte("select"))
}

// Had returns how much of a silence was the process's own, and not spent waiting for a
// processor. Measure a timeout against that. A stopped or deadlocked process has had all
// of it, one that spins has had what it ran for, and one that is starved has had little.
// The earlier counts may be from any time in the silence, or be these same ones.
func (c Counts) Had(silence time.Duration, earlier Counts) time.Duration {
	ran := min(max(c.Ran-earlier.Ran, 0), silence)
	if c.Runnable {
		return ran // the wait that is under way is in no count yet
	}
	return max(ran, silence-max(c.Waited-earlier.Waited, 0))
}
