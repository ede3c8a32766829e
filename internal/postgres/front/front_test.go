package front

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"path/filepath"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

// echo is a replica whose server repeats what it is told.
type echo struct{ listener net.Listener }

func (echo) Admit(context.Context, Client) (Vouch, error) {
	return func(context.Context, bool) error { return nil }, nil
}

func (e echo) Dial(ctx context.Context) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "unix", e.listener.Addr().String())
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// openSession returns a session with an echo, past its startup packet.
func openSession(t *testing.T, threads int) (*Front, net.Conn) {
	server, err := net.Listen("unix", filepath.Join(t.TempDir(), "s"))
	must(t, err)
	port, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	f := New(echo{server}, nil)
	f.threads = make(chan struct{}, threads)
	var running sync.WaitGroup
	running.Go(func() { _ = f.Serve(t.Context(), port) })
	running.Go(func() {
		if conn, err := server.Accept(); err == nil {
			_, _ = io.Copy(struct{ io.Writer }{conn}, struct{ io.Reader }{conn})
			_ = conn.Close()
		}
	})
	t.Cleanup(func() { _ = server.Close(); running.Wait() })
	client, err := net.Dial("tcp", port.Addr().String())
	must(t, err)
	t.Cleanup(func() { _ = client.Close() })
	startup, err := (&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersionNumber, Parameters: map[string]string{"user": "u"}}).Encode(nil)
	must(t, err)
	must(t, roundTrip(client, startup))
	return f, client
}

func roundTrip(conn net.Conn, message []byte) error {
	_, err := conn.Write(message)
	_, unread := io.ReadFull(conn, message)
	return errors.Join(err, unread)
}

func TestSessionCarriesMoreThanItsSocketsHoldUntilItIsDropped(t *testing.T) {
	for name, threads := range map[string]int{"with threads": maxThreaded, "when none are left": 0} {
		t.Run(name, func(t *testing.T) {
			f, client := openSession(t, threads)
			if got := len(f.threads); got != min(threads, 1) {
				t.Fatalf("%d sessions have threads", got)
			}
			sent, got := make([]byte, 32<<20), make([]byte, 32<<20)
			_, _ = rand.Read(sent)
			var writing sync.WaitGroup
			writing.Go(func() { _, _ = client.Write(sent) })
			_, err := io.ReadFull(client, got)
			writing.Wait()
			if must(t, err); !bytes.Equal(sent, got) {
				t.Fatal("the bytes were changed")
			}
			f.Drop()
			if roundTrip(client, []byte("more")) == nil {
				t.Fatal("a dropped session answered")
			}
		})
	}
}
