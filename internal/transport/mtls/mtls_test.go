package mtls

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/pki"
	"cellmend/internal/pki/pkitest"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// patient is the timeout of a call that is meant to end some other way.
const patient = time.Minute

// rig is a server whose endpoint "echo" returns a Chunk, and holds a
// StatusRequest for good.
type rig struct {
	testing.TB
	fleet  *pkitest.Fleet
	server *Server
	turns  *sched.Real
	echo   transport.Endpoint
	held   chan transport.Peer
	dials  atomic.Int32
}

func newRig(t testing.TB) *rig {
	r := &rig{TB: t, fleet: pkitest.New(t, "shop"), turns: sched.NewReal(), held: make(chan transport.Peer, 64)}
	var err error
	if r.server, err = Listen("127.0.0.1:0", r.fleet.Issue("h", transport.RoleHost, "a")); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.turns.Stop)
	t.Cleanup(r.server.Close)
	mux := new(transport.Mux)
	transport.Handle(mux, func(_ transport.Peer, c *api.Chunk) (*api.Chunk, error) { return c, nil }, transport.RoleAgent)
	transport.Handle(mux, func(from transport.Peer, _ *api.StatusRequest) (*api.Status, error) {
		r.held <- from
		r.turns.Sleep(sched.Forever)
		return nil, nil
	}, transport.RoleAgent)
	r.server.Add("echo", r.turns, mux)
	r.echo = transport.Endpoint{Name: "echo", Addr: r.server.Addr(), Host: "h"}
	return r
}

// dialer passes each new connection, and its number from 1, through wrap.
func (r *rig) dialer(wrap func(n int32, conn net.Conn) net.Conn) *Dialer {
	// A dial that is slow makes several attempts with one context, and keeps one. Only that one counts.
	var connected sync.Map
	d := NewDialer(r.fleet.Issue("a1", transport.RoleAgent, "a"), Options{Source: "127.0.0.2:1", Wrap: func(next DialFunc) DialFunc {
		return func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := next(ctx, addr)
			if err == nil {
				if _, late := connected.LoadOrStore(ctx, true); late {
					<-ctx.Done()
					return conn, nil
				}
				if n := r.dials.Add(1); wrap != nil {
					conn = wrap(n, conn)
				}
			}
			return conn, err
		}
	}})
	r.Cleanup(d.Close)
	return d
}

func (r *rig) ping(d transport.Network, timeout time.Duration) error {
	return d.Call(r.echo, &api.Chunk{After: 1}, new(api.Chunk), timeout)
}

// hold returns once a call has reached the server, where it stays.
func (r *rig) hold(d transport.Network) <-chan error {
	result := make(chan error, 1)
	go func() { result <- d.Call(r.echo, &api.StatusRequest{}, new(api.Status), patient) }()
	if from := <-r.held; from != (transport.Peer{Name: "a1", Role: transport.RoleAgent, Cell: "a"}) {
		r.Errorf("the request came from %+v", from)
	}
	return result
}

func (r *rig) expect(err, want error) {
	r.Helper()
	if !errors.Is(err, want) {
		r.Fatalf("got %v, want %v", err, want)
	}
}

func TestRevocationEndsAnOpenConnectionFromEitherSide(t *testing.T) {
	for _, name := range []string{"a1", "h"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			d := r.dialer(nil)
			held := r.hold(d)
			authority, err := pki.OpenAuthority(r.fleet.Dir, "shop")
			r.expect(err, nil)
			r.expect(authority.Revoke([]string{name}), nil)
			r.expect(<-held, transport.ErrSilent)
			if r.dials.Load() == 1 {
				t.Error("the call timed out on a connection that stayed open")
			}
			r.expect(r.ping(d, time.Second), transport.ErrSilent)
		})
	}
}

func TestSchedulersShareOneConnection(t *testing.T) {
	r := newRig(t)
	d := r.dialer(func(_ int32, conn net.Conn) net.Conn {
		if !strings.HasPrefix(conn.LocalAddr().String(), "127.0.0.2:") {
			t.Errorf("dialed from %s", conn.LocalAddr())
		}
		time.Sleep(2 * connectAgain) // as on a crowded machine
		return conn
	})
	var callers sync.WaitGroup
	for i := range 16 {
		callers.Go(func() {
			s := sched.NewReal()
			_ = s.Enter(func() {
				for n := range 22 {
					request, answer := &api.Chunk{After: uint64(n), Data: bytes.Repeat([]byte{byte(i)}, 1<<n)}, new(api.Chunk)
					if err := d.Network(s).Call(r.echo, request, answer, patient); err != nil || !answer.EqualVT(request) {
						t.Errorf("caller %d, call %d: %v", i, n, err)
					}
				}
			})
		})
	}
	if callers.Wait(); r.dials.Load() != 1 {
		t.Errorf("%d connections", r.dials.Load())
	}
}

func TestAClosedServerIsDown(t *testing.T) {
	r := newRig(t)
	d := r.dialer(nil)
	result := r.hold(d)
	r.server.Close()
	r.expect(<-result, transport.ErrDown)
	r.expect(r.ping(d, patient), transport.ErrDown)
}

func TestAStoppedEndpointIsDown(t *testing.T) {
	r := newRig(t)
	d := r.dialer(nil)
	r.expect(d.Call(transport.Endpoint{Name: "other", Addr: r.echo.Addr, Host: "h"}, &api.Chunk{}, new(api.Chunk), patient), transport.ErrDown)
	r.expect(d.Call(transport.Endpoint{Name: "echo", Addr: r.echo.Addr, Host: "another"}, &api.Chunk{}, new(api.Chunk), patient), transport.ErrDown)
	result := r.hold(d)
	r.server.Remove("echo")
	r.expect(r.ping(d, patient), transport.ErrDown)
	r.turns.Stop()
	r.expect(<-result, transport.ErrDown)
}

func TestADyingListenerIsNotTakenForALiveOne(t *testing.T) {
	r := newRig(t)
	first := make(chan net.Conn, 1)
	d := r.dialer(func(n int32, conn net.Conn) net.Conn {
		if n == 1 {
			first <- conn
		} else {
			r.server.Close()
		}
		return conn
	})
	result := r.hold(d)
	(<-first).Close()
	r.expect(<-result, transport.ErrDown)
}

func TestACutConnectionToALiveServerIsSilence(t *testing.T) {
	r := newRig(t)
	conns := make(chan net.Conn, 2)
	d := r.dialer(func(_ int32, conn net.Conn) net.Conn { conns <- conn; return conn })
	result := r.hold(d)
	(<-conns).Close()
	r.expect(<-result, transport.ErrSilent)
	r.expect(r.ping(d, patient), nil)
}

// stoppable is a connection whose writes block once it is stopped.
type stoppable struct {
	net.Conn
	stopped atomic.Bool
	closed  chan struct{}
	once    sync.Once
}

func (c *stoppable) Write(p []byte) (int, error) {
	if c.stopped.Load() {
		<-c.closed
	}
	return c.Conn.Write(p)
}

func (c *stoppable) Close() error {
	c.once.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

func TestABlackHoleIsReplacedAndBlocksNobody(t *testing.T) {
	r := newRig(t)
	hole := &stoppable{closed: make(chan struct{})}
	d := r.dialer(func(n int32, conn net.Conn) net.Conn {
		if n == 1 {
			hole.Conn, conn = conn, hole
		}
		return conn
	})
	r.expect(r.ping(d, patient), nil)
	hole.stopped.Store(true)
	r.expect(d.Call(r.echo, &api.Chunk{Data: make([]byte, 8<<20)}, new(api.Chunk), 10*time.Millisecond), transport.ErrSilent)
	time.Sleep(suspectAfter)
	r.expect(r.ping(d, patient), nil)
	<-hole.closed
}

func TestAHeldRequestIsNotABlackHole(t *testing.T) {
	r := newRig(t)
	d := r.dialer(nil)
	result := r.hold(d)
	time.Sleep(suspectAfter + 50*time.Millisecond)
	r.expect(r.ping(d, patient), nil)
	if r.dials.Load() != 1 || len(result) > 0 {
		t.Errorf("%d connections, %d results", r.dials.Load(), len(result))
	}
	d.Close()
	r.expect(<-result, transport.ErrSilent)
}

func TestALostConnectionAttemptIsOvertaken(t *testing.T) {
	r := newRig(t)
	var attempts atomic.Int32
	d := NewDialer(r.fleet.Issue("a1", transport.RoleAgent, "a"), Options{Wrap: func(next DialFunc) DialFunc {
		return func(ctx context.Context, addr string) (net.Conn, error) {
			if attempts.Add(1) == 1 {
				<-ctx.Done()
			}
			return next(ctx, addr)
		}
	}})
	defer d.Close()
	r.expect(r.ping(d, time.Millisecond), transport.ErrSilent)
	r.expect(r.ping(d, patient), nil)
}

func TestAnIdleConnectionIsClosed(t *testing.T) {
	r := newRig(t)
	conns := make(chan *stoppable, 2)
	d := r.dialer(func(_ int32, conn net.Conn) net.Conn {
		c := &stoppable{Conn: conn, closed: make(chan struct{})}
		conns <- c
		return c
	})
	d.idle = 10 * time.Millisecond
	r.expect(r.ping(d, patient), nil)
	<-(<-conns).closed
	r.expect(r.ping(d, patient), nil)
}

func TestAnAgentSeesAClientsCertificateAndItsRenewalThoughTheConnectionIsBusy(t *testing.T) {
	r := newRig(t)
	mux := new(transport.Mux)
	transport.Handle(mux, func(from transport.Peer, _ *api.StatusRequest) (*api.Status, error) {
		r.held <- from
		r.turns.Sleep(sched.Forever)
		return nil, nil
	}, transport.RoleClient)
	r.server.Add("echo", r.turns, mux)
	creds := r.fleet.Issue("client", transport.RoleClient, "")
	d := NewDialer(creds, Options{})
	defer d.Close()
	d.idle = 10 * time.Millisecond
	go func() { _ = d.Call(r.echo, new(api.StatusRequest), new(api.Status), patient) }()
	<-r.held
	first := creds.Expires()
	if seen := pki.NewExpiries(new(config.Config), r.server.creds, nil).ByRole()["client"]; !seen.Equal(first) {
		t.Errorf("the server has %v as its end, not %v", seen, first)
	}
	for creds.Expires().Equal(first) {
		time.Sleep(100 * time.Millisecond) // an end is given in whole seconds
		r.fleet.Issue("client", transport.RoleClient, "")
	}
	for start, open := time.Now(), 1; open > 0; time.Sleep(d.idle) {
		d.mu.Lock()
		open = len(d.peers)
		d.mu.Unlock()
		if time.Since(start) > patient/2 {
			t.Fatal("new calls still go over the old connection")
		}
	}
}

func TestRefusals(t *testing.T) {
	r := newRig(t)
	for _, role := range []transport.Role{transport.RoleClient, transport.RoleViewer, transport.RoleStore} {
		d := NewDialer(r.fleet.Issue("x", role, ""), Options{})
		if err := r.ping(d, patient); !api.Refused(err, api.Code_CODE_DENIED) {
			t.Errorf("%s: %v", role, err)
		}
		d.Close()
	}
	stranger := NewDialer(pkitest.New(t, "shop").Issue("a1", transport.RoleAgent, "a"), Options{})
	defer stranger.Close()
	if err := r.ping(stranger, patient); !errors.Is(err, transport.ErrSilent) || !strings.Contains(err.Error(), "unknown authority") {
		t.Errorf("another authority: %v", err)
	}
	if err := r.dialer(nil).Call(r.echo, &api.Chunk{Data: make([]byte, MaxMessage)}, new(api.Chunk), patient); !api.Refused(err, api.Code_CODE_INVALID) {
		t.Errorf("too large: %v", err)
	}
}

func TestTheServerBoundsWhatItHolds(t *testing.T) {
	r := newRig(t)
	d := r.dialer(nil)
	request := &api.StatusRequest{Target: &api.Identity{Fleet: strings.Repeat("x", MaxMessage-64)}}
	results := make(chan error, 64)
	for range maxHeldBytes/MaxMessage + 1 {
		go func() { results <- d.Call(r.echo, request, new(api.Status), patient) }()
		select {
		case <-r.held:
		case err := <-results:
			if !api.Refused(err, api.Code_CODE_BUSY) {
				t.Fatal(err)
			}
			return
		}
	}
	t.Fatal("every request was taken")
}

func TestAMalformedFrameClosesOnlyItsConnection(t *testing.T) {
	r := newRig(t)
	config := tuned(r.fleet.Issue(pki.Client, transport.RoleClient, "").ClientTLS(transport.RoleHost))
	for _, data := range [][]byte{bytes.Repeat([]byte{0xff}, headerBytes), (&frame{kind: kindAnswer}).appendTo(nil)} {
		conn, err := tls.Dial("tcp", r.echo.Addr, config)
		r.expect(err, nil)
		_, _ = conn.Write(data)
		if answer, _ := io.ReadAll(conn); len(answer) > 0 {
			t.Errorf("answered %x", answer)
		}
		conn.Close()
	}
	r.expect(r.ping(r.dialer(nil), patient), nil)
}

func BenchmarkCall(b *testing.B) {
	r := newRig(b)
	d, request := r.dialer(nil), &api.Chunk{Data: make([]byte, 200)}
	b.ReportAllocs()
	for b.Loop() {
		r.expect(d.Call(r.echo, request, new(api.Chunk), patient), nil)
	}
}
