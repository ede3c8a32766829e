package cpu

import (
	"bytes"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// Tick is the unit in which the kernel gives a process's times.
const Tick = time.Second / 100

// Used returns the processor time of a process, and that of the children which it has waited for. Both are zero if it has gone.
func Used(pid int) (own, ended time.Duration) {
	own, ended, _ = usedAndThreads(pid)
	return own, ended
}

func usedAndThreads(pid int) (own, ended time.Duration, threads int64) {
	// These count from the state, in a line whose first twenty numbers fit in lineBytes.
	const timesAt, threadsAt, lineBytes = 11, 17, 512
	var user, system, endedUser, endedSystem int64
	stat := afterName(beginning(processDir(pid)+"/stat", make([]byte, lineBytes)))
	numbers(stat, timesAt, &user, &system, &endedUser, &endedSystem)
	numbers(stat, threadsAt, &threads)
	return time.Duration(user+system) * Tick, time.Duration(endedUser+endedSystem) * Tick, threads
}

// Parent returns the id of a process's parent, or 0 if it has gone.
func Parent(pid int) int {
	var parent int64
	numbers(afterName(beginning(processDir(pid)+"/stat", make([]byte, 2*headBytes))), 1, &parent)
	return int(parent)
}

// Children lists a process's children. It reads one small file for each of its threads, however many processes the machine has.
func Children(pid int) (children []int) {
	for _, id := range threads(pid) {
		own, _ := ChildrenOfThread(pid, id) // A thread that has ended has none.
		children = append(children, own...)
	}
	return children
}

// ChildrenOfThread lists those that one thread has started. It fails if that has ended, or the kernel keeps no such list.
func ChildrenOfThread(pid, id int) (children []int, err error) {
	var listed []byte
	err = readAll(threadDir(pid, id)+"/children", unix.Read, func(piece []byte) { listed = append(listed, piece...) })
	for word := range bytes.FieldsSeq(listed) {
		child, _ := strconv.Atoi(string(word)) // the kernel's
		children = append(children, child)
	}
	return children, err
}

// UsedByFamily returns the processor time of a process and all its descendants, living or waited for.
// A child that ends during the reading is missed this once, and is never counted twice.
func UsedByFamily(pid int) time.Duration {
	own, ended, threads := usedAndThreads(pid)
	var children []int
	if threads > 1 {
		children = Children(pid)
	} else {
		children, _ = ChildrenOfThread(pid, pid) // One that has ended has none.
	}
	for _, child := range children {
		ended += UsedByFamily(child)
	}
	return own + ended
}

// WorkingDirectory returns a process's, with no symbolic link in it, or nothing if that can't be seen.
func WorkingDirectory(pid int) string {
	dir, _ := os.Readlink(processDir(pid) + "/cwd")
	return dir
}
