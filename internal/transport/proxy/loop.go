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

// eventLoop is one thread that carries several sessions. Waking a thread costs more
// than all the rest of a message's way, and a busy loop is awake already.
type eventLoop struct {
	epoll, stop int
	// load counts its sessions, under the pool's lock.
	load int

	mu sync.Mutex
	// pumps has each under the descriptors that are watched.
	pumps map[int32]*Pump
}

func newEventLoop() (*eventLoop, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	l := &eventLoop{epoll: epoll, pumps: map[int32]*Pump{}}
	if l.stop, err = unix.Eventfd(0, unix.EFD_CLOEXEC); err == nil {
		err = unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, l.stop, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(l.stop)})
	}
	if err != nil {
		return nil, errors.Join(err, l.close())
	}
	return l, nil
}

// close frees the loop's descriptors. The loop must have no session, and must not be running.
func (l *eventLoop) close() error { return errors.Join(unix.Close(l.epoll), unix.Close(l.stop)) }

// watch sets the events for which the loop calls a session. It must be none before the socket is closed.
func (l *eventLoop) watch(pump *Pump, socket *Socket, events uint32) error {
	if events == socket.events {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	op, fd := unix.EPOLL_CTL_MOD, int32(socket.fd)
	switch {
	case events == 0: // or a hang-up would be reported without end
		op = unix.EPOLL_CTL_DEL
		delete(l.pumps, fd)
	case socket.events == 0:
		op, l.pumps[fd] = unix.EPOLL_CTL_ADD, pump
	}
	socket.events = events
	return unix.EpollCtl(l.epoll, op, socket.fd, &unix.EpollEvent{Events: events, Fd: fd})
}

// run returns once ctx has ended.
func (l *eventLoop) run(ctx context.Context) {
	context.AfterFunc(ctx, func() { _, _ = unix.Write(l.stop, []byte{1, 0, 0, 0, 0, 0, 0, 0}) }) // an open eventfd takes it
	var ready [64]unix.EpollEvent
	var wait spinner
	var scheduling schedPolicy
	runtime.LockOSThread() // the thread ends with the loop, and its scheduling policy with it
	buffer := make([]byte, ReadBytes)
	for {
		// With no timeout it can't block, so the runtime need not know of it.
		n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.epoll), uintptr(unsafe.Pointer(&ready)), uintptr(len(ready)), 0, 0, 0)
		switch {
		case int(n) > 0:
		case wait.spins(time.Now()):
			unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0)
			wait.yielded(time.Now())
			continue
		default:
			sched.Poll(&unix.PollFd{Fd: int32(l.epoll), Events: unix.POLLIN})
			continue
		}
		var last side
		for _, event := range ready[:n] {
			if int(event.Fd) == l.stop {
				return
			}
			l.mu.Lock()
			pump := l.pumps[event.Fd]
			l.mu.Unlock()
			if pump != nil {
				last = pump.handle(int(event.Fd), buffer)
			}
		}
		now := time.Now()
		wait.carried(last, now)
		if policy, changed := scheduling.carried(int(n), now); changed {
			setPolicy(policy)
		}
	}
}
