package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"cellmend/api"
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
	socket    *socket
	// login is the command that logs in on this connection, once prepareLogin has made it.
	login []string
}

// leastProgress is how many bytes show that a long value is on its way. A primary that
// stands still also takes in short requests, and the slowest link in use moves this much in a second.
const leastProgress = 8 << 10

// moved counts the bytes that have been read, and those that the other end is known to have.
func (p *port) moved() uint64 { return p.socket.read.Load() + p.socket.Stats().Delivered }

// socket reads and writes without waking the runtime's monitor, unless a write has to wait.
type socket struct {
	*quick.Conn
	read atomic.Uint64
}

func (s *socket) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	s.read.Add(uint64(max(n, 0)))
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	rest := s.TryWrite(p)
	if len(rest) == 0 {
		return len(p), nil
	}
	n, err := s.Conn.Write(rest)
	return len(p) - len(rest) + n, err
}

// connect makes a connection to a member's database port, which is closed when ctx ends.
func (c *Client) connect(ctx context.Context, member *api.Member) (*port, error) {
	dialing, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	began := time.Now()
	raw, err := c.dial(dialing, member.GetDbAddr())
	if err != nil {
		return nil, err
	}
	sock := &socket{Conn: quick.New(raw)}
	// The kernel's figure, where there is one, leaves out this process's own delays.
	p := &port{raw: raw, conn: sock, socket: sock, roundTrip: cmp.Or(sock.Stats().RoundTrip, time.Since(began))}
	context.AfterFunc(ctx, func() { raw.Close() })
	if !c.options.Plaintext || !mtls.OnLoopback(raw) {
		p.conn = tls.Client(sock, c.creds.HostTLS(member.GetHost()))
	}
	p.in = command.NewReader(p.conn)
	return p, nil
}

// prepareLogin does the handshake and gets the replica's challenge, unless that has been done. The caller sets the deadline.
func (p *port) prepareLogin(c *Client) (err error) {
	if p.login == nil {
		p.login, err = command.Login(p.conn, p.in, c.prover, c.proofOnly.Load())
	}
	return err
}
