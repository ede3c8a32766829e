package member

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"cellmend/internal/sched"
	"cellmend/internal/store"
)

// If a member on an old disk makes a majority with one that was away, the two go on from before entries that a third has applied.
// Raft can't take those back. Agents reopen a store that has gone backward, so the third then shows another mark than the others.

// ErrOtherHistory means that a member has applied entries that the others lack.
var ErrOtherHistory = errors.New("this member's data differs from that of the others, which have gone on from an older state")

const (
	markPath          = "/cellmend/mark"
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
		_, _ = io.WriteString(w, mark) // the asker tries again
	}
}

// askMark returns "" if there is no whole answer, as from 0.2.
func askMark(ctx context.Context, client *http.Client, peer string) string {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+peer+markPath, nil)
	if err != nil {
		return ""
	}
	response, err := client.Do(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	mark, err := io.ReadAll(io.LimitReader(response.Body, maxStanding))
	if err != nil || response.StatusCode != http.StatusOK {
		return ""
	}
	return string(mark)
}

// watchHistory raises an alarm once a majority of the members agree on a mark that this one does not have.
func (m *member) watchHistory(ctx context.Context, client *http.Client, server *etcdserver.EtcdServer, differs alarm) {
	for len(m.all) > 2 && sched.Rest(ctx, compareMarksEvery) {
		if m.outvoted(ctx, client, server) {
			differs.raise()
			return
		}
	}
}

func (m *member) outvoted(ctx context.Context, client *http.Client, server *etcdserver.EtcdServer) bool {
	ctx, cancel := context.WithTimeout(ctx, m.Timing.Repair)
	defer cancel()
	own, err := readMark(ctx, server)
	votes, most := map[string]int{}, 0
	for _, other := range m.all {
		if other.Name == m.self.Name || err != nil {
			continue
		}
		switch mark := askMark(ctx, client, other.Peer); mark {
		case own:
			return false
		case "":
		default:
			votes[mark]++
			most = max(most, votes[mark])
		}
	}
	if most <= len(m.all)/2 {
		return false
	}
	// The store may have been reopened between the reads.
	again, err := readMark(ctx, server)
	return err == nil && again == own
}
