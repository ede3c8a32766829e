package mtls

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"
)

// TCPDialer returns a dialer for a process at ownAddr, which may be empty. From
// a 127.x address it binds that source, so that a firewall can tell apart the
// parts of a fleet on one machine.
func TCPDialer(ownAddr string) *net.Dialer {
	own, err := netip.ParseAddrPort(ownAddr)
	if err != nil || !own.Addr().Is4() || !own.Addr().IsLoopback() {
		return &net.Dialer{}
	}
	return &net.Dialer{
		LocalAddr: &net.TCPAddr{IP: own.Addr().AsSlice()},
		Control:   func(_, _ string, raw syscall.RawConn) error { return raw.Control(sharePorts) },
	}
}

// ListenTCP listens at an address: on every interface if its machine is given
// by name. It waits up to a second for a port that a dying process still holds.
func ListenTCP(ctx context.Context, addr string) (net.Listener, error) {
	if machine, port, err := net.SplitHostPort(addr); err == nil && machine != "localhost" && net.ParseIP(machine) == nil {
		addr = ":" + port
	}
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	for start := time.Now(); ; time.Sleep(5 * time.Millisecond) {
		listener, err := config.Listen(ctx, "tcp", addr)
		if !errors.Is(err, syscall.EADDRINUSE) || ctx.Err() != nil || time.Since(start) > time.Second {
			return listener, err
		}
	}
}

// TryPort opens a TCP connection from a process at ownAddr, and drops it. Its
// error reads the same each time for the same cause.
func TryPort(ctx context.Context, ownAddr, addr string, timeout time.Duration) error {
	dialer := TCPDialer(ownAddr)
	dialer.Timeout, dialer.KeepAlive = timeout, -1
	conn, err := dialer.DialContext(ctx, "tcp", addr)
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno
	}
	if failure, ok := errors.AsType[net.Error](err); ok && failure.Timeout() {
		return syscall.ETIMEDOUT
	}
	if err != nil {
		return err
	}
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // only spares both kernels the minute for which they would remember it
	}
	return conn.Close()
}
