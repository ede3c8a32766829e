package member

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3/raftpb"

	"cellmend/internal/sched"
)

// Raft keeps a leader that is lossy or slow for as long as a heartbeat gets through
// now and then, and every write waits for it. So a follower whose clients have had
// to wait times its peers, and calls an election if enough of them would do better.
const (
	campaignPath = "/cellmend/campaign"
	// slowRequest is how long a client's request takes before it casts doubt on the leader.
	slowRequest = 80 * time.Millisecond
	// The leader must take more than worseBy times as long, and worseMargin more, in
	// each of some rounds. One hiccup of a busy machine then moves nothing.
	worseBy, worseMargin = 2, 10 * time.Millisecond
	rounds, round        = 2, 200 * time.Millisecond
	// doubtEvery bounds the cost of the pings in a store that is always slow.
	doubtEvery = 500 * time.Millisecond
)

// timed is another member, and the mean time of its pings.
type timed struct {
	id        types.ID
	name, url string
	mean      time.Duration
}

// doubtLeader looks into each slow request that it is told of, until ctx ends.
func (m *member) doubtLeader(ctx context.Context, server *etcdserver.EtcdServer, slow <-chan struct{}) {
	client := m.peerClient(pingTimeout)
	defer client.CloseIdleConnections()
	var pinging sync.WaitGroup
	defer pinging.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-slow:
		}
		if leader := server.Leader(); leader != 0 && leader != server.MemberID() {
			if next, found := findSuccessor(ctx, &pinging, client, leader, others(server)); found {
				m.depose(ctx, client, server, leader, next)
			}
		}
		sched.Rest(ctx, doubtEvery)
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
func findSuccessor(ctx context.Context, pinging *sync.WaitGroup, client *http.Client, leader types.ID, peers []timed) (next timed, found bool) {
	stop, cancel := context.WithCancel(ctx)
	defer cancel()
	pingers := make([]pinger, len(peers))
	for i, peer := range peers {
		pinging.Go(func() { pingers[i].run(ctx, stop, client, peer.url) })
	}
	for range rounds {
		sched.Rest(ctx, round)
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
// quicker than the leader make a majority. This member does not propose itself:
// the fault may lie only between it and the leader, which would then take the lead back.
func successor(leader types.ID, peers []timed) (timed, bool) {
	peers = slices.SortedFunc(slices.Values(peers), func(a, b timed) int { return cmp.Compare(a.mean, b.mean) })
	at, needed := slices.IndexFunc(peers, func(p timed) bool { return p.id == leader }), (len(peers)+1)/2
	if at < needed || peers[at].mean <= worseBy*peers[needed-1].mean+worseMargin {
		return timed{}, false
	}
	return peers[0], true
}

// depose has the successor stand for election. Asking the leader to hand over
// would depend on the very link that is failing, and it takes no writes meanwhile.
func (m *member) depose(ctx context.Context, client *http.Client, server *etcdserver.EtcdServer, leader types.ID, next timed) {
	// Followers reach the verdict together, so they take turns, or they would split the vote.
	election := 4*next.mean + 3*worseMargin
	for _, peer := range others(server) {
		if peer.id != leader && peer.id < server.MemberID() {
			sched.Rest(ctx, 2*election)
		}
	}
	if server.Leader() != leader || post(ctx, client, next.url+campaignPath+"?leader="+leader.String()) != http.StatusOK {
		return
	}
	m.Log.Warn("the leader is slow, so another member stands for election", "leader", leader.String(), "next", next.name)
	// It loses if its log is behind this member's, which can then win.
	if sched.Rest(ctx, election) && server.Leader() == 0 {
		_ = campaign(ctx, server) // the election timeout remains
	}
}

// serveCampaign stands for election, unless the leader that the caller found slow has gone already.
func serveCampaign(w http.ResponseWriter, r *http.Request, server *etcdserver.EtcdServer) {
	if r.FormValue("leader") != server.Leader().String() {
		http.Error(w, "the leader has changed", http.StatusConflict)
	} else if err := campaign(r.Context(), server); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

// campaign gives raft the message by which a leader tells its successor to stand at
// once. Raft is safe under an election at any time, and etcd's reads rest on no lease.
func campaign(ctx context.Context, server *etcdserver.EtcdServer) error {
	self := uint64(server.MemberID())
	return server.Process(ctx, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &self, To: &self})
}
