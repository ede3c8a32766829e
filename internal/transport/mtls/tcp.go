package mtls

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"syscall"
	"time"

	"cellmend/internal/transport"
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

// TCP opens a process's connections. It is safe for concurrent use.
type TCP struct {
	// near dials loopback addresses, and far the rest.
	near, far net.Dialer
	names     names
}

// NewTCP returns the TCP of a process at ownAddr, which may be empty. It binds the source
// as TCPDialer does, but only toward loopback, since such a source reaches nothing else.
func NewTCP(ownAddr string) *TCP { return &TCP{near: *TCPDialer(ownAddr)} }

// TCPFrom returns a TCP whose connections all come from one address, or if that is a loopback address, all that it can reach.
func TCPFrom(source netip.Addr) *TCP {
	own := netip.AddrPortFrom(source, 0)
	dialer := *TCPDialer(own.String())
	dialer.LocalAddr = net.TCPAddrFromAddrPort(own)
	if source.IsLoopback() {
		return &TCP{near: dialer}
	}
	return &TCP{near: dialer, far: dialer}
}

// nextAddrAfter is how long one of a name's addresses is tried alone.
const nextAddrAfter = 100 * time.Millisecond

// DialContext is that of net.Dialer, but goes by a name's last known addresses while its lookup is slow or fails.
func (t *TCP) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	targets, err := t.targets(ctx, addr)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	return t.dialAny(ctx, network, targets)
}

// LookUp waits until the name in an address, if it has one, is known. A first call's timeout need not then allow for a name server.
func (t *TCP) LookUp(ctx context.Context, addr string) error {
	_, err := t.targets(ctx, addr)
	return err
}

func (t *TCP) targets(ctx context.Context, addr string) ([]netip.AddrPort, error) {
	if literal, err := netip.ParseAddrPort(addr); err == nil {
		return []netip.AddrPort{literal}, nil
	}
	host, digits, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	port, err := strconv.ParseUint(digits, 10, 16)
	if err != nil {
		return nil, err
	}
	addrs, err := t.names.addrsOf(ctx, cmp.Or(host, "localhost"))
	targets := make([]netip.AddrPort, len(addrs))
	for i, ip := range addrs {
		targets[i] = netip.AddrPortFrom(ip.Unmap(), uint16(port))
	}
	return targets, err
}

// dialAny returns the first connection that is made to any target, or else the first target's error.
func (t *TCP) dialAny(ctx context.Context, network string, targets []netip.AddrPort) (net.Conn, error) {
	dialer := &t.far
	if targets[0].Addr().IsLoopback() {
		dialer = &t.near
	}
	if len(targets) == 1 {
		return dialer.DialContext(ctx, network, targets[0].String())
	}
	first, endFirst := context.WithCancel(ctx)
	defer endFirst()
	rest, endRest := context.WithCancel(ctx)
	defer endRest()
	failed, other := make(chan struct{}), make(chan net.Conn)
	go func() {
		select {
		case <-time.After(nextAddrAfter):
		case <-failed:
		case <-rest.Done():
		}
		conn, err := t.dialAny(rest, network, targets[1:])
		if err == nil {
			endFirst()
		}
		other <- conn
	}()
	conn, err := dialer.DialContext(first, network, targets[0].String())
	if err == nil {
		endRest()
	} else {
		close(failed)
	}
	if second := <-other; second != nil && err != nil {
		return second, nil
	} else if second != nil {
		second.Close()
	}
	return conn, err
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

// IsOwnFailure reports whether a dial failed because this machine has run out of something, which says nothing of the other end.
func IsOwnFailure(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.EADDRNOTAVAIL}, errno)
}

// TryPort opens a connection, and drops it. Its error reads the same each time for the
// same cause. It is transport.ErrNotTried if the cause lies with this process or its name servers.
func (t *TCP) TryPort(ctx context.Context, addr string, timeout time.Duration) error {
	looking, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	targets, err := t.targets(looking, addr)
	if err != nil {
		return err
	}
	// The port gets its whole time, however much the lookup took.
	dialing, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn, err := t.dialAny(dialing, "tcp", targets)
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		if IsOwnFailure(errno) {
			return fmt.Errorf("%w: %w", transport.ErrNotTried, errno)
		}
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
