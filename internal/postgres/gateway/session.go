package gateway

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/api"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/postgres/stray"
	"cellmend/internal/upstream"
)

// farewellTimeout is how long a session's last words may take, once one side has left or its replica is superseded.
const farewellTimeout = time.Second

// session is one client's connection through the gateway.
type session struct {
	*gateway
	// socket is beneath the greeting's connection.
	socket   net.Conn
	greeting greeting
	log      *slog.Logger
	to       destination
	// login has the role and the database that the client has named.
	login string
	// poolKey is "" if it must not be pooled.
	poolKey string
	// link is nil once it is pooled, and place is where that leads.
	link  *link
	place upstream.Place
	// announces says that this is no client's session, but only tells a shard that a stray restore is coming.
	announces bool
	// key is "" until the server has given it one. The gateway's lock guards it.
	key string
	// backend is where its cancel requests go, under the gateway's lock.
	backend backend
	// reported has the settings that its present server reported at the login.
	reported map[string]string
	// trial is set before it has a key.
	trial *trial
	// ticket is set once it is pooled, or has had to move.
	ticket []byte
	// watch returns what ends when the link's replica loses its role or falls silent, and unwatch ends the latest such watch.
	watch   func(upstream.Place) (superseded context.Context)
	unwatch func()
}

type backend struct {
	member *api.Member
	key    []byte
}

// cancelTarget implements cancellable.
func (s *session) cancelTarget() backend {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.backend
}

// vacate gives up the session's place and its key.
func (s *session) vacate(pooled bool) {
	s.redirectCancels(s.key, nil)
	s.places.leave(s.to.shard, s.place.Member != nil, pooled)
}

// run returns once the session has ended, or a lane has taken it over with its connections, and says which.
func (s *session) run(ctx context.Context) (pooled bool) {
	if err := s.begin(); err != nil {
		s.refuse(err)
		return false
	}
	defer func() {
		if pooled {
			return
		}
		if s.link != nil {
			s.link.close()
		}
		s.vacate(false)
	}()
	state := s.carry(ctx)
	if state == nil {
		return false
	}
	s.watch, s.unwatch = nil, nil
	err := s.pool(*state)
	if err != nil {
		s.log.Warn("can't carry a session", "error", err)
	}
	return err == nil
}

// carry takes the client through its login. It returns the state of a session that is pooled, and carries any other to its end.
func (s *session) carry(ctx context.Context) *pgwire.PooledState {
	s.lobby.Leave(s.socket)
	_ = s.socket.SetDeadline(time.Time{}) // if it is closed, the read says so

	var running sync.WaitGroup
	defer running.Wait()
	ctx, end := context.WithCancel(ctx)
	defer end()
	early, linked, requestsStopped := make(chan []byte), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(requestsStopped)
		if err := s.carryRequests(ctx, early, linked); !errors.Is(err, os.ErrDeadlineExceeded) {
			end()
		}
	}()
	stopRequests := func() {
		_ = s.socket.SetReadDeadline(time.Now()) // if it is closed, the read says so
		<-requestsStopped
	}
	s.watch = func(at upstream.Place) (superseded context.Context) {
		superseded, supersede := context.WithCancelCause(ctx)
		trust := s.Creds.OnRevoked(s.link.conn.ConnectionState(), end)
		s.place, s.unwatch = at, func() { supersede(nil) }
		running.Go(func() {
			defer trust()
			why := s.finder.Watch(superseded, at)
			if errors.Is(why, upstream.ErrSilent) {
				s.log.Warn("a session is ended", "replica", at.Member.GetId(), "reason", why)
			}
			supersede(why)
		})
		return superseded
	}
	var superseded context.Context
	host, _, _ := net.SplitHostPort(s.socket.RemoteAddr().String()) // those with no host count as one
	s.trial = s.waste.await(ctx, caller{host, s.login, s.to.shard})
	defer s.endTrial()
	at, err := s.connect(ctx)
	if s.places.placed(s.to.shard, err == nil); err == nil {
		superseded, err = s.open(ctx, at, early)
	}
	if err != nil {
		if ctx.Err() == nil {
			s.refuse(err)
		}
		end()
		stopRequests()
		return nil
	}
	close(linked)
	keep := context.AfterFunc(superseded, func() {
		_ = s.link.conn.SetDeadline(time.Now())
		_ = s.socket.SetWriteDeadline(time.Now().Add(farewellTimeout))
	})
	ready, pooled, err := s.carryLogin()
	if err != nil {
		end()
	}
	// Nothing reads the answers until the requests have stopped, so a replica that takes no more must not be waited for.
	_ = s.link.conn.SetWriteDeadline(time.Now().Add(farewellTimeout))
	// The client hears that it may begin only now, so that its first request is the carrier's.
	if stopRequests(); err == nil {
		_, _ = s.greeting.Conn.Write(ready) // if the client has left, the carrier finds that
	}
	if !keep() || err != nil {
		return nil
	}
	s.trial.begin()
	if s.meters.logins.Inc(); pooled != nil {
		return pooled
	}
	read, _ := s.link.in.Peek(s.link.in.Buffered())
	if err := s.carrier.Carry(ctx, superseded, s.greeting, s.link.conn, read); err != nil {
		s.log.Warn("can't carry a session", "error", err)
	}
	return nil
}

func (s *session) endTrial() {
	if s.trial.end() {
		s.log.Warn("this client's logins will wait, since it gives each session up just after its first request: bound its queue of requests, or send fewer")
	}
}

// Progress implements mover.
func (s *session) Progress(answers int, owed bool) { s.trial.progress(answers, owed) }

// begin reads what the client asks for, and takes a place for it.
func (s *session) begin() error {
	parameters, err := s.greeting.Parameters()
	if err != nil {
		return refusal{pgwire.ProtocolViolation, err.Error()}
	}
	user, database := parameters["user"], cmp.Or(parameters["database"], parameters["user"])
	user, database = user[:min(len(user), maxQuoted)], database[:min(len(database), maxQuoted)]
	s.log = s.log.With("tls", s.greeting.TLS, "user", user, "database", database)
	if s.to, err = findDestination(parameters, s.greeting.ServerName, s.ShardDomains); err != nil {
		return err
	}
	s.login = user + "\x00" + s.to.database[:min(len(s.to.database), maxQuoted)]
	if s.to.asked != "" {
		s.greeting.Screen = (&restoreScreen{session: s, login: stray.Login{User: parameters["user"], Database: s.to.asked}}).screen
	}
	if _, replicates := parameters["replication"]; !replicates {
		if s.poolKey = s.login + poolKey(parameters); !s.to.standby {
			s.greeting.Mover = s
		}
	}
	s.reported = map[string]string{}
	return s.places.enter(s.to.shard)
}

func (s *session) refuse(err error) {
	if words := s.noteRefusal(err); words != nil {
		_ = s.socket.SetWriteDeadline(time.Now().Add(farewellTimeout))
		_, _ = s.greeting.Conn.Write(words) // the session ends either way
	}
}

// noteRefusal logs and counts why a session ends, and returns the message for its client, if it gets one.
func (s *session) noteRefusal(err error) []byte {
	s.log.Info("refused", "reason", err)
	told, ok := errors.AsType[refusal](err)
	if !ok {
		return nil
	}
	s.meters.refusals.WithLabelValues(told.code).Inc()
	return told.encode()
}

// carryRequests serves a client until it has logged in, and returns the error of its last read.
// It reads before there is a link too, so that one who gives up waiting frees its place. Until linked is closed, it passes what it reads to early.
func (s *session) carryRequests(ctx context.Context, early chan<- []byte, linked <-chan struct{}) error {
	buffer := make([]byte, bufferSize)
	for {
		n, err := s.greeting.Read(buffer)
		if n > 0 {
			select {
			case early <- bytes.Clone(buffer[:n]):
				continue
			case <-linked:
			case <-ctx.Done():
				return nil
			}
			if _, err := s.link.conn.Write(buffer[:n]); errors.Is(err, os.ErrDeadlineExceeded) {
				return nil
			}
			// After any other failure, the replica's last words may still be unread.
		}
		if err != nil {
			return err
		}
	}
}

// carryLogin passes on the server's messages before its first ReadyForQuery, which it returns. It notes how the login went,
// and also returns the session's state if the port has pooled it.
func (s *session) carryLogin() (ready []byte, pooled *pgwire.PooledState, _ error) {
	log := s.log.With("replica", s.link.member.GetId())
	out := bufio.NewWriter(s.greeting.Conn)
	for refused := false; ; {
		kind, size, err := s.link.peek()
		// After a refusal libpq tries its next host, and after a bare hang-up it does not.
		if err != nil && !refused && out.Flush() == nil {
			_, _ = s.greeting.Conn.Write(errLoginCut.encode()) // the session ends either way
		}
		if err == nil && kind == 'R' {
			if err = s.link.checkDemand(size); errors.Is(err, errWantsPassword) && out.Flush() == nil {
				log.Warn("a replica asks for a password in a form that no release uses, so its host may have been broken into")
				s.refuse(err)
			}
		}
		refused = kind == 'E'
		if err == nil && kind == 'Z' {
			ready = make([]byte, pgwire.HeaderBytes+1)
			_, err = io.ReadFull(s.link.in, ready)
			return ready, pooled, errors.Join(err, out.Flush())
		}
		if err == nil && kind == pgwire.AsideKind {
			if pooled, err = s.takeLoginAside(pooled); err == nil {
				continue
			}
		}
		if err == nil && (kind == 'K' || kind == 'E' || kind == 'S') {
			err = s.note(log, kind, size)
		}
		if err == nil {
			_, err = io.CopyN(out, s.link.in, int64(size))
		}
		// Messages that came together go on together.
		if err != nil || kind == 'E' || s.link.in.Buffered() == 0 {
			err = errors.Join(err, out.Flush())
		}
		if err != nil {
			return nil, nil, err
		}
	}
}

// takeLoginAside reads the next message, and returns the session's state after it, which is nil unless it is pooled.
func (s *session) takeLoginAside(pooled *pgwire.PooledState) (*pgwire.PooledState, error) {
	message, err := s.link.read()
	if err != nil {
		return nil, err
	}
	switch body := message[pgwire.HeaderBytes:]; {
	case len(body) == 0:
	case body[0] == pgwire.PooledAside:
		s.ticket, pooled = body[1:], new(pgwire.PooledState)
	case body[0] == pgwire.StateAside && pooled != nil:
		err = pooled.Take(body[1:])
	}
	return pooled, err
}

// noteRefusalBy logs and counts a replica's refusal, given the body of its message.
func (s *session) noteRefusalBy(log *slog.Logger, body []byte) {
	if refused := new(pgproto3.ErrorResponse); refused.Decode(body) == nil {
		log.Info("refused", "reason", refused.Message)
		s.meters.refusals.WithLabelValues(refused.Code).Inc()
	}
}

// note takes the message that is next: a setting, the server's key for the session, or its refusal.
func (s *session) note(log *slog.Logger, kind byte, size int) error {
	body, err := s.link.body(size)
	if err != nil {
		return err
	}
	if kind == 'E' {
		s.noteRefusalBy(log, body)
	}
	if kind == 'S' {
		noteReported(s.reported, body)
	}
	if kind == 'K' && len(body) >= 4 {
		log.Info("session", "pid", binary.BigEndian.Uint32(body))
		return errors.Join(s.noteBackend(bytes.Clone(body)), s.remember(s, string(body)))
	}
	return nil
}
