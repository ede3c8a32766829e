package gateway

import (
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/client"
	"cellmend/internal/mysql/mysqltest"
	"cellmend/internal/mysql/wire"
	"cellmend/internal/upstream"
)

var must = mysqltest.Must

// fleet is a shard whose replicas greet with their names and roles, and are then silent. The one named mute never greets.
type fleet struct {
	t       *testing.T
	cohort  []*api.Member
	at      atomic.Pointer[client.Location]
	primary atomic.Value
	// frozen keeps them all from greeting.
	frozen atomic.Bool
	// greeted has the first connection on which one has.
	greeted chan net.Conn
}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func newFleet(t *testing.T, primary string) *fleet {
	t.Parallel()
	f := &fleet{t: t, greeted: make(chan net.Conn, 1)}
	for _, name := range []string{"a", "b", "mute"} {
		listener := listen(t)
		f.cohort = append(f.cohort, &api.Member{Id: name, Cell: name, DbAddr: listener.Addr().String()})
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				if context.AfterFunc(t.Context(), func() { conn.Close() }); name != "mute" && !f.frozen.Load() {
					_ = (&wire.Conn{W: conn}).Begin(wire.Greeting(name + "\x00").As(wire.RoleIn("", name != f.primary.Load())))
					select {
					case f.greeted <- conn:
					default:
					}
				}
			}
		}()
	}
	f.promote(primary)
	return f
}

func (f *fleet) promote(id string) {
	f.primary.Store(id)
	if old := f.at.Swap(&client.Location{Record: &api.Record{Primary: id, Cohort: f.cohort}, Superseded: make(chan struct{})}); old != nil {
		close(old.Superseded)
	}
}

func (f *fleet) Locate(context.Context, string) (*client.Location, error) { return f.at.Load(), nil }
func (*fleet) Search(*client.Location, time.Time) func()                  { return func() {} }

func (f *fleet) connect(route Route, wait time.Duration) *wire.Conn {
	listener := listen(f.t)
	go (&Gateway{Router: f, Cell: "b", Wait: wait, MaxSessions: 1}).Serve(f.t.Context(), listener, route)
	conn, err := net.Dial("tcp", listener.Addr().String())
	must(f.t, err)
	f.t.Cleanup(func() { conn.Close() })
	return &wire.Conn{R: conn, Limit: maxGreeting}
}

func (f *fleet) expect(conn *wire.Conn, end string) {
	f.t.Helper()
	if said, err := conn.Read(); !strings.HasSuffix(strings.TrimSuffix(string(said), "\x00"), end) {
		f.t.Fatalf("the client heard %q, %v", said, err)
	}
}

func TestANewSessionWaitsThroughAFailoverAndEndsAtTheNext(t *testing.T) {
	f := newFleet(t, "mute")
	conn := f.connect(Route{}, mysqltest.Patience)
	time.Sleep(upstream.DoubtAfter)
	f.promote("a")
	f.expect(conn, "a")
	f.promote("b")
	if said, err := conn.Read(); err == nil {
		t.Fatalf("the client heard %q", said)
	}
}

func TestASlowClientHearsAllThatAFormerPrimaryHasSent(t *testing.T) {
	f := newFleet(t, "a")
	conn := f.connect(Route{}, mysqltest.Patience)
	f.expect(conn, "a")
	// The answer fills every buffer on its way.
	replica, sent := <-f.greeted, 0
	for full := error(nil); full == nil; {
		must(t, replica.SetWriteDeadline(time.Now().Add(upstream.DoubtAfter)))
		var n int
		n, full = replica.Write(make([]byte, 1<<20))
		sent += n
	}
	f.promote("b")
	if heard, err := io.Copy(io.Discard, conn.R); heard != int64(sent) {
		t.Fatalf("the client heard %d of %d bytes, and then %v", heard, sent, err)
	}
}

func TestASessionEndsOnceItsFollowerIsSilent(t *testing.T) {
	f, listener := newFleet(t, "a"), listen(t)
	go (&Gateway{Router: f, Cell: "b", Wait: mysqltest.Patience, MaxSilence: time.Second, MaxSessions: 1}).Serve(t.Context(), listener, Route{Follower: true})
	conn, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	defer conn.Close()
	must(t, conn.SetDeadline(time.Now().Add(mysqltest.Patience)))
	f.expect(&wire.Conn{R: conn, Limit: maxGreeting}, "b")
	f.frozen.Store(true)
	if _, err := io.Copy(io.Discard, conn); err != nil {
		t.Fatalf("the session did not end: %v", err)
	}
}

func TestAStaleRouteGivesNoReplicaInAnotherRole(t *testing.T) {
	f := newFleet(t, "a")
	f.primary.Store("b")
	for _, route := range []Route{{}, {Follower: true}} {
		if said, err := f.connect(route, upstream.DoubtAfter).Read(); !wire.IsFailure(said, wire.Unavailable) {
			t.Errorf("the client of %+v heard %q, %v", route, said, err)
		}
	}
}

func TestAFollowerInTheGatewaysCellComesFirst(t *testing.T) {
	f := newFleet(t, "mute")
	f.expect(f.connect(Route{Follower: true}, mysqltest.Patience), "b")
}

func TestAMachinesSessionsAllReachOneFollower(t *testing.T) {
	f, listener := newFleet(t, "mute"), listen(t)
	const sessions = 20
	go (&Gateway{Router: f, Wait: mysqltest.Patience, MaxSessions: sessions}).Serve(t.Context(), listener, Route{Follower: true})
	reached := map[string]bool{}
	for range sessions {
		conn, err := net.Dial("tcp", listener.Addr().String())
		must(t, err)
		defer conn.Close()
		said, err := (&wire.Conn{R: conn, Limit: maxGreeting}).Read()
		must(t, err)
		reached[string(said)] = true
	}
	if len(reached) != 1 {
		t.Fatalf("they have reached %v", reached)
	}
}

func TestAClientHearsWhyNoReplicaTookIt(t *testing.T) {
	f := newFleet(t, "mute")
	f.expect(f.connect(Route{}, retryPause), "within 50ms: no answer")
}

func TestARemoteClientMustUseTLS(t *testing.T) {
	theirs, ours := net.Pipe()
	go func() { _ = passLogin(ours, nil); ours.Close() }()
	must(t, (&wire.Conn{W: theirs}).Write(make([]byte, 40)))
	if said, _ := io.ReadAll(theirs); !strings.HasSuffix(string(said), "must use TLS") {
		t.Fatalf("the client heard %q", said)
	}
}

func TestTheReplicaIsToldOfARemoteClient(t *testing.T) {
	theirs, ours := net.Pipe()
	link, replica := net.Pipe()
	go func() { _ = passLogin(ours, link); ours.Close(); link.Close() }()
	go func() { _ = (&wire.Conn{W: theirs}).Write([]byte{1: byte(wire.TLS >> 8), 31: 0}) }()
	if said, _ := io.ReadAll(replica); len(said) <= wire.HeaderBytes+wire.RemoteMarkAt || said[wire.HeaderBytes+wire.RemoteMarkAt] != wire.RemoteMark {
		t.Fatalf("the replica heard %q", said)
	}
}
