package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Sender is the kind of server process that is about to send on a connection of its own.
type Sender int

const (
	// Backend runs a client's statement, as with postgres_fdw or dblink.
	Backend Sender = iota
	// Worker is a subscription's or an extension's. It chooses for itself whether its commits wait.
	Worker
	// Subscriber is a subscription's apply worker that tells its publisher how far it has got.
	Subscriber
)

// Clearance waits until a sender may send, or says why it never may.
type Clearance func(context.Context, Sender) error

// ArchiveClearance waits until archive_command may run for a file, or says why it may not.
type ArchiveClearance func(ctx context.Context, file string) error

var errUnused = errors.New("no process has the filter any more")

// syscallGate stops the server's processes at certain system calls, until the guard has decided whether each may go on.
// The kernel does the stopping, by a seccomp filter that the server inherits, and fails every such call once the guard is gone.
// A process is stopped when it:
//
//   - sends on a connection that it opened itself, since that passes no port of the guard's. The connection stays real, with its
//     own TLS and timeouts. The filter tells these sends by the flag MSG_NOSIGNAL. libpq sets it on all that it sends, as libcurl
//     does, and the server never sets it on an answer to a client;
//   - starts archive_command, by the calls with which a C library's system() makes a process. An archive_library starts no
//     process, so a server that has one is stopped whenever it opens a file only to read it;
//   - puts a file in the archiver's queue (archivequeue.go);
//   - lists a directory (decoding.go, entrance.go, restartpoints.go), creates a relation's file (initfork.go) or enters a database (entrance.go);
//   - connects to a network address (cron.go);
//   - syncs a file system (latesync.go).
type syscallGate struct {
	listener *os.File
	raw      syscall.RawConn
	// receiver is the WAL receiver, once it has sent. It does so several times for each piece of WAL.
	receiver knownProcess
	// replayer is the startup process, once it has created a file. It tries that for each relation that it replays a change to.
	replayer knownProcess
	// publishers belongs to serve.
	publishers publishers

	// The rest are nil in the process that takes the listener over once the server has ended (see Keep).

	// enqueue is given each file that the server meant to queue for the archive, one at a time and in their order.
	enqueue func(file string)
	// decodes is told of a process that lists a slot's directory, before the process goes on.
	decodes func(pid uint32, slot string)
	// permits decides whether an unlogged relation may be made.
	permits InitForkPermit
	// dialOwnPort connects to the replica's database port, for pg_cron.
	dialOwnPort func(context.Context) (net.Conn, error)
	// door decides when a process may enter a database.
	door *door
	// late holds the first checkpoint back until the file system has been synced.
	late *lateSync
	// openers is set while a standby's large files are watched.
	openers atomic.Pointer[Openers]
}

// notification, verdict and addedFile are the kernel's seccomp_notif, seccomp_notif_resp and seccomp_notif_addfd.
type (
	notification struct {
		id         uint64
		pid, flags uint32
		number     int32
		_          [12]byte
		args       [6]uint64
	}
	verdict struct {
		id    uint64
		value int64
		errno int32
		flags uint32
	}
	addedFile struct {
		id                                 uint64
		flags, source, target, targetFlags uint32
	}
)

// opens matches the path of an openat against a pattern, and returns the first group, or "" if it does not match.
func (n notification) opens(pattern *regexp.Regexp) string {
	path := make([]byte, 80)
	_ = readBackend(int(n.pid), int64(n.args[1]), path) // it may be shorter, at the end of a mapping
	if match := pattern.FindSubmatch(path); match != nil {
		return string(match[1])
	}
	return ""
}

// openSyscallGate filters the calling thread and all that it starts, for good. The thread must never be unlocked.
func openSyscallGate(reads bool) (*syscallGate, error) {
	const numberAt, cloneFlagsAt, openFlagsAt, sendFlagsAt = 0, 16, 16 + 2*8, 16 + 3*8 // in seccomp_data
	const load, equal, has, give = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ, unix.BPF_JMP | unix.BPF_JSET, unix.BPF_RET
	filter := []unix.SockFilter{
		{Code: load, K: numberAt},
		{Code: equal, K: unix.SYS_OPENAT, Jf: 3},
		{Code: load, K: openFlagsAt},
		{Code: has, K: unix.O_DIRECTORY, Jt: 8},
		{Code: equal, K: fopenToWrite, Jt: 7, Jf: 8},
		{Code: equal, K: unix.SYS_CLONE3, Jt: 6},
		{Code: equal, K: unix.SYS_CLONE, Jf: 2},
		{Code: load, K: cloneFlagsAt},
		{Code: equal, K: unix.CLONE_VM | unix.CLONE_VFORK | uint32(unix.SIGCHLD), Jt: 3, Jf: 4},
		{Code: equal, K: unix.SYS_SENDTO, Jf: 3},
		{Code: load, K: sendFlagsAt},
		{Code: has, K: unix.MSG_NOSIGNAL, Jf: 1},
		{Code: give, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: give, K: unix.SECCOMP_RET_ALLOW},
	}
	filter = append([]unix.SockFilter{
		{Code: load, K: numberAt},
		{Code: equal, K: unix.SYS_OPENAT, Jf: 4},
		{Code: load, K: openFlagsAt},
		{Code: unix.BPF_ALU | unix.BPF_AND, K: createsRelation},
		{Code: equal, K: createsRelation, Jf: 1},
		{Code: give, K: unix.SECCOMP_RET_USER_NOTIF},
	}, filter...)
	filter = append(stopInternetConnects(), filter...)
	filter = append(entranceFilter(), filter...)
	filter = append(stopSyncs(), filter...)
	if reads {
		filter = append([]unix.SockFilter{
			{Code: load, K: numberAt},
			{Code: equal, K: unix.SYS_OPENAT, Jf: 3},
			{Code: load, K: openFlagsAt},
			{Code: has, K: unix.O_ACCMODE | unix.O_DIRECTORY, Jt: 1},
			{Code: give, K: unix.SECCOMP_RET_USER_NOTIF},
		}, filter...)
	}
	install := func() (uintptr, syscall.Errno) {
		// This is no sandbox, so the server need not pay for a sandbox's defences against speculation.
		fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER|unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW,
			uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})))
		return fd, errno
	}
	fd, errno := install()
	// An ordinary user may have a filter only by giving up set-user-ID programs.
	if errno == unix.EACCES && unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == nil {
		fd, errno = install()
	}
	if errno != 0 {
		return nil, os.NewSyscallError("seccomp", errno)
	}
	return newSyscallGate(fd)
}

// newSyscallGate takes over a filter's listener.
func newSyscallGate(fd uintptr) (*syscallGate, error) {
	err := unix.SetNonblock(int(fd), true)
	g := &syscallGate{listener: os.NewFile(fd, "the server's system call gate"), publishers: publishers{}}
	if err == nil {
		g.raw, err = g.listener.SyscallConn()
	}
	if err != nil {
		return nil, errors.Join(err, g.listener.Close())
	}
	return g, nil
}

// serve decides each call until no process has the filter, or the listener's deadline. Once ctx has ended, those that need a clearance fail.
func (g *syscallGate) serve(ctx context.Context, cleared Clearance, archivable ArchiveClearance) error {
	// There is one of these for each process that waits in its call, and for each file that waits for the queue.
	var waiting sync.WaitGroup
	defer waiting.Wait()
	defer g.receiver.forget()
	defer g.replayer.forget()
	queued := make(chan struct{})
	close(queued)
	decodings := turns{}
	for {
		n, err := g.next()
		if err != nil {
			return err
		}
		var clearance func() error
		if n.number == unix.SYS_SENDTO {
			clearance = g.clearanceOfSend(ctx, n, cleared)
		} else if n.number == unix.SYS_CONNECT {
			waiting.Go(func() { g.answerConnect(ctx, n) })
			continue
		} else if n.number == unix.SYS_SYNCFS {
			waiting.Go(func() { g.answerSync(n) })
			continue
		} else if n.number == sysAccess {
			waiting.Go(func() { g.answerEntry(ctx, n) })
			continue
		} else if n.number == unix.SYS_OPENAT && n.args[2]&createsRelation == createsRelation {
			if !g.replays(n.pid) {
				waiting.Go(func() { g.answerCreation(ctx, n) })
				continue
			}
		} else if n.number == unix.SYS_OPENAT && uint32(n.args[2]) == fopenToWrite {
			if file := n.opens(readyPath); file != "" && g.enqueue != nil {
				// The caller may hold the lock on the WAL, so it must not wait for a write quorum.
				g.openNothing(n)
				earlier, this := queued, make(chan struct{})
				queued = this
				waiting.Go(func() { <-earlier; g.enqueue(file); close(this) })
				continue
			}
		} else if n.number == unix.SYS_OPENAT && n.args[2]&unix.O_DIRECTORY != 0 {
			if g.late.owed() && n.opens(checkpointPath) != "" {
				waiting.Go(func() { g.late.pay(); g.answer(n, true) })
				continue
			}
			if slot := n.opens(slotPath); slot != "" && g.decodes != nil {
				// A signal makes a process repeat its call. If the repeat went on first, the earlier verdict could cancel a later statement.
				waiting.Go(decodings.next(n.pid, func() { g.decodes(n.pid, slot); g.answer(n, true) }))
				continue
			}
			if openers := g.openers.Load(); openers != nil && n.opens(restartpointEndPath) != "" {
				waiting.Go(func() { g.answerRestartpoint(n, openers) })
				continue
			}
			if g.door != nil && n.opens(commitLogPath) != "" {
				waiting.Go(func() { g.answerTruncation(ctx, n) })
				continue
			}
		} else if file, unknown := archivedBy(n.pid); unknown != nil {
			clearance = func() error { return clearOnceKnown(ctx, n.pid, archivable) }
		} else if file != "" {
			clearance = func() error { return archivable(ctx, file) }
		}
		if clearance == nil {
			g.answer(n, true)
			continue
		}
		waiting.Go(func() { g.answer(n, ctx.Err() == nil && clearance() == nil && ctx.Err() == nil) })
	}
}

// clearOnceKnown decides a call whose process could not be looked at, as in a shortage of file descriptors. It keeps looking
// rather than fail the call, since the process is most likely not the archiver.
func clearOnceKnown(ctx context.Context, pid uint32, archivable ArchiveClearance) error {
	for {
		switch file, err := archivedBy(pid); {
		case err == nil && file != "":
			return archivable(ctx, file)
		case err == nil || ctx.Err() != nil || !exists(pid):
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// next waits for a call.
func (g *syscallGate) next() (n notification, err error) {
	var unused error
	receive := func(fd uintptr) bool {
		for {
			// The request would block if there were none, whatever the descriptor's flags.
			ready := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
			if _, err := unix.Poll(ready, 0); err != nil || ready[0].Revents == unix.POLLERR {
				continue // a signal
			}
			if ready[0].Revents&unix.POLLIN == 0 {
				if ready[0].Revents&unix.POLLHUP != 0 {
					unused = errUnused
				}
				return unused != nil
			}
			// It fails if a signal has taken the sender out of its call, which it then makes again.
			if _, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&n))); errno == 0 {
				return true
			}
		}
	}
	for {
		if err = g.raw.Read(receive); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			return n, cmp.Or(err, unused)
		}
		// The kernel reports an error to a poll that a signal meets as it waits for the listener's lock.
		// Go then refuses each read until the next event, which may wait for this call's answer.
		var received bool
		if err = g.raw.Control(func(fd uintptr) { received = receive(fd) }); err != nil || received {
			return n, cmp.Or(err, unused)
		}
		time.Sleep(time.Millisecond)
	}
}

// answer lets a call go on, or fails it as a broken connection would.
func (g *syscallGate) answer(n notification, allowed bool) {
	if allowed {
		g.send(verdict{id: n.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE})
	} else {
		g.fail(n, unix.ECONNRESET)
	}
}

func (g *syscallGate) fail(n notification, errno syscall.Errno) {
	g.send(verdict{id: n.id, errno: -int32(errno)})
}

func (g *syscallGate) send(v verdict) {
	_, _ = g.control(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&v)) // it fails only if the sender no longer waits
}

// control makes a request about a call that waits.
func (g *syscallGate) control(request uintptr, argument unsafe.Pointer) (result uintptr, errno syscall.Errno) {
	_ = g.raw.Control(func(fd uintptr) { // once it is closed, no call waits
		for errno = unix.EINTR; errno == unix.EINTR; {
			result, _, errno = unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(argument))
		}
	})
	return result, errno
}

// clearanceOfSend returns nil for a send that needs none.
func (g *syscallGate) clearanceOfSend(ctx context.Context, n notification, cleared Clearance) func() error {
	sender, needed := g.senderOf(n.pid)
	if !needed {
		return nil
	}
	if sender == Subscriber {
		if to := g.publishers.find(n.pid, n.args[0]); to != nil {
			return func() error { return to.clear(ctx, cleared) }
		}
		sender = Worker
	}
	return func() error { return cleared(ctx, sender) }
}

// senderOf goes by a process's title. The postmaster, the commands that the server runs, its WAL receiver and the guard's
// own sessions need no clearance: they read no table for anyone, and a write quorum may depend on them.
func (g *syscallGate) senderOf(pid uint32) (sender Sender, needsClearance bool) {
	if g.receiver.is(pid) {
		return Worker, false
	}
	line, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	switch title := string(line); {
	case err != nil:
		return Worker, true
	case !strings.HasPrefix(title, "postgres: "):
		return 0, false
	case strings.Contains(title, " [local]"):
		return Backend, !strings.Contains(title, " "+GuardRole+" ")
	case strings.Contains(title, ": walreceiver"):
		g.receiver.remember(pid)
		return Worker, false
	case applyTitle.MatchString(title):
		return Subscriber, true
	default:
		return Worker, true
	}
}

// knownProcess tells one process from any later one with the same id. Its zero value knows none.
type knownProcess struct {
	pid   uint32
	pidfd int
}

func (k *knownProcess) remember(pid uint32) {
	k.forget()
	if pidfd, err := unix.PidfdOpen(int(pid), 0); err == nil {
		*k = knownProcess{pid, pidfd}
	}
}

func (k *knownProcess) is(pid uint32) bool {
	return pid != 0 && pid == k.pid && unix.PidfdSendSignal(k.pidfd, 0, nil, 0) == nil
}

func (k *knownProcess) forget() {
	if k.pid != 0 {
		_ = unix.Close(k.pidfd) // it holds no data
	}
	*k = knownProcess{}
}
