package mtls

import (
	"context"
	"fmt"
	"time"

	"cellmend/api"
	"cellmend/internal/transport"
)

const (
	// suspectAfter is how long a connection must be silent before it is doubted.
	suspectAfter = 750 * time.Millisecond
	idleTimeout  = 2 * time.Minute
	// maxInFlight bounds the calls on one connection. An agent keeps one open
	// for each replica that is packed behind an address.
	maxInFlight = 1 << 16
)

// peer is an address. It exists while it has a current channel or a dial.
type peer struct {
	addr    string
	current *channel
	dialing bool
	waiting map[*call]struct{} // for the dial
	problem error              // why the latest dial failed
}

// channel is a link and the calls that were sent on it. One that is no longer
// current takes no new call, and closes after its last.
type channel struct {
	*link
	peer    *peer
	pending map[uint64]*call
	lastID  uint64
	// askedAt is when the first request since the latest answer was sent, or zero.
	askedAt time.Time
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

func (d *Dialer) start(c *call, addr string) {
	d.mu.Lock()
	p := d.peerAt(addr)
	ch := p.current
	if ch != nil && ch.stuck() {
		p.current = nil
		ch.closeIfSpent()
		ch = nil
	}
	switch {
	case ch == nil:
		d.await(p, c)
	case len(ch.pending) >= maxInFlight:
		c.done <- result{err: api.Refuse(api.Code_CODE_BUSY, "%d calls are in flight", maxInFlight)}
	default:
		c.peer = p
		f := ch.enrol(c)
		d.mu.Unlock()
		ch.send(&f)
		return
	}
	d.mu.Unlock()
}

func (d *Dialer) peerAt(addr string) *peer {
	p := d.peers[addr]
	if p == nil {
		p = &peer{addr: addr, waiting: map[*call]struct{}{}}
		d.peers[addr] = p
	}
	return p
}

// await makes a call wait for a dial.
func (d *Dialer) await(p *peer, c *call) {
	if d.ctx.Err() != nil {
		c.done <- result{err: fmt.Errorf("%w: this process is stopping", transport.ErrSilent)}
		return
	}
	c.peer, c.channel = p, nil
	p.waiting[c] = struct{}{}
	if !p.dialing {
		p.dialing = true
		d.running.Go(func() { d.establish(p) })
	}
}

// abandon withdraws a call, unless its result has just come.
func (d *Dialer) abandon(c *call) result {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(c.done) > 0 {
		return <-c.done
	}
	if ch := c.channel; ch != nil {
		delete(ch.pending, c.request.id)
		ch.missed = !ch.askedAt.IsZero()
		ch.closeIfSpent()
	} else if delete(c.peer.waiting, c); c.peer.problem != nil {
		return result{err: c.peer.problem}
	}
	return result{err: transport.ErrSilent}
}

// establish dials until no call waits for it, then receives on the new channel.
func (d *Dialer) establish(p *peer) {
	for {
		began := time.Now()
		l, err := d.dial(p.addr)
		if err == nil {
			ch := d.adopt(p, l)
			d.running.Go(func() { d.receive(ch) }) // which sheds the handshake's large stack
			return
		}
		if !d.dialFailed(p, err) {
			return
		}
		select {
		case <-time.After(connectEvery - time.Since(began)):
		case <-d.ctx.Done():
		}
	}
}

// dialFailed reports whether to dial again.
func (d *Dialer) dialFailed(p *peer, err error) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	p.problem = err
	if len(p.waiting) > 0 && !isLasting(err) && d.ctx.Err() == nil {
		return true
	}
	for c := range p.waiting {
		c.done <- result{err: err}
	}
	clear(p.waiting)
	delete(d.peers, p.addr)
	return false
}

func (d *Dialer) adopt(p *peer, l *link) *channel {
	ch := &channel{link: l, peer: p, pending: map[uint64]*call{}}
	var frames []frame
	d.mu.Lock()
	p.current, p.dialing, p.problem = ch, false, nil
	for c := range p.waiting {
		if c.cut != nil {
			c.done <- result{err: c.cut}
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
		ch.askedAt, ch.missed = time.Time{}, false
		if c := ch.pending[f.id]; c != nil {
			delete(ch.pending, f.id)
			c.done <- result{frame: f}
			ch.closeIfSpent()
		}
		d.mu.Unlock()
	}
}

// closeWhenIdle closes a channel that a whole period has passed by.
func (d *Dialer) closeWhenIdle(ch *channel) (stop func()) {
	var timer *time.Timer
	var seen uint64
	d.mu.Lock()
	defer d.mu.Unlock()
	timer = time.AfterFunc(d.idle, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if ch.peer.current != ch {
			return
		}
		if ch.lastID != seen || len(ch.pending) > 0 {
			seen = ch.lastID
			timer.Reset(d.idle)
			return
		}
		d.vacate(ch)
		ch.close()
	})
	return func() { timer.Stop() }
}

func (d *Dialer) vacate(ch *channel) {
	if ch.peer.current == ch {
		ch.peer.current = nil
		delete(d.peers, ch.peer.addr)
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
		if p := d.peerAt(ch.peer.addr); p.current != nil {
			c.done <- result{err: cut}
		} else {
			c.cut = cut
			d.await(p, c)
		}
	}
	clear(ch.pending)
}
