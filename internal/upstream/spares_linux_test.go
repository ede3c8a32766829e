package upstream

import (
	"errors"
	"io"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"cellmend/api"
)

// forgottenConn returns a connection whose packets are all dropped, as by a firewall that has forgotten it.
func forgottenConn(t *testing.T) net.Conn {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, dialled := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if dialled != nil {
		t.Fatal(dialled)
	}
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	tcp, _ := far.(*net.TCPConn)
	raw, _ := tcp.SyscallConn()
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	var attached error
	if err := raw.Control(func(fd uintptr) {
		attached = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
	}); errors.Join(err, attached) != nil {
		t.Fatal(err, attached)
	}
	return near
}

func TestAForgottenSpareIsGivenUpBeforeItsAttemptTimesOut(t *testing.T) {
	f := &fleet{t: t}
	f.Finder = NewFinder(Options{Router: f, Dialer: f, Wait: AttemptTimeout, Handshaker: new(handshakes)})
	f.promote("a")
	st := new(stock)
	for range mostSpares {
		conn := forgottenConn(t)
		st.spares = append(st.spares, spare{conn, conn, func() {}})
	}
	f.stocks[stockKey{addr: "a"}] = st
	_, _, err := Connect(t.Context(), f.Finder, Request[string]{Open: func(member *api.Member, conn net.Conn) (string, error) {
		_, _ = io.WriteString(conn, "?") // the read tells of a failure
		return readWord(member, conn)
	}})
	if err != nil || f.Spares() != 0 {
		t.Errorf("%d spares are left: %v", f.Spares(), err)
	}
}

func TestASpareThatWasCutIsNotKept(t *testing.T) {
	conn := forgottenConn(t)
	st := stock{spares: []spare{{conn, conn, func() {}}}}
	_ = conn.Close() // as at the revocation of its replica's certificate
	if st.trim(1); len(st.spares) != 0 {
		t.Error("it still fills a place")
	}
}
