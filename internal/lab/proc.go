package lab

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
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

// Descendants returns every process below one. It reads only that tree's own entries in /proc, so a fault lands as soon on a crowded machine.
func Descendants(pid int) (all []int) {
	for _, child := range childrenOf(pid) {
		all = append(append(all, child), Descendants(child)...)
	}
	return all
}

func childrenOf(pid int) (all []int) {
	lists, _ := filepath.Glob(procDir(pid) + "/task/*/children") // the pattern is well formed
	for _, list := range lists {
		// The kernel may pass over a child if another ends during the read, so the list is read until it stays the same.
		var children, again []byte
		for first := true; first || !bytes.Equal(children, again); first = false {
			children = again
			again, _ = os.ReadFile(list) // a thread that has ended has none
		}
		for word := range strings.FieldsSeq(string(children)) {
			if child, err := strconv.Atoi(word); err == nil {
				all = append(all, child)
			}
		}
	}
	return all
}

// withDescendants returns pids, then every process below them.
func withDescendants(pids ...int) []int {
	all := slices.Clone(pids)
	for _, pid := range pids {
		all = append(all, Descendants(pid)...)
	}
	seen := map[int]bool{}
	return slices.DeleteFunc(all, func(pid int) bool {
		again := seen[pid]
		seen[pid] = true
		return again
	})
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

// held is a handle on a process, which goes on meaning it after its number has passed to another.
type held struct{ pid, handle int }

// hold reports false if no process has the number. A thread may have it.
func hold(pid int) (held, bool, error) {
	handle, err := unix.PidfdOpen(pid, 0)
	return held{pid, handle}, err == nil, ignoring(ignoring(ignoring(err, unix.ESRCH), unix.EINVAL), unix.ENOENT)
}

// await returns once the process has ended, and so closed its files. It lets go of the handle.
func (h held) await(timeout time.Duration) error {
	defer unix.Close(h.handle)
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(h.handle), Events: unix.POLLIN}}, int(time.Until(deadline).Milliseconds())+1)
		if ready > 0 || ignoring(err, unix.EINTR) != nil {
			return err
		}
	}
	return fmt.Errorf("process %d has not ended after %v", h.pid, timeout)
}

func awaitExit(pid int, timeout time.Duration) error {
	process, found, err := hold(pid)
	if !found {
		return err
	}
	return process.await(timeout)
}

// killAll kills processes that have just been listed. The first to die take others along, whose numbers strangers may have by their turn.
func killAll(pids ...int) error { return killListed(ticksSinceBoot(), pids) }

// killIf holds each process from before it is judged until it has ended, so it neither kills nor waits for a stranger.
func killIf(pids []int, meant func(pid int) bool) error {
	var killed []held
	var ended []int
	var errs []error
	for _, pid := range pids {
		switch process, found, err := hold(pid); {
		case !found:
			errs = append(errs, err)
		case meant(pid):
			ended = append(ended, pid)
			killed, errs = append(killed, process), append(errs, ignoring(unix.PidfdSendSignal(process.handle, unix.SIGKILL, nil, 0), unix.ESRCH))
		default:
			unix.Close(process.handle)
		}
	}
	for _, process := range killed {
		errs = append(errs, process.await(exitTimeout))
	}
	freeSegments(ended)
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

// killListed spares any process that started after a tick, since on a busy machine a number can pass to a stranger at any moment.
func killListed(began uint64, pids []int) error {
	return killIf(pids, func(pid int) bool { return startedBy(pid, began) })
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
