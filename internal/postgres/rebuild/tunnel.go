package rebuild

import (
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
)

const dialTimeout = 2 * time.Second

// Tunnel leads PostgreSQL's programs to another replica's port, since libpq can't check a fleet's certificates.
type Tunnel struct {
	Creds *pki.Credentials
	// Admit refuses a peer on a host that the shard is not placed on.
	Admit func(tls.ConnectionState) error
	// Pace is told of the bytes that come from the peer, and returns once the limits on copies allow more.
	Pace func(bytes int)
}

// paced holds back a peer's bytes.
type paced struct {
	io.Reader
	pace func(bytes int)
	// uncounted bytes gather up to paceEvery, so that a short answer never waits.
	uncounted int
}

const paceEvery = 64 << 10

func (p *paced) Read(into []byte) (int, error) {
	if p.uncounted >= paceEvery {
		p.pace(p.uncounted)
		p.uncounted = 0
	}
	n, err := p.Reader.Read(into)
	p.uncounted += n
	return n, err
}

// dial connects to another replica's database port.
func (t Tunnel) dial(ctx context.Context, addr string) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := front.DialPeer(ctx, new(net.Dialer), t.Creds, addr)
	if err != nil {
		return nil, err
	}
	if err := t.Admit(conn.ConnectionState()); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", addr, err), conn.Close())
	}
	return conn, nil
}

// Serve leads the listener's connections to a peer until ctx ends.
func (t Tunnel) Serve(ctx context.Context, listener net.Listener, addr string) {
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
			far, err := t.dial(ctx, addr)
			if err != nil {
				return // the program reports a closed connection
			}
			defer far.Close()
			defer t.Creds.OnRevoked(far.ConnectionState(), func() { _, _ = near.Close(), far.NetConn().Close() })()
			defer context.AfterFunc(ctx, func() { _ = far.Close() })()
			running.Go(func() {
				defer far.Close()
				_, _ = io.Copy(far, near) // either side left
			})
			_, _ = io.Copy(near, &paced{Reader: far, pace: t.Pace})
		})
	}
}
