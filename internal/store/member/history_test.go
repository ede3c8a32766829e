package member_test

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/lease"

	"cellmend/internal/store"
	"cellmend/internal/store/etcd"
	"cellmend/internal/store/member"
)

// exposeThird restarts global-3, and returns its server once it keeps up. ended has the outcome of that run.
func (r *rig) exposeThird() (server *etcdserver.EtcdServer, ended <-chan error) {
	must(r.t, r.Stop("global-3"))
	ctx, cancel := context.WithCancel(context.Background())
	started, outcome, over := make(chan *etcdserver.EtcdServer, 1), make(chan error, 1), make(chan struct{})
	go func() {
		outcome <- member.Run(ctx, member.Exposed(r.Member("global-3"), started))
		close(over)
	}()
	r.t.Cleanup(func() {
		cancel()
		<-over
	})
	select {
	case server = <-started:
	case err := <-outcome:
		r.t.Fatal(err)
	}
	r.eventually(r.probeThird)
	return server, outcome
}

func (r *rig) probeThird() error {
	prober := etcd.NewProber(r.stores)
	defer prober.Close()
	return prober.Probe("global", r.Config.Global.Members[2].Addr)
}

func TestAMemberWithAnotherHistorySetsItsDataAside(t *testing.T) {
	r := newRig(t, 3)
	server, ended := r.exposeThird()
	server.KV().Put([]byte(store.MarkKey), []byte("one that the others never had"), lease.NoLease)
	select {
	case err := <-ended:
		if !errors.Is(err, member.ErrOtherHistory) {
			t.Errorf("it ended with %v", err)
		}
	case <-time.After(time.Minute):
		t.Error("it still runs")
	}
}

// A member that can't write its database still answers from memory, and still knows its leader.
func TestAMemberThatIsStuckFailsItsProbe(t *testing.T) {
	r := newRig(t, 3)
	server, _ := r.exposeThird()
	writes := server.Backend().BatchTx()
	writes.LockOutsideApply()
	defer writes.Unlock()
	r.eventually(func() error {
		_, _ = r.stores.Global.Txn(&store.Txn{Then: []store.Op{store.Put(store.Root+"written", nil)}}) // the stuck one can't answer
		if r.probeThird() == nil {
			return errors.New("it was found up")
		}
		return nil
	})
}

// The third can't be stopped for the restore, as when its machine is paused.
func TestAMemberThatRunsThroughARestoreSetsItsDataAside(t *testing.T) {
	r := newRig(t, 3)
	backup, others := filepath.Join(t.TempDir(), "global.db"), globals()[:2]
	r.awaitLife(globals()...)
	must(t, r.stores.Clients[""].Snapshot(t.Context(), backup))
	_, ended := r.exposeThird()
	time.Sleep(time.Second) // by now it has most likely seen a majority of its own life, which must not end its watch
	must(t, r.Stop(others...))
	must(t, r.Wipe(others...))
	for _, name := range others {
		must(t, member.Restore(t.Context(), r.Member(name), backup))
	}
	r.Start(others...)
	select {
	case err := <-ended:
		if !errors.Is(err, member.ErrOtherLife) {
			t.Errorf("it ended with %v", err)
		}
	case <-time.After(time.Minute):
		t.Fatal("it still runs")
	}
	r.awaitLife(others...)
}
