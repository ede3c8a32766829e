package member_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"cellmend/internal/config"
	"cellmend/internal/pki"
	"cellmend/internal/store"
	"cellmend/internal/store/etcd"
	"cellmend/internal/store/member"
)

// leaderSeenBy asks one member of the global store who leads.
func (r *rig) leaderSeenBy(self config.StoreMember) (leader uint64, err error) {
	creds, err := pki.Load(r.Config.Certs, r.Config.Fleet, pki.Operator)
	if err != nil {
		return 0, err
	}
	alone, err := etcd.Open(nil, &config.Config{Global: config.Store{Members: []config.StoreMember{self}}}, "", creds, "")
	if err != nil {
		return 0, err
	}
	defer alone.Close()
	err = alone.Do(r.t.Context(), func(ctx context.Context, cc *grpc.ClientConn) error {
		status, err := pb.NewMaintenanceClient(cc).Status(ctx, &pb.StatusRequest{})
		leader = status.GetLeader()
		return err
	})
	return leader, err
}

// awaitLeader returns the leader once every member names the same one, other than old.
func (r *rig) awaitLeader(old uint64) (leader uint64) {
	r.eventually(func() (err error) {
		r.turns.Outside(func() {
			named := map[uint64]bool{}
			for _, each := range r.Config.Global.Members {
				var failed error
				leader, failed = r.leaderSeenBy(each)
				named[leader], err = true, errors.Join(err, failed)
			}
			if len(named) > 1 || leader == 0 || leader == old {
				err = errors.Join(err, errors.New("the members do not agree on a new leader"))
			}
		})
		return err
	})
	return leader
}

func TestLeaderThatStillSendsHeartbeatsIsDeposedIfItIsSlow(t *testing.T) {
	r := newRig(t, 3)
	ids := r.awaitMembers(func(ids map[string]uint64) bool { return len(ids) == 3 && ids[""] == 0 })
	must(t, r.Stop(globals()...))
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for _, name := range globals() {
		running.Go(func() {
			if err := member.Run(ctx, member.Doubtful(r.Member(name))); err != nil {
				t.Error(err)
			}
		})
	}
	old := r.awaitLeader(0)
	for name, id := range ids {
		if id != old {
			continue
		}
		// A pipe with no reader stalls the sync that a ping waits for.
		stalled := filepath.Join(r.Member(name).DataDir, name, "ping")
		must(t, errors.Join(syscall.Mkfifo(stalled+".pipe", 0o600), os.Rename(stalled+".pipe", stalled)))
		t.Cleanup(func() {
			reader, err := os.OpenFile(stalled, os.O_RDONLY|syscall.O_NONBLOCK, 0)
			must(t, errors.Join(err, reader.Close()))
		})
	}
	r.awaitLeader(old)
	r.commit(r.join(), "s")
}

// Raft alone leaves the store without a leader for a second or more, and a lock fails meanwhile.
func TestLockRidesThroughItsLeadersDeath(t *testing.T) {
	r := newRig(t, 3)
	ids := r.awaitMembers(func(ids map[string]uint64) bool { return len(ids) == 3 && ids[""] == 0 })
	must(t, r.Stop(globals()...))
	var running sync.WaitGroup
	defer running.Wait()
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	defer logFile.Close()
	kill := map[uint64]context.CancelFunc{}
	for _, name := range globals() {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		options := member.Patient(member.Abrupt(r.Member(name)))
		kill[ids[name]], options.Log = stop, slog.New(slog.NewTextHandler(logFile, nil))
		running.Go(func() {
			if err := member.Run(ctx, options); err != nil {
				t.Error(err)
			}
		})
	}
	session := r.join()
	r.commit(session, "s")
	leader := r.awaitLeader(0)
	before, err := os.ReadFile(logFile.Name())
	must(t, err)
	kill[leader]()
	must(t, r.turns.Enter(func() {
		for i := 0; i < 20 && err == nil; i++ {
			_, err = session.Global().Reserve(store.Claim{Shard: fmt.Sprint("s", i)})
			r.turns.Sleep(20 * time.Millisecond)
		}
	}))
	must(t, err)
	r.eventually(func() error {
		after, err := os.ReadFile(logFile.Name())
		if !strings.Contains(string(after[len(before):]), "the leader is silent") {
			return errors.Join(err, fmt.Errorf("no follower found the leader silent; the members logged:\n%s", after))
		}
		return nil
	})
}
