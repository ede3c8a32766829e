package gateway

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/client"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/sched"
	"cellmend/internal/transport/proxy"
	"cellmend/internal/upstream"
)

const (
	// A replica that keeps no backends warm is asked again after a pause that doubles up to longestWarmPause.
	longestWarmPause = 10 * time.Second
	// A warm link costs a handshake and some new backends. When every small lane opened its own at once, their clients stalled for a second.
	warmsPerSecond, warmsAtOnce = 10, 6
	// leastWarmth is that of a small lane.
	leastWarmth = 2
)

// pool hands a session that has just logged in to its lane, with its link. If it fails, the session is still the caller's.
func (s *session) pool(state pgwire.PooledState) error {
	n, err := s.joinLane(laneKey{s.route(), s.poolKey})
	if err != nil {
		return err
	}
	if !n.step(func() { err = n.admit(s, state) }) {
		err = n.ctx.Err()
	}
	if err != nil {
		n.leave()
	}
	return err
}

func (n *lane) admit(login *session, state pgwire.PooledState) (err error) {
	s, connected := &pooledSession{session: login, lane: n, state: state}, login.link
	if s.client, err = n.board.Join(proxy.End{Socket: s.greeting.socket, Conn: s.greeting.Conn}, s); err != nil {
		return err
	}
	s.inLane = n.sessions.PushBack(s)
	s.redirectCancels(s.key, s)
	s.places.pool()
	s.places.takeFile(true)
	requests := *s.greeting.requests
	// Only a login needs these.
	login.link, login.reported, login.greeting.requests, login.greeting.tracker = nil, nil, nil, nil
	l, err := n.add(connected, login.place)
	if err != nil {
		s.close()
		return nil //nolint:nilerr // the session is the lane's by now, and has been ended
	}
	if len(n.links) == 1 {
		n.moveTo(l.place.Member.GetId())
	}
	l.surplus = len(n.links) > fewLinks || n.key.route.Follower && l.place.Member.GetId() != n.replica
	l.session, s.link, l.requests, l.answers = s, l, requests, pgwire.Answers{Idle: true, Outside: true}
	l.begin(connected)
	s.client.Begin()
	return nil
}

// begin takes what has been read of a connection already, and has the board read the rest.
func (l *pooledLink) begin(connected *link) {
	read, _ := connected.in.Peek(connected.in.Buffered())
	l.Take(read)
	l.line.Begin()
}

// dial begins to open a link, unless there are too many. A session's ticket shows whether the replica takes the lane's sessions.
func (n *lane) dial(s *pooledSession) (begun bool) {
	if n.dials >= mostDials || !n.gateway.places.takeFile(len(n.links)+n.dials-n.boundLinks() == 0) {
		return false
	}
	n.dials++
	request := upstream.Request[*link]{Route: n.key.route, Affinity: n.key.login, First: n.replica, Login: n.key.login, Open: s.tryLink}
	n.spawn(func(ctx context.Context) {
		connected, place, err := upstream.Connect(ctx, n.gateway.finder, request)
		if _, full := errors.AsType[upstream.FullError](err); full {
			sched.Rest(ctx, retryPause)
		}
		if !n.step(func() { n.dialled(s, connected, place, err) }) {
			if n.gateway.places.returnFile(); err == nil {
				connected.close()
			}
		}
	})
	return true
}

func (n *lane) dialled(s *pooledSession, connected *link, place upstream.Place, err error) {
	n.dials--
	switch {
	case err == nil && connected.refusal == nil:
		if l, err := n.add(connected, place); err == nil {
			n.moveTo(place.Member.GetId())
			n.rest(l)
			l.begin(connected)
		}
		return
	case err == nil:
		if connected.close(); s.link == nil {
			s.refusedBy(connected.refusal)
		}
	case errors.Is(err, client.ErrNoShard):
		n.eachSession(func(s *pooledSession) { s.end(s.noteRefusal(noShard(s.to.shard))) })
	}
	n.gateway.places.returnFile()
}

// tryLink makes a connection a link, and has the replica judge the session on it. That leaves the link free, or else with a refusal.
// It reads only what never changes once a session is pooled.
func (s *pooledSession) tryLink(member *api.Member, conn net.Conn) (*link, error) {
	l, err := s.offer(member, conn, pgwire.AttachAside, nil)
	if err == nil && l.refusal == nil {
		_, err = conn.Write(pgwire.Aside(pgwire.DetachAside))
	}
	return l, err
}

// offer sends the session's login to a replica, with a key of no client's, and waits for the answer.
func (s *pooledSession) offer(member *api.Member, conn net.Conn, subject byte, state []byte) (*link, error) {
	l, err := newLink(member, conn)
	if err != nil {
		return nil, err
	}
	visit := s.visit(member)
	visit.CancelKey, visit.State = []byte(rand.Text()), state
	if _, err := conn.Write(slices.Concat(pgwire.LinkPacket(), visit.Aside(subject))); err != nil {
		return nil, err
	}
	if err := l.awaitVerdict(); err != nil {
		return nil, err
	}
	switch answer, err := l.read(); {
	case err != nil:
		return nil, err
	case answer[0] == 'E':
		l.refusal = answer
	case !bytes.Equal(answer, pgwire.Aside(subject)):
		return nil, errUnasked
	}
	return l, nil
}

// keepWarm has each replica that may come to serve the lane keep backends logged in for it. So a failover needs no login.
func (n *lane) keepWarm() {
	at, err := n.gateway.Router.Locate(n.ctx, n.key.route.Shard)
	if err != nil {
		return
	}
	n.step(func() {
		gone := maps.Clone(n.warmed)
		n.warmth = max(n.warmth, warmthFor(n.sessions.Len()))
		backends := n.warmth
		for _, member := range at.Record.GetCohort() {
			key := fmt.Sprint(member.GetId(), " ", member.GetDbAddr(), " ", backends)
			if delete(gone, key); n.warmed[key] == nil {
				ctx, stop := context.WithCancel(n.ctx)
				n.warmed[key] = stop
				n.spawn(func(context.Context) { n.warm(ctx, member, backends) })
			}
		}
		for key, stop := range gone {
			stop()
			delete(n.warmed, key)
		}
	})
}

// warmthFor is how many backends are kept ready for a lane's sessions. Each costs every replica a process, so a small lane has few.
// It goes in a few steps, since each needs new warm links.
func warmthFor(sessions int) uint8 {
	const some, many = 32, 2000
	switch {
	case sessions >= many:
		return 8
	case sessions >= some:
		return fewLinks
	}
	return leastWarmth
}

// warm keeps a warm link to one replica until ctx ends. The newest session's ticket is the likeliest to be of the present password.
func (n *lane) warm(ctx context.Context, member *api.Member, backends uint8) {
	for pause := retryPause; ; pause = min(2*pause, longestWarmPause) {
		if backends == leastWarmth && n.gateway.warming.Wait(ctx) != nil {
			return
		}
		var s *pooledSession
		n.step(func() {
			if newest := n.sessions.Back(); newest != nil {
				s = sessionIn(newest)
			}
		})
		if giveBack, taken := n.gateway.places.takeWarmFile(); taken {
			began := time.Now()
			if s != nil && s.holdWarm(ctx, member, backends) && time.Since(began) > tendEvery {
				pause = retryPause
			}
			giveBack()
		}
		if !sched.Rest(ctx, pause) {
			return
		}
	}
}

// holdWarm returns once a warm link has failed or ended, and reports whether the replica had taken it.
func (s *pooledSession) holdWarm(ctx context.Context, member *api.Member, backends uint8) (taken bool) {
	dialling, cancel := context.WithTimeout(ctx, upstream.AttemptTimeout)
	defer cancel()
	raw, err := s.Dialer.DialContext(dialling, "tcp", member.GetDbAddr())
	if err != nil {
		return false
	}
	cut := func() { _ = raw.Close() }
	defer cut()
	defer context.AfterFunc(ctx, cut)()
	_ = raw.SetDeadline(time.Now().Add(s.Wait)) // if it is closed, the read says so
	conn, err := s.Secure(member, raw)
	if err != nil {
		return false
	}
	l, err := s.offer(member, conn, pgwire.WarmAside, pgwire.WarmState(backends))
	if err != nil || l.refusal != nil {
		return false
	}
	_ = raw.SetDeadline(time.Time{})
	_, _ = io.ReadFull(conn, make([]byte, 1)) // the port says no more, except as it hangs up
	return true
}
