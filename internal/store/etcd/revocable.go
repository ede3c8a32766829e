package etcd

import (
	"context"
	"net"

	"google.golang.org/grpc/credentials"

	"cellmend/internal/pki"
	"cellmend/internal/transport/lobby"
)

// Revocable makes gRPC's TLS close a connection once its peer's certificate is revoked.
func Revocable(security credentials.TransportCredentials, creds *pki.Credentials) credentials.TransportCredentials {
	return revocable{security, creds}
}

type revocable struct {
	credentials.TransportCredentials
	creds *pki.Credentials
}

// Clone implements credentials.TransportCredentials.
func (r revocable) Clone() credentials.TransportCredentials {
	return revocable{r.TransportCredentials.Clone(), r.creds}
}

// ClientHandshake implements credentials.TransportCredentials.
func (r revocable) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return r.follow(r.TransportCredentials.ClientHandshake(ctx, authority, raw))
}

// ServerHandshake implements credentials.TransportCredentials.
func (r revocable) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, info, err := r.TransportCredentials.ServerHandshake(raw)
	if err == nil {
		lobby.Trust(raw)
	}
	return r.follow(conn, info, err)
}

func (r revocable) follow(conn net.Conn, info credentials.AuthInfo, err error) (net.Conn, credentials.AuthInfo, error) {
	if err != nil {
		return nil, nil, err
	}
	peer, _ := info.(credentials.TLSInfo)
	return followed{conn, r.creds.OnRevoked(peer.State, func() { conn.Close() })}, info, nil
}

type followed struct {
	net.Conn
	stop func()
}

// Close implements net.Conn.
func (f followed) Close() error {
	f.stop()
	return f.Conn.Close()
}
