package member

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

// Raft keeps a leader that is lossy or slow for as long as a heartbeat gets through
// now and then, and every write waits for it. So a follower whose clients have had
// to wait times its peers, and calls an election if enough of them would do better. A majority
// must find the leader slow: one that is only far from some members has a successor that is far from the others.
const (
	secondPath = "/cellmend/second"
	// The leader must take more than worseBy times as long, and worseMargin more, in
	// each of two rounds. One hiccup of a busy machine then moves nothing.
	worseBy, worseMargin = 2, 10 * time.Millisecond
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
	var pace electionPace
	for {
		select {
		case <-ctx.Done():
			return
		case <-slow:
		}
		if leader := e.server.Leader(); leader != 0 && leader != e.server.MemberID() && pace.allows(e.timing, e.server.Term(), time.Now()) {
			if next, found := e.findSuccessor(ctx, &pinging, leader); found {
				e.awaitTurn(ctx, leader, next)
				e.depose(ctx, leader, next, slowLeader)
			}
		}
		sched.Rest(ctx, e.timing.Store().LeaderProbe()) // which bounds the cost in a store that is always slow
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

// electionPace leaves each leader longer, for as long as leaders keep changing. An
// election is an outage, and when every member is short of processors it cures nothing.
type electionPace struct {
	// term is the latest that was seen, first at since. streak counts the changes before it that came in quick succession.
	term   uint64
	since  time.Time
	streak int
}

// allows reports whether the leader of a term may be deposed for being slow.
func (p *electionPace) allows(t timing.Policy, term uint64, now time.Time) bool {
	wait := func() time.Duration { return timing.Backoff(t.Pause, p.streak-1, t.Relapse()) }
	if term != p.term {
		if now.Sub(p.since) > wait()+t.Store().ElectionStreak() {
			p.streak = 0
		} else {
			p.streak++
		}
		p.term, p.since = term, now
	}
	return p.streak == 0 || now.Sub(p.since) >= wait()
}

// findSuccessor returns the member that should take over from a leader that a majority finds slow.
func (e *elector) findSuccessor(ctx context.Context, pinging *sync.WaitGroup, leader types.ID) (timed, bool) {
	if _, slow := e.timePeers(ctx, pinging, leader); !slow {
		return timed{}, false
	}
	// The others measure while this member does so again.
	majority := e.askFollowers(ctx, pinging, leader, slowLeader)
	next, slow := e.timePeers(ctx, pinging, leader)
	return next, slow && majority()
}

// The complaints that a follower can have of its leader.
const slowLeader, silentLeader = "slow", "silent"

// askFollowers asks the other followers whether they share a complaint. The function that it returns waits for the outcome.
func (e *elector) askFollowers(ctx context.Context, asking *sync.WaitGroup, leader types.ID, complaint string) (majority func() bool) {
	peers := slices.DeleteFunc(others(e.server), func(p timed) bool { return p.id == leader })
	answers, query := make(chan int, len(peers)), url.Values{"leader": {leader.String()}, "complaint": {complaint}}
	for _, peer := range peers {
		asking.Go(func() { answers <- post(ctx, e.client, peer.url+secondPath+"?"+query.Encode()) })
	}
	return func() bool { return seconded(answers, len(peers)) }
}

// seconded waits for the other followers' answers until it is clear whether they and this one make a majority of the store.
func seconded(answers <-chan int, followers int) bool {
	lacking := (followers + 2) / 2
	for left := followers; lacking > 0 && left >= lacking; left-- {
		if status := <-answers; answered(status) && status != http.StatusConflict {
			lacking--
		}
	}
	return lacking == 0
}

// serveSecond tells another follower whether this one shares its complaint of the leader.
func (e *elector) serveSecond(w http.ResponseWriter, r *http.Request) {
	if leader := e.server.Leader(); r.FormValue("leader") != leader.String() || !e.finds(r.Context(), leader, r.FormValue("complaint")) {
		http.Error(w, "this member has no complaint of that leader", http.StatusConflict)
	}
}

func (e *elector) finds(ctx context.Context, leader types.ID, complaint string) bool {
	if complaint == slowLeader {
		// The last pings outlive the request, and end by their own timeout.
		_, slow := e.timePeers(context.WithoutCancel(ctx), new(sync.WaitGroup), leader)
		return slow
	}
	ctx, cancel := context.WithTimeout(ctx, 2*e.timing.Turn)
	defer cancel()
	return slices.ContainsFunc(others(e.server), func(p timed) bool { return p.id == leader && !answered(post(ctx, e.client, p.url+alivePath)) })
}

// timePeers pings the peers for one round, and returns a successor if the leader was slow in it.
func (e *elector) timePeers(ctx context.Context, pinging *sync.WaitGroup, leader types.ID) (next timed, slow bool) {
	stop, cancel := context.WithCancel(ctx)
	defer cancel()
	peers := others(e.server)
	pingers := make([]pinger, len(peers))
	for i, peer := range peers {
		pinging.Go(func() { pingers[i].run(ctx, stop, e.client, peer.url) })
	}
	sched.Rest(ctx, 2*e.timing.Turn)
	for i := range peers {
		peers[i].mean = pingers[i].take()
	}
	next, slow = successor(leader, peers)
	return next, slow && ctx.Err() == nil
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
			sched.Rest(ctx, 8*next.mean+3*e.timing.Store().LeaderBeat())
		}
	}
}
