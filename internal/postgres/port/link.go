package port

import (
	"context"
	"errors"
	"slices"

	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/postgres/pool"
	"cellmend/internal/transport/proxy"
)

var errLinkMisused = errors.New("the gateway has sent something that its link can't take now")

// link is the policy of a connection whose sessions are pooled. A client's own has one for good. A gateway's has one at a time, or none.
//
// A link with no session has been granted nothing, so it outlasts Drop.
type link struct {
	port   *Port
	pump   *proxy.Pump
	client proxy.End
	// ofGateway says that asides come among the requests. frames follows them all, and aside has the start of one.
	ofGateway bool
	frames    pgwire.Frames
	aside     []byte

	// session is nil unless one is open. busy says that one is being judged, or that the link keeps backends warm.
	session *portSession
	busy    bool
	// last is the session that has just been detached, if the next is the same one.
	last *pool.Session
	// early has what has come while one is being judged.
	early []byte
}

// carry returns when the connection has ended. Without a session, the link begins free.
func (s *portSession) carry(session *portSession) {
	l := &link{port: s.port, pump: s.pump, client: s.client, session: session, ofGateway: s.fromGateway()}
	if session == nil && (!l.ofGateway || s.port.Usher == nil) {
		return
	}
	s.pump.Step(func() error { s.pump.Spare(session == nil); return nil })
	if secured, ok := s.client.Conn.(pgwire.TLSConn); ok && l.ofGateway && s.port.OnRevoked != nil {
		defer s.port.OnRevoked(secured.ConnectionState(), s.pump.Close)()
	}
	s.pump.Run(s.client, proxy.NoServer(), l, s.firstAnswer)
	s.pump.Close()
	s.pump.Locked(l.endSession)
}

func (s *portSession) fromGateway() bool {
	secured, ok := s.client.Conn.(pgwire.TLSConn)
	if !ok || !pgwire.OfFleet(secured) {
		return false
	}
	_, isGateway := Client{TLS: new(secured.ConnectionState())}.gatewayName()
	return isGateway
}

func (l *link) endSession() {
	if l.session != nil {
		l.session.end()
		l.session = nil
	}
}

// Request implements proxy.Policy.
func (l *link) Request(p []byte) error {
	if !l.ofGateway {
		return l.session.policy.Request(p)
	}
	for len(p) > 0 && !l.busy {
		var err error
		if n := l.beforeAside(p); n == 0 {
			p, err = l.gather(p)
		} else if l.session == nil {
			err = errLinkMisused
		} else {
			p, err = p[n:], l.session.policy.Request(p[:n])
		}
		if err != nil {
			return err
		}
	}
	l.early = append(l.early, p...)
	if l.busy {
		l.pump.PauseRequests(len(l.early) >= pgwire.MaxWaiting)
	}
	return nil
}

// beforeAside follows the bytes up to the next aside, and returns how many they are.
func (l *link) beforeAside(p []byte) int {
	rest := p
	for len(rest) > 0 && len(l.aside) == 0 && (!l.frames.AtBoundary() || rest[0] != pgwire.AsideKind) {
		_, rest, _ = l.frames.Next(rest)
	}
	return len(p) - len(rest)
}

// gather takes a part of an aside, and acts on that once it is whole.
func (l *link) gather(p []byte) (rest []byte, _ error) {
	_, rest, _ = l.frames.Next(p)
	if l.aside = append(l.aside, p[:len(p)-len(rest)]...); len(l.aside)+l.frames.Left() > pgwire.MaxAside {
		return nil, errLinkMisused
	}
	if !l.frames.AtBoundary() {
		return rest, nil
	}
	aside := l.aside
	if l.aside = nil; len(aside) == pgwire.HeaderBytes {
		return nil, errLinkMisused
	}
	switch subject := aside[pgwire.HeaderBytes]; {
	case subject == pgwire.HoldAside && l.session != nil:
		return rest, l.session.policy.Request(aside)
	case subject == pgwire.HoldAside:
		return rest, nil
	case subject == pgwire.DetachAside && l.session != nil && l.session.idle():
		if aside[len(aside)-1] == pgwire.DetachBriefly {
			l.last = l.session.pooled
		}
		l.endSession()
		l.pump.Spare(true)
		return rest, nil
	case (subject == pgwire.AttachAside || subject == pgwire.WarmAside) && l.session == nil:
		attachment, err := pgwire.ReadAttachment(aside[pgwire.HeaderBytes+1:])
		if err == nil {
			l.attach(attachment, subject == pgwire.WarmAside)
		}
		return rest, err
	}
	return nil, errLinkMisused
}

// idle reports whether a pooled session has nothing under way.
func (s *portSession) idle() bool {
	held, _ := s.policy.(*heldSession)
	return s.pooled.Idle() && len(s.held.bytes) == 0 && !s.reader.waiting && (held == nil || len(held.waiting) == 0)
}

// attach begins to judge a session. If that fails, the link ends with the reason.
func (l *link) attach(attachment pgwire.Attachment, warms bool) {
	s := &portSession{port: l.port, pump: l.pump, client: l.client}
	s.ctx, s.stop = context.WithCancel(l.pump.Context())
	l.busy = true
	l.pump.Spare(warms)
	l.pump.SetParting(l.client, pgwire.Refusal(errLoginCutShort))
	l.pump.Go(func() {
		var err error
		if warms {
			err = s.warm(attachment)
		} else {
			err = s.resume(attachment)
		}
		var taken bool
		l.pump.Step(func() error {
			if err != nil {
				l.pump.SetParting(l.client, pool.Farewell(err))
				return err
			}
			l.pump.SetParting(l.client, nil)
			if taken = true; warms {
				return l.pump.ToClient(pgwire.Aside(pgwire.WarmAside))
			}
			return l.begin(s)
		})
		if !taken {
			l.pump.Locked(s.end)
		}
	})
}

func (s *portSession) warm(attachment pgwire.Attachment) error {
	_, login, err := s.redeem(attachment, true)
	if err != nil {
		return err
	}
	return s.port.Pools.Warm(s.ctx, login, attachment.WarmBackends())
}

// begin opens a session that has been judged, as if its login had just ended.
func (l *link) begin(s *portSession) error {
	if l.last != nil {
		s.pooled.Continue(l.last)
		l.last = nil
	}
	s.answers.greeting = false
	s.requests.Hear([]byte(readyIdle))
	s.answers.hasValues([]byte(readyIdle))
	s.answers.transaction.needs.take()
	early := l.early
	l.session, l.busy, l.early = s, false, nil
	l.pump.PauseRequests(false)
	if err := l.pump.ToClient(pgwire.Aside(pgwire.AttachAside)); err != nil {
		return err
	}
	return l.Request(slices.Clip(early))
}

// Answer implements proxy.Policy.
func (l *link) Answer(p []byte) error {
	if l.session.login != nil {
		return l.session.policy.Answer(p)
	}
	return l.session.pooled.Answer(p)
}

// TakesAnswers implements proxy.Policy.
func (l *link) TakesAnswers() bool { return l.session != nil && l.session.policy.TakesAnswers() }

// ServerLeft implements proxy.Policy.
func (l *link) ServerLeft(why error) error { return l.session.policy.ServerLeft(why) }

// Stepped implements proxy.Policy.
func (l *link) Stepped() error {
	if l.session == nil {
		return nil
	}
	return l.session.policy.Stepped()
}
