package proxy

import (
	"context"
	"errors"
	"os"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"cellmend/internal/sched"
)

// maxBatches is how often a loop that shares a thread looks for more to do before the process's other sockets get their turn.
const maxBatches = 4

// eventLoop carries several sessions. Waking a thread costs more than all the rest of a message's way, and a busy loop is awake already.
type eventLoop struct {
	// stop and again are eventfds, which end the loop and have it look once more.
	epoll, stop, again int
	// load counts its sessions, under the pool's lock.
	load int

	// These are the running loop's own.
	ready   [64]unix.EpollEvent
	buffer  []byte
	wait    spinner
	traffic traffic
	stopped bool

	mu sync.Mutex
	// handlers has each under the descriptors that are watched.
	handlers map[int32]handler
}

// handler is a Pump or a Line.
type handler interface {
	handle(fd int, buffer []byte) (from side)
}

func newEventLoop() (*eventLoop, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	l := &eventLoop{epoll: epoll, stop: -1, again: -1, handlers: map[int32]handler{}}
	for bell, events := range map[*int]uint32{&l.stop: unix.EPOLLIN, &l.again: unix.EPOLLIN | unix.EPOLLET} {
		if *bell, err = unix.Eventfd(0, unix.EFD_CLOEXEC); err == nil {
			err = unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, *bell, &unix.EpollEvent{Events: events, Fd: int32(*bell)})
		}
		if err != nil {
			return nil, errors.Join(err, l.close())
		}
	}
	return l, nil
}

func ring(eventfd int) { _, _ = unix.Write(eventfd, []byte{1, 0, 0, 0, 0, 0, 0, 0}) } // an open one takes it

// close frees the loop's descriptors. The loop must have no session, and must not be running.
func (l *eventLoop) close() error {
	return errors.Join(unix.Close(l.epoll), unix.Close(l.stop), unix.Close(l.again))
}

// watch sets the events for which the loop calls a session. It must be none before the socket is closed.
func (l *eventLoop) watch(owner handler, socket *Socket, events uint32) error {
	if events == socket.events {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	op, fd := unix.EPOLL_CTL_MOD, int32(socket.fd)
	switch {
	case events == 0: // or a hang-up would be reported without end
		op = unix.EPOLL_CTL_DEL
		delete(l.handlers, fd)
	case socket.events == 0:
		op, l.handlers[fd] = unix.EPOLL_CTL_ADD, owner
	}
	socket.events = events
	return unix.EpollCtl(l.epoll, op, socket.fd, &unix.EpollEvent{Events: events, Fd: fd})
}

// run returns once ctx has ended.
func (l *eventLoop) run(ctx context.Context, threads *threads) {
	context.AfterFunc(ctx, func() { ring(l.stop) })
	for l.buffer = make([]byte, ReadBytes); !l.stopped; {
		if l.shareThread(threads) {
			l.ownThread(threads)
			threads.giveBack()
		}
	}
}

// shareThread carries messages until the loop has stopped, or has taken a thread of its own, and says which. It waits in Go's
// poller, so a message wakes the one thread that the rest of a quiet process also runs on, and no other.
func (l *eventLoop) shareThread(threads *threads) (taken bool) {
	drain := func() (done bool) {
		for batches := 1; !taken && l.carry(); batches++ {
			if taken = l.traffic.busy && threads.take(); batches == maxBatches {
				// Go's poller tells only of a change, and runs only once this goroutine waits.
				ring(l.again)
				break
			}
		}
		return l.stopped || taken
	}
	if sched.WhenReadable(l.epoll, drain) != nil && !drain() {
		sched.Poll(&unix.PollFd{Fd: int32(l.epoll), Events: unix.POLLIN}) // the process is out of descriptors
	}
	return taken
}

// ownThread carries messages for as long as the loop is busy, and the process can spare it a processor.
//
// The thread does not interrupt another when it is woken: the backend that woke it is about to sleep anyway, and more messages
// gather meanwhile. A loop that carries few must, or each would wait out some long query's turn. journal/postgres-hops.md has the figures.
func (l *eventLoop) ownThread(threads *threads) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	setPolicy(unix.SCHED_BATCH)
	defer setPolicy(unix.SCHED_NORMAL)
	for !l.stopped && l.traffic.busy && threads.spared() {
		switch {
		case l.carry():
		case l.wait.spins(time.Now()):
			unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0)
			l.wait.yielded(time.Now())
		default:
			// It keeps its processor through a short sleep, since handing that on would wake another thread.
			_, _ = unix.EpollWait(l.epoll, l.ready[:1], int(busyLasts.Milliseconds())) // either way it looks again
			l.traffic.count(0, time.Now())
		}
	}
}

// carry handles the sockets that are ready, and reports whether there may be more.
func (l *eventLoop) carry() bool {
	// With no timeout it can't block, so the runtime need not know of it.
	n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.epoll), uintptr(unsafe.Pointer(&l.ready)), uintptr(len(l.ready)), 0, 0, 0)
	if int(n) <= 0 {
		return false
	}
	var last side
	for _, event := range l.ready[:n] {
		l.stopped = l.stopped || int(event.Fd) == l.stop
		l.mu.Lock()
		owner := l.handlers[event.Fd]
		l.mu.Unlock()
		if owner != nil {
			last = owner.handle(int(event.Fd), l.buffer)
		}
	}
	now := time.Now()
	l.wait.carried(last, now)
	l.traffic.count(int(n), now)
	return !l.stopped
}
