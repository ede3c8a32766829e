package member

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"cellmend/internal/sched"
	"cellmend/internal/store"
)

// If a member on an old disk makes a majority with one that was away, the two go on from before entries that a third has applied.
// Raft can't take those back. Agents reopen a store that has gone backward, so the third then shows another mark than the others.
// If the lost entries changed no key, only the logs differ: the third has applied more than the others have committed, or conflicts with the leader.

// ErrOtherHistory means that a member has applied entries that the others lack.
var ErrOtherHistory = errors.New("this member's data differs from that of the others, which have gone on from an older state")

const (
	markPath = "/cellmend/mark"
	// committedHeader has the index that was committed once the mark had been read.
	committedHeader   = "Cellmend-Committed"
	compareMarksEvery = 3 * time.Second
)

// readMark describes the store's mark as of a linearizable read, which is the same at every member of one history.
func readMark(ctx context.Context, server *etcdserver.EtcdServer) (string, error) {
	found, err := server.Range(ctx, &pb.RangeRequest{Key: []byte(store.MarkKey)})
	if err != nil || len(found.GetKvs()) == 0 {
		return "none", err
	}
	return fmt.Sprintf("%d %s", found.GetKvs()[0].ModRevision, found.GetKvs()[0].Value), nil
}

func serveMark(w http.ResponseWriter, r *http.Request, server *etcdserver.EtcdServer) {
	if mark, err := readMark(r.Context(), server); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	} else {
		w.Header().Set(committedHeader, strconv.FormatUint(server.CommittedIndex(), 10))
		_, _ = io.WriteString(w, mark) // the asker tries again
	}
}

// askMark returns "" if there is no whole answer, as from 0.2.
func askMark(ctx context.Context, client *http.Client, peer string) (mark string, committed uint64) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+peer+markPath, nil)
	if err != nil {
		return "", 0
	}
	response, err := client.Do(request)
	if err != nil {
		return "", 0
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxStanding))
	committed, badIndex := strconv.ParseUint(response.Header.Get(committedHeader), 10, 64)
	if err != nil || badIndex != nil || response.StatusCode != http.StatusOK {
		return "", 0
	}
	return string(body), committed
}

// historian compares a member's history with the others'.
type historian struct {
	*member
	client   *http.Client
	server   *etcdserver.EtcdServer
	conflict *conflict
	// barren counts the rounds in a row in which this member has led, and could neither read nor apply anything.
	barren int
}

// watch raises an alarm once a majority of the members have gone on in a way that this one can't follow.
func (h *historian) watch(ctx context.Context, differs alarm) {
	for len(h.all) > 2 && sched.Rest(ctx, compareMarksEvery) {
		if h.outvoted(ctx) {
			differs.raise()
			return
		}
	}
}

func (h *historian) ownMark(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, compareMarksEvery)
	defer cancel()
	return readMark(ctx, h.server)
}

func (h *historian) outvoted(ctx context.Context) bool {
	applied := h.server.AppliedIndex()
	own, err := h.ownMark(ctx)
	stuck := err != nil
	if stuck {
		h.conflict.applied.Store(applied)
	} else {
		h.conflict.forget()
	}
	h.leaveIfBarren(ctx, stuck && h.server.AppliedIndex() == applied)
	marks, differ, agree := map[string]int{}, 0, 1
	for _, other := range h.all {
		if other.Name == h.self.Name {
			continue
		}
		switch mark, committed := askMark(ctx, h.client, other.Peer); {
		case mark == "":
		case committed < applied || h.conflict.found.Load():
			differ++
		case stuck:
		case mark == own:
			agree++
		default:
			marks[mark]++
		}
	}
	majority := len(h.all)/2 + 1
	if differ > 0 && agree >= majority && h.server.Leader() != h.server.MemberID() {
		// A member that has committed less can serve reads only if it leads, on answers that mean another log.
		h.Log.Warn("the leader is on another history than most members, so this one stands for election")
		_ = campaign(ctx, h.server) // the next round tries again
	}
	if differ >= majority {
		return true
	}
	if !slices.ContainsFunc(slices.Collect(maps.Values(marks)), func(n int) bool { return n >= majority }) {
		return false
	}
	// The store may have been reopened between the reads.
	again, err := h.ownMark(ctx)
	return err == nil && again == own
}

// leaveIfBarren has another member stand for election while this member leads to no effect. If it is the one on another
// history, they answer its heartbeats and take none of its entries, so raft would leave the store down for good.
func (h *historian) leaveIfBarren(ctx context.Context, idle bool) {
	self, peers := h.server.MemberID(), others(h.server)
	if h.barren++; !idle || h.server.Leader() != self {
		h.barren = 0
	}
	if h.barren > 1 && len(peers) > 0 {
		next := peers[rand.IntN(len(peers))]
		h.Log.Warn("this member leads and can commit nothing, so another stands for election", "next", next.name)
		post(ctx, h.client, next.url+campaignPath+"?leader="+self.String())
	}
}
