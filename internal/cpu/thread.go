package cpu

import "golang.org/x/sys/unix"

// OfThread is Of for one thread, or for the first of a process.
func OfThread(id int) Counts {
	dir := threadDir(id, id)
	state := stateIn(dir)
	ran, queue := schedstat(dir)
	return Counts{Ran: ran, Waited: queue.Waited, Runnable: state == "R", Blocked: state == "D", Stopped: state == "T"}
}

// WeighThread is WeighServer for one thread of a process in this one's session.
func WeighThread(id, steps int) {
	_ = unix.Setpriority(unix.PRIO_PROCESS, id, max(niceness(), 0)+steps) // it may have exited
}
