package pgwire

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/api"
	"cellmend/internal/pki"
	"cellmend/internal/transport"
	"cellmend/internal/transport/proxy"
)

// introductionCode heads the packet in which a gateway introduces its client. It is no version of
// the protocol, so a port that does not know it refuses the session, and never takes the gateway for the client.
const introductionCode = 1234<<16 | 7400

// DefaultStaleness is several of an idle shard's heartbeats, and outlasts a failover.
const DefaultStaleness = 5 * time.Second

// Introduce returns the packet that a gateway sends before its client's startup packet.
func Introduce(introduction *api.Introduction) ([]byte, error) {
	body, err := introduction.MarshalVT()
	head := binary.BigEndian.AppendUint32(nil, uint32(PacketHeadBytes+len(body)))
	return slices.Concat(binary.BigEndian.AppendUint32(head, introductionCode), body), err
}

// IsIntroduction reports whether a connection's first packet is a gateway's introduction.
func IsIntroduction(packet []byte) bool {
	return binary.BigEndian.Uint32(packet[4:]) == introductionCode
}

// DialPeer connects to a replica's database port. Nothing of the session is sent
// until that has shown the certificate of one of the fleet's hosts.
func DialPeer(ctx context.Context, dialer transport.TCPDialer, creds *pki.Credentials, addr string) (*tls.Conn, error) {
	conn, err := dialer.DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	return SecurePeer(conn, creds)
}

// SecurePeer is DialPeer, on a connection that has just been made. It closes that if it fails.
func SecurePeer(conn net.Conn, creds *pki.Credentials) (*tls.Conn, error) {
	request, _ := new(pgproto3.SSLRequest).Encode(nil) // of a fixed size
	_, err := conn.Write(request)
	if err == nil {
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
