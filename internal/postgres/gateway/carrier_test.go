package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sys/unix"

	"cellmend/internal/pki/pkitest"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/transport"
	"cellmend/internal/transport/proxy"
)

// connected returns both ends of a connection. If it is narrow, the kernel keeps little of what far writes.
func connected(t *testing.T, narrow bool) (near, far *net.TCPConn) {
	const little = 4 << 10
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			if narrow {
				must(t, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, little))
			}
		})
	}}
	dialed, err := dialer.Dial("tcp", listener.Addr().String())
	must(t, err)
	accepted, err := listener.Accept()
	must(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	near, _ = dialed.(*net.TCPConn)
	if far, _ = accepted.(*net.TCPConn); narrow {
		must(t, far.SetWriteBuffer(little))
	}
	must(t, near.SetDeadline(time.Now().Add(time.Minute))) // only ends a test that has hung
	return near, far
}

// unsent is how many of the bytes written to a connection its peer may lack.
func unsent(conn net.Conn) (n int) {
	if raw, err := conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) }) // a closed one has none
	}
	return n
}

func TestASlowClientGetsWhatItsPortSentBeforeItWasSuperseded(t *testing.T) {
	client, downstream := connected(t, true)
	upstream, port := connected(t, false)
	answer, link := random(48<<10), tls.Client(proxy.NewSocket(upstream), &tls.Config{InsecureSkipVerify: true})
	written := make(chan error, 1)
	go func() {
		_, err := tls.Server(port, pkitest.New(t, "fleet").Issue("host", transport.RoleHost, "a").PublicTLS()).Write(answer)
		written <- err
	}()
	must(t, errors.Join(link.Handshake(), <-written))
	for unsent(port) > 0 {
		time.Sleep(time.Millisecond)
	}

	carrier, socket := newCarrier(nil), proxy.NewSocket(downstream)
	superseded, supersede := context.WithCancel(t.Context())
	defer supersede()
	carried := make(chan error, 1)
	go func() {
		err := carrier.Carry(t.Context(), superseded, greeting{Conn: socket, socket: socket, requests: new(pgwire.Pipeline)}, link, nil)
		carried <- errors.Join(err, carrier.Close())
	}()
	must(t, expect(client, answer[:1]))
	supersede()
	time.Sleep(5 * proxy.ClosingPoll) // a gateway that does not wait would now have hung up
	_, err := client.Write([]byte("a request that comes too late"))
	must(t, errors.Join(err, expect(client, answer[1:]), <-carried))
	if more, _ := io.ReadAll(client); len(more) > 0 {
		t.Errorf("%d bytes follow the answer", len(more))
	}
}

func TestASessionIsNotBetweenTransactionsWithinANotification(t *testing.T) {
	s := new(carriedSession)
	s.answers.Take([]byte(readyIdle))
	for rest := encode(&pgproto3.NotificationResponse{Channel: "paid"}); len(rest) > 0; rest = rest[1:] {
		if s.answers.Take(rest[:1]); s.betweenTransactions() != (len(rest) == 1) {
			t.Fatalf("with %d bytes to come, that it may end is %v", len(rest)-1, s.betweenTransactions())
		}
	}
}
