package member_test

import (
	"context"
	"errors"
	"os"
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

// The second is away while the others write. The first then goes back to an image, and goes on with the second. No agent reopens the store.
func TestAMemberWhoseLogDiffersFromTheOthersSetsItsDataAside(t *testing.T) {
	t.Parallel()
	// The terms are far apart, since Raft takes two logs for one if they have the same term where the shorter ends.
	type past struct{ elections, writes int }
	for name, c := range map[string]struct{ third, others past }{
		"it is ahead":            {past{0, 200}, past{6, 60}},
		"it is behind":           {past{0, 60}, past{6, 200}},
		"it is ahead and leads":  {past{6, 200}, past{0, 60}},
		"it is behind and leads": {past{6, 60}, past{0, 200}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 3)
			first, image := r.Member("global-1").DataDir, t.TempDir()
			write := func(n int) {
				for range n {
					r.eventually(func() error {
						_, err := r.stores.Global.Txn(&store.Txn{Then: []store.Op{store.Put(store.Root+"written", nil)}})
						return err
					})
				}
			}
			// Raft needs a snapshot to send, which etcd has made after 100 entries.
			write(110)
			live := func(p past, names ...string) {
				for range p.elections {
					write(1)
					must(t, r.Stop(names...))
					r.Start(names...)
				}
				write(p.writes)
			}
			r.awaitLife(globals()...)
			must(t, r.Stop("global-2", "global-1"))
			must(t, os.CopyFS(image, os.DirFS(first)))
			r.Start("global-1")
			live(c.third, "global-1", "global-3")
			must(t, errors.Join(r.Stop("global-3", "global-1"), r.Wipe("global-1"), os.CopyFS(first, os.DirFS(image))))
			r.Start("global-1", "global-2")
			live(c.others, "global-1", "global-2")

			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			if err := member.Run(ctx, r.Member("global-3")); !errors.Is(err, member.ErrOtherHistory) {
				t.Fatalf("it ended with %v", err)
			}
			r.Start("global-3")
			r.eventually(r.probeThird)
			write(1)
		})
	}
}
