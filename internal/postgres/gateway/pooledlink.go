package gateway

import (
	"container/list"
	"errors"
	"slices"
	"time"

	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/transport/proxy"
	"cellmend/internal/upstream"
)

var errUnasked = errors.New("the port has sent something that nobody asked for")

// pooledLink is a lane's connection to a replica. It carries one session at a time, and is the party of its line.
type pooledLink struct {
	lane  *lane
	line  *proxy.Line
	place upstream.Place
	// unwatch ends the watch of its place.
	unwatch func()
	sifter  sifter
	// idle is its place in the lane's list while any session may take it, which has been so since rested.
	idle   *list.Element
	rested time.Time

	// session is nil while it is free. attaching is when the port was asked to take that, or zero once it has.
	session   *pooledSession
	attaching time.Time
	// requests and answers follow the present session since it was attached.
	requests pgwire.Pipeline
	answers  pgwire.Answers
	// hold is the port's request to hold the session, or nil. holdHeeded says that the port has been told that this is so.
	hold       []byte
	holdHeeded bool

	// superseded is why the link must be left, once the answers that have arrived on it are read.
	superseded error
	// surplus says that it is to be closed as soon as no session needs it.
	surplus, closed bool
}

// attach asks the port to take a session, in place of any that the link has. That one is idle, and stays so with no link.
func (l *pooledLink) attach(s *pooledSession) {
	var message []byte
	if l.session == s {
		message = pgwire.Aside(pgwire.DetachAside, pgwire.DetachBriefly)
	} else if l.session != nil {
		l.session.link, message = nil, pgwire.Aside(pgwire.DetachAside)
	}
	l.lane.occupy(l)
	l.session, s.link, l.attaching = s, l, time.Now()
	l.requests, l.answers, l.hold = pgwire.Pipeline{}, pgwire.Answers{Idle: true, Outside: true}, nil
	l.line.Pause(false)
	l.line.Send(slices.Concat(message, s.attachment(l)))
}

// detach frees a link whose session is idle.
func (l *pooledLink) detach() {
	l.session.link, l.session, l.hold = nil, nil, nil
	l.line.Pause(false)
	l.line.Send(pgwire.Aside(pgwire.DetachAside))
	l.lane.rest(l)
}

// abandon parts a link from a session that has ended amid some work. The port still gets all that the client sent.
func (l *pooledLink) abandon() {
	l.session.link, l.session = nil, nil
	if l.line.Queued() && l.superseded == nil {
		l.surplus = true
		l.line.Pause(false)
	} else {
		l.close()
	}
}

func (l *pooledLink) close() {
	if l.closed {
		return
	}
	if l.closed = true; l.session != nil {
		l.session.link, l.session = nil, nil
	}
	l.line.Close()
	l.unwatch()
	l.lane.drop(l)
}

func (l *pooledLink) attached() bool { return l.session != nil && l.attaching.IsZero() }

func (l *pooledLink) takesRequests() bool { return l.attached() && l.superseded == nil }

func (l *pooledLink) betweenTransactions() bool {
	return l.answers.Idle && pgwire.BetweenTransactions(&l.requests, &l.answers)
}

// movable reports whether the session has nothing at the port. After a failed COPY it may still be owed an answer.
func (l *pooledLink) movable() bool {
	return pgwire.BetweenTransactions(&l.requests, &l.answers) && l.requests.Doubtful == 0 && !l.requests.Terminated && !l.session.state.Bound
}

func (l *pooledLink) detachable() bool { return l.attached() && l.movable() }

// advance gives the port what it may have of the session's, and then sees to a session that is between transactions.
func (l *pooledLink) advance() {
	s := l.session
	if l.superseded != nil && !l.line.Unread() {
		l.Left(l.superseded)
		return
	}
	if l.takesRequests() {
		s.giveUngiven()
	}
	switch {
	case s.link != l || !l.takesRequests():
	case l.movable() && l.hold != nil:
		l.detach()
	case l.movable():
		l.lane.rest(l)
	case l.hold != nil && !l.holdHeeded && pgwire.BetweenTransactions(&l.requests, &l.answers):
		l.holdHeeded = true
		l.line.Send(l.hold)
	}
}

// Settle implements proxy.Party.
func (l *pooledLink) Settle() {
	switch {
	case l.closed:
	case l.session != nil:
		l.session.Settle()
	case l.superseded != nil || l.surplus && !l.line.Queued():
		l.close()
	}
	l.lane.dispatch()
}

// Left implements proxy.Party. A session that has nothing at the port goes on, and any other ends.
func (l *pooledLink) Left(why error) {
	s := l.session
	switch {
	case s == nil:
	case l.movable():
		l.close()
		if len(s.ungiven) > 0 {
			s.tryAgain()
		}
	case l.requests.Terminated:
		s.end(nil)
	case l.betweenTransactions():
		l.lane.gateway.meters.moves.WithLabelValues("ended").Inc()
		s.end(pgwire.Farewell("this session's replica has stopped, or has another role, and the session has state that only it had: connect again"))
	case errors.Is(why, upstream.ErrSilent):
		// A standby commits nothing, so its client may be told why the session ends even amid a statement.
		s.end(pgwire.Farewell(why.Error() + ": connect again"))
	default:
		s.end(nil)
	}
	if l.close(); s != nil && !s.closing {
		s.Settle()
	}
	l.lane.dispatch()
}

// Take implements proxy.Party.
func (l *pooledLink) Take(answer []byte) {
	if err := l.sifter.sift(answer, l); err != nil {
		l.Left(err)
	}
}

func (l *pooledLink) intercepts(kind byte) bool {
	return kind == pgwire.AsideKind || kind == 'E' && (l.session == nil || l.movable())
}

func (l *pooledLink) tell(answer []byte) error {
	s := l.session
	switch {
	case s == nil && l.surplus:
		return nil
	case !l.attached():
		return errUnasked
	case !l.requests.Hear(answer):
		s.end(pgwire.Refusal(pgwire.ErrOutOfStep))
		return pgwire.ErrOutOfStep
	}
	// Some drivers answer a demand for the password at any time.
	if l.answers.Take(answer); l.answers.Demanded {
		s.close()
		return errWantsPassword
	}
	s.client.Send(answer)
	return nil
}

func (l *pooledLink) take(message []byte) error {
	body := message[pgwire.HeaderBytes:]
	if message[0] == 'E' {
		return l.takeRefusal(message)
	}
	switch {
	case len(body) == 0 || l.session == nil:
	case body[0] == pgwire.AttachAside:
		l.attaching, l.session.refusals = time.Time{}, 0
	case !l.attached(): // It is left over from the last session.
	case body[0] == pgwire.StateAside:
		err := l.session.state.Take(body[1:])
		if err != nil {
			l.session.end(nil)
		} else if l.session.state.Bound {
			l.lane.occupy(l)
		}
		return err
	case body[0] == pgwire.HoldAside:
		l.hold, l.holdHeeded = message, false
	case body[0] == pgwire.ReleaseAside:
		l.hold = nil
	}
	return nil
}

// takeRefusal takes a port's last words on a link where nothing is under way. They end the session only if they would be the same anywhere.
func (l *pooledLink) takeRefusal(message []byte) error {
	err := passingRefusal(message[pgwire.HeaderBytes:])
	if s := l.session; s != nil && err == nil {
		s.refusedBy(message)
	}
	return errors.Join(errors.New("the port has ended the link"), err)
}
