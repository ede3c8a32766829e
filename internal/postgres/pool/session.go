package pool

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"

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

var errCanceled = errors.New("canceling statement due to user request")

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
	// refusing says that the present request has got an error from the port, and is dropped.
	refusing bool
	// canceled says that the client has asked for that since its last answer, and failedResets counts those of the present request.
	canceled     bool
	failedResets int
	closed       bool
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

// Resume returns a session that a gateway has kept the state of.
func (p *Pools) Resume(login Login, client Client, state []byte) (*Session, error) {
	s := p.newSession(login, client)
	if err := s.state.decode(state); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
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
	return s.loan == nil && len(s.input) == 0 && s.passing == 0 && !s.refusing
}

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

// borrow gets the session a backend, or puts it in the queue, or refuses its request.
func (s *Session) borrow() error {
	w := &waiter{kind: s.kind, custom: s.state.custom, settings: s.state.settings, turn: s.turn, address: s.client.Address}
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
			err = s.refuse(errCanceled)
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
		return s.refuse(err)
	}
	if b.turn != s.turn && s.kind.pool.all.Changes.hasOldTypes(b) {
		s.kind.pool.discard(b)
		return nil // the request asks for another
	}
	s.loan = &loan{backend: b, code: s.kind.pool.code.Load()}
	s.client.Pump.Lend(b.socket)
	if s.client.Uses(b.pid); b.turn != s.turn || b.turn == 0 {
		s.reset()
	}
	// Otherwise all that has come and gone since the last reading would count against this transaction.
	if l := s.loan; s.kind.pool.all.Changes.addsTo(l.code) {
		l.opening = true
		s.readCode()
	}
	s.loan.began = s.loan.code
	return nil
}

func (s *Session) endLoan() *backend {
	b := s.loan.backend
	s.loan = nil
	s.client.Pump.TakeBack()
	s.client.Uses(s.client.Key.Process())
	return b
}

// refuse fails the request at the start of the input, none of which has run.
func (s *Session) refuse(why error) error {
	failure := pgproto3.ErrorResponse{Severity: "ERROR", SeverityUnlocalized: "ERROR", Code: queryCanceled, Message: why.Error()}
	if errors.Is(why, pgwire.ErrFull) {
		failure.Code = pgwire.TooManyConnections
	}
	// A client that overlooked a failed BEGIN or SET, or has sent its next request already, would go on without that, so its session ends.
	// So does one whose message has not come whole, since nothing can answer that yet.
	if messageSize(s.input) > len(s.input) || !errors.Is(why, errCanceled) && failure.Code == queryCanceled || s.leadsOn() {
		if errors.Is(why, errCanceled) {
			why = &Refusal{failure}
		}
		return s.end(why)
	}
	// As on a server, a Bind that is already on its way must not run the statement that this request would have replaced.
	if kind := s.input[0]; kind == 'Q' || kind == 'P' && bytes.HasPrefix(s.input[pgwire.HeaderBytes:], []byte{0}) {
		s.state.drop("")
	}
	answer, _ := failure.Encode(nil) // it is short
	s.refusing, s.canceled, s.failedResets = true, false, 0
	if kind := s.input[0]; kind == 'Q' || kind == 'F' {
		s.refusing, s.passing = false, messageSize(s.input)
		answer = s.appendReady(answer, 'I')
	}
	return s.client.Hear(answer)
}

// end tells the client why its session ends, and returns that.
func (s *Session) end(why error) error {
	s.client.Part(Farewell(why))
	return why
}

// leadsOn reports whether the first message of the input may be part of a command on which later requests rely, such as BEGIN or SET.
func (s *Session) leadsOn() bool {
	body := string(s.input[pgwire.HeaderBytes:min(len(s.input), messageSize(s.input))])
	first, rest, _ := strings.Cut(body, "\x00")
	second, _, _ := strings.Cut(rest, "\x00")
	switch s.input[0] {
	case 'Q':
		second = first
	case 'P':
	case 'B':
		st := s.state.statements[cutName(second)]
		if st == nil {
			return true
		}
		second = st.text
	default:
		return true
	}
	e := s.kind.pool.code.Load().effectOf(second)
	return e.has(begins|changes|pins) || len(e.bound) > 0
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
