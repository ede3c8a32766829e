package cpu

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// Tick is the unit in which the kernel gives a process's times.
const Tick = time.Second / 100

// Used returns the processor time of a process, and that of the children which it has waited for. Both are zero if it has gone.
func Used(pid int) (own, ended time.Duration) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, 0
	}
	stat, _ := process.Stat() // One that has just ended has used nothing.
	return time.Duration(stat.UTime+stat.STime) * Tick, time.Duration(stat.CUTime+stat.CSTime) * Tick
}

// Children lists a process's children. It reads one small file for each of its threads, however many processes the machine has.
func Children(pid int) (children []int) {
	for _, thread := range threads(pid) {
		listed, _ := os.ReadFile(thread + "/children") // A thread that has ended has none.
		for word := range strings.FieldsSeq(string(listed)) {
			if child, err := strconv.Atoi(word); err == nil {
				children = append(children, child)
			}
		}
	}
	return children
}

// UsedByFamily returns the processor time of a process and all its descendants, living or waited for.
// A child that ends during the reading is missed this once, and is never counted twice.
func UsedByFamily(pid int) time.Duration {
	own, ended := Used(pid)
	for _, child := range Children(pid) {
		ended += UsedByFamily(child)
	}
	return own + ended
}

// WorkingDirectory returns a process's, with no symbolic link in it, or nothing if that can't be seen.
func WorkingDirectory(pid int) string {
	dir, _ := os.Readlink(fmt.Sprint("/proc/", pid, "/cwd"))
	return dir
}
