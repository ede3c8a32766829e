package server

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pg_cron runs a job by logging in to its own server, at localhost and the server's port. Here nothing listens there, or another
// server does, since every replica's port setting is the same. So the system call gate stops that connect, and puts a connection to the
// replica's database port in the socket's place. The job then meets the access rules and the holds that any client does.
//
// Other connections go where they are sent. To a subscription or a foreign server, that address may rightly mean another server.

// cronTitle is in the title of the process that opens the jobs' sessions.
const cronTitle = ": pg_cron launcher"

// stopInternetConnects is the part of the filter that stops a connect whose address has the length of an IPv4 or IPv6 one.
func stopInternetConnects() []unix.SockFilter {
	const numberAt, lengthAt = 0, 16 + 2*8 // in seccomp_data
	const load, equal = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ
	return []unix.SockFilter{
		{Code: load, K: numberAt},
		{Code: equal, K: unix.SYS_CONNECT, Jf: 4},
		{Code: load, K: lengthAt},
		{Code: equal, K: unix.SizeofSockaddrInet4, Jt: 1},
		{Code: equal, K: unix.SizeofSockaddrInet6, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
	}
}

// seeksOwnServer reports whether a connect is pg_cron's to its own server.
func (n notification) seeksOwnServer() bool {
	title, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", n.pid)) // it may have ended
	if !strings.Contains(string(title), cronTitle) {
		return false
	}
	address := make([]byte, min(n.args[2], unix.SizeofSockaddrInet6))
	return readBackend(int(n.pid), int64(n.args[1]), address) == nil && isOwnAddress(address)
}

// isOwnAddress reports whether a sockaddr has a loopback address and the server's port.
func isOwnAddress(address []byte) bool {
	var ip netip.Addr
	switch {
	case len(address) == unix.SizeofSockaddrInet4 && binary.NativeEndian.Uint16(address) == unix.AF_INET:
		ip = netip.AddrFrom4([4]byte(address[4:]))
	case len(address) == unix.SizeofSockaddrInet6 && binary.NativeEndian.Uint16(address) == unix.AF_INET6:
		ip = netip.AddrFrom16([16]byte(address[8:]))
	}
	return ip.IsLoopback() && binary.BigEndian.Uint16(address[2:]) == serverPort
}

// ServeAt says where the replica's database port listens.
func (c *Connector) ServeAt(port *net.TCPAddr) { c.port.Store(port) }

// dialOwnPort connects from a loopback address if it can, since the access rules for a job are written for one.
func (c *Connector) dialOwnPort(ctx context.Context) (net.Conn, error) {
	port := c.port.Load()
	if port == nil {
		return nil, unix.ECONNREFUSED
	}
	var dialer net.Dialer
	if port.IP.To4() != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}
	} else if !port.IP.IsUnspecified() {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv6loopback}
	}
	return dialer.DialContext(ctx, "tcp", port.String())
}

// answerConnect lets a connect go on, unless it is to be led to the database port.
func (g *syscallGate) answerConnect(ctx context.Context, n notification) {
	if g.dialOwnPort == nil || !n.seeksOwnServer() {
		g.answer(n, true)
		return
	}
	errno := unix.ECONNREFUSED
	if conn, err := g.dialOwnPort(ctx); err == nil {
		defer conn.Close()
		if raw, err := conn.(*net.TCPConn).SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { // it is open
				replace := addedFile{
					id: n.id, flags: unix.SECCOMP_ADDFD_FLAG_SETFD, source: uint32(fd), target: uint32(n.args[0]), targetFlags: unix.O_CLOEXEC,
				}
				_, errno = g.control(unix.SECCOMP_IOCTL_NOTIF_ADDFD, unsafe.Pointer(&replace))
			})
		}
	}
	// This fails only if the caller no longer waits.
	_, _ = g.control(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&verdict{id: n.id, errno: -int32(errno)}))
}
