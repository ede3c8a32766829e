package member

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
)

// vetEvery is how often a member looks at the revocation list, and tries again the peers that have not passed it.
const vetEvery = 250 * time.Millisecond

// fleetRoots is set once the process trusts the fleet's authorities in place of the system's.
var fleetRoots atomic.Bool

// TrustOnlyFleet makes each of raft's connections check the revocation list. etcd's dialer takes a file of authorities, which can
// carry no check, or else the system's roots. So this replaces those, once and for the whole process, which must be built with
// x509usefallbackroots=1. A process that runs several fleets can't call it, and has only vetPeers.
func TrustOnlyFleet(o Options) error {
	creds, err := pki.Load(o.Config.Certs, o.Config.Fleet, o.Name)
	if err != nil {
		return err
	}
	roots, err := creds.Roots(transport.RoleStore)
	if err != nil {
		return err
	}
	x509.SetFallbackRoots(roots)
	fleetRoots.Store(true)
	return nil
}

// cuts has the peers that raft is cut off from. In a member that has joined a running store, etcd panics or hangs if a peer
// is cut twice, is mended with no cut, or is still cut as the server stops.
type cuts struct {
	mu     sync.Mutex
	peers  map[types.ID]cutReason
	halted bool
}

// cutReason is a set of reasons to cut a peer off.
type cutReason uint8

const (
	unvetted cutReason = 1 << iota
	untold
)

func (c *cuts) set(server *etcdserver.EtcdServer, peer types.ID, why cutReason, cut bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.halted {
		return
	}
	if c.peers == nil {
		c.peers = map[types.ID]cutReason{}
	}
	before := c.peers[peer]
	if c.peers[peer] &^= why; cut {
		c.peers[peer] |= why
	}
	switch {
	case before == 0 && cut:
		server.CutPeer(peer)
	case before != 0 && c.peers[peer] == 0:
		server.MendPeer(peer)
	}
}

// mend ends one reason for every peer.
func (c *cuts) mend(server *etcdserver.EtcdServer, why cutReason) {
	for _, peer := range others(server) {
		c.set(server, peer.id, why, false)
	}
}

// halt stops the server. Its peers are mended only for that instant.
func (c *cuts) halt(server *etcdserver.EtcdServer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for peer, why := range c.peers {
		if why != 0 {
			server.MendPeer(peer)
		}
	}
	c.peers, c.halted = nil, true
	server.HardStop()
}

// vetPeers keeps raft from exchanging anything with a peer whose certificate is revoked, until ctx
// ends. The peer port checks those that call it, but the connections that etcd has dialed can't be closed. So each time the
// list changes, every peer must pass a handshake that checks it, and is cut off until it has.
func (m *member) vetPeers(ctx context.Context, server *etcdserver.EtcdServer) {
	// passed is the length of the list that each peer has passed, or -1 while it is cut off.
	passed := map[types.ID]int{}
	for again := true; again; again = sched.Rest(ctx, vetEvery) {
		listed := m.creds.Revoked()
		for _, peer := range others(server) {
			if passed[peer.id] == listed {
				continue
			}
			err := m.greet(ctx, peer.url)
			if err == nil {
				passed[peer.id] = listed
				m.cuts.set(server, peer.id, unvetted, false)
				continue
			}
			if passed[peer.id] >= 0 {
				m.Log.Warn("ignoring a member until it shows a certificate that is not revoked", "member", peer.name, "error", err)
			}
			passed[peer.id] = -1
			m.cuts.set(server, peer.id, unvetted, true)
		}
	}
}

// greet makes one handshake with a peer.
func (m *member) greet(ctx context.Context, peerURL string) error {
	peer, err := url.Parse(peerURL)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, m.Timing.FirstAnswer())
	defer cancel()
	dialer := tls.Dialer{NetDialer: mtls.TCPDialer(m.self.Peer), Config: m.creds.ClientTLS(transport.RoleStore)}
	conn, err := dialer.DialContext(ctx, "tcp", peer.Host)
	if err == nil {
		conn.Close()
	}
	return err
}
