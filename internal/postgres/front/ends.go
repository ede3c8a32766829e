package front

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/pki"
	"cellmend/internal/transport"
	"cellmend/internal/transport/proxy"
)

// Greeting is how a client began its connection.
type Greeting struct {
	// Conn is the connection, or TLS on top of it.
	Conn net.Conn
	TLS  bool
	// ServerName is the host's name that the client gave in its TLS handshake, if any.
	ServerName string
	// Certificates and Handshake are for its api.Introduction.
	Certificates [][]byte
	Handshake    []byte
	// Packet is its startup packet, or its cancel request.
	Packet []byte
	// Screen may be set before Carry. It is shown each read of requests that begins with a message, and must not wait.
	// If it returns a Rejection, the server gets no more requests.
	Screen func(request []byte) Rejection
	// Mover may be set before Carry. The session then outlasts its primary if it can.
	Mover  Mover
	socket *proxy.Socket
	// requests and tracker follow what Read has returned.
	requests *pipeline
	tracker  *tracker
}

// Rejection may wait. It returns the last message that the client is to hear.
type Rejection func(context.Context) []byte

// Read takes what the client sends before a Carrier has its session.
func (g Greeting) Read(p []byte) (int, error) {
	n, err := g.Conn.Read(p)
	g.tracker.take(p[:n], g.requests)
	g.requests.take(p[:n])
	return n, err
}

// CancelKey returns the key of a cancel request, as the server gave it out, and false for any other packet.
func (g Greeting) CancelKey() (string, bool) {
	return string(g.Packet[headBytes:]), binary.BigEndian.Uint32(g.Packet[4:]) == cancelCode
}

// Parameters returns those of a startup packet, as a Front reads them.
func (g Greeting) Parameters() (map[string]string, error) {
	parameters, _, err := readStartup(g.Packet, durably)
	return parameters, err
}

// With returns a well-formed startup packet with one more parameter, which a Front takes in place of any before it.
func (g Greeting) With(name, value string) []byte {
	packet := slices.Concat(g.Packet[:len(g.Packet)-1], []byte(name+"\x00"+value+"\x00\x00"))
	binary.BigEndian.PutUint32(packet, uint32(len(packet)))
	return packet
}

// DialPeer connects to a replica's database port. Nothing of the session is sent
// until that has shown the certificate of one of the fleet's hosts.
func DialPeer(ctx context.Context, dialer transport.TCPDialer, creds *pki.Credentials, addr string) (*tls.Conn, error) {
	conn, err := dialer.DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	request, _ := new(pgproto3.SSLRequest).Encode(nil) // of a fixed size
	if _, err = conn.Write(request); err == nil {
		_, err = conn.Read(request[:1]) // after a refusal, the handshake fails
	}
	config := creds.ClientTLS(transport.RoleHost)
	config.ServerName = pki.PeerName
	secured := tls.Client(proxy.NewSocket(conn), config)
	if err == nil {
		err = secured.Handshake()
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return secured, nil
}
