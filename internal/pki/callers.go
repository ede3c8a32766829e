package pki

import (
	"crypto/tls"
	"maps"
	"sync"
	"time"

	"cellmend/internal/transport"
)

// rememberCallers is how long a certificate counts after its last connection has closed, which a command's does at once.
const rememberCallers = time.Hour

// callers follows the certificates of clients, viewers and operators. They have no address at which to be asked.
type callers struct {
	mu   sync.Mutex
	seen map[shown]*use
}

// shown is a holder's certificate. One holder's may differ from machine to machine.
type shown struct {
	peer transport.Peer
	end  time.Time
}

type use struct {
	open   int
	closed time.Time
}

// NoteCaller lets an Expiries know of the certificate at the other end of a connection. Call closed when that closes.
func (c *Credentials) NoteCaller(state tls.ConnectionState) (closed func()) {
	peer, err := PeerOf(state)
	if err != nil || IsServer(peer.Role) {
		return func() {}
	}
	cs, key := &c.callers, shown{peer, earliest(state.PeerCertificates)}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.seen[key] == nil {
		cs.forget()
		cs.seen[key] = new(use)
	}
	u := cs.seen[key]
	u.open++
	return func() {
		cs.mu.Lock()
		defer cs.mu.Unlock()
		u.open, u.closed = u.open-1, time.Now()
	}
}

func (cs *callers) forget() {
	maps.DeleteFunc(cs.seen, func(_ shown, u *use) bool { return u.open == 0 && time.Since(u.closed) > rememberCallers })
}

// ends returns the first end among each holder's certificates.
func (cs *callers) ends() map[transport.Peer]time.Time {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.forget()
	first := map[transport.Peer]time.Time{}
	for s := range cs.seen {
		if known, ok := first[s.peer]; !ok || s.end.Before(known) {
			first[s.peer] = s.end
		}
	}
	return first
}
