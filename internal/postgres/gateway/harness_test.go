package gateway

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/arrival"
	"cellmend/internal/postgres/port"
	"cellmend/internal/readgate"
)

const readyIdle = "Z\x00\x00\x00\x05I"

// lenient is a replica that admits every client, and the gate of a session that holds no answer back.
type lenient struct{ socket string }

func (l lenient) Admit(context.Context, port.Client) (port.Gate, error) { return l, nil }
func (lenient) BeginReading(time.Duration) port.Reading                 { return nil }
func (lenient) Term() *readgate.Gate                                    { return readgate.New(readgate.Options{}) }
func (lenient) TryRelease(port.Answer) bool                             { return true }
func (lenient) AwaitRelease(context.Context, port.Answer) error         { return nil }
func (lenient) Explain(*pgproto3.ErrorResponse) bool                    { return false }
func (lenient) DropsSlot() func()                                       { return func() {} }

func (lenient) Defaults(context.Context, port.Client) (port.Defaults, error) {
	return port.Defaults{}, nil
}

func (l lenient) Dial(ctx context.Context) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "unix", l.socket)
}

// servePort returns the address of a port whose server runs backend for each connection, and then hangs up.
func servePort(t *testing.T, config *tls.Config, backend func(net.Conn)) string {
	server, err := net.Listen("unix", filepath.Join(t.TempDir(), "s"))
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	var running sync.WaitGroup
	running.Go(func() {
		p := port.New(lenient{server.Addr().String()}, config)
		if err := p.Serve(t.Context(), arrival.Listener{Listener: listener, Meter: new(arrival.Meter)}); err != nil {
			t.Error(err)
		}
	})
	running.Go(func() {
		for conn, err := server.Accept(); err == nil; conn, err = server.Accept() {
			running.Go(func() {
				backend(conn)
				_ = conn.Close()
			})
		}
	})
	t.Cleanup(func() { _ = server.Close(); running.Wait() })
	return listener.Addr().String()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expect(conn net.Conn, want []byte) error {
	got := make([]byte, len(want))
	if _, err := io.ReadFull(conn, got); err != nil || !bytes.Equal(got, want) {
		return errors.Join(errors.New("other bytes came than were expected"), err)
	}
	return nil
}

func random(n int) []byte {
	data := make([]byte, n)
	_, _ = rand.Read(data)
	return data
}

func encode(message pgproto3.Message) []byte {
	encoded, _ := message.Encode(nil)
	return encoded
}
