package front

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"cellmend/internal/command"
	"cellmend/internal/password"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var big = strings.Repeat("v", 1<<20)

// echo answers a read with its key, or with big for "big", and fails any request for the key "bad".
type echo struct {
	batches, requests *atomic.Int64
	busy              *sync.Mutex
}

func (e echo) Do(requests []command.Request, replies []command.Reply, room *Room) {
	e.busy.Lock()
	defer e.busy.Unlock()
	e.batches.Add(1)
	e.requests.Add(int64(len(requests)))
	for i, r := range requests {
		replies[i] = command.Reply{Outcome: command.Done, Found: true, Value: string(r.Key), Int: 1}
		if string(r.Key) == "big" {
			replies[i].Value = big
		}
		if r.Op != command.Get {
			replies[i].Value = ""
		} else if !room.Keep(replies[i].Value) {
			replies[i] = NoRoom
		}
		if string(r.Key) == "full" {
			replies[i] = command.Reply{Outcome: command.Declined, Reason: "full"}
		}
		if string(r.Key) == "bad" {
			replies[i] = command.Reply{Outcome: command.Retry, Reason: "not now"}
		}
	}
}

func (echo) Command([]byte, string, []string) ([]byte, error) { return nil, ErrUnknownCommand }

func serve(t *testing.T, options Options) (string, echo) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return serveOn(t, listener, options)
}

func serveOn(t *testing.T, listener net.Listener, options Options) (string, echo) {
	backend := echo{new(atomic.Int64), new(atomic.Int64), new(sync.Mutex)}
	if options.Password = password.Known("secret", "test"); options.Backend == nil {
		options.Backend = func() Backend { return backend }
	}
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- Serve(ctx, listener, options) }()
	t.Cleanup(func() {
		if cancel(); <-served != nil {
			t.Error("Serve failed")
		}
	})
	return listener.Addr().String(), backend
}

type peer struct {
	net.Conn
	t  *testing.T
	in *bufio.Reader
}

func dial(t *testing.T, addr string, secure *tls.Config) peer {
	conn, err := net.Dial("tcp", addr)
	if err != nil || conn.SetDeadline(time.Now().Add(time.Minute)) != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	if secure != nil {
		conn = tls.Client(conn, secure)
	}
	return peer{conn, t, bufio.NewReader(conn)}
}

// exchange sends text, and expects lines that begin as given. "EOF" is the end.
func (p peer) exchange(text string, want ...string) {
	p.t.Helper()
	if _, err := io.WriteString(p, text); err != nil {
		p.t.Fatal(err)
	}
	for _, prefix := range want {
		line, err := p.in.ReadString('\n')
		if err != nil {
			line = err.Error()
		}
		if !strings.HasPrefix(line, prefix) {
			p.t.Fatalf("after %.60q: got %.100q, not %q", text, line, prefix)
		}
	}
}

func TestNothingRunsBeforeAuth(t *testing.T) {
	addr, backend := serve(t, Options{})
	dial(t, addr, nil).exchange("SET k v\r\nINFO\r\nAUTH wrong\r\nAUTH sec ret\r\nAUTH\r\nHELLO 3 AUTH default secret\r\nGET k\r\n",
		"-NOAUTH", "-NOAUTH", "-WRONGPASS", "-WRONGPASS", "-WRONGPASS", "-NOPROTO", "-NOAUTH")
	dial(t, addr, nil).exchange("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$5000\r\n", "-REFUSED protocol error", "EOF")
	guesser := dial(t, addr, nil)
	for range strangerCommands {
		guesser.exchange("AUTH guess\r\n", "-WRONGPASS")
	}
	guesser.exchange("", "EOF")
	if n := backend.requests.Load(); n != 0 {
		t.Errorf("%d requests reached the backend", n)
	}
	largest := string(command.AppendWords(nil, "SET", strings.Repeat("k", command.MaxKey), strings.Repeat("v", command.MaxValue)))
	dial(t, addr, nil).exchange("auth default secret\r\n"+largest, "+OK", "+OK")
}

func TestAPipelineIsOneBatchAndKeepsItsOrder(t *testing.T) {
	addr, backend := serve(t, Options{})
	p := dial(t, addr, nil)
	p.exchange("AUTH secret\r\n", "+OK")
	p.exchange("set a 1\r\nget b\r\nDEL c d e\r\nincr bad\r\nDEL c bad\r\n", "+OK", "$1", "b", ":3", "-REFUSED RETRY", "-UNKNOWN")
	if n := backend.batches.Load(); n != 1 {
		t.Errorf("the pipeline took %d batches", n)
	}
	p.exchange("SET a 1\r\nSET a 1 EX 5\r\nINCRBY a 1.5\r\nPING\r\nINCR a\r\nFLUSHALL\r\nSELECT 1\r\nONCE 1 1 0 0 GET a\r\n",
		"+OK", "-REFUSED wrong number", "-REFUSED value is not", "+PONG", ":1", "-ERR unknown", "-ERR unknown", "-REFUSED")
	before := backend.requests.Load()
	p.exchange("MULTI\r\nSET a 1\r\nMULTI\r\nEXEC\r\nPING\r\n", "+OK", "-REFUSED", "-REFUSED", "-EXECABORT", "+PONG")
	p.exchange("MULTI\r\nSET a 1\r\nDISCARD\r\nPING\r\n", "+OK", "-REFUSED", "+OK", "+PONG")
	p.exchange(string(command.AppendWords(nil, "SET", "k", strings.Repeat("v", command.MaxValue+1))), "-REFUSED a value of")
	p.exchange(string(command.AppendWords(nil, "SET", "k", strings.Repeat("v", 2*command.MaxValue))), "-REFUSED protocol error", "EOF")
	if backend.requests.Load() != before {
		t.Error("a refused command reached the backend")
	}
}

func TestAClientMayWriteALongPipelineBeforeItReads(t *testing.T) {
	const commands = 40_000
	addr, _ := serve(t, Options{})
	p, key := dial(t, addr, nil), strings.Repeat("k", 1000)
	p.exchange("AUTH secret\r\n"+strings.Repeat(string(command.AppendWords(nil, "GET", key)), commands)+"QUIT\r\n", "+OK")
	for range commands {
		p.exchange("", "$1000", key)
	}
	p.exchange("", "+OK", "EOF")
}

func TestAFloodIsDeclinedAtALimitedPace(t *testing.T) {
	const commands = 40_000
	addr, _ := serve(t, Options{})
	p, began := dial(t, addr, nil), time.Now()
	p.exchange("AUTH secret\r\n"+strings.Repeat("GET full\r\n", commands), "+OK")
	p.exchange("", slices.Repeat([]string{"-REFUSED RETRY DECLINED"}, commands)...)
	if took := time.Since(began); took < commands*declineEvery*3/4 {
		t.Errorf("it took only %v", took)
	}
}

func TestStrangersCannotLockClientsOut(t *testing.T) {
	addr, _ := serve(t, Options{Connections: 2})
	first, stranger := dial(t, addr, nil), dial(t, addr, nil)
	first.exchange("AUTH secret\r\n", "+OK")
	stranger.exchange("PING\r\n", "-NOAUTH")
	dial(t, addr, nil).exchange("AUTH secret\r\n", "+OK")
	stranger.exchange("", "EOF")
	dial(t, addr, nil).exchange("", "-REFUSED RETRY too many connections", "EOF")
	first.exchange("PING\r\n", "+PONG")
}

func tlsPair() (serving, trusting *tls.Config) {
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	trusting = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	trusting.RootCAs.AddCert(donor.Certificate())
	return &tls.Config{Certificates: donor.TLS.Certificates}, trusting
}

func TestCommandsThatWaitedAreBatchedThoughEachIsATLSRecord(t *testing.T) {
	const commands = 200
	serving, trusting := tlsPair()
	addr, backend := serve(t, Options{TLS: serving})
	p := dial(t, addr, trusting)
	p.exchange("AUTH secret\r\n", "+OK")
	backend.busy.Lock()
	for range commands {
		p.exchange("SET key value\r\n")
	}
	backend.busy.Unlock()
	p.exchange("", slices.Repeat([]string{"+OK"}, commands)...)
	if n := backend.batches.Load(); n > commands/10 {
		t.Errorf("%d commands took %d batches", commands, n)
	}
}

func TestTLSSharesThePortUnlessItIsRequired(t *testing.T) {
	serving, trusting := tlsPair()
	for only, plainReply := range map[bool]string{false: "+OK", true: "-REFUSED this port takes TLS only"} {
		addr, _ := serve(t, Options{TLS: serving, TLSOnly: only})
		dial(t, addr, trusting).exchange("AUTH secret\r\nPING\r\nQUIT\r\n", "+OK", "+PONG", "+OK", "EOF")
		dial(t, addr, nil).exchange("AUTH secret\r\n", plainReply)
	}
}

// distant makes each client seem to come from another machine.
type distant struct{ net.Listener }

type distantConn struct{ net.Conn }

func (d distant) Accept() (net.Conn, error) {
	conn, err := d.Listener.Accept()
	return distantConn{conn}, err
}

func (distantConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 1} }

func TestAnotherMachineNeedsTLS(t *testing.T) {
	serving, trusting := tlsPair()
	for _, offered := range []*tls.Config{serving, nil} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		addr, backend := serveOn(t, distant{listener}, Options{TLS: offered})
		dial(t, addr, nil).exchange("AUTH secret\r\nSET key value\r\n", "-REFUSED this port takes plain text only from a loopback address")
		if n := backend.requests.Load(); n != 0 {
			t.Errorf("%d requests ran in plain text", n)
		}
		if offered != nil {
			dial(t, addr, trusting).exchange("AUTH secret\r\nPING\r\n", "+OK", "+PONG")
		}
	}
}
