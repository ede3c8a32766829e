// Package lobby bounds the connections of a port that have not yet authenticated,
// in such a way that no number of them keeps out one that can.
//
// A new connection is never made to wait. It takes the place of the oldest in the
// largest crowd, where a crowd is those from one source that have, or have not,
// sent anything. So a flood displaces only its own kind.
package lobby

import (
	"container/list"
	"net"
	"net/netip"
	"sync"

	"cellmend/internal/transport/quick"
)

// Lobby is safe for concurrent use.
type Lobby struct {
	limit int
	claim *Claim

	mu     sync.Mutex
	guests map[net.Conn]*guest
	crowds map[crowd]*list.List // of guests, oldest first
	serial uint64
}

type crowd struct {
	source netip.Prefix
	spoke  bool
}

type guest struct {
	conn   net.Conn
	crowd  crowd
	place  *list.Element
	serial uint64
}

// New returns a Lobby for limit connections, or for a quarter of the files that
// the process may open if that is fewer.
func New(limit int) *Lobby { return newIn(strangers, limit) }

func newIn(files *pot, limit int) *Lobby {
	return &Lobby{limit: share(limit, int(files.parts)), claim: files.claim(1), guests: map[net.Conn]*guest{}, crowds: map[crowd]*list.List{}}
}

// Enter takes a new connection, and closes another if there is no room.
func (l *Lobby) Enter(conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.guests) >= l.limit || l.claim.Full() {
		l.evict()
	}
	l.serial++
	l.add(&guest{conn: conn, crowd: crowd{source: sourceOf(conn)}, serial: l.serial})
}

// Leave forgets a connection that has authenticated or closed, if it is still here.
func (l *Lobby) Leave(conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if g := l.guests[conn]; g != nil {
		l.remove(g)
	}
}

// Evict closes a connection to make room, and returns it. It returns nil if the Lobby is empty.
func (l *Lobby) Evict() net.Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.evict()
}

func (l *Lobby) evict() net.Conn {
	for g := l.victim(); g != nil; g = l.victim() {
		l.remove(g)
		if g.crowd.spoke || !hasSpoken(g.conn) {
			g.conn.Close()
			return g.conn
		}
		g.crowd.spoke = true
		l.add(g)
	}
	return nil
}

func (l *Lobby) victim() (victim *guest) {
	largest := 0
	for _, guests := range l.crowds {
		oldest, _ := guests.Front().Value.(*guest)
		if guests.Len() > largest || guests.Len() == largest && oldest.serial < victim.serial {
			victim, largest = oldest, guests.Len()
		}
	}
	return victim
}

func (l *Lobby) add(g *guest) {
	if l.crowds[g.crowd] == nil {
		l.crowds[g.crowd] = list.New()
	}
	l.guests[g.conn], g.place = g, l.crowds[g.crowd].PushBack(g)
	l.claim.Take()
}

func (l *Lobby) remove(g *guest) {
	delete(l.guests, g.conn)
	l.claim.Release()
	guests := l.crowds[g.crowd]
	if guests.Remove(g.place); guests.Len() == 0 {
		delete(l.crowds, g.crowd)
	}
}

// sourceOf takes a whole IPv6 subnet as one source, since one machine can use all its addresses.
func sourceOf(conn net.Conn) netip.Prefix {
	remote, _ := conn.RemoteAddr().(*net.TCPAddr)
	addr := remote.AddrPort().Addr().Unmap()
	source, _ := addr.Prefix(min(addr.BitLen(), 64)) // the length always fits
	return source
}

// hasSpoken asks the kernel, which knows even if the connection's reader has not run yet.
func hasSpoken(conn net.Conn) bool { return quick.New(conn).Stats().Received > 0 }
