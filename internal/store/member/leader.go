package member

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"cellmend/internal/sched"
)

// Raft keeps a leader that is lossy or slow for as long as a heartbeat gets through
// now and then, and every write waits for it. So a follower whose clients have had
// to wait times its peers, and calls an election if enough of them would do better.
const (
	// The leader must take more than worseBy times as long, and worseMargin more, in
	// each of some rounds. One hiccup of a busy machine then moves nothing.
	worseBy, worseMargin = 2, 10 * time.Millisecond
	rounds               = 2
)

// timed is another member, and the mean time of its pings.
type timed struct {
	id        types.ID
	name, url string
	mean      time.Duration
}

// doubtLeader looks into each slow request that it is told of, until ctx ends.
func (e *elector) doubtLeader(ctx context.Context, slow <-chan struct{}) {
	var pinging sync.WaitGroup
	defer pinging.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-slow:
		}
		if leader := e.server.Leader(); leader != 0 && leader != e.server.MemberID() {
			if next, found := e.findSuccessor(ctx, &pinging, leader, others(e.server)); found {
				e.awaitTurn(ctx, leader, next)
				e.depose(ctx, leader, next, "slow")
			}
		}
		sched.Rest(ctx, e.timing.LeaderProbe()) // which bounds the cost in a store that is always slow
	}
}

func others(server *etcdserver.EtcdServer) (peers []timed) {
	for _, each := range server.Cluster().Members() {
		if each.ID != server.MemberID() && !each.IsLearner {
			peers = append(peers, timed{id: each.ID, name: each.Name, url: each.PeerURLs[0]})
		}
	}
	return peers
}

// findSuccessor pings the peers until a round clears the leader, or all have failed to.
func (e *elector) findSuccessor(ctx context.Context, pinging *sync.WaitGroup, leader types.ID, peers []timed) (next timed, found bool) {
	stop, cancel := context.WithCancel(ctx)
	defer cancel()
	pingers := make([]pinger, len(peers))
	for i, peer := range peers {
		pinging.Go(func() { pingers[i].run(ctx, stop, e.client, peer.url) })
	}
	for range rounds {
		sched.Rest(ctx, 2*e.timing.Turn)
		for i := range peers {
			peers[i].mean = pingers[i].take()
		}
		if next, found = successor(leader, peers); !found {
			break
		}
	}
	return next, found && ctx.Err() == nil
}

// successor returns the quickest peer, if this member and peers that are all much
// quicker than the leader make a majority.
func successor(leader types.ID, peers []timed) (timed, bool) {
	peers = slices.SortedFunc(slices.Values(peers), func(a, b timed) int { return cmp.Compare(a.mean, b.mean) })
	at, needed := slices.IndexFunc(peers, func(p timed) bool { return p.id == leader }), (len(peers)+1)/2
	if at < needed || peers[at].mean <= worseBy*peers[needed-1].mean+worseMargin {
		return timed{}, false
	}
	return peers[0], true
}

// awaitTurn lets the followers with lower ids go first, since each may have found another peer quickest.
func (e *elector) awaitTurn(ctx context.Context, leader types.ID, next timed) {
	for _, peer := range others(e.server) {
		if peer.id != leader && peer.id < e.server.MemberID() {
			sched.Rest(ctx, 8*next.mean+3*e.timing.LeaderBeat())
		}
	}
}
