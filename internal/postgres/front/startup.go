package front

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"strings"

	"cellmend/internal/postgres/handshake"
	"cellmend/internal/transport/proxy"
)

// The codes that open a connection, and the server's own limit on that packet.
const (
	cancelCode = 80877102
	sslCode    = 80877103
	gssCode    = 80877104
	maxStartup = 10000
	// maxIntroduction has room for both sides of a handshake, and a chain.
	maxIntroduction = 3*handshake.MaxBytes + maxStartup
	// handshakeRecord is the first byte from a client that begins TLS unasked. It must then name protocolName.
	handshakeRecord = 0x16
	protocolName    = "postgresql"
	// A packet begins with its length, and a code or the protocol's version.
	headBytes = 8
)

// durably goes before each client's own options. It outranks the defaults of a role or a database, so only a session
// that asks for it commits without a write quorum. Where that default is the stronger one, applied takes its place.
const durably, applied = "-c synchronous_commit=on", "-c synchronous_commit=remote_apply"

// greet settles encryption, and returns the startup or cancel packet. With a nil config it offers no TLS.
func greet(client *proxy.End, config *tls.Config) ([]byte, error) {
	return greetBy(client, config, tls.Server)
}

// greetBy is greet, with another way to begin TLS.
func greetBy(client *proxy.End, config *tls.Config, secure func(net.Conn, *tls.Config) *tls.Conn) ([]byte, error) {
	for {
		head := make([]byte, headBytes)
		if _, err := io.ReadFull(client.Conn, head); err != nil {
			return nil, err
		}
		securable := config != nil && client.Conn == client.Socket
		if securable && head[0] == handshakeRecord {
			conn := secure(client.Socket, config)
			client.Socket.Unread(head)
			client.Conn = secured{conn}
			if err := conn.Handshake(); err != nil || conn.ConnectionState().NegotiatedProtocol != protocolName {
				return nil, errors.Join(errors.New("not a PostgreSQL client"), err)
			}
			continue
		}
		length, code := binary.BigEndian.Uint32(head), binary.BigEndian.Uint32(head[4:])
		most := uint32(maxStartup)
		if code == introductionCode && ofFleet(client.Conn) {
			most = maxIntroduction
		}
		if length < headBytes || length > most {
			return nil, errors.New("not a startup packet")
		}
		if code != sslCode && code != gssCode {
			packet := slices.Concat(head, make([]byte, length-headBytes))
			_, err := io.ReadFull(client.Conn, packet[headBytes:])
			return packet, err
		}
		reply, next := "N", client.Conn
		if securable && code == sslCode {
			reply, next = "S", secured{secure(client.Socket, config)}
		}
		if _, err := io.WriteString(client.Conn, reply); err != nil {
			return nil, err
		}
		client.Conn = next
	}
}

// readStartup returns a startup packet's parameters, and the packet with only the last
// value of each, so that the server acts on what was judged. Their order matters to
// the server, which also settles the protocol's minor version.
func readStartup(packet []byte, commit string) (parameters map[string]string, judged []byte, err error) {
	const major = 3
	if binary.BigEndian.Uint16(packet[4:]) != major {
		return nil, nil, errors.New("only version 3 of the protocol is spoken here")
	}
	// A zero ends each name and each value, and then the list.
	words := strings.Split(string(packet[headBytes:]), "\x00")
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
	judged = slices.Concat(packet[:headBytes], []byte(strings.Join(kept, "")), []byte{0})
	binary.BigEndian.PutUint32(judged, uint32(len(judged)))
	return parameters, judged, nil
}
