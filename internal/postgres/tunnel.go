package postgres

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"cellmend/internal/pki"
	"cellmend/internal/postgres/front"
	"cellmend/internal/transport"
)

const dialTimeout = 2 * time.Second

// portTLS shows any client the host's certificate, and asks a peer for its own.
func portTLS(creds *pki.Credentials) *tls.Config {
	config := creds.PublicTLS()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (mutual *tls.Config, _ error) {
		if hello.ServerName == pki.PeerName {
			mutual = creds.ServerTLS()
		}
		return mutual, nil
	}
	return config
}

// isPeer reports whether a client has shown the certificate of one of the fleet's hosts.
func isPeer(client front.Client) bool {
	if client.TLS == nil {
		return false
	}
	peer, err := pki.PeerOf(*client.TLS)
	return err == nil && peer.Role == transport.RoleHost
}

// dialPeer connects to another replica's database port.
func (e *Engine) dialPeer(ctx context.Context, addr string) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := front.DialPeer(ctx, new(net.Dialer), e.opts.Creds, addr)
	if err != nil {
		return nil, err
	}
	if err := e.admitHost(conn.ConnectionState()); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", addr, err), conn.Close())
	}
	return conn, nil
}

// admitHost refuses the other end of a rebuild's connection, unless the shard is placed on that host.
func (e *Engine) admitHost(state tls.ConnectionState) error {
	peer, err := pki.PeerOf(state)
	if err != nil {
		return err
	}
	stopped := e.opts.Sched.Enter(func() { err = e.gate.AdmitHost(peer.Name) })
	return cmp.Or(stopped, err)
}

// tunnel leads the listener's connections to a peer until ctx ends, since libpq
// can't check a fleet's certificates.
func (e *Engine) tunnel(ctx context.Context, listener net.Listener, addr string) {
	var running sync.WaitGroup
	defer running.Wait()
	defer listener.Close()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		running.Go(func() {
			defer near.Close()
			far, err := e.dialPeer(ctx, addr)
			if err != nil {
				return // the program reports a closed connection
			}
			defer far.Close()
			defer e.opts.Creds.OnRevoked(far.ConnectionState(), func() { _, _ = near.Close(), far.NetConn().Close() })()
			defer context.AfterFunc(ctx, func() { _ = far.Close() })()
			running.Go(func() {
				defer far.Close()
				_, _ = io.Copy(far, near) // either side left
			})
			_, _ = io.Copy(near, far)
		})
	}
}
