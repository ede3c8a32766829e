package member

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/store/etcd"
)

// A member that starts in doubt has the store marked, so that agents reopen it. No transaction may come before that mark. So
// a member with a doubt runs none for its clients, and exchanges raft's messages only with members that it has told of the doubt.

const (
	doubtPath = "/cellmend/doubt"
	// doubtName is an empty file that keeps a doubt across a restart.
	doubtName = "doubt"
)

// doubts has the random names of those that the store has not been marked for, as far as this member knows.
type doubts struct {
	*member
	server *etcdserver.EtcdServer
	door   *peerDoor
	raised alarm

	mu            sync.Mutex
	open, settled []string
}

func (m *member) doubtFile() string { return filepath.Join(m.dir(), doubtName) }

func (m *member) stoppedInDoubt() bool {
	_, err := os.Stat(m.doubtFile())
	return !errors.Is(err, fs.ErrNotExist)
}

func (d *doubts) list() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.open)
}

func (d *doubts) any() bool { return len(d.list()) > 0 }

// add returns once the doubts are on disk, and raft is cut off from every member that may not know of them.
func (d *doubts) add(names ...string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(d.open, name) || slices.Contains(d.settled, name) })
	if len(names) == 0 {
		return nil
	}
	if err := d.door.unlessEnded(func() error { return errors.Join(os.WriteFile(d.doubtFile(), nil, 0o600), etcd.SyncDir(d.dir())) }); err != nil {
		return err
	}
	d.open = append(d.open, names...)
	for _, peer := range others(d.server) {
		d.cuts.set(d.server, peer.id, untold, true)
	}
	d.raised.raise()
	return nil
}

func (d *doubts) serve(w http.ResponseWriter, r *http.Request) {
	if err := d.add(r.URL.Query()["name"]...); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

// barsClients is false in a store that is out of space, which decides nothing, and can't be marked until a client has made room.
func (d *doubts) barsClients() bool {
	return d.any() && !slices.ContainsFunc(d.server.Alarms(), func(a *pb.AlarmMember) bool { return a.GetAlarm() == pb.AlarmType_NOSPACE })
}

// unlessOpen runs a client's transaction. One that was under way when a doubt came may have waited for that member's vote.
func (d *doubts) unlessOpen(run func() error) error {
	if d.barsClients() {
		return rpctypes.ErrGRPCNoLeader
	}
	err := run()
	if d.barsClients() {
		return rpctypes.ErrGRPCTimeout
	}
	return err
}

// settle has the store marked for each doubt, until ctx ends.
func (d *doubts) settle(ctx context.Context, client *http.Client) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.raised:
		}
		d.Log.Warn("the store goes on with the vote of a member whose disk may be old, and nobody can check it. Agents will reopen the store")
		marked, stop := context.WithCancel(ctx)
		var telling sync.WaitGroup
		for _, peer := range others(d.server) {
			telling.Go(func() {
				for more := true; more; more = sched.Rest(marked, askEvery) {
					d.tell(marked, client, peer)
				}
			})
		}
		for more := true; more && d.any(); more = sched.Rest(ctx, askEvery) {
			if name := d.list()[0]; markDoubted(ctx, d.server, name) == nil {
				d.drop(name)
			}
		}
		stop()
		telling.Wait()
	}
}

// tell lets raft reach a member once that shares every doubt. An earlier release knows no such request, and must not keep the store down.
func (d *doubts) tell(ctx context.Context, client *http.Client, peer timed) {
	names := d.list()
	status := post(ctx, client, peer.url+doubtPath+"?"+url.Values{"name": names}.Encode())
	d.mu.Lock()
	defer d.mu.Unlock()
	if (status == http.StatusOK || status == http.StatusNotFound) && slices.Equal(names, d.open) {
		d.cuts.set(d.server, peer.id, untold, false)
	}
}

func (d *doubts) drop(name string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.open, d.settled = slices.DeleteFunc(d.open, func(open string) bool { return open == name }), append(d.settled, name)
	if len(d.open) > 0 {
		return
	}
	_ = d.door.unlessEnded(func() error { return os.Remove(d.doubtFile()) }) // a file that stays costs one more reopening
	d.cuts.mend(d.server, untold)
}

// markDoubted marks the store, unless another member has done so for this doubt.
func markDoubted(ctx context.Context, server *etcdserver.EtcdServer, name string) error {
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	note := store.DoubtNote(name)
	found, err := server.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{readOp(note.Key), readOp(store.MarkKey)}})
	if err != nil || len(found.GetResponses()[0].GetResponseRange().GetKvs()) > 0 {
		return err
	}
	var mark []byte
	unchanged := new(pb.Compare_ModRevision)
	for _, kv := range found.GetResponses()[1].GetResponseRange().GetKvs() {
		mark, unchanged.ModRevision = kv.Value, kv.ModRevision
	}
	ops, _ := store.Doubt(mark) // no agent uses a store whose mark can't be read
	request := &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte(store.MarkKey), Target: pb.Compare_MOD, TargetUnion: unchanged}}}
	for _, op := range append(ops, note) {
		request.Success = append(request.Success, writeOp(op))
	}
	done, err := server.Txn(ctx, request)
	if err == nil && !done.GetSucceeded() {
		err = errors.New("the mark has changed")
	}
	return err
}

// markTimeout ends a try that an election has swallowed.
const markTimeout = 7 * time.Second

func readOp(key string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(key)}}}
}

func writeOp(op store.Op) *pb.RequestOp {
	if op.Kind == store.OpPut {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(op.Key), Value: op.Value}}}
	}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(op.Key), RangeEnd: []byte(op.End)}}}
}
