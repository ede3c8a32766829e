package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"cellmend/internal/postgres/handshake"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/transport/proxy"
	"cellmend/internal/upstream"
)

// errDraining is what the client of an idle session is told.
var errDraining = errors.New("this gateway is stopping: connect again")

var errClosed = errors.New("the session takes no more requests, and the client has its last answers")

// carrier greets a gateway's clients, and carries their sessions once the gateway has found each one's port.
type carrier struct {
	tls  *tls.Config
	pool *proxy.Pool
	// draining ends each session once it is between transactions.
	draining atomic.Bool
}

// newCarrier returns a carrier that offers TLS, unless config is nil. It leaves one processor for logins.
func newCarrier(config *tls.Config) *carrier {
	return &carrier{tls: pgwire.Offered(config), pool: proxy.NewPool(runtime.GOMAXPROCS(0) - 1)}
}

// Close ends the carrier's event loops. No other call may be under way.
func (c *carrier) Close() error { return c.pool.Close() }

// Greet settles encryption and reads the first packet. It leaves a deadline on the connection.
func (c *carrier) Greet(conn net.Conn) (greeting, error) {
	socket := proxy.NewSocket(conn)
	client := proxy.End{Socket: socket, Conn: socket}
	_ = conn.SetDeadline(time.Now().Add(pgwire.GreetTimeout)) // if it is closed, the read says so
	secure, recorder := tls.Server, new(handshake.Recorder)
	if c.tls != nil && c.tls.ClientAuth == tls.RequestClientCert {
		secure = recorder.Server
	}
	packet, err := pgwire.GreetBy(&client, c.tls, secure)
	greeting := greeting{Conn: client.Conn, Packet: packet, socket: socket, requests: new(pgwire.Pipeline), tracker: new(tracker)}
	if conn, ok := client.Conn.(pgwire.TLSConn); ok {
		state := conn.ConnectionState()
		greeting.TLS, greeting.ServerName, greeting.Handshake = true, state.ServerName, recorder.Finish(state)
		room := handshake.MaxBytes
		for _, cert := range state.PeerCertificates {
			if room -= len(cert.Raw); room >= 0 {
				greeting.Certificates = append(greeting.Certificates, cert.Raw)
			}
		}
	}
	return greeting, err
}

// Carry takes over a client that has just logged in, and its connection from DialPeer, which nothing else may use meanwhile.
// The client has yet to hear the bytes in read. It returns once either side has left or ctx has ended.
// Once superseded has ended, it passes on no request, and returns when the client has all that the port has sent.
func (c *carrier) Carry(ctx, superseded context.Context, client greeting, port *tls.Conn, read []byte) error {
	server, ok := port.NetConn().(*proxy.Socket)
	if !ok {
		return errors.ErrUnsupported
	}
	pump, err := c.pool.Add(ctx, client.socket)
	if err != nil {
		return err
	}
	defer pump.Finish()
	s := &carriedSession{
		pump: pump, draining: &c.draining, superseded: superseded,
		requests: *client.requests, answers: pgwire.Answers{Idle: true}, screen: client.Screen,
	}
	defer context.AfterFunc(superseded, pump.Wake)()
	var policy proxy.Policy = s
	if client.Mover != nil {
		moving := newMovingSession(s, client)
		defer moving.idle.Stop()
		policy = moving
	}
	pump.Run(proxy.End{Socket: client.socket, Conn: client.Conn}, proxy.End{Socket: server, Conn: port}, policy, read)
	return nil
}

// Drain ends each session, from now on, as soon as it is between transactions.
func (c *carrier) Drain() {
	c.draining.Store(true)
	c.pool.Each((*proxy.Pump).Wake)
}

// carriedSession is the policy of a gateway's pump.
type carriedSession struct {
	pump       *proxy.Pump
	draining   *atomic.Bool
	superseded context.Context
	requests   pgwire.Pipeline
	answers    pgwire.Answers
	screen     func(request []byte) rejection
	// rejected says that the screen has stopped a request.
	rejected bool
	// closing says that the session takes no more requests, and portLeft that no more answers will come.
	closing, portLeft bool
	// silent says that it is closing because its standby has stopped answering.
	silent bool
}

// Request implements proxy.Policy.
func (s *carriedSession) Request(request []byte) error {
	if s.closing || s.rejected {
		return nil
	}
	if hasAside(s.requests.Frames, request) {
		return errAside
	}
	s.answers.Idle = false
	if s.screen != nil && s.requests.AtBoundary() {
		if rejection := s.screen(request); rejection != nil {
			s.reject(rejection)
			return nil
		}
	}
	s.requests.Take(request)
	return s.pump.ToServer(request)
}

// reject ends the session with a rejection's words, once it has them.
func (s *carriedSession) reject(rejection rejection) {
	s.rejected = true
	s.pump.Go(func() {
		words := rejection(s.pump.Context())
		s.pump.Step(func() error {
			s.rejected = false
			s.beginClosing()
			return s.pump.ToClient(words)
		})
	})
}

// Answer implements proxy.Policy.
func (s *carriedSession) Answer(answer []byte) error {
	if !s.requests.Hear(answer) {
		return nil
	}
	// Some drivers answer a demand for the password at any time.
	if s.answers.Take(answer); s.answers.Demanded {
		return errWantsPassword
	}
	return s.pump.ToClient(answer)
}

// TakesAnswers implements proxy.Policy.
func (s *carriedSession) TakesAnswers() bool { return !s.portLeft }

// ServerLeft implements proxy.Policy.
func (s *carriedSession) ServerLeft(error) error {
	s.portLeft = true
	return nil
}

// Stepped implements proxy.Policy. A session that is to end lasts until its client's machine has every answer that has reached
// this one. To hang up sooner, with a request unread, would reset the connection and lose them.
func (s *carriedSession) Stepped() error {
	switch {
	case s.closing || s.rejected:
	case s.requests.Lost:
		if s.answers.AtBoundary() {
			_ = s.pump.ToClient(pgwire.Refusal(pgwire.ErrOutOfStep)) // the session ends either way
		}
		s.beginClosing()
	case s.portLeft || s.superseded.Err() != nil:
		s.silent = !s.portLeft && errors.Is(context.Cause(s.superseded), upstream.ErrSilent)
		if !s.silent && s.betweenTransactions() && s.answers.Readies > 0 {
			_ = s.pump.ToClient(pgwire.Farewell("this session's replica has stopped, or has another role: connect again")) // it ends either way
		}
		s.beginClosing()
	case s.draining.Load() && s.betweenTransactions():
		_ = s.pump.ToClient(pgwire.Refusal(errDraining)) // the session ends either way
		s.beginClosing()
	}
	if s.closing && !s.pump.AnswersInTransit() {
		// A standby commits nothing, so its client may be told why the session ends even amid a statement.
		if s.silent && s.answers.AtBoundary() {
			_ = s.pump.ToClient(pgwire.Farewell(upstream.ErrSilent.Error() + ": connect again")) // it ends either way
		}
		return errClosed
	}
	return nil
}

func (s *carriedSession) beginClosing() {
	s.closing = true
	s.pump.DiscardRequests() // the port may never read again
	s.pump.KeepWaking()
}

// betweenTransactions reports whether the session could end now and lose no work.
func (s *carriedSession) betweenTransactions() bool {
	return s.answers.Idle && s.answers.AtBoundary() && s.requests.Answered(s.answers.Readies)
}
