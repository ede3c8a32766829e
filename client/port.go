package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"time"

	"cellmend/internal/command"
	"cellmend/internal/transport/mtls"
	"cellmend/internal/transport/quick"
)

// port is a connection to a replica's database port.
type port struct {
	// conn is raw, or TLS over it.
	raw, conn net.Conn
	in        *command.Reader
	roundTrip time.Duration
}

// socket reads and writes without waking the runtime's monitor, unless a write has to wait.
type socket struct{ *quick.Conn }

func (s socket) Write(p []byte) (int, error) {
	rest := s.TryWrite(p)
	if len(rest) == 0 {
		return len(p), nil
	}
	n, err := s.Conn.Write(rest)
	return len(p) - len(rest) + n, err
}

// connect makes a connection that is closed when ctx ends.
func (c *Client) connect(ctx context.Context, addr string) (*port, error) {
	dialing, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	began := time.Now()
	raw, err := c.dial(dialing, addr)
	if err != nil {
		return nil, err
	}
	sock := socket{quick.New(raw)}
	// The kernel's figure, where there is one, leaves out this process's own delays.
	p := &port{raw: raw, conn: sock, roundTrip: cmp.Or(sock.Stats().RoundTrip, time.Since(began))}
	context.AfterFunc(ctx, func() { raw.Close() })
	if !c.options.Plaintext || !mtls.OnLoopback(raw) {
		p.conn = tls.Client(sock, c.tls)
	}
	p.in = command.NewReader(p.conn)
	return p, nil
}

// handshake does now what the first command would otherwise wait for.
func (p *port) handshake(ctx context.Context) error {
	secured, ok := p.conn.(*tls.Conn)
	if !ok {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, attachTimeout)
	defer cancel()
	return secured.HandshakeContext(ctx)
}
