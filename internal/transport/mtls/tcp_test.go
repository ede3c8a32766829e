package mtls

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"cellmend/internal/transport"
)

func TestASlowOrSilentNameServerHoldsUpOnlyTheFirstDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, moved := netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2")
		var answer atomic.Pointer[netip.Addr]
		answer.Store(&old)
		n := &names{lookUp: func(context.Context, string, string) ([]netip.Addr, error) {
			if time.Sleep(5 * time.Second); answer.Load() == nil {
				return nil, errors.New("no name server answers")
			}
			return []netip.Addr{*answer.Load()}, nil
		}}
		expect := func(when string, want netip.Addr) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			began := time.Now()
			addrs, err := n.addrsOf(ctx, "db")
			if want.IsValid() && (err != nil || addrs[0] != want || time.Since(began) > lookupWait) || !want.IsValid() && !errors.Is(err, transport.ErrNotTried) {
				t.Errorf("%s: %v, %v, after %v", when, addrs, err, time.Since(began))
			}
			time.Sleep(10 * time.Second)
		}
		expect("at first", netip.Addr{})
		answer.Store(nil)
		expect("once it has answered", old)
		answer.Store(&moved)
		expect("after a lookup failed", old)
		expect("after the name moved", moved)
	})
}

func TestEachOfANamesAddressesIsTried(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	tcp := NewTCP("")
	tcp.names.lookUp = func(_ context.Context, _, host string) ([]netip.Addr, error) {
		if host != "db" {
			return nil, errors.New("no such name")
		}
		return []netip.Addr{netip.MustParseAddr("127.251.0.9"), netip.MustParseAddr("::ffff:127.0.0.1"), netip.MustParseAddr("127.251.0.10")}, nil
	}
	if err := tcp.TryPort(t.Context(), "db:"+port, time.Minute); err != nil {
		t.Error(err)
	}
	if err := tcp.TryPort(t.Context(), "other:"+port, time.Minute); !errors.Is(err, transport.ErrNotTried) {
		t.Errorf("an unknown name gave %v", err)
	}
}

func TestALoopbackSourceIsBoundOnlyTowardLoopback(t *testing.T) {
	expectSourceOnlyTowardLoopback(t, NewTCP("127.0.0.7:5432"))
	expectSourceOnlyTowardLoopback(t, TCPFrom(netip.MustParseAddr("127.0.1.1")))
}

func expectSourceOnlyTowardLoopback(t *testing.T, tcp *TCP) {
	t.Helper()
	// Each dial is stopped before anything is sent.
	near, far := errors.New("near"), errors.New("far")
	tcp.near.Control = func(string, string, syscall.RawConn) error { return near }
	tcp.far.Control = func(string, string, syscall.RawConn) error { return far }
	_, toLoopback := tcp.DialContext(t.Context(), "tcp", "127.0.0.8:1")
	_, toAnother := tcp.DialContext(t.Context(), "tcp", "192.0.2.1:1")
	if !errors.Is(toLoopback, near) || !errors.Is(toAnother, far) || tcp.near.LocalAddr == nil || tcp.far.LocalAddr != nil {
		t.Errorf("to loopback: %v from %v; to another machine: %v from %v", toLoopback, tcp.near.LocalAddr, toAnother, tcp.far.LocalAddr)
	}
}
