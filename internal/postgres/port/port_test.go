package port

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sys/unix"

	"cellmend/internal/arrival"
	"cellmend/internal/pki/pkitest"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/readgate"
	"cellmend/internal/transport"
	"cellmend/internal/transport/proxy"
)

// echo is a replica whose server repeats what it is told. Each user's answers pass its own gate, if it has one.
type echo struct {
	listener net.Listener
	gates    map[string]Gate
}

// gate holds every answer until it returns. A nil one holds nothing.
type gate func(Answer) error

func (g gate) TryRelease(Answer) bool                         { return g == nil }
func (g gate) AwaitRelease(_ context.Context, a Answer) error { return g(a) }
func (gate) Explain(*pgproto3.ErrorResponse) bool             { return false }
func (gate) DropsSlot() func()                                { return func() {} }

func (gate) Term() *readgate.Gate { return readgate.New(readgate.Options{}) }

func (echo) BeginReading(time.Duration) Reading { return nil }

func (echo) Defaults(context.Context, Client) (Defaults, error) { return Defaults{}, nil }

func (e echo) Admit(_ context.Context, client Client) (Gate, error) {
	if own := e.gates[client.Parameters["user"]]; own != nil {
		return own, nil
	}
	return gate(nil), nil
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

// serve returns a port on an echo, and its address.
func serve(t *testing.T, gates map[string]Gate) (*Port, string) {
	return serveWith(t, gates, func(conn net.Conn) { _, _ = io.Copy(struct{ io.Writer }{conn}, struct{ io.Reader }{conn}) })
}

// serveWith has a server that does something else with each connection, and then hangs up.
func serveWith(t *testing.T, gates map[string]Gate, backend func(net.Conn)) (*Port, string) {
	config := pkitest.New(t, "fleet").Issue("host", transport.RoleHost, "a").PublicTLS()
	return serveAs(t, func(server net.Listener) *Port { return New(echo{server, gates}, config) }, backend)
}

// serveAs has a port of its caller's making.
func serveAs(t *testing.T, newPort func(server net.Listener) *Port, backend func(net.Conn)) (*Port, string) {
	server, err := net.Listen("unix", filepath.Join(t.TempDir(), "s"))
	must(t, err)
	port, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	f := newPort(server)
	var running sync.WaitGroup
	running.Go(func() {
		if err := f.Serve(t.Context(), arrival.Listener{Listener: port, Meter: cmp.Or(f.arrivals, new(arrival.Meter))}); err != nil {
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
	return f, port.Addr().String()
}

// open sends a startup packet, and more in the same write. It returns what the server will repeat.
func open(t *testing.T, addr, user string, secure bool, more ...byte) (client net.Conn, sent []byte) {
	client, err := net.Dial("tcp", addr)
	must(t, err)
	t.Cleanup(func() { _ = client.Close() })
	must(t, client.SetDeadline(time.Now().Add(time.Minute))) // only ends a test that has hung
	if secure {
		request, _ := new(pgproto3.SSLRequest).Encode(nil)
		_, err := client.Write(request)
		_, unread := client.Read(request[:1])
		must(t, errors.Join(err, unread))
		client = tls.Client(client, &tls.Config{InsecureSkipVerify: true})
	}
	sent, err = (&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersionNumber, Parameters: map[string]string{"user": user}}).Encode(nil)
	must(t, err)
	_, judged, err := pgwire.ReadStartup(sent, pgwire.Durably)
	must(t, err)
	_, err = client.Write(append(sent, more...))
	must(t, err)
	return client, append(judged, more...)
}

func expect(conn net.Conn, want []byte) error {
	got := make([]byte, len(want))
	if _, err := io.ReadFull(conn, got); err != nil || !bytes.Equal(got, want) {
		return errors.Join(errors.New("the bytes were not repeated"), err)
	}
	return nil
}

func roundTrip(conn net.Conn, message []byte) error {
	var err error
	var writing sync.WaitGroup
	writing.Go(func() { _, err = conn.Write(message) })
	unread := expect(conn, message)
	writing.Wait()
	return errors.Join(err, unread)
}

func encode[M pgproto3.Message](messages ...M) (stream []byte) {
	for _, m := range messages {
		stream, _ = m.Encode(stream)
	}
	return stream
}

// unsent is how many of the bytes written to a connection its peer may lack.
func unsent(conn net.Conn) (n int) {
	if raw, err := conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) }) // a closed one has none
	}
	return n
}

func random(n int) []byte {
	data := make([]byte, n)
	_, _ = rand.Read(data)
	return data
}

func TestSessionsCarryMoreThanTheirSocketsHoldUntilTheyAreDropped(t *testing.T) {
	alwaysHeld := gate(func(Answer) error { return nil })
	f, addr := serve(t, map[string]Gate{"held": alwaysHeld})
	var clients []net.Conn
	var running sync.WaitGroup
	for i := range 12 {
		client, sent := open(t, addr, []string{"free", "held"}[i%2], i/2%2 == 0, random(100)...)
		clients = append(clients, client)
		running.Go(func() {
			if err := errors.Join(expect(client, sent), roundTrip(client, random(16<<20))); err != nil {
				t.Errorf("session %d: %v", i, err)
			}
		})
	}
	running.Wait()
	f.Drop()
	for i, client := range clients {
		if err := roundTrip(client, []byte("more")); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("session %d was not dropped: %v", i, err)
		}
	}
}

func TestNoTLSRecordIsLongerThanPostgreSQLsOwn(t *testing.T) {
	const answer = 4 << 20
	_, addr := serveWith(t, nil, func(conn net.Conn) {
		_, _ = conn.Write(random(answer)) // the client counts what arrives
		_, _ = io.Copy(io.Discard, conn)
	})
	client, _ := open(t, addr, "user", true)
	// A read returns one record at most.
	for buffer, got := make([]byte, proxy.ReadBytes), 0; got < answer; {
		n, err := client.Read(buffer)
		if got += n; err != nil || n > 8192 {
			t.Fatalf("a record had %d bytes (%v)", n, err)
		}
	}
}

func TestSessionsThatWaitDoNotStopTheirEventLoop(t *testing.T) {
	asked, release := make(chan struct{}, 2), make(chan struct{})
	wait := func(then error) gate {
		return func(Answer) error {
			asked <- struct{}{}
			<-release
			return then
		}
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2)) // so there is one loop
	_, addr := serve(t, map[string]Gate{"held": wait(nil), "refused": wait(errors.New("no quorum"))})
	held, heldSent := open(t, addr, "held", true)
	refused, _ := open(t, addr, "refused", false)
	<-asked
	<-asked
	deaf, _ := open(t, addr, "deaf", false)
	for chunk, err := random(1<<20), error(nil); err == nil; _, err = deaf.Write(chunk) {
		must(t, deaf.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	}
	free, sent := open(t, addr, "free", false)
	must(t, errors.Join(expect(free, sent), roundTrip(free, random(1<<20))))

	must(t, held.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
	if n, _ := held.Read(make([]byte, 1)); n > 0 {
		t.Error("a held answer was heard")
	}
	close(release)
	must(t, errors.Join(held.SetReadDeadline(time.Now().Add(time.Minute)), expect(held, heldSent)))
	if heard, err := io.ReadAll(refused); len(heard) > 0 || err != nil {
		t.Errorf("a refused answer gave %q, %v", heard, err)
	}
}

func TestAnswerHeldAtADropIsNeverHeard(t *testing.T) {
	asked, dropped := make(chan struct{}), make(chan struct{})
	f, addr := serve(t, map[string]Gate{"held": gate(func(Answer) error {
		close(asked)
		<-dropped
		return nil
	})})
	client, _ := open(t, addr, "held", false)
	<-asked
	f.Drop()
	// This one is likely to get the same descriptors.
	next, sent := open(t, addr, "next", false)
	must(t, expect(next, sent))
	close(dropped)
	if heard, err := io.ReadAll(client); len(heard) > 0 || err != nil {
		t.Errorf("heard %q, %v", heard, err)
	}
	must(t, roundTrip(next, random(100)))
}

func TestServersLastWordsReachAClientThatIsStillWriting(t *testing.T) {
	gone, release := make(chan struct{}), make(chan struct{})
	_, addr := serveWith(t, map[string]Gate{"held": gate(func(Answer) error {
		<-release
		return nil
	})}, func(conn net.Conn) {
		_, _ = conn.Read(make([]byte, pgwire.MaxStartup))
		_, _ = conn.Write([]byte("fatal"))
		_ = conn.Close()
		close(gone)
	})
	client, _ := open(t, addr, "held", false)
	<-gone
	_, err := client.Write([]byte("more"))
	time.Sleep(100 * time.Millisecond)
	close(release)
	if heard, unread := io.ReadAll(client); string(heard) != "fatal" {
		t.Errorf("heard %q, %v", heard, errors.Join(err, unread))
	}
}

// TLS can give a client's last bytes and its end in one read. Some of these sizes fill the server's socket just then.
func TestClientsLastBytesReachASlowServer(t *testing.T) {
	const sessions, step = 64, 8 << 10
	release, received := make(chan struct{}), make(chan int64, sessions)
	_, addr := serveWith(t, nil, func(conn net.Conn) {
		<-release
		n, _ := io.Copy(io.Discard, conn)
		received <- n
	})
	var missing int64
	var writing sync.WaitGroup
	for i := range sessions {
		client, sent := open(t, addr, "u", true)
		missing += int64(len(sent) + i*step)
		writing.Go(func() { _, _ = client.Write(random(i * step)); _ = client.Close() })
	}
	time.Sleep(200 * time.Millisecond)
	close(release)
	writing.Wait()
	for range sessions {
		missing -= <-received
	}
	if missing != 0 {
		t.Errorf("%d bytes were lost", missing)
	}
}

func TestWhatArrivesDuringAWaitHasAWaitOfItsOwn(t *testing.T) {
	asked, release := make(chan bool), make(chan struct{})
	more := random(proxy.MaxHeld / 2)
	sentMore := make(chan struct{})
	_, addr := serveWith(t, map[string]Gate{"held": gate(func(answer Answer) error {
		asked <- answer.Values
		<-release
		return nil
	})}, func(conn net.Conn) {
		startup := make([]byte, pgwire.MaxStartup)
		n, _ := conn.Read(startup) // after any failure here, the answer is missing
		_, _ = conn.Write(startup[:n])
		_, _ = conn.Read(startup)
		_, _ = conn.Write(more)
		// A socket of this kind counts what its peer has yet to read.
		for unsent(conn) > 0 {
			time.Sleep(time.Millisecond)
		}
		close(sentMore)
		_, _ = io.Copy(io.Discard, conn)
	})
	client, sent := open(t, addr, "held", false)
	<-asked
	_, err := client.Write([]byte("Q"))
	must(t, err)
	<-sentMore
	release <- struct{}{}
	must(t, expect(client, sent))
	if !<-asked {
		t.Error("the second wait was not for values")
	}
	must(t, client.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
	if n, _ := client.Read(make([]byte, 1)); n > 0 {
		t.Error("it was heard after the first wait")
	}
	release <- struct{}{}
	must(t, errors.Join(client.SetReadDeadline(time.Now().Add(time.Minute)), expect(client, more)))
}

func TestALoginThatIsCutShortGetsARefusal(t *testing.T) {
	t.Parallel()
	asks, _ := (&pgproto3.AuthenticationSASL{AuthMechanisms: []string{"SCRAM-SHA-256"}}).Encode(nil)
	for _, dropped := range []bool{false, true} {
		asked := make(chan struct{})
		f, addr := serveWith(t, map[string]Gate{"app": gate(nil)}, func(conn net.Conn) {
			_, _ = conn.Write(asks)
			<-asked
		})
		client, _ := open(t, addr, "app", true)
		unasked := expect(client, asks)
		if dropped {
			f.Drop()
		}
		close(asked)
		if err := errors.Join(unasked, expect(client, pgwire.Refusal(errLoginCutShort))); err != nil {
			t.Errorf("dropped %t: %v", dropped, err)
		}
	}
}
