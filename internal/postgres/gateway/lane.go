package gateway

import (
	"container/list"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"cellmend/internal/postgres/pool"
	"cellmend/internal/sched"
	"cellmend/internal/transport/proxy"
	"cellmend/internal/upstream"
)

const (
	// A lane opens fewLinks at once. It adds a few, up to mostLinks, after each growEvery in which its queue has not shrunk by a quarter.
	// To add them for a backlog that is draining would only slow that, by their handshakes and by the backends that the pool would start.
	// Up to stayLinks are added just so that busy sessions can stay attached.
	fewLinks, stayLinks, mostLinks = 4, 32, 256
	growEvery                      = 50 * time.Millisecond
	// mostDials is how many links a lane opens at once.
	mostDials = 4
	// tendEvery is how often a lane looks for what has taken too long, and linkLinger how long a link may go unused.
	tendEvery, linkLinger = time.Second, time.Minute
)

// laneKey is a route, and a poolKey. One login's sessions that wait for their pool must not take the links of another's.
type laneKey struct {
	route upstream.Route
	login string
}

// lane has a gateway's pooled sessions of one login and route, and the links that they share.
//
// A session keeps its link between transactions, which saves the port from judging it again, until another session needs that.
// So sessions wait for a link only if all are in use, and then in order. The links all lead to one replica.
type lane struct {
	gateway *gateway
	key     laneKey
	board   *proxy.Board
	// ctx ends with the lane's last session, and running has its goroutines.
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	// members counts its sessions and those about to join, under the gateway's lock.
	members int

	// The board guards the rest.

	// sessions has the newest last, and queue those that wait for a link.
	sessions, queue list.List
	links           map[*pooledLink]struct{}
	// idle has the links that any session may take. The first is free or has rested longest.
	idle list.List
	// replica is where the newest link leads.
	replica string
	dials   int
	// growing says that a timer will open more links.
	growing bool
	// warmed has what ends each replica's warm link.
	warmed map[string]context.CancelFunc
	// warmth is the most backends that those have asked for.
	warmth uint8
}

// joinLane returns the lane of a session that is about to be admitted. That must end in a call of leave.
func (g *gateway) joinLane(key laneKey) (*lane, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	n := g.lanes[key]
	if n == nil {
		board, err := g.carrier.pool.NewBoard()
		if err != nil {
			return nil, err
		}
		n = &lane{gateway: g, key: key, board: board, links: map[*pooledLink]struct{}{}, warmed: map[string]context.CancelFunc{}}
		n.ctx, n.stop = context.WithCancel(g.life)
		g.lanes[key] = n
		g.running.Go(n.run)
	}
	n.members++
	return n, nil
}

func (n *lane) leave() {
	g := n.gateway
	g.mu.Lock()
	defer g.mu.Unlock()
	if n.members--; n.members == 0 {
		delete(g.lanes, n.key)
		n.stop()
	}
}

// eachLane does some work within a step of each lane.
func (g *gateway) eachLane(work func(*lane)) {
	g.mu.Lock()
	lanes := slices.Collect(maps.Values(g.lanes))
	g.mu.Unlock()
	for _, n := range lanes {
		n.step(func() { work(n) })
	}
}

// step does some work under the board's lock, unless the lane has ended, and reports whether it did.
func (n *lane) step(work func()) (done bool) {
	_ = n.board.Step(func() { // a bug has been logged
		if done = n.ctx.Err() == nil; done {
			work()
			n.dispatch()
		}
	})
	return done
}

// spawn runs work that may wait, and that returns soon after its context has ended. It is for use within a step.
func (n *lane) spawn(work func(context.Context)) {
	n.running.Go(proxy.Contained(func() { work(n.ctx) }, func() {}))
}

func (n *lane) run() {
	defer n.board.Close()
	for sched.Rest(n.ctx, tendEvery) {
		n.step(n.tend)
		n.keepWarm()
	}
	_ = n.board.Step(func() { // a bug has been logged
		n.eachSession((*pooledSession).close)
		for l := range n.links {
			l.close()
		}
	})
	n.running.Wait()
}

func sessionIn(e *list.Element) *pooledSession {
	s, _ := e.Value.(*pooledSession)
	return s
}

// eachSession lets the visitor close the session that it is given.
func (n *lane) eachSession(visit func(*pooledSession)) {
	var all []*pooledSession
	for e := n.sessions.Front(); e != nil; e = e.Next() {
		all = append(all, sessionIn(e))
	}
	for _, s := range all {
		visit(s)
	}
}

func (n *lane) remove(s *pooledSession) {
	n.sessions.Remove(s.inLane)
	n.leave()
	n.dispatch()
}

// frees reports whether a session waits to end a prepared transaction. All links may be waiting for that one's locks,
// so it goes first, and may have one beyond mostLinks.
func (s *pooledSession) frees() bool { return pool.EndsPrepared(s.ungiven) }

func (n *lane) enqueue(s *pooledSession) {
	if s.frees() {
		n.requeue(s)
	} else {
		s.inQueue = n.queue.PushBack(s)
	}
}

// requeue is for a session that had come to the head of the queue already.
func (n *lane) requeue(s *pooledSession) { s.inQueue = n.queue.PushFront(s) }

func (n *lane) dequeue(s *pooledSession) {
	if s.inQueue != nil {
		n.queue.Remove(s.inQueue)
		s.inQueue = nil
	}
}

// rest offers a link to the other sessions.
func (n *lane) rest(l *pooledLink) {
	switch {
	case l.surplus || l.superseded != nil:
		l.close()
	case l.session == nil:
		n.occupy(l)
		l.idle, l.rested = n.idle.PushFront(l), time.Now()
	case l.idle == nil:
		l.idle, l.rested = n.idle.PushBack(l), time.Now()
	}
}

func (n *lane) occupy(l *pooledLink) {
	if l.idle != nil {
		n.idle.Remove(l.idle)
		l.idle = nil
	}
}

func (n *lane) drop(l *pooledLink) {
	n.occupy(l)
	delete(n.links, l)
	n.gateway.places.returnFile()
}

// dispatch gives the idle links to the sessions that wait, and opens more if those are too few.
func (n *lane) dispatch() {
	if n.queue.Len() == 0 || n.ctx.Err() != nil {
		return
	}
	for n.queue.Len() > 0 && n.idle.Len() > 0 {
		s := sessionIn(n.queue.Front())
		l, _ := n.idle.Front().Value.(*pooledLink)
		// Sessions that are both in use would take this link from each other at every request.
		if l.session != nil && time.Since(l.rested) < reattachAfter && !n.growing && n.dials == 0 && len(n.links) < stayLinks {
			n.dial(s)
		}
		l.surplus = l.surplus || len(n.links) > mostLinks && s.frees() && len(n.links) > n.linkLimit()
		n.dequeue(s)
		l.attach(s)
	}
	n.grow(fewLinks)
	if n.queue.Len() > 0 && !n.growing {
		n.growing = true
		before := n.queue.Len()
		time.AfterFunc(growEvery, func() {
			n.step(func() {
				if n.growing = false; 4*n.queue.Len() > 3*before {
					n.grow(n.linkLimit())
				}
				if first := n.queue.Front(); first != nil && n.dials == 0 && sessionIn(first).frees() {
					n.dial(sessionIn(first))
				}
			})
		})
	}
}

func (n *lane) grow(most int) {
	for n.dials < n.queue.Len() && len(n.links)+n.dials < most {
		if !n.dial(sessionIn(n.queue.Front())) {
			return
		}
	}
}

// linkLimit leaves out the sessions that are bound to their links, since they may keep those for ever.
func (n *lane) linkLimit() int { return mostLinks + n.boundLinks() }

func (n *lane) boundLinks() (count int) {
	for l := range n.links {
		// A driver may rest for ever after it has prepared a statement with no Sync.
		if l.session != nil && (l.session.state.Bound || l.answers.Outside && l.requests.InBatch() && l.requests.CaughtUp()) {
			count++
		}
	}
	return count
}

// add takes over a connection to a replica, on which no session is attached unless the caller says so, and returns it unbegun.
// The lane has a descriptor for it already.
func (n *lane) add(connected *link, place upstream.Place) (_ *pooledLink, err error) {
	l := &pooledLink{lane: n, place: place}
	socket, _ := connected.conn.NetConn().(*proxy.Socket)
	if l.line, err = n.board.Join(proxy.End{Socket: socket, Conn: connected.conn}, l); err != nil {
		n.gateway.places.returnFile()
		return nil, err
	}
	ctx, unwatch := context.WithCancel(n.ctx)
	n.links[l], l.unwatch = struct{}{}, unwatch
	trust := n.gateway.Creds.OnRevoked(connected.conn.ConnectionState(), unwatch)
	n.spawn(func(context.Context) {
		defer trust()
		why := n.gateway.finder.Watch(ctx, place)
		n.step(func() {
			l.superseded = why
			n.occupy(l)
			l.Settle()
		})
	})
	return l, nil
}

// moveTo has the lane leave any other replica, so that a reader does not go back and forth between standbys.
func (n *lane) moveTo(replica string) {
	if n.replica == replica {
		return
	}
	n.replica = replica
	for l := range n.links {
		if l.surplus = l.surplus || l.place.Member.GetId() != replica && n.key.route.Follower; l.surplus && l.idle != nil {
			l.close()
		}
	}
}

// tend ends what has taken too long.
func (n *lane) tend() {
	for l := range n.links {
		switch s := l.session; {
		case l.idle != nil && time.Since(l.rested) > linkLinger && len(n.links) > 1:
			l.close()
		case s != nil && !l.attached() && time.Since(l.attaching) > upstream.AttemptTimeout:
			l.Left(context.DeadlineExceeded)
		}
	}
	for e := n.queue.Front(); e != nil; {
		s := sessionIn(e)
		e = e.Next()
		s.endIfLate()
	}
}
