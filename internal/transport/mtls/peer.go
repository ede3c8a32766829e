package mtls

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"cellmend/api"
	"cellmend/internal/pki"
	"cellmend/internal/transport"
)

const (
	// suspectAfter is how long a connection must be silent before it is doubted.
	suspectAfter = 750 * time.Millisecond
	// freshFor is how long an answer, or a dial's start, is recent enough for a fresh call.
	freshFor    = 20 * time.Millisecond
	idleTimeout = 2 * time.Minute
	// maxInFlight bounds the calls on one connection. An agent keeps one open
	// for each replica that is packed behind an address.
	maxInFlight = 1 << 16
)

// route is what has a connection to itself.
type route struct {
	addr string
	// holder is the name in the server's certificate.
	holder string
	lane   transport.Lane
}

func routeTo(to transport.Endpoint) route {
	r := route{addr: to.Addr, holder: cmp.Or(to.Host, to.Name)}
	if to.Lane.IsBulk() {
		r.lane = to.Lane
	}
	return r
}

// peer is a route. It exists while it has a current channel or a search for one.
type peer struct {
	route
	current *channel
	search  *search
	waiting map[*call]struct{} // for the search
	problem error              // why the latest dial failed
}

// search is the dials that race to give a peer its next channel.
type search struct {
	dials  int
	latest time.Time
}

// channel is a link and the calls that were sent on it. One that is no longer
// current takes no new call, and closes after its last.
type channel struct {
	*link
	peer    *peer
	pending map[uint64]*call
	lastID  uint64
	// askedAt is when the first request since the latest answer was sent, or zero.
	askedAt    time.Time
	answeredAt time.Time
	// missed says that a call has given up since the latest answer.
	missed bool
}

// stuck reports whether the connection seems to lead nowhere. Silence alone is
// not enough, since a server may be holding a request.
func (ch *channel) stuck() bool {
	return !ch.askedAt.IsZero() && time.Since(ch.askedAt) > suspectAfter && (ch.missed || ch.socket.backedOff())
}

// enrol returns the frame to send for a call, once the lock is released.
func (ch *channel) enrol(c *call) frame {
	ch.lastID++
	c.channel, c.request.id = ch, ch.lastID
	ch.pending[ch.lastID] = c
	if ch.askedAt.IsZero() {
		ch.askedAt = time.Now()
	}
	return c.request
}

func (ch *channel) closeIfSpent() {
	if ch.peer.current != ch && len(ch.pending) == 0 {
		ch.close()
	}
}

func (d *Dialer) start(c *call, to transport.Endpoint) {
	d.mu.Lock()
	if c.ended { // its time ran out before it could be sent
		d.mu.Unlock()
		return
	}
	p := d.peerAt(routeTo(to))
	ch, fresh := p.current, to.Lane == transport.Fresh
	if ch != nil && (ch.stuck() || fresh && time.Since(ch.answeredAt) > freshFor) {
		p.current = nil
		ch.closeIfSpent()
		ch = nil
	}
	switch {
	case ch == nil:
		d.await(p, c, fresh)
	case len(ch.pending) >= maxInFlight:
		c.end(result{err: api.Refuse(api.Code_CODE_BUSY, "%d calls are in flight", maxInFlight)})
	default:
		c.peer = p
		f := ch.enrol(c)
		d.mu.Unlock()
		ch.send(&f)
		return
	}
	d.mu.Unlock()
}

func (d *Dialer) peerAt(r route) *peer {
	p := d.peers[r]
	if p == nil {
		p = &peer{route: r, waiting: map[*call]struct{}{}}
		d.peers[r] = p
	}
	return p
}

// await makes a call wait for a dial. A fresh call starts one of its own, since
// one under way may be waiting for the kernel to repeat a lost packet.
func (d *Dialer) await(p *peer, c *call, fresh bool) {
	if d.ctx.Err() != nil {
		c.end(result{err: fmt.Errorf("%w: this process is stopping", transport.ErrSilent)})
		return
	}
	c.peer, c.channel = p, nil
	p.waiting[c] = struct{}{}
	if p.search == nil {
		p.search = new(search)
	}
	if s := p.search; s.dials == 0 || fresh && time.Since(s.latest) > freshFor {
		s.dials, s.latest = s.dials+1, time.Now()
		d.running.Go(func() { d.establish(p, s) })
	}
}

// abandon ends a call, unless its result has just come.
func (d *Dialer) abandon(c *call) {
	d.mu.Lock()
	defer d.mu.Unlock()
	err := transport.ErrSilent
	switch ch := c.channel; {
	case c.ended:
		return
	case ch != nil:
		delete(ch.pending, c.request.id)
		ch.missed = !ch.askedAt.IsZero()
		ch.closeIfSpent()
	case c.peer != nil:
		delete(c.peer.waiting, c)
		err = cmp.Or(c.peer.problem, err)
	}
	c.end(result{err: err})
}

// establish dials until no call waits for it, then receives on the new channel.
func (d *Dialer) establish(p *peer, s *search) {
	for {
		began := time.Now()
		l, err := d.dial(p.route)
		if err == nil {
			if ch := d.adopt(p, s, l); ch != nil {
				d.running.Go(func() { d.receive(ch) }) // which sheds the handshake's large stack
			}
			return
		}
		if !d.dialFailed(p, s, err) {
			return
		}
		select {
		case <-time.After(connectEvery - time.Since(began)):
		case <-d.ctx.Done():
		}
	}
}

// dialFailed reports whether to dial again.
func (d *Dialer) dialFailed(p *peer, s *search, err error) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if p.search != s {
		return false
	}
	p.problem = err
	if len(p.waiting) > 0 && !isLasting(err) && d.ctx.Err() == nil {
		if s.dials == 1 {
			return true
		}
		s.dials--
		return false
	}
	p.search = nil
	for c := range p.waiting {
		c.end(result{err: err})
	}
	clear(p.waiting)
	delete(d.peers, p.route)
	return false
}

// adopt returns nil if another dial has ended the search.
func (d *Dialer) adopt(p *peer, s *search, l *link) *channel {
	ch := &channel{link: l, peer: p, pending: map[uint64]*call{}, answeredAt: time.Now()}
	var frames []frame
	d.mu.Lock()
	if p.search != s {
		d.mu.Unlock()
		l.close()
		return nil
	}
	p.current, p.search, p.problem = ch, nil, nil
	for c := range p.waiting {
		if c.cut != nil {
			c.end(result{err: c.cut})
		} else {
			frames = append(frames, ch.enrol(c))
		}
	}
	clear(p.waiting)
	d.mu.Unlock()
	for i := range frames {
		l.send(&frames[i])
	}
	return ch
}

func (d *Dialer) receive(ch *channel) {
	defer context.AfterFunc(d.ctx, ch.close)()
	defer d.creds.OnRevoked(ch.tls.ConnectionState(), ch.close)()
	defer d.closeWhenIdle(ch)()
	for {
		f, err := ch.receive()
		if err != nil {
			d.lost(ch, err)
			return
		}
		d.mu.Lock()
		ch.askedAt, ch.answeredAt, ch.missed = time.Time{}, time.Now(), false
		if c := ch.pending[f.id]; c != nil {
			delete(ch.pending, f.id)
			c.end(result{frame: f.keptIn(c.request.body)})
			ch.closeIfSpent()
		}
		d.mu.Unlock()
	}
}

// closeWhenIdle closes a channel that a whole period has passed by. A client, viewer or operator also gives
// one up once its certificate has been renewed, since agents learn of that only from a new connection.
func (d *Dialer) closeWhenIdle(ch *channel) (stop func()) {
	var timer *time.Timer
	var seen uint64
	expires := d.creds.Expires()
	d.mu.Lock()
	defer d.mu.Unlock()
	timer = time.AfterFunc(d.idle, func() {
		renewed := !pki.IsServer(d.creds.Peer().Role) && !d.creds.Expires().Equal(expires)
		d.mu.Lock()
		defer d.mu.Unlock()
		if ch.peer.current != ch {
			return
		}
		if !renewed && (ch.lastID != seen || len(ch.pending) > 0) {
			seen = ch.lastID
			timer.Reset(d.idle)
			return
		}
		d.vacate(ch)
		ch.closeIfSpent()
	})
	return func() { timer.Stop() }
}

func (d *Dialer) vacate(ch *channel) {
	if ch.peer.current == ch {
		ch.peer.current = nil
		delete(d.peers, ch.peer.route)
	}
}

// lost leaves a closed channel's calls to a redial, which tells ErrDown from ErrSilent.
func (d *Dialer) lost(ch *channel, cause error) {
	ch.close()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.vacate(ch)
	cut := fmt.Errorf("%w: the connection closed: %w", transport.ErrSilent, cause)
	for _, c := range ch.pending {
		if p := d.peerAt(ch.peer.route); p.current != nil {
			c.end(result{err: cut})
		} else {
			c.cut = cut
			d.await(p, c, false)
		}
	}
	clear(ch.pending)
}
