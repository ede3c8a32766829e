package cpu

import (
	"bytes"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Stuck finds a thread that stays in a call which can't be interrupted, among others that each make such calls briefly.
type Stuck struct {
	// blocked has the running time of each thread that was in one at the last look.
	blocked map[string]time.Duration
}

// Look reports whether some thread of a process has been in one such call since the last look.
func (s *Stuck) Look(pid int) (stuck bool) {
	before := s.blocked
	s.blocked = map[string]time.Duration{}
	for _, id := range threads(pid) {
		if thread := threadDir(pid, id); Blocked(stateIn(thread)) {
			s.blocked[thread], _ = schedstat(thread)
			ran, was := before[thread]
			stuck = stuck || was && ran == s.blocked[thread]
		}
	}
	return stuck
}

// Dying lists the machine's processes that have been killed, or are exiting, and have not yet ended. It reads a file for every process.
func Dying() (pids []int) {
	// These are fields of a process's stat file, counted from the one after its name.
	const stateAt, flagsAt, pendingAt = 0, 6, 28
	const exiting, killed = 0x4, 1 << (unix.SIGKILL - 1)
	entries, _ := os.ReadDir("/proc") // with no /proc there is nothing to find
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		stat, _ := os.ReadFile("/proc/" + entry.Name() + "/stat") // one that has ended has no fields
		if fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:])); len(fields) > pendingAt && fields[stateAt] != "Z" {
			flags, _ := strconv.ParseUint(fields[flagsAt], 10, 64)
			pending, _ := strconv.ParseUint(fields[pendingAt], 10, 64)
			if flags&exiting != 0 || pending&killed != 0 {
				pids = append(pids, pid)
			}
		}
	}
	return pids
}
