package port

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"cellmend/internal/arrival"
	"cellmend/internal/mysql/screen"
	"cellmend/internal/mysql/wire"
)

// standIn is a server that admits everyone, but greets nobody until hung has ended.
type standIn struct {
	Backend
	listener net.Listener
	hung     context.Context
	room     int
}

func (standIn) Kill(context.Context, uint32) error { return nil }

func (s standIn) MaxClients() int { return s.room }

func (standIn) Screen() *screen.Screen { return new(screen.Screen) }

func (standIn) Sessions(context.Context) ([]uint32, error) { return nil, nil }

func (s standIn) Dial(ctx context.Context) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", s.listener.Addr().String())
}

func (s standIn) admit(conn net.Conn) {
	<-s.hung.Done()
	client := wire.Conn{R: conn, W: conn, Limit: maxLoginMessage}
	_ = client.Begin([]byte("\x0a8.4.0\x00"), make([]byte, 64)) // if the port has gone, the read says so
	if _, err := client.Read(); err == nil {
		_ = client.Write([]byte{wire.OK, 0, 0, 2, 0, 0, 0})
	}
}

// metered is a Port in front of a standIn.
type metered struct {
	t       *testing.T
	addr    string
	meter   arrival.Meter
	running sync.WaitGroup
}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	context.AfterFunc(t.Context(), func() { listener.Close() })
	return listener
}

func serveMetered(t *testing.T, server standIn) *metered {
	ctx, listener := t.Context(), listen(t)
	server.listener = listen(t)
	m := &metered{t: t, addr: listener.Addr().String()}
	t.Cleanup(m.running.Wait)
	m.running.Go(func() {
		for {
			conn, err := server.listener.Accept()
			if err != nil {
				return
			}
			context.AfterFunc(ctx, func() { conn.Close() })
			m.running.Go(func() { server.admit(conn) })
		}
	})
	service := NewService(ctx, server, nil, slog.New(slog.DiscardHandler))
	p := New(nil, func(context.Context) (*Service, error) { return service, nil })
	m.running.Go(func() {
		if err := p.Serve(ctx, arrival.Listener{Listener: listener, Meter: &m.meter}); err != nil {
			t.Error(err)
		}
	})
	return m
}

// beginLogin adds a client, which stays until the test ends.
func (m *metered) beginLogin() {
	conn, err := net.Dial("tcp", m.addr)
	if err != nil {
		m.t.Fatal(err)
	}
	context.AfterFunc(m.t.Context(), func() { conn.Close() })
	m.running.Go(func() {
		server := wire.Conn{R: conn, W: conn, Limit: maxLoginMessage}
		if _, err := server.Read(); err == nil {
			_ = server.Write(make([]byte, 32)) // the verdict says how it went
		}
	})
}

// awaitVerdict repeats a step until the meter gives the verdict.
func (m *metered) awaitVerdict(want arrival.Verdict, step func()) {
	m.t.Helper()
	for deadline := time.Now().Add(time.Minute); m.meter.Verdict() != want; time.Sleep(200 * time.Millisecond) {
		if step(); time.Now().After(deadline) {
			m.t.Fatalf("the verdict is %q, want %q", m.meter.Verdict().Why(), want.Why())
		}
	}
}

func TestAPortIsShutWhileItsLoginsHang(t *testing.T) {
	t.Parallel()
	hung, resume := context.WithCancel(t.Context())
	defer resume()
	m := serveMetered(t, standIn{hung: hung, room: 1000})
	m.awaitVerdict(arrival.Shut, m.beginLogin)
	resume()
	// Those clients stay, so a clock that went on running would keep the verdict bad.
	m.awaitVerdict(arrival.Open, func() {})
}

func TestAPortWithNoConnectionLeftIsFull(t *testing.T) {
	t.Parallel()
	m := serveMetered(t, standIn{hung: t.Context(), room: 0})
	m.awaitVerdict(arrival.Full, m.beginLogin)
}
