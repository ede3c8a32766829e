package front

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"cellmend/internal/postgres/handshake"
	"cellmend/internal/sched"
	"cellmend/internal/transport/proxy"
)

// errDraining is what the client of an idle session is told.
var errDraining = errors.New("this gateway is stopping: connect again")

var errClosed = errors.New("the session takes no more requests, and the client has its last answers")

// closingPoll is how often a session that is closing looks whether its client has everything. No event tells of that.
const closingPoll = 20 * time.Millisecond

// Carrier greets a gateway's clients, and carries their sessions once the gateway has found each one's port.
type Carrier struct {
	tls  *tls.Config
	pool *proxy.Pool
	// draining ends each session once it is between transactions.
	draining atomic.Bool
}

// NewCarrier returns a Carrier that offers TLS, unless config is nil. It leaves one processor for logins.
func NewCarrier(config *tls.Config) *Carrier {
	return &Carrier{tls: offered(config), pool: proxy.NewPool(runtime.GOMAXPROCS(0) - 1)}
}

// Close ends the Carrier's event loops. No other call may be under way.
func (c *Carrier) Close() error { return c.pool.Close() }

// Greet settles encryption and reads the first packet. It leaves a deadline on the connection.
func (c *Carrier) Greet(conn net.Conn) (Greeting, error) {
	socket := proxy.NewSocket(conn)
	client := proxy.End{Socket: socket, Conn: socket}
	_ = conn.SetDeadline(time.Now().Add(greetTimeout)) // if it is closed, the read says so
	secure, recorder := tls.Server, new(handshake.Recorder)
	if c.tls != nil && c.tls.ClientAuth == tls.RequestClientCert {
		secure = recorder.Server
	}
	packet, err := greetBy(&client, c.tls, secure)
	greeting := Greeting{Conn: client.Conn, Packet: packet, socket: socket, requests: new(pipeline), tracker: new(tracker)}
	if conn, ok := client.Conn.(secured); ok {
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
func (c *Carrier) Carry(ctx, superseded context.Context, client Greeting, port *tls.Conn, read []byte) error {
	server, ok := port.NetConn().(*proxy.Socket)
	if !ok {
		return errors.ErrUnsupported
	}
	pump, err := c.pool.Add(ctx, client.socket)
	if err != nil {
		return err
	}
	defer pump.Finish()
	s := &gatewaySession{
		pump: pump, draining: &c.draining, superseded: superseded,
		requests: *client.requests, answers: framer{idle: true}, screen: client.Screen,
	}
	defer context.AfterFunc(superseded, func() { wake(pump) })()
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
func (c *Carrier) Drain() {
	c.draining.Store(true)
	c.pool.Each(wake)
}

// wake has a pump's policy look again whether its session is to end.
func wake(pump *proxy.Pump) { pump.Step(func() error { return nil }) }

// gatewaySession is the policy of a gateway's pump.
type gatewaySession struct {
	pump       *proxy.Pump
	draining   *atomic.Bool
	superseded context.Context
	requests   pipeline
	answers    framer
	screen     func(request []byte) Rejection
	// rejected says that the screen has stopped a request.
	rejected bool
	// closing says that the session takes no more requests, and portLeft that no more answers will come.
	closing, portLeft bool
}

// Request implements proxy.Policy.
func (s *gatewaySession) Request(request []byte) error {
	if s.closing || s.rejected {
		return nil
	}
	s.answers.idle = false
	if s.screen != nil && s.requests.have == 0 {
		if rejection := s.screen(request); rejection != nil {
			s.reject(rejection)
			return nil
		}
	}
	s.requests.take(request)
	return s.pump.ToServer(request)
}

// reject ends the session with a rejection's words, once it has them.
func (s *gatewaySession) reject(rejection Rejection) {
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
func (s *gatewaySession) Answer(answer []byte) error {
	if !s.requests.hear(answer) {
		return nil
	}
	s.answers.hasValues(answer)
	return s.pump.ToClient(answer)
}

// TakesAnswers implements proxy.Policy.
func (s *gatewaySession) TakesAnswers() bool { return !s.portLeft }

// ServerLeft implements proxy.Policy.
func (s *gatewaySession) ServerLeft(error) error {
	s.portLeft = true
	return nil
}

// Stepped implements proxy.Policy. A session that is to end lasts until its client's machine has every answer that has reached
// this one. To hang up sooner, with a request unread, would reset the connection and lose them.
func (s *gatewaySession) Stepped() error {
	switch {
	case s.closing || s.rejected:
	case s.requests.lost:
		if s.answers.have == 0 {
			_ = s.pump.ToClient(refusal(errOutOfStep)) // the session ends either way
		}
		s.beginClosing()
	case s.portLeft || s.superseded.Err() != nil:
		if s.betweenTransactions() && s.answers.readies > 0 {
			_ = s.pump.ToClient(farewell("this session's replica has stopped, or has another role: connect again")) // it ends either way
		}
		s.beginClosing()
	case s.draining.Load() && s.betweenTransactions():
		_ = s.pump.ToClient(refusal(errDraining)) // the session ends either way
		s.beginClosing()
	}
	if s.closing && !s.pump.AnswersInTransit() {
		return errClosed
	}
	return nil
}

func (s *gatewaySession) beginClosing() {
	s.closing = true
	s.pump.DiscardRequests() // the port may never read again
	keepWaking(s.pump)
}

// keepWaking wakes a pump every closingPoll, until its session ends. It is for use within a step.
func keepWaking(pump *proxy.Pump) {
	pump.Go(func() {
		for sched.Rest(pump.Context(), closingPoll) {
			wake(pump)
		}
	})
}

// betweenTransactions reports whether the session could end now and lose no work.
func (s *gatewaySession) betweenTransactions() bool {
	return s.answers.idle && s.answers.have == 0 && s.requests.answered(s.answers.readies)
}
