package gateway

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/sched"
	"cellmend/internal/upstream"
)

var errLoginCut = refusal{pgwire.CannotConnectNow, "the replica was lost or took another role during the login: connect again"}

// opening is the part of a login that can begin again at another server: the demand for a password, and the client's first answer,
// which proves nothing. The server's challenge ends it. If a server took the answer to another's challenge, a gateway could replay a login.
type opening struct {
	// early has what the client sends meanwhile.
	early          <-chan []byte
	demand, answer []byte
}

// open takes a linked session through its opening, on as many links as that needs. It returns the watch of the last.
func (s *session) open(ctx context.Context, at upstream.Place, early <-chan []byte) (superseded context.Context, err error) {
	o := &opening{early: early}
	waiting, cancel := context.WithTimeout(ctx, s.Wait)
	defer cancel()
	for {
		superseded = s.watch(at)
		if err = o.run(superseded, s); err == nil {
			return superseded, nil
		}
		s.unwatch()
		s.link.close()
		if errors.Is(err, errLoginCut) || !o.answered(waiting) || !sched.Rest(waiting, retryPause) {
			return nil, errLoginCut
		}
		if at, err = s.connect(waiting); err != nil {
			return nil, err
		}
	}
}

// answered keeps a client that says nothing from outlasting its server's authentication_timeout for long.
func (o *opening) answered(ctx context.Context) bool {
	if o.answer == nil {
		select {
		case o.answer = <-o.early:
		case <-time.After(upstream.AttemptTimeout):
		case <-ctx.Done():
		}
	}
	return o.answer != nil
}

// run returns nil once the link's next message is one that only this server can follow up.
func (o *opening) run(superseded context.Context, s *session) error {
	l := s.link
	defer context.AfterFunc(superseded, l.close)()
	kind, demand, err := l.takeDemand()
	switch {
	case err != nil || kind == 'E' || demand == nil && o.demand == nil:
		return err
	case o.demand == nil:
		o.demand = demand
		_, _ = s.greeting.Conn.Write(demand) // if the client has left, its next read says so
	case !bytes.Equal(demand, o.demand):
		return errLoginCut
	}
	verdict := make(chan error, 1)
	go func() { verdict <- l.awaitVerdict() }()
	for unsent := o.answer; ; o.answer = append(o.answer, unsent...) {
		if len(o.answer) > bufferSize {
			l.close()
			return errors.Join(errLoginCut, <-verdict)
		}
		_, _ = l.conn.Write(unsent) // the verdict tells of a failure
		select {
		case err := <-verdict:
			return err
		case unsent = <-o.early:
		}
	}
}

// takeDemand returns the type of the next message. It reads and returns the message only if that asks for a SCRAM password.
func (l *link) takeDemand() (kind byte, demand []byte, _ error) {
	kind, size, err := l.peek()
	if err != nil || kind != 'R' || size < pgwire.HeaderBytes+4 {
		return kind, nil, err
	}
	message, err := l.in.Peek(size)
	if err != nil || binary.BigEndian.Uint32(message[pgwire.HeaderBytes:]) != pgproto3.AuthTypeSASL {
		return kind, nil, err
	}
	demand = bytes.Clone(message)
	_, err = l.in.Discard(size)
	return kind, demand, err
}
