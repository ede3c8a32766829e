package lab

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// exitTimeout is how long a killed process may take to go, or a frozen one to stop.
const exitTimeout = 30 * time.Second

func allPIDs() []int {
	entries, _ := os.ReadDir("/proc") // with no /proc there is nothing to find
	var pids []int
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			pids = append(pids, pid)
		}
	}
	return pids
}

// readStat returns the state and parent of a process or thread, or zeros if it has gone.
func readStat(dir string) (state rune, parent int) {
	stat, _ := os.ReadFile(filepath.Join(dir, "stat"))
	_, _ = fmt.Sscanf(string(stat[bytes.LastIndexByte(stat, ')')+1:]), " %c %d", &state, &parent)
	return state, parent
}

func procDir(pid int) string { return "/proc/" + strconv.Itoa(pid) }

// withDescendants returns pids, then every process below them.
func withDescendants(pids ...int) []int {
	children := map[int][]int{}
	for _, pid := range allPIDs() {
		_, parent := readStat(procDir(pid))
		children[parent] = append(children[parent], pid)
	}
	for i := 0; i < len(pids); i++ {
		pids = append(pids, children[pids[i]]...)
		delete(children, pids[i])
	}
	return pids
}

// send signals processes, and passes over those that have gone.
func send(signal unix.Signal, pids ...int) error {
	var errs []error
	for _, pid := range pids {
		if pid > 0 { // any other value means a group
			errs = append(errs, ignoring(unix.Kill(pid, signal), unix.ESRCH))
		}
	}
	return errors.Join(errs...)
}

// awaitExit returns once a process has ended, and so closed its files.
func awaitExit(pid int, timeout time.Duration) error {
	handle, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return ignoring(ignoring(err, unix.ESRCH), unix.EINVAL)
	}
	defer unix.Close(handle)
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(handle), Events: unix.POLLIN}}, int(time.Until(deadline).Milliseconds())+1)
		if ready > 0 || ignoring(err, unix.EINTR) != nil {
			return err
		}
	}
	return fmt.Errorf("process %d has not ended after %v", pid, timeout)
}

func killAll(pids ...int) error {
	return errors.Join(send(unix.SIGKILL, pids...), awaitExits(pids))
}

func awaitExits(pids []int) error {
	var errs []error
	for _, pid := range pids {
		errs = append(errs, awaitExit(pid, exitTimeout))
	}
	return errors.Join(errs...)
}

// ticksSinceBoot is the clock by which /proc says when a process started.
func ticksSinceBoot() uint64 {
	const tick = 10 * time.Millisecond
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // Linux always has it
	return uint64(time.Duration(now.Nano()) / tick)
}

func startedBy(pid int, tick uint64) bool {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	stat, err := proc.Stat()
	return err == nil && stat.Starttime <= tick
}

// killListed is killAll for a listing that began at a tick. On a busy machine a
// number can pass to a stranger while the listing goes on, so it spares any newer process.
func killListed(began uint64, pids []int) error {
	var killed []int
	for _, pid := range pids {
		process, _ := os.FindProcess(pid) // it never fails on Linux, and holds on to whichever has the number now
		if startedBy(pid, began) && process.Kill() == nil {
			killed = append(killed, pid)
		}
		_ = process.Release()
	}
	return awaitExits(killed)
}

// awaitStop returns once no thread of a process can run.
func awaitStop(pid int) error {
	deadline := time.Now().Add(exitTimeout)
	threads, _ := filepath.Glob(procDir(pid) + "/task/*") // the pattern is sound
	for _, thread := range threads {
		for state, _ := readStat(thread); state == 'R' || state == 'S' || state == 'D'; state, _ = readStat(thread) {
			if time.Now().After(deadline) {
				return fmt.Errorf("process %d has not stopped after %v", pid, exitTimeout)
			}
			time.Sleep(100 * time.Microsecond)
		}
	}
	return nil
}
