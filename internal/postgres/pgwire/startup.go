package pgwire

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"cellmend/internal/postgres/handshake"
	"cellmend/internal/transport/proxy"
)

// The codes that open a connection, and the server's own limit on that packet.
const (
	CancelCode = 80877102
	sslCode    = 80877103
	gssCode    = 80877104
	MaxStartup = 10000
	// maxIntroduction has room for both sides of a handshake, and a chain.
	maxIntroduction = 3*handshake.MaxBytes + MaxStartup
	// handshakeRecord is the first byte from a client that begins TLS unasked. It must then name ProtocolName.
	handshakeRecord = 0x16
	ProtocolName    = "postgresql"
	// PacketHeadBytes is the size of a first packet's length, and of the code or the protocol's version that follows.
	PacketHeadBytes = 8
)

// GreetTimeout bounds a connection's life before it reaches the server.
const GreetTimeout = 10 * time.Second

// Durably goes before each client's own options. It outranks the defaults of a role or a database, so only a session
// that asks for it commits without a write quorum.
const Durably = "-c synchronous_commit=on"

// Applied takes the place of Durably where the role's or the database's default is the stronger one.
const Applied = "-c synchronous_commit=remote_apply"

// Gated takes its place where commits wait for their write quorum in the guard. Its second setting tells such a session from one that chose the first.
const Gated = "-c synchronous_commit=off -c cellmend.commit_wait=guard"

// Greet settles encryption, and returns the startup or cancel packet. With a nil config it offers no TLS.
func Greet(client *proxy.End, config *tls.Config) ([]byte, error) {
	return GreetBy(client, config, tls.Server)
}

// GreetBy is Greet, with another way to begin TLS.
func GreetBy(client *proxy.End, config *tls.Config, secure func(net.Conn, *tls.Config) *tls.Conn) ([]byte, error) {
	for {
		head := make([]byte, PacketHeadBytes)
		if _, err := io.ReadFull(client.Conn, head); err != nil {
			return nil, err
		}
		securable := config != nil && client.Conn == client.Socket
		if securable && head[0] == handshakeRecord {
			conn := secure(client.Socket, config)
			client.Socket.Unread(head)
			client.Conn = TLSConn{conn}
			if err := conn.Handshake(); err != nil || conn.ConnectionState().NegotiatedProtocol != ProtocolName {
				return nil, errors.Join(errors.New("not a PostgreSQL client"), err)
			}
			continue
		}
		length, code := binary.BigEndian.Uint32(head), binary.BigEndian.Uint32(head[4:])
		most := uint32(MaxStartup)
		if code == introductionCode && OfFleet(client.Conn) {
			most = maxIntroduction
		}
		if length < PacketHeadBytes || length > most {
			return nil, errors.New("not a startup packet")
		}
		if code != sslCode && code != gssCode {
			packet := slices.Concat(head, make([]byte, length-PacketHeadBytes))
			_, err := io.ReadFull(client.Conn, packet[PacketHeadBytes:])
			return packet, err
		}
		reply, next := "N", client.Conn
		if securable && code == sslCode {
			reply, next = "S", TLSConn{secure(client.Socket, config)}
		}
		if _, err := io.WriteString(client.Conn, reply); err != nil {
			return nil, err
		}
		client.Conn = next
	}
}

// IsCancel reports whether a connection's first packet is a cancel request.
func IsCancel(packet []byte) bool { return binary.BigEndian.Uint32(packet[4:]) == CancelCode }

// ReadStartup returns a startup packet's parameters, and the packet with only the last
// value of each, so that the server acts on what was judged. Their order matters to
// the server, which also settles the protocol's minor version.
func ReadStartup(packet []byte, commit string) (parameters map[string]string, judged []byte, err error) {
	const major = 3
	if binary.BigEndian.Uint16(packet[4:]) != major {
		return nil, nil, errors.New("only version 3 of the protocol is spoken here")
	}
	// A zero ends each name and each value, and then the list.
	words := strings.Split(string(packet[PacketHeadBytes:]), "\x00")
	end := len(words) - 2
	if end < 0 || end%2 != 0 || words[end] != "" || words[end+1] != "" {
		return nil, nil, errors.New("the startup packet is malformed")
	}
	parameters = map[string]string{}
	var kept []string
	for ; end > 0; end -= 2 {
		name, value := words[end-2], words[end-1]
		if name == "" {
			return nil, nil, errors.New("a startup parameter has no name")
		}
		if _, later := parameters[name]; !later {
			if parameters[name] = value; name == "options" {
				value = commit + " " + value
			}
			kept = append(kept, name+"\x00"+value+"\x00")
		}
	}
	slices.Reverse(kept)
	if _, given := parameters["options"]; !given {
		kept = append(kept, "options\x00"+commit+"\x00")
	}
	judged = slices.Concat(packet[:PacketHeadBytes], []byte(strings.Join(kept, "")), []byte{0})
	binary.BigEndian.PutUint32(judged, uint32(len(judged)))
	return parameters, judged, nil
}
