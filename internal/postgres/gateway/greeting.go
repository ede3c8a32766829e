package gateway

import (
	"context"
	"encoding/binary"
	"net"
	"slices"

	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/transport/proxy"
)

// greeting is how a client began its connection.
type greeting struct {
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
	// If it returns a rejection, the server gets no more requests.
	Screen func(request []byte) rejection
	// Mover may be set before Carry. The session then outlasts its primary if it can.
	Mover  mover
	socket *proxy.Socket
	// requests and tracker follow what Read has returned.
	requests *pgwire.Pipeline
	tracker  *tracker
}

// rejection may wait. It returns the last message that the client is to hear.
type rejection func(context.Context) []byte

// Read takes what the client sends before a carrier has its session.
func (g greeting) Read(p []byte) (int, error) {
	n, err := g.Conn.Read(p)
	if hasAside(g.requests.Frames, p[:n]) {
		return 0, errAside
	}
	g.tracker.take(p[:n], g.requests)
	g.requests.Take(p[:n])
	return n, err
}

// CancelKey returns the key of a cancel request, as the server gave it out, and false for any other packet.
func (g greeting) CancelKey() (string, bool) {
	return string(g.Packet[pgwire.PacketHeadBytes:]), pgwire.IsCancel(g.Packet)
}

// Parameters returns those of a startup packet, as a port reads them.
func (g greeting) Parameters() (map[string]string, error) {
	parameters, _, err := pgwire.ReadStartup(g.Packet, pgwire.Durably)
	return parameters, err
}

// With returns a well-formed startup packet with one more parameter, which a port takes in place of any before it.
func (g greeting) With(name, value string) []byte {
	packet := slices.Concat(g.Packet[:len(g.Packet)-1], []byte(name+"\x00"+value+"\x00\x00"))
	binary.BigEndian.PutUint32(packet, uint32(len(packet)))
	return packet
}
