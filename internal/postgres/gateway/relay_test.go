package gateway

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/api"
	"cellmend/internal/pki"
	"cellmend/internal/pki/pkitest"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/transport"
	"cellmend/internal/transport/proxy"
)

func message(kind byte, body []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{kind}, uint32(4+len(body))), body...)
}

// relay is a slow client's session through a gateway and a port.
type relay struct {
	client  net.Conn
	carrier *carrier
}

// answerQueries logs a client in, and answers each query with a row of its text. It hangs up at a Terminate, or at what is no message.
func answerQueries(conn net.Conn) {
	backend := pgproto3.NewBackend(conn, conn)
	for request, err := backend.ReceiveStartupMessage(); err == nil; request, err = backend.Receive() {
		if query, ok := request.(*pgproto3.Query); ok {
			backend.Send(&pgproto3.CopyData{Data: []byte(query.String)})
		}
		if _, last := request.(*pgproto3.Terminate); last {
			return
		}
		backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		_ = backend.Flush() // the next Receive fails too
	}
}

// newRelay has a port that offers these protocols.
func newRelay(t *testing.T, protocols ...string) *relay {
	authority := pkitest.New(t, "fleet")
	config := authority.Issue("host", transport.RoleHost, "a").ServerTLS()
	config.NextProtos = protocols
	addr := servePort(t, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return config, nil }}, answerQueries)
	link, err := pgwire.DialPeer(t.Context(), new(net.Dialer), authority.Issue("gateway", pki.RoleGateway, "a"), addr)
	must(t, err)
	packets, err := pgwire.Introduce(&api.Introduction{Client: "127.0.0.1:1"})
	must(t, err)
	packets, err = (&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersionNumber, Parameters: map[string]string{"user": "app"}}).Encode(packets)
	must(t, err)
	_, err = link.Write(packets)
	must(t, errors.Join(err, expect(link, []byte(readyIdle))))

	client, downstream := connected(t, true)
	must(t, downstream.SetWriteBuffer(128<<10))
	r, socket := &relay{client: client, carrier: newCarrier(nil)}, proxy.NewSocket(downstream)
	var carrying sync.WaitGroup
	carrying.Go(func() {
		if err := r.carrier.Carry(t.Context(), t.Context(), greeting{Conn: socket, socket: socket, requests: new(pgwire.Pipeline)}, link, nil); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(func() { carrying.Wait(); must(t, r.carrier.Close()) })
	return r
}

// ask returns an answer of some size, once its first byte has come, without that byte.
func (r *relay) ask(t *testing.T, size int) (rest []byte) {
	text := bytes.Repeat([]byte("x"), size)
	_, err := r.client.Write(message('Q', append(text, 0)))
	answer := append(message('d', text), readyIdle...)
	must(t, errors.Join(err, expect(r.client, answer[:1])))
	return answer[1:]
}

const fitsGateway = 48 << 10

// askAndTerminate sends more queries than a gateway can hold the answers of, and a Terminate. It returns one answer.
func (r *relay) askAndTerminate(t *testing.T, queries int) (answer []byte) {
	text := bytes.Repeat([]byte("x"), fitsGateway)
	var writing sync.WaitGroup
	t.Cleanup(func() { _ = r.client.Close(); writing.Wait() })
	writing.Go(func() {
		_, _ = r.client.Write(append(bytes.Repeat(message('Q', append(text, 0)), queries), message('X', nil)...)) // or answers are missing
	})
	return append(message('d', text), readyIdle...)
}

func TestASlowClientHasItsLastAnswersAfterItsServerHasLeft(t *testing.T) {
	const queries = 30
	r := newRelay(t)
	answer := r.askAndTerminate(t, queries)
	for i := range queries {
		if err := expect(r.client, answer); err != nil {
			t.Fatalf("answer %d: %v", i, err)
		}
		time.Sleep(proxy.ClosingPoll) // the client is slow
	}
}

func TestAPortOfTheLastReleaseIsSentNothingButRequests(t *testing.T) {
	r := newRelay(t, "cellmend-courier")
	for range 2 {
		must(t, expect(r.client, r.ask(t, 1)))
	}
}

func TestADrainGivesAClientThatPipelinesItsAnswer(t *testing.T) {
	r := newRelay(t)
	rest := r.ask(t, fitsGateway)
	r.carrier.Drain()
	_, err := r.client.Write(message('Q', []byte{0}))
	must(t, err)
	// The request is answered if the gateway has it before the end of the first answer. If not, the hang-up may be a reset.
	heard, _ := io.ReadAll(r.client)
	one, both := slices.Concat(rest, pgwire.Refusal(errDraining)), slices.Concat(rest, message('d', nil), []byte(readyIdle), pgwire.Refusal(errDraining))
	if !bytes.Equal(heard, one) && !bytes.Equal(heard, both) {
		t.Errorf("the client heard %d bytes of %d, and last %q", len(heard), len(rest), heard[max(0, len(heard)-80):])
	}
}
