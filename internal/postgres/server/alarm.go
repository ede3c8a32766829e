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
	"time"

	"cellmend/internal/child"
	"cellmend/internal/sched"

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
	lull       *child.Lull
	// postmaster is that process's id, once it has been started.
	postmaster atomic.Int64
	announced  chan struct{}
	// drained is closed once the whole log has been passed on.
	drained chan struct{}
	// newSlots raise the alarm as each is finished.
	newSlots newSlots
}

// newAlarm returns the file for a server's log, all of which it passes on to words and to logins.
func newAlarm(words io.Writer, logins *ownLogins, lull *child.Lull) (*alarm, *os.File, error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	err = errors.Join(unix.SetNonblock(ends[0], true), nameSenders(ends[0], true))
	ours, theirs := os.NewFile(uintptr(ends[0]), "the server's log"), os.NewFile(uintptr(ends[1]), "the server's log")
	if err != nil {
		return nil, nil, errors.Join(err, ours.Close(), theirs.Close())
	}
	a := &alarm{watched: []unix.PollFd{{Fd: int32(ends[0]), Events: unix.POLLIN}}, changed: make(chan struct{}, 1), drained: make(chan struct{})}
	a.taken.L, a.lull, a.announced = &a.mu, lull, make(chan struct{}, 1)
	logins.logged = a.logged
	go a.listen(ours, words, logins)
	return a, theirs, nil
}

// The end of each read is kept before the next, in case it splits a name.
const overlap = max(len(waitAbandoned), len(decodingBegun), len(slotStarted)) - 1

// listen returns once the server's last process has ended.
func (a *alarm) listen(log *os.File, words io.Writer, logins *ownLogins) {
	const reviewEvery = 5 * time.Millisecond
	defer close(a.drained)
	defer log.Close()
	defer logins.release(func(logPiece) bool { return true })
	raw, _ := log.SyscallConn() // it is open
	buffer, control := make([]byte, overlap+64<<10), senderSpace()
	for ended := false; !ended; {
		var n, writer int
		_ = raw.Read(func(fd uintptr) bool { // it fails only when a review is due
			var err error
			n, writer, err = a.take(int(fd), buffer, control)
			ended = errors.Is(err, errEnded)
			return err == nil || ended
		})
		if text := buffer[overlap : overlap+n]; n > 0 {
			a.hint(writer, text)
			_, _ = words.Write(text) // it never fails
			logins.take(writer, text)
			copy(buffer, buffer[n:n+overlap])
		}
		var review time.Time
		if logins.review() {
			review = time.Now().Add(reviewEvery)
		}
		_ = log.SetReadDeadline(review) // it is open
	}
}

// take reads one piece of the log into the buffer, after the overlap, and counts what that tells of. It does not wait.
func (a *alarm) take(log int, buffer, control []byte) (n, writer int, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	n, controlBytes, _, _, err := unix.Recvmsg(log, buffer[overlap:], control, 0)
	if errors.Is(err, unix.EAGAIN) {
		return 0, 0, err
	}
	defer a.taken.Broadcast()
	if err != nil || n == 0 {
		for _, pipe := range a.watched[1:] {
			_ = unix.Close(int(pipe.Fd))
		}
		a.ended = true
		return 0, 0, errEnded
	}
	a.read += uint64(n)
	for _, name := range [...]string{waitAbandoned, decodingBegun, slotStarted} {
		a.abandoned += uint64(bytes.Count(buffer[overlap+1-len(name):overlap+n], []byte(name)))
	}
	return n, senderIn(control[:controlBytes]), nil
}

// logged returns how many bytes the server has written to its log so far.
func (a *alarm) logged() uint64 {
	a.mu.RLock()
	defer a.mu.RUnlock()
	if a.ended {
		return a.read
	}
	unread, _ := unix.IoctlGetInt(int(a.watched[0].Fd), unix.TIOCINQ) // it is an open socket
	return a.read + uint64(unread)
}

// hangUp ends the log once what has been written so far is read.
func (a *alarm) hangUp() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.ended {
		_ = unix.Shutdown(int(a.watched[0].Fd), unix.SHUT_RD) // it is an open socket
	}
}

// raise counts something that the log may not show.
func (a *alarm) raise() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.abandoned++
}

func exists(pid uint32) bool { return !errors.Is(unix.Kill(int(pid), 0), unix.ESRCH) }

func (a *alarm) hint(writer int, log []byte) {
	// The postmaster logs only what concerns the whole server: that it is open, reloads, shuts down or can't start a process.
	if int64(writer) == a.postmaster.Load() {
		a.lull.Stir(SettingsChanged | LoginsInDoubt)
		sched.Nudge(a.announced)
	}
	if bytes.Contains(log, []byte(consistentLine)) {
		a.consistent.Store(true)
	}
	if slices.ContainsFunc(changeRoutines[:], func(name string) bool { return bytes.Contains(log, []byte(name)) }) {
		sched.Nudge(a.changed)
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
	pipes, abandoned, err := append(space[:0], a.watched...), a.abandoned, errEnded
	if !a.ended {
		err = pollNow(pipes)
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
