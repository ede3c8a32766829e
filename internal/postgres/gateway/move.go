package gateway

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/postgres/sessionstate"
	"cellmend/internal/sched"
)

// movePause comes between two tries to move a session.
const movePause = 10 * time.Millisecond

// fencePatience is how long a session that was held for a move waits to be told of the next primary, before it searches.
const fencePatience = 100 * time.Millisecond

// Stays implements mover.
func (s *session) Stays(why error) {
	s.log.Info("a session can't follow its primary", "reason", why)
	s.meters.moves.WithLabelValues("ended").Inc()
}

// Move implements mover. It runs none of the client's statements, so it tries again if the next primary fails too.
func (s *session) Move(ctx context.Context, ticket []byte, state *sessionstate.State, planned <-chan struct{}) (newPlace, error) {
	// Each try at the old primary would cost both ends a handshake, only to be refused.
	if planned != nil {
		select {
		case <-planned:
		case <-ctx.Done():
		case <-time.After(fencePatience):
		}
	}
	// Its state is a whole backend's, which no pool could take.
	s.ticket, s.poolKey = ticket, ""
	s.unwatch()
	limited, cancel := context.WithTimeout(ctx, s.Wait)
	defer cancel()
	for {
		at, err := s.connect(limited)
		if err != nil {
			return newPlace{}, err
		}
		superseded := s.watch(at)
		moved, err := s.settleIn(limited, superseded, state)
		if err == nil {
			s.meters.moves.WithLabelValues("moved").Inc()
			return moved, nil
		}
		s.unwatch()
		_, refused := errors.AsType[refusal](err)
		if _, unfit := errors.AsType[sessionstate.Refusal](err); refused || unfit || !sched.Rest(limited, movePause) {
			return newPlace{}, err
		}
	}
}

// settleIn finishes the login on a new link, and restores the state. If that fails, it closes the link.
func (s *session) settleIn(ctx, superseded context.Context, state *sessionstate.State) (moved newPlace, err error) {
	a := &nextLogin{link: s.link, reported: map[string]string{}}
	defer a.sending.Wait()
	inTime, inPlace := context.AfterFunc(ctx, a.close), context.AfterFunc(superseded, a.close)
	var atLogin map[string]string
	if err = a.logIn(); err == nil {
		atLogin = maps.Clone(a.reported)
		moved.Marks, err = state.Restore(a)
	}
	if timely, placed := inTime(), inPlace(); err == nil && (!timely || !placed) {
		err = errors.New("its new primary did not answer in time")
	}
	if err == nil {
		err = s.noteBackend(a.key)
	}
	if err != nil {
		a.close()
		return newPlace{}, err
	}
	s.log.Info("session moved", "replica", a.member.GetId(), "pid", binary.BigEndian.Uint32(a.key))
	// The client knows what it has set itself, but not what differs between the servers, such as their versions.
	for name, value := range atLogin {
		if s.reported[name] != value {
			moved.News, _ = (&pgproto3.ParameterStatus{Name: name, Value: a.reported[name]}).Encode(moved.News) // it came in such a message
		}
	}
	s.reported = atLogin
	read, _ := a.in.Peek(a.in.Buffered())
	moved.Port, moved.Superseded, moved.News = a.conn, superseded, slices.Concat(moved.News, a.asides, read)
	return moved, nil
}

// noteBackend sends the cancel requests that come with the session's first key to its link's backend.
func (s *session) noteBackend(key []byte) error {
	if len(key) < 4 {
		return errors.New("the server gave no cancel key")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.backend = backend{s.link.member, key}
	return nil
}

// nextLogin is a link on which the gateway itself speaks to the server, before the client does. It is a sessionstate.Server.
type nextLogin struct {
	*link
	sending  sync.WaitGroup
	key      []byte
	reported map[string]string
	// asides are the port's own messages, which are for the carrier.
	asides []byte
}

func (a *nextLogin) logIn() error {
	for {
		var refused pgproto3.ErrorResponse
		switch kind, body, err := a.Receive(); {
		case err != nil || kind == 'Z':
			return err
		case kind == 'R' && !bytes.Equal(body, make([]byte, 4)):
			return refusal{pgwire.AdminShutdown, "its new primary runs a release that takes no moved sessions"}
		case kind == 'E' && refused.Decode(body) == nil:
			return refusal{pgwire.AdminShutdown, fmt.Sprintf("it would no longer be let in (%s)", refused.Message)}
		}
	}
}

// Send does not wait, since the server may not read on until its answers have been. A failure shows in Receive.
func (a *nextLogin) Send(requests []byte) {
	a.sending.Go(func() {
		if _, err := a.conn.Write(requests); err != nil {
			_ = a.conn.SetReadDeadline(time.Now().Add(farewellTimeout))
		}
	})
}

// Receive notes what a message says of the backend, and returns it.
func (a *nextLogin) Receive() (kind byte, body []byte, err error) {
	message, err := a.read()
	if err != nil {
		return 0, nil, err
	}
	switch kind, body = message[0], message[pgwire.HeaderBytes:]; kind {
	case 'K':
		a.key = body
	case 'S':
		noteReported(a.reported, body)
	case pgwire.AsideKind:
		a.asides = append(a.asides, message...)
	}
	return kind, body, err
}

func noteReported(reported map[string]string, body []byte) {
	if said := new(pgproto3.ParameterStatus); said.Decode(body) == nil {
		reported[said.Name] = said.Value
	}
}
