package pool

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/transport/proxy"
)

const (
	applicationName     = "application_name"
	queryCanceled       = "57014"
	featureNotSupported = "0A000"
	internalError       = "XX000"
	// keptBuffer is the most that a backend keeps allocated in each of its buffers.
	keptBuffer = 64 << 10
)

var errCanceled error = &Refusal{pgproto3.ErrorResponse{
	Code: queryCanceled, Message: "canceling statement due to user request", Detail: "It was waiting for a pooled backend, and has not run.",
}}

// CancelKey is the body of a pooled session's BackendKeyData.
type CancelKey [pgwire.CancelKeyBytes]byte

// NewCancelKey returns a random one, whose process number no real process has.
func NewCancelKey() (key CancelKey) {
	_, _ = rand.Read(key[:]) // it never fails
	key[0] = key[0]&0x3F | 0x40
	return key
}

// Process is the number that a client takes for its backend's.
func (k CancelKey) Process() uint32 { return binary.BigEndian.Uint32(k[:]) }

// Client is a session's other end.
type Client struct {
	// Pump carries the session. All of a Session's methods are for use within its steps.
	Pump *proxy.Pump
	// Hear takes what a backend of the client's own would have said.
	Hear func([]byte) error
	// Part takes the last message of a session that is ending.
	Part func([]byte)
	// TurnedAway is told when the session ends for want of a backend.
	TurnedAway func()
	// Uses is told of the session's present process, which is that of the Key while it has no backend.
	Uses func(process uint32)
	Key  CancelKey
	// Application is the application_name that it logged in with, and Address is where it is.
	Application, Address string
	// Asides says that a gateway keeps the session's state.
	Asides bool
}

// Session is one client's use of a pool.
type Session struct {
	client Client
	kind   *kind
	user   string
	server Server
	logEnd uint64
	state  state
	// charged is how many bytes of its prepared statements count towards maxPrepared.
	charged int
	// turn numbers the session's last transaction. A backend with the same has had no other since, nor has the session had another backend.
	turn uint64

	// input has the client's bytes that have yet to be dealt with. passing counts those that remain of a message which has been begun.
	input   []byte
	passing int
	// waiter is set while the session waits for a backend.
	waiter *waiter
	// loan is nil while it has no backend.
	loan *loan
	// again says that the present request has had a backend which could not serve it.
	again bool
	// needsUnused says that it must have one that has served nobody.
	needsUnused bool
	// canceled says that the client has asked for that since its last answer, and failedResets counts those of the present request.
	canceled     bool
	failedResets int
	// left says that the client has sent Terminate.
	left, closed bool
}

// Begin returns a new session, and the messages of its login from AuthenticationOk to BackendKeyData. It may wait for a first backend.
func (p *Pools) Begin(ctx context.Context, login Login, client Client) (*Session, []byte, error) {
	s := p.newSession(login, client)
	reported, err := p.greet(ctx, s.kind)
	if err != nil {
		s.Close()
		return nil, nil, err
	}
	// The backend may have logged in before a promotion.
	reported = with(reported, "in_hot_standby", map[bool]string{false: "off", true: "on"}[login.Standby])
	if client.Application != "" {
		reported = with(reported, applicationName, client.Application)
	}
	greeting := appendMessage(nil, 'R', "\x00\x00\x00\x00")
	greeting = s.report(greeting, reported)
	return s, appendMessage(greeting, 'K', string(client.Key[:])), nil
}

// Ready returns the end of a new session's login.
func (s *Session) Ready() []byte { return s.appendReady(nil, 'I') }

// Resume returns a session that a gateway has kept the state of. It fails while the server is down, since the gateway can take
// the session elsewhere only until it has passed a request on.
func (p *Pools) Resume(ctx context.Context, login Login, client Client, state []byte) (*Session, error) {
	s := p.newSession(login, client)
	err := s.state.decode(state)
	if g := s.kind.pool; err == nil && !g.hasLiveBackend() {
		_, err = p.sample(ctx, &waiter{kind: s.kind, first: true, key: s.state.key(), custom: s.state.custom})
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Continue lets a resumed session have its last backend back with no reset. It must have had no other since it was the earlier session.
func (s *Session) Continue(earlier *Session) {
	if earlier.client.Key == s.client.Key {
		s.turn = earlier.turn
	}
}

func (p *Pools) newSession(login Login, client Client) *Session {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := &Session{client: client, kind: p.join(login), user: login.User, server: login.Server, logEnd: login.LogEnd}
	s.kind.pool.stats.Sessions++
	p.sessions[client.Key] = s
	return s
}

// Prepared gives the name and the text of each of the session's prepared statements.
func (s *Session) Prepared(yield func(name, text string) bool) {
	for name, st := range s.state.statements {
		if !yield(name, st.text) {
			return
		}
	}
}

// Idle reports whether the session has no backend, and no request.
func (s *Session) Idle() bool {
	return s.loan == nil && len(s.input) == 0 && s.passing == 0
}

// Left reports whether the client has sent Terminate, and Hear has been given all its answers.
func (s *Session) Left() bool { return s.left }

// Close ends the session, and any backend that it has. It may also be called once the pump has finished.
func (s *Session) Close() {
	if s.closed {
		return
	}
	g := s.kind.pool
	if s.closed = true; s.loan != nil {
		g.discard(s.endLoan())
	} else if s.waiter != nil {
		g.withdraw(s.waiter)
	}
	g.all.prepared.Add(int64(-s.charged))
	g.all.mu.Lock()
	defer g.all.mu.Unlock()
	if g.all.sessions[s.client.Key] == s {
		delete(g.all.sessions, s.client.Key)
	}
	g.stats.Sessions--
	s.kind.leave()
}

// Cancel acts on a cancel request, and reports whether its key is a pooled session's. It returns once the server has the signal.
func (p *Pools) Cancel(ctx context.Context, key []byte) (found bool) {
	if len(key) != len(CancelKey{}) {
		return false
	}
	p.mu.Lock()
	s := p.sessions[CancelKey(key)]
	if p.mu.Unlock(); s == nil {
		return false
	}
	var packet []byte
	s.client.Pump.Step(func() error {
		if s.Interrupt() {
			packet = s.loan.cancel
		}
		return nil
	})
	if packet != nil {
		if conn, err := s.server.Dial(ctx); err == nil {
			_, _ = conn.Write(packet)        // a cancel has no answer
			_, _ = io.Copy(io.Discard, conn) // the server hangs up once it has sent the signal
			_ = conn.Close()
		}
	}
	return true
}

// Interrupt ends the session's wait for a backend, or reports that it has one which may be signalled. Nothing says when a signal has
// arrived, so that backend then serves nobody else.
func (s *Session) Interrupt() (mayBeSignalled bool) {
	switch {
	case s.waiter != nil:
		if s.canceled = true; s.kind.pool.withdraw(s.waiter) {
			s.client.Pump.Then(s.waiter.wake)
		}
	case s.loan != nil:
		s.canceled, s.loan.signalled = true, true
		return true
	}
	return false
}

// borrow gets the session a backend, or puts it in the queue, or ends it.
func (s *Session) borrow() error {
	w := &waiter{kind: s.kind, custom: s.state.custom, key: s.state.key(), turn: s.turn, address: s.client.Address}
	w.frees = s.state.endsPrepared(s.input)
	w.first, s.again = s.again || w.frees, false
	w.needsUnused, s.needsUnused = s.needsUnused, false
	w.wake = func() { s.wake(w) }
	if b, err := s.kind.pool.borrow(w); b != nil || err != nil {
		return s.borrowed(b, err)
	}
	s.waiter = w
	return nil
}

// wake ends a wait. It mostly runs on the thread that has just taken the backend from another session, so no other need be woken.
func (s *Session) wake(w *waiter) {
	unused := w.backend
	s.client.Pump.Step(func() (err error) {
		switch s.waiter = nil; {
		case s.closed:
			return nil
		case s.canceled:
			err = s.end(errCanceled)
		default:
			unused, err = nil, s.borrowed(w.backend, w.err)
		}
		if err != nil {
			return err
		}
		return s.advance()
	})
	if unused != nil {
		s.kind.pool.giveBack(unused, nil)()
	}
}

func (s *Session) borrowed(b *backend, err error) error {
	if err != nil {
		return s.end(err)
	}
	g := s.kind.pool
	l := &loan{backend: b, code: g.code.Load()}
	s.loan = l
	s.client.Pump.Lend(b.socket)
	if s.client.Uses(b.pid); b.turn != s.turn || b.turn == 0 {
		s.reset()
	}
	// Only newer code shows whether DDL has retired the backend. Without it, all that has come and gone would also count against this transaction.
	if l.probe(); l.code == nil || l.code != g.current() || g.all.Changes.addsTo(l.code) {
		s.readCode(opening)
	} else {
		s.begin()
	}
	return nil
}

// begin has the loan serve the client by the code that it has, unless that retires the backend.
func (s *Session) begin() {
	l := s.loan
	if l.shared && l.predates(l.code) {
		s.replaceBackend()
		return
	}
	if l.began, l.verdict = l.code, provisional; l.turn == 0 && l.code != nil {
		l.since = l.code.shown
	}
}

// replaceBackend closes one that has run nothing of the present request, which then asks for another.
func (s *Session) replaceBackend() {
	s.kind.pool.discard(s.endLoan())
	s.again = true
}

func (s *Session) endLoan() *backend {
	b := s.loan.backend
	s.loan = nil
	s.client.Pump.TakeBack()
	s.client.Uses(s.client.Key.Process())
	return b
}

// end tells the client why its session ends, and returns that. A request that gets no backend always ends so, since those behind it may rely on it.
func (s *Session) end(why error) error {
	if errors.Is(why, pgwire.ErrFull) {
		s.client.TurnedAway()
	}
	s.client.Part(Farewell(why))
	return why
}

// report tells the client of the settings that differ from what it last heard.
func (s *Session) report(out []byte, reported []setting) []byte {
	if slices.Equal(reported, s.state.reported) {
		return out
	}
	s.changeZone(zoneOf(s.state.reported), zoneOf(reported))
	for _, set := range reported {
		if value, found := valueOf(s.state.reported, set.name); !found || value != set.value {
			out, s.state.outdated = appendMessage(out, 'S', set.name, "\x00", set.value, "\x00"), true
		}
	}
	s.state.reported = reported
	return out
}

// appendReady ends a request.
func (s *Session) appendReady(out []byte, status byte) []byte {
	if s.client.Asides && status == 'I' {
		out = s.state.appendAside(out, s.loan != nil && s.loan.kept)
	}
	return append(out, 'Z', 0, 0, 0, 5, status)
}
