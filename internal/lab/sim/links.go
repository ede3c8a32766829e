package sim

import (
	"slices"
	"time"

	"cellmend/internal/transport"
)

const (
	// segmentBytes is what one packet on the wire carries. A message may take many.
	segmentBytes = 1400
	// resendAfter is TCP's least wait before it sends a lost segment again.
	resendAfter = 200 * time.Millisecond
)

// flaw is something wrong with the links between some nodes and all others, short of a cut.
type flaw struct {
	inside func(*node) bool
	since  time.Duration
	// delay is added each way.
	delay time.Duration
	// loss is the share of segments that must be sent again.
	loss float64
	// inboundOnly spares what the nodes inside send from that loss.
	inboundOnly bool
	// bytesPerSecond, unless it is zero, is what each link carries each way.
	bytesPerSecond int
	// dropsLarge loses every message of more than one segment, as a wrong MTU does.
	dropsLarge bool
	// freeAt is when each connection over a thin link will have sent all that it has been given.
	freeAt map[connection]time.Duration
}

// connection is one direction of one lane between two nodes. The bulk lane's streams share its speed.
type connection struct {
	from, to *node
	lane     transport.Lane
}

func (w *flaw) affects(a, b *node) bool { return w.inside(a) != w.inside(b) }

// impair adds a flaw, and returns its undo.
func (n *network) impair(w flaw) (undo func()) {
	w.since, w.freeAt = n.fleet.world.Elapsed(), map[connection]time.Duration{}
	n.flaws = append(n.flaws, &w)
	return func() { n.flaws = slices.DeleteFunc(n.flaws, func(other *flaw) bool { return other == &w }) }
}

func sizeOf(p transport.Packet) int {
	if p.Back {
		return len(p.Answer)
	}
	return p.Request.(interface{ SizeVT() int }).SizeVT()
}

// hindrance is what the flaws add to a message's journey, if it arrives. Delays
// don't add up, so that a round trip stays within the half second that the product allows.
func (n *network) hindrance(from, to *node, p transport.Packet) (extra time.Duration, arrives bool) {
	var distance time.Duration
	for _, w := range n.flaws {
		if !w.affects(from, to) {
			continue
		}
		size := sizeOf(p)
		if w.dropsLarge && size > segmentBytes {
			return 0, false
		}
		distance = max(distance, w.delay)
		if w.loss > 0 && (!w.inboundOnly || w.inside(to)) {
			extra += n.resending(w.loss, size)
		}
		if w.bytesPerSecond > 0 {
			extra += w.sending(connection{from, to, p.Server.Lane.Stream(0)}, size, n.fleet.world.Elapsed())
		}
	}
	return extra + distance, true
}

// resending is the time that TCP takes over a message's unluckiest segment, doubling its wait at each loss.
func (n *network) resending(loss float64, size int) (worst time.Duration) {
	for range min(1+size/segmentBytes, 16) {
		var waited time.Duration
		for wait := resendAfter; n.fleet.world.Rand().Float64() < loss; wait *= 2 {
			waited += wait
		}
		worst = max(worst, waited)
	}
	return worst
}

// sending queues a message behind the others on its connection, whether or not anyone still waits for those.
func (w *flaw) sending(c connection, size int, now time.Duration) time.Duration {
	w.freeAt[c] = max(w.freeAt[c], now) + time.Duration(size)*time.Second/time.Duration(w.bytesPerSecond)
	return w.freeAt[c] - now
}

// handshake is the round trip of a new connection. One whose first packets are lost is given up.
func (n *network) handshake(a, b *node) (takes time.Duration, connects bool) {
	rand, kept := n.fleet.world.Rand(), 1-n.unreliable
	var distance time.Duration
	for _, w := range n.flaws {
		if w.affects(a, b) {
			distance, kept = max(distance, w.delay), kept*(1-w.loss)
		}
	}
	return n.travel() + n.travel() + 2*distance, n.joined(a, b) && rand.Float64() < kept*kept
}

// travel is a packet's time on a sound link.
func (n *network) travel() time.Duration {
	least := n.fleet.shape.leastLatency()
	spread := 300*time.Microsecond + n.fleet.shape.Latency - 2*least
	return n.lag + least + 50*time.Microsecond + time.Duration(n.fleet.world.Rand().Int64N(int64(spread)))
}

// blocked reports whether nothing gets from one node to another.
func (n *network) blocked(from, to *node) bool {
	return from.off || to.off || slices.ContainsFunc(n.cuts, func(c *cut) bool { return (*c)(from, to) })
}

// joined reports whether a small request and its answer get through.
func (n *network) joined(a, b *node) bool {
	return !n.blocked(a, b) && !n.blocked(b, a)
}

// carries reports whether any request and its answer get through, however slowly.
func (n *network) carries(a, b *node) bool {
	return n.joined(a, b) && !slices.ContainsFunc(n.flaws, func(w *flaw) bool { return w.dropsLarge && w.affects(a, b) })
}

// slowness is about what the flaws add to a small round trip.
func (n *network) slowness(a, b *node) (extra time.Duration) {
	var distance time.Duration
	for _, w := range n.flaws {
		if !w.affects(a, b) {
			continue
		}
		distance = max(distance, w.delay)
		extra += time.Duration(float64(resendAfter) * w.loss / (1 - 2*w.loss))
		if w.bytesPerSecond > 0 {
			extra += segmentBytes * time.Second / time.Duration(w.bytesPerSecond)
		}
	}
	return 2 * (extra + distance)
}
