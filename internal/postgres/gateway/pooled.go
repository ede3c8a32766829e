package gateway

import (
	"bytes"
	"container/list"
	"context"
	"maps"
	"slices"
	"time"

	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/transport/proxy"
)

const (
	// maxUngiven is how much of a session's requests is read while it waits. Up to there, the end of a client that has given up is noticed.
	maxUngiven = 16 << 10
	// A client may send a request and leave. That still runs, unless it has waited for longer than givenUpAfter.
	givenUpAfter = 250 * time.Millisecond
	// A session that has been idle for reattachAfter is attached anew, so that its request is not lost at a primary that has since fallen silent.
	reattachAfter = time.Second
	// promptRetries is how often a session goes straight on to another link, as it must when a replica has just lost its role.
	promptRetries = 3

	terminate     = "X\x00\x00\x00\x04"
	queryCanceled = "57014"
)

// pooledSession is a client whose replica has pooled it. While it is idle it needs nothing of any replica, so it outlasts them all.
//
// Its requests go to a port only once that has taken the session, and are never sent twice. If a link is lost before all
// are answered, or within a transaction, the client's connection is closed. An ordinary error would read as a rollback.
//
// It is the party of its client's line, and its lane's board guards all of it.
type pooledSession struct {
	*session
	lane   *lane
	client *proxy.Line
	state  pgwire.PooledState
	// link is nil while it is detached.
	link *pooledLink
	// ungiven has the requests that no port has been given, the first of which came at asked.
	ungiven []byte
	asked   time.Time
	// inLane and inQueue are its places in the lane's lists. The second is nil unless it waits for a link.
	inLane, inQueue *list.Element
	// refusals counts the links in a row that were lost before they took it. resting says that it waits before the next.
	refusals int
	resting  bool
	// gone says that the client has hung up, and closing that the session lasts only until the client has its last answers.
	gone, closing, closed bool
}

// Take implements proxy.Party.
func (s *pooledSession) Take(request []byte) {
	if s.closing {
		return
	}
	if len(s.ungiven) == 0 {
		switch l := s.link; {
		case string(request) == terminate && (l == nil || l.detachable()):
			s.close()
			return
		case l != nil && l.idle != nil && time.Since(l.rested) > reattachAfter:
			l.attach(s)
		case l != nil && l.takesRequests() && l.hold == nil:
			s.give(request)
			return
		}
		s.asked = time.Now()
	}
	s.ungiven = append(s.ungiven, request...)
}

// give passes requests to the port that has the session.
func (s *pooledSession) give(request []byte) {
	l := s.link
	if hasAside(l.requests.Frames, request) {
		s.end(s.noteRefusal(errAside))
		return
	}
	if screen := s.greeting.Screen; screen != nil && l.requests.AtBoundary() {
		if rejection := screen(request); rejection != nil {
			s.reject(rejection)
			return
		}
	}
	s.lane.occupy(l)
	l.answers.Idle = false
	l.requests.Take(request)
	l.line.Send(request)
}

// reject ends the session with a rejection's words, once it has them.
func (s *pooledSession) reject(rejection rejection) {
	s.stop()
	s.lane.spawn(func(ctx context.Context) {
		words := rejection(ctx)
		s.lane.step(func() {
			s.client.Send(words)
			s.closeOnceHeard()
		})
	})
}

// Left implements proxy.Party.
func (s *pooledSession) Left(error) {
	if s.gone = true; s.closing || len(s.ungiven) == 0 || s.hasGivenUp() {
		s.close()
	}
}

func (s *pooledSession) hasGivenUp() bool { return s.gone && time.Since(s.asked) > givenUpAfter }

// Settle implements proxy.Party. It follows whatever may have changed the session or its link, and does all that can be done next.
func (s *pooledSession) Settle() {
	if !s.closing && s.link != nil {
		s.link.advance()
	}
	switch l := s.link; {
	case s.closing:
	case s.gone && len(s.ungiven) == 0:
		s.close()
	case len(s.ungiven) == 0 && s.carrier.draining.Load() && (l == nil || l.betweenTransactions()):
		s.end(pgwire.Refusal(errDraining))
	case len(s.ungiven) > 0 && l == nil && s.inQueue == nil && !s.resting:
		s.lane.enqueue(s)
	}
	if l := s.link; l != nil {
		l.line.Pause(s.client.Queued())
	}
	s.client.Pause(!s.closing && (len(s.ungiven) >= maxUngiven || s.link != nil && s.link.line.Queued()))
	s.lane.dispatch()
}

// giveUngiven passes on as much as the port may have now.
func (s *pooledSession) giveUngiven() {
	l, n := s.link, len(s.ungiven)
	if l.hold != nil {
		n = pgwire.Givable(s.ungiven, l.requests, &l.answers, pgwire.OpenTransaction)
	}
	if n > 0 && s.hasGivenUp() {
		s.close()
	} else if request := s.ungiven[:n]; n > 0 {
		s.ungiven = append([]byte(nil), s.ungiven[n:]...)
		s.give(request)
	}
}

// tryAgain follows the loss of a link on which nothing of the session's was under way. Each refusal costs a link, so a
// session that keeps being refused rests ever longer.
func (s *pooledSession) tryAgain() {
	if s.refusals++; s.refusals <= promptRetries {
		s.lane.requeue(s)
		return
	}
	s.resting = true
	time.AfterFunc(min(time.Millisecond<<min(s.refusals, 10), retryPause), func() {
		s.lane.step(func() {
			if s.resting = false; !s.endIfLate() {
				s.Settle()
			}
		})
	})
}

// endIfLate reports whether the session has ended, as it does once a request has waited for too long.
func (s *pooledSession) endIfLate() bool {
	if len(s.ungiven) > 0 && time.Since(s.asked) > s.Wait {
		s.end(s.noteRefusal(refusal{pgwire.CannotConnectNow, s.notTaken("this request") + ", so it has not run"}))
	}
	return s.closing
}

// cancelTarget implements cancellable. A request that no port has been given ends the session, since those behind it may rely on it.
func (s *pooledSession) cancelTarget() (target backend) {
	s.lane.step(func() {
		switch l := s.link; {
		case s.closing:
		case l != nil && !l.betweenTransactions():
			target = backend{l.place.Member, []byte(s.key)}
		case len(s.ungiven) > 0 && !s.state.Bound:
			s.end(refusal{queryCanceled, "canceling statement due to user request"}.encode())
		}
	})
	return target
}

// attachment returns the message that brings the session to a replica.
func (s *pooledSession) attachment(l *pooledLink) []byte {
	a := s.visit(l.place.Member)
	a.CancelKey, a.State = []byte(s.key), s.state.Bytes
	return a.Aside(pgwire.AttachAside)
}

// end gives the client some last words, which may be none, and closes its connection once it has every answer.
func (s *pooledSession) end(words []byte) {
	if s.closing {
		return
	}
	if s.link == nil || s.link.answers.AtBoundary() {
		s.client.Send(words)
	}
	s.stop()
	s.closeOnceHeard()
}

// stop parts the session from its link and its queue. A link that it leaves amid some work is closed, so that the port undoes that.
func (s *pooledSession) stop() {
	s.closing, s.ungiven = true, nil
	s.lane.dequeue(s)
	switch l := s.link; {
	case l == nil:
	case l.detachable():
		l.detach()
	default:
		l.abandon()
	}
	s.client.Pause(false)
}

// closeOnceHeard waits, since to hang up with a request unread would reset the connection, and lose the answers that are on their way.
func (s *pooledSession) closeOnceHeard() {
	if s.closed || s.gone || !s.client.InTransit() {
		s.close()
	} else {
		time.AfterFunc(proxy.ClosingPoll, func() { s.lane.step(s.closeOnceHeard) })
	}
}

func (s *pooledSession) close() {
	if s.closed {
		return
	}
	s.closed = true
	s.stop()
	s.client.Close()
	s.vacate(true)
	s.lane.remove(s)
}

// poolKey tells apart the logins that a port keeps backends apart for.
func poolKey(parameters map[string]string) string {
	var key bytes.Buffer
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		if name != "application_name" {
			key.WriteString(name + "\x00" + parameters[name] + "\x00")
		}
	}
	return key.String()
}

// refusedBy ends the session with the error of a replica that will no longer take it, as after a change of its password.
func (s *pooledSession) refusedBy(message []byte) {
	if !s.closing {
		s.noteRefusalBy(s.log, message[pgwire.HeaderBytes:])
		s.end(message)
	}
}
