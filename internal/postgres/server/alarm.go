package server

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// The server names these routines in its log, in any language, before it can show what its standby may lack: when a
// commit gives up waiting, when logical decoding begins, and when a new logical slot finds its start. A function that
// decodes stops at what was flushed before that.
const waitAbandoned, decodingBegun, slotStarted = "SyncRepWaitForLSN", "CreateDecodingContext", "SnapBuildFindSnapshot"

// changeRoutines log a changed setting, a pause in replay, and a promotion.
var changeRoutines = [...]string{"ProcessConfigFileInternal", "recoveryPausesHere", "CheckForStandbyTrigger"}

// consistentLine says that recovery has replayed all that the data may reflect.
const consistentLine = "consistent recovery state reached"

var errEnded = errors.New("the server has ended")

// alarm learns of each commit that the server shows without its standby's
// acknowledgement, before any client can. A backend stops waiting only if it is
// cancelled or terminated, which it logs first, or if the postmaster has died.
type alarm struct {
	// mu is held to take bytes from the log and count them.
	mu    sync.RWMutex
	taken sync.Cond
	// watched is the log's socket, and then the postmaster's pipes once they are open.
	watched         []unix.PollFd
	read, abandoned uint64
	ended           bool
	// changed is only a hint: it misses a name that two reads split, and a client's text can hold one.
	changed chan struct{}
	// consistent is set by the line that reports a consistent state. It misses a line that two reads split, or that is in
	// another language. No client can forge the line, since none can log in before the server has written it.
	consistent atomic.Bool
	// drained is closed once the whole log has been passed on.
	drained chan struct{}
}

// newAlarm returns the file for a server's log, which it passes on to output.
func newAlarm(output io.Writer) (*alarm, *os.File, error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	a := &alarm{watched: []unix.PollFd{{Fd: int32(ends[0]), Events: unix.POLLIN}}, changed: make(chan struct{}, 1), drained: make(chan struct{})}
	a.taken.L = &a.mu
	go a.listen(ends[0], output)
	return a, os.NewFile(uintptr(ends[1]), "the server's log"), nil
}

// listen returns once the server's last process has ended.
func (a *alarm) listen(log int, output io.Writer) {
	defer close(a.drained)
	// The end of each read is kept before the next, in case it splits a name.
	const overlap = max(len(waitAbandoned), len(decodingBegun), len(slotStarted)) - 1
	buffer := make([]byte, overlap+64<<10)
	for ended := false; !ended; {
		if _, err := unix.Poll([]unix.PollFd{{Fd: int32(log), Events: unix.POLLIN}}, -1); err != nil {
			continue // a signal
		}
		a.mu.Lock()
		n, _ := unix.Read(log, buffer[overlap:]) // it can't block, so any failure is the end
		if n, ended = max(n, 0), n <= 0; ended {
			for _, pipe := range a.watched {
				_ = unix.Close(int(pipe.Fd))
			}
		}
		a.read, a.ended = a.read+uint64(n), ended
		for _, name := range [...]string{waitAbandoned, decodingBegun, slotStarted} {
			a.abandoned += uint64(bytes.Count(buffer[overlap+1-len(name):overlap+n], []byte(name)))
		}
		a.taken.Broadcast()
		a.mu.Unlock()
		a.hint(buffer[overlap : overlap+n])
		_, _ = output.Write(buffer[overlap : overlap+n]) // a lost line must not stop the server
		copy(buffer, buffer[n:n+overlap])
	}
}

// raise counts something that the log may not show.
func (a *alarm) raise() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.abandoned++
}

func exists(pid uint32) bool { return !errors.Is(unix.Kill(int(pid), 0), unix.ESRCH) }

func (a *alarm) hint(log []byte) {
	if bytes.Contains(log, []byte(consistentLine)) {
		a.consistent.Store(true)
	}
	if slices.ContainsFunc(changeRoutines[:], func(name string) bool { return bytes.Contains(log, []byte(name)) }) {
		select {
		case a.changed <- struct{}{}:
		default:
		}
	}
}

// watchPostmaster opens the pipe by which backends learn that the postmaster
// has died. Its exit status would come later than they act on that.
func (a *alarm) watchPostmaster(pid int) error {
	made := pipesOf(strconv.Itoa(pid))
	for inherited := range pipesOf("self") {
		delete(made, inherited)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ended {
		return errEnded
	}
	for _, path := range made {
		pipe, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		a.watched = append(a.watched, unix.PollFd{Fd: int32(pipe)})
	}
	if len(a.watched) == 1 {
		return errors.New("the postmaster has no pipe to watch")
	}
	return nil
}

// pipesOf returns a path to each pipe that a process has open, by the pipe's name.
func pipesOf(pid string) map[string]string {
	pipes := map[string]string{}
	paths, _ := filepath.Glob("/proc/" + pid + "/fd/*") // the pattern is sound
	for _, path := range paths {
		if name, err := os.Readlink(path); err == nil && strings.HasPrefix(name, "pipe:") {
			pipes[name] = path
		}
	}
	return pipes
}

// count covers all that happened before the call. It is one system call, unless the log has news.
func (a *alarm) count(ctx context.Context) (uint64, error) {
	var space [4]unix.PollFd
	a.mu.RLock()
	pipes, abandoned, err := append(space[:0], a.watched...), a.abandoned, error(unix.EINTR)
	for !a.ended && errors.Is(err, unix.EINTR) {
		_, err = unix.Poll(pipes, 0)
	}
	a.mu.RUnlock()
	if err != nil || slices.ContainsFunc(pipes[1:], func(pipe unix.PollFd) bool { return pipe.Revents != 0 }) {
		return 0, errEnded
	}
	if pipes[0].Revents == 0 {
		return abandoned, nil
	}
	if err := ctx.Err(); err != nil {
		return 0, err // the log's reader may be stuck on its output
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ended {
		return 0, errEnded
	}
	unread, err := unix.IoctlGetInt(int(pipes[0].Fd), unix.TIOCINQ)
	for goal := a.read + uint64(unread); a.read < goal && !a.ended; {
		a.taken.Wait()
	}
	return a.abandoned, err
}
