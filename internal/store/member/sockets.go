package member

import (
	"context"
	"net"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// limitPeerSilence has the kernel close a connection between members soon after
// a partition begins, so that etcd keeps dialing and gets through as soon as it
// ends. Otherwise they wait out TCP's back-off, which can take as long again as
// the partition. etcd's dialer takes no options, so this finds its sockets among
// the process's own.
func (m *member) limitPeerSilence(ctx context.Context) {
	ports := map[string]bool{}
	for _, each := range m.all {
		_, port, _ := net.SplitHostPort(each.Peer) // the configuration has been checked
		ports[port] = true
	}
	onPeerPort := func(addr unix.Sockaddr, _ error) bool {
		switch a := addr.(type) {
		case *unix.SockaddrInet4:
			return ports[strconv.Itoa(a.Port)]
		case *unix.SockaddrInet6:
			return ports[strconv.Itoa(a.Port)]
		}
		return false
	}
	for len(m.all) > 1 {
		// A socket that is missed, or closes meanwhile, only keeps the default timeouts.
		open, _ := os.ReadDir("/proc/self/fd")
		for _, entry := range open {
			fd, _ := strconv.Atoi(entry.Name())
			if onPeerPort(unix.Getpeername(fd)) || onPeerPort(unix.Getsockname(fd)) {
				limitSilence(fd, m.Timing.Store().MemberSilence())
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(m.Timing.Store().MemberSilence() / 2):
		}
	}
}

func limitSilence(fd int, limit time.Duration) {
	// Keep-alives make a connection that only reads notice too.
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 1)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, 1)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
}
