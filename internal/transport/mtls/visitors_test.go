package mtls

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"cellmend/internal/transport"
)

func TestClientsGetAnEighthOfTheFilesAtMost(t *testing.T) {
	const files = 64
	var usual syscall.Rlimit
	if err := errors.Join(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual), syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: usual.Max})); err != nil {
		t.Fatal(err)
	}
	r := newRig(t)
	r.expect(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual), nil)
	agent := r.dialer(nil)
	r.expect(r.ping(agent, patient), nil)

	var closed atomic.Int32
	creds := r.fleet.Issue("client", transport.RoleClient, "")
	for range files/8 + 1 {
		d := NewDialer(creds, Options{Wrap: func(next DialFunc) DialFunc {
			return func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := next(ctx, addr)
				return countedConn{conn, &closed}, err
			}
		}})
		t.Cleanup(d.Close)
		_ = r.ping(d, patient) // a client is refused this call, and stays connected
	}
	for began := time.Now(); closed.Load() == 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			t.Fatal("every client is still connected")
		}
	}
	if r.expect(r.ping(agent, patient), nil); r.dials.Load() != 1 {
		t.Error("the agent's connection was closed")
	}
}

type countedConn struct {
	net.Conn
	closed *atomic.Int32
}

func (c countedConn) Close() error {
	c.closed.Add(1)
	return c.Conn.Close()
}
