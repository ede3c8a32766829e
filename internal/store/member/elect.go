package member

import (
	"context"
	"log/slog"
	"net/http"
	"net/url"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3/raftpb"

	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

const campaignPath = "/cellmend/campaign"

// elector calls elections ahead of raft's timeout, which remains in case they fail.
type elector struct {
	server *etcdserver.EtcdServer
	client *http.Client
	timing timing.Policy
	log    *slog.Logger
	ballot ballot
}

// ballot keeps two followers that reach a verdict together from both standing, which would split the vote.
type ballot struct {
	mu sync.Mutex
	// nominee is the member that this one has asked to stand against leader, or itself if it was asked, until the time given.
	leader, nominee types.ID
	until           time.Time
}

// open reports whether an election against this leader is under way. One against an earlier leader is over.
func (b *ballot) open(leader types.ID) bool { return b.leader == leader && time.Now().Before(b.until) }

// nominate reports whether this member may ask another to stand against a leader.
func (b *ballot) nominate(leader, next types.ID, lasts time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.open(leader) {
		return false
	}
	b.leader, b.nominee, b.until = leader, next, time.Now().Add(lasts)
	return true
}

// accept reports whether this member may stand against a leader. Of two that ask each other, the lower id does.
func (b *ballot) accept(leader, self, asker types.ID, lasts time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.open(leader) && (b.nominee != asker || asker < self) {
		return false
	}
	b.leader, b.nominee, b.until = leader, self, time.Now().Add(lasts)
	return true
}

// depose has a successor stand for election. Asking the leader to hand over would depend on the very
// link that is failing. This member does not begin with itself: the fault may lie only between
// it and the leader, which would then take the lead back.
func (e *elector) depose(ctx context.Context, leader types.ID, next timed, why string) {
	ask := func(replacing types.ID) bool {
		query := url.Values{"leader": {replacing.String()}, "from": {e.server.MemberID().String()}}
		return post(ctx, e.client, next.url+campaignPath+"?"+query.Encode()) == http.StatusOK
	}
	if e.server.Leader() != leader || !e.ballot.nominate(leader, next.id, e.timing.Store().Election()) || !ask(leader) {
		return
	}
	e.log.Warn("the leader is "+why+", so another member stands for election", "leader", leader.String(), "next", next.name)
	// The successor loses if its log is behind this member's, which can then win.
	// If it was only slow, this member loses in turn, and it is asked again.
	if e.undecided(ctx, leader, next) && campaign(ctx, e.server) == nil && e.undecided(ctx, leader, next) {
		ask(0)
	}
}

// undecided waits for as many syncs and round trips as an election takes, and reports whether there is no leader.
func (e *elector) undecided(ctx context.Context, old types.ID, next timed) bool {
	for range 4 {
		if !answered(post(ctx, e.client, next.url+pingPath)) || !sched.Rest(ctx, e.timing.Store().LeaderBeat()) {
			return false
		}
		if leader := e.server.Leader(); leader != 0 && leader != old {
			return false
		}
	}
	return e.server.Leader() == 0
}

// serveCampaign stands for election, unless the leader that the caller found wanting has gone already.
func (e *elector) serveCampaign(w http.ResponseWriter, r *http.Request) {
	asker, _ := types.IDFromString(r.FormValue("from")) // a caller need not name itself
	leader := e.server.Leader()
	if r.FormValue("leader") != leader.String() || leader != 0 && !e.ballot.accept(leader, e.server.MemberID(), asker, e.timing.Store().Election()) {
		http.Error(w, "the leader has changed, or is about to", http.StatusConflict)
	} else if err := campaign(r.Context(), e.server); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

// campaign gives raft the message by which a leader tells its successor to stand at
// once. Raft is safe under an election at any time, and etcd's reads rest on no lease.
func campaign(ctx context.Context, server *etcdserver.EtcdServer) error {
	self := uint64(server.MemberID())
	return server.Process(ctx, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &self, To: &self})
}
