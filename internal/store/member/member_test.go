package member_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"cellmend/api"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/store"
	"cellmend/internal/store/etcd"
	"cellmend/internal/store/member"
	"cellmend/internal/store/storetest"
	"cellmend/internal/transport"
)

func TestMain(m *testing.M) {
	member.UseSmallSegments()
	os.Exit(m.Run())
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func globals() []string { return []string{"global-1", "global-2", "global-3"} }

// rig is a running fleet, and an operator's connections to it.
type rig struct {
	*storetest.Fleet
	t      *testing.T
	turns  *sched.Real
	stores *etcd.Stores
	admin  *store.Admin
}

func newRig(t *testing.T, members int) *rig {
	t.Parallel()
	fleet, err := storetest.New(t.TempDir(), members, "a", "b")
	must(t, err)
	t.Cleanup(func() { must(t, fleet.Close()) })
	r := &rig{Fleet: fleet, t: t}
	r.turns, r.stores, err = fleet.Connect(pki.Operator)
	must(t, err)
	r.admin = store.NewAdmin(r.turns, "test", r.stores.Global, r.stores.Cells)
	r.Start(globals()[:members]...)
	r.Start("a-store1")
	must(t, r.Ready("", "a"))
	// The store of cell b runs only if a test starts it.
	r.eventually(store.NewAdmin(r.turns, "test", r.stores.Global, map[string]store.KV{"a": r.stores.Cells["a"]}).Initialise)
	return r
}

// eventually repeats a call, with the turn, until it succeeds.
func (r *rig) eventually(f func() error) {
	r.t.Helper()
	var err error
	must(r.t, r.turns.Enter(func() {
		deadline := time.Now().Add(time.Minute)
		for err = f(); err != nil && time.Now().Before(deadline); err = f() {
			r.turns.Sleep(20 * time.Millisecond)
		}
	}))
	must(r.t, err)
}

func (r *rig) memberIDs() (ids map[string]uint64, err error) {
	ids = map[string]uint64{}
	return ids, r.stores.Clients[""].Do(r.t.Context(), func(ctx context.Context, cc *grpc.ClientConn) error {
		list, err := pb.NewClusterClient(cc).MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
		for _, m := range list.GetMembers() {
			ids[m.GetName()] = m.GetID()
		}
		return err
	})
}

func (r *rig) awaitMembers(good func(map[string]uint64) bool) (ids map[string]uint64) {
	r.eventually(func() (err error) {
		r.turns.Outside(func() { ids, err = r.memberIDs() })
		if err == nil && !good(ids) {
			err = errors.New("the members are not as expected")
		}
		return err
	})
	return ids
}

func (r *rig) join() (session *store.Session) {
	r.eventually(func() error {
		session = store.Join(store.Options{
			Sched: r.turns, Fleet: "test", Agent: &api.Agent{Name: "a-agent1", Cell: "a"}, Global: r.stores.Global, Cells: r.stores.Cells,
		})
		return nil
	})
	return session
}

func (r *rig) reserve(session *store.Session, name string) (reservation store.Reservation) {
	r.eventually(func() (err error) {
		reservation, err = session.Global().Reserve(store.Claim{Shard: name, Record: session.Directory().Record(name)})
		return err
	})
	return reservation
}

func (r *rig) commit(session *store.Session, name string) (record *api.Record) {
	r.eventually(func() error {
		reservation, err := session.Global().Reserve(store.Claim{Shard: name, Record: session.Directory().Record(name)})
		if err != nil {
			return err
		}
		defer reservation.Release()
		record = &api.Record{Shard: name, Term: reservation.Term()}
		return reservation.Commit(record)
	})
	return record
}

// awaitRecord waits for the global store itself to have a record.
func (r *rig) awaitRecord(want *api.Record) {
	alone := store.NewAdmin(r.turns, "test", r.stores.Global, nil)
	r.eventually(func() error {
		records, err := alone.Records()
		if err == nil && !slices.ContainsFunc(records, want.EqualVT) {
			err = errors.New("the global store lacks the record")
		}
		return err
	})
}

func TestMemberWithAnEmptyDiskNeverVotesAsItsOldSelf(t *testing.T) {
	r := newRig(t, 3)
	record := r.commit(r.join(), "s1")
	before := r.awaitMembers(func(ids map[string]uint64) bool { return len(ids) == 3 && ids[""] == 0 })

	// With one member left, the emptied one would make a majority if it could vote.
	must(t, r.Stop("global-2", "global-3"))
	must(t, r.Wipe("global-3"))
	r.Start("global-3")
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if r.stores.Clients[""].Ready(ctx) == nil {
		t.Fatal("the store took a write on the vote of a member that had lost its disk")
	}

	r.Start("global-2")
	after := r.awaitMembers(func(ids map[string]uint64) bool {
		return len(ids) == 3 && ids["global-3"] != 0 && ids["global-3"] != before["global-3"]
	})
	if after["global-1"] != before["global-1"] || after["global-2"] != before["global-2"] {
		t.Errorf("other members changed from %v to %v", before, after)
	}
	must(t, r.Stop("global-1"))
	r.awaitRecord(record)
}

// keepStarting runs a member again whenever it fails, as systemd would, until it is stopped or the test ends.
func (r *rig) keepStarting(name string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for ctx.Err() == nil {
			_ = member.Run(ctx, r.Member(name))
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	r.t.Cleanup(stop)
	return stop
}

// The third gets as far as being known to the others, and can't open its client port. For all that they can tell, it may have voted.
func TestFounderThatLosesItsDiskBeforeItsStartIsRecordedGivesUpItsID(t *testing.T) {
	for name, wiped := range map[string]bool{"wiped": true, "restarted": false} {
		t.Run(name, func(t *testing.T) {
			r := newUnfounded(t)
			taken, err := new(net.ListenConfig).Listen(t.Context(), "tcp", r.Config.Global.Members[2].Addr)
			must(t, err)
			stop := r.keepStarting("global-3")
			r.Start("global-1", "global-2")
			founder := r.awaitMembers(func(ids map[string]uint64) bool { return len(ids) == 3 })["global-3"]
			stop()
			must(t, taken.Close())
			if wiped {
				must(t, r.Wipe("global-3"))
			}
			r.keepStarting("global-3")
			// Its client port opens only once it has settled on an id.
			r.eventually(func() (err error) {
				var conn net.Conn
				if conn, err = new(net.Dialer).DialContext(t.Context(), "tcp", taken.Addr().String()); err == nil {
					conn.Close()
				}
				return err
			})
			if id := r.awaitMembers(func(ids map[string]uint64) bool { return ids["global-3"] != 0 })["global-3"]; (id != founder) != wiped {
				t.Errorf("its id was %x, and is %x", founder, id)
			}
		})
	}
}

func TestRestoredStoreIsSealedThenReopenedAndCaughtUp(t *testing.T) {
	r := newRig(t, 3)
	session := r.join()
	r.commit(session, "s1")
	held := r.reserve(session, "s2")
	backup := filepath.Join(t.TempDir(), "global.db")
	must(t, r.stores.Clients[""].Snapshot(t.Context(), backup))
	forgotten := r.commit(session, "s1")

	must(t, r.Stop(globals()...))
	must(t, r.Wipe(globals()...))
	for _, name := range globals() {
		must(t, member.Restore(t.Context(), r.Member(name), backup))
	}
	r.Start(globals()...)
	r.awaitRecord(forgotten)

	var err error
	must(t, r.turns.Enter(func() { err = held.Commit(&api.Record{Shard: "s2", Term: held.Term()}) }))
	if !errors.Is(err, store.ErrLost) {
		t.Errorf("a commit under a lock from the backup gave %v", err)
	}
	if next := r.reserve(session, "s2"); shard.Epoch(next.Term()) == 0 || !next.Reopened() {
		t.Errorf("after the restore, term %s was reserved, with Reopened %v", shard.FormatTerm(next.Term()), next.Reopened())
	}
}

func TestEmptiedStoreIsRefilled(t *testing.T) {
	r := newRig(t, 3)
	record := r.commit(r.join(), "s1")
	must(t, r.Stop(globals()...))
	must(t, r.Wipe(globals()...))
	r.Start(globals()...)
	r.awaitRecord(record)
}

func TestRestoreRefusesAndChangesNothing(t *testing.T) {
	r := newRig(t, 1)
	backup := filepath.Join(t.TempDir(), "global.db")
	must(t, r.stores.Clients[""].Snapshot(t.Context(), backup))
	data, err := os.ReadFile(backup)
	must(t, err)
	torn, empty := backup+".torn", backup+".empty"
	must(t, os.WriteFile(torn, data[:len(data)/2], 0o600))
	must(t, os.WriteFile(empty, nil, 0o600))

	for _, c := range []struct{ name, file, want string }{
		{"global-1", backup, "already holds"},
		{"b-store1", backup, "this is the global store of fleet test, not the store of cell b"},
		{"b-store1", torn, "checksum"},
		{"b-store1", empty, "checksum"},
		{"nobody", backup, "nobody"},
	} {
		if err := member.Restore(t.Context(), r.Member(c.name), c.file); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("restoring %s from %s gave %v, want %q", c.name, filepath.Base(c.file), err, c.want)
		}
	}
	if left, _ := os.ReadDir(r.Member("b-store1").DataDir); len(left) > 0 {
		t.Errorf("the refused restores left %v", left)
	}
}

func TestEachRoleGetsOnlyItsOwnStores(t *testing.T) {
	r := newRig(t, 1)
	for _, c := range []struct {
		holder, cell, key string
		write, maintain   bool
	}{
		{pki.Operator, "", "lock/s1", true, true},
		{"b-agent1", "", "lock/s1", true, false},
		{"a-agent1", "a", "lock/s1-a1", true, false},
		{"b-agent1", "a", "view/hold/1/s1", true, false},
		{"b-agent1", "a", "lock/s1-a1", false, false},
		{"b-agent1", "a", "view/record/s1", false, false},
		{"a-host1", "a", "view/alive/a-host1", true, false},
		{"a-host1", "a", "view/alive/a-host2", false, false},
		{"a-host1", "a", "view/replica/s1/s1-a1", false, false},
		{"a-host1", "a", "view/record/s1", false, false},
		{"a-host1", "a", "view/hold/1/s1", false, false},
		{"a-host1", "a", "lock/s1-a1", false, false},
		{"a-host1", "a", "mark", false, false},
		{"a-host1", "", "view/alive/a-host1", false, false},
		{"b-host1", "a", "view/alive/b-host1", false, false},
		{"b-store1", "a", "x", false, false},
		{"b-store1", "", "x", false, false},
		{pki.Viewer, "", "x", false, false},
		{pki.Viewer, "a", "x", false, false},
		{pki.Client, "", "x", false, false},
		{pki.Client, "a", "x", false, false},
	} {
		turns, stores, err := r.Connect(c.holder)
		must(t, err)
		kv := stores.Clients[c.cell]
		judge := func(what string, allowed bool, call func() error) {
			var err error
			r.eventually(func() error {
				if err = call(); err != nil && !strings.Contains(err.Error(), "may not") {
					return err
				}
				return nil
			})
			if (err == nil) != allowed {
				t.Errorf("%s by %s in store %q gave %v", what, c.holder, c.cell, err)
			}
		}
		judge("a write of "+c.key, c.write, func() (err error) {
			_ = turns.Enter(func() { _, err = kv.Txn(&store.Txn{Then: []store.Op{store.Put(store.Root+c.key, []byte("y"))}}) })
			return err
		})
		judge("a snapshot", c.maintain, func() error { return kv.Snapshot(t.Context(), filepath.Join(t.TempDir(), "db")) })
	}
}

func TestAHostCannotGetRoundItsLimitsByAnotherCall(t *testing.T) {
	r := newRig(t, 1)
	_, stores, err := r.Connect("a-host1")
	must(t, err)
	lock := []byte(store.LockPrefix + "s1-a1")
	put := []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: lock}}}}
	for method, request := range map[string]any{
		pb.KV_Put_FullMethodName:            &pb.PutRequest{Key: lock},
		pb.KV_DeleteRange_FullMethodName:    &pb.DeleteRangeRequest{Key: lock},
		pb.KV_Compact_FullMethodName:        &pb.CompactionRequest{Revision: 1},
		pb.Lease_LeaseRevoke_FullMethodName: &pb.LeaseRevokeRequest{ID: 1},
		pb.KV_Txn_FullMethodName:            &pb.TxnRequest{Compare: []*pb.Compare{{Key: lock, Result: pb.Compare_GREATER}}, Failure: put},
	} {
		err := stores.Clients["a"].Do(t.Context(), func(ctx context.Context, cc *grpc.ClientConn) error {
			return cc.Invoke(ctx, method, request, &pb.TxnResponse{})
		})
		if err == nil || !strings.Contains(err.Error(), "may not") {
			t.Errorf("%s gave %v", method, err)
		}
	}
}

func TestAHostReadsNoSpecOrRecord(t *testing.T) {
	r := newRig(t, 1)
	turns, stores, err := r.Connect("a-host1")
	must(t, err)
	spec, index := store.Root+"view/spec/s1", store.Root+"placed/a-host1/"
	for name, txn := range map[string]*store.Txn{
		"a spec":                  {Then: []store.Op{store.Get(spec)}},
		"a record, within":        {Else: []store.Op{store.Nest(&store.Txn{Then: []store.Op{store.Get(store.Root + "view/record/s1")}})}},
		"a comparison":            {If: []store.Cond{{Key: spec, Test: store.Above, Value: []byte("1")}}},
		"everything":              {Then: []store.Op{store.Get(store.Root).Prefix()}},
		"past the end of its own": {Then: []store.Op{{Key: index, End: store.PrefixEnd(store.Root)}}},
	} {
		r.eventually(func() (err error) {
			_ = turns.Enter(func() { _, err = stores.Clients["a"].Txn(txn) })
			if err == nil {
				t.Errorf("%s was read", name)
			} else if !strings.Contains(err.Error(), "may not read") {
				return err
			}
			return nil
		})
	}
}

func TestARevokedCertificateLosesItsOpenConnections(t *testing.T) {
	r := newRig(t, 3)
	// The thief keeps copies of the files, and so never learns of the list.
	stolen := t.TempDir()
	must(t, os.CopyFS(stolen, os.DirFS(r.Config.Certs)))
	creds, err := pki.Load(stolen, "test", "a-agent1")
	must(t, err)
	thief, err := etcd.Open(nil, r.Config, "", creds, "")
	must(t, err)
	defer thief.Close()
	must(t, thief.Ready(t.Context()))

	creds, err = pki.Load(stolen, "test", "global-3")
	must(t, err)
	peer, err := tls.Dial("tcp", r.Config.Global.Members[0].Peer, creds.ClientTLS(transport.RoleStore))
	must(t, err)
	defer peer.Close()
	_, err = io.WriteString(peer, "GET /version HTTP/1.1\r\nHost: store\r\n\r\n")
	must(t, err)

	authority, err := pki.OpenAuthority(r.Config.Certs, "test")
	must(t, err)
	must(t, authority.Revoke([]string{"a-agent1", "global-3"}))
	_, err = pki.Provision(r.Config, false)
	must(t, err)
	must(t, peer.SetDeadline(time.Now().Add(30*time.Second)))
	if _, err := io.ReadAll(peer); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection to the peer port is still open")
	}
	r.eventually(func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := thief.Ready(ctx); err == nil {
			return errors.New("the store still takes the revoked certificate's writes")
		}
		return nil
	})
	// The member whose certificate was replaced is needed for a majority.
	must(t, r.Stop("global-2"))
	r.commit(r.join(), "s1")
}

func TestUsageIsCountedAtTheStore(t *testing.T) {
	r := newRig(t, 1)
	session, global := r.join(), r.stores.Clients[""]
	r.commit(session, "s1")
	before, err := global.Usage(t.Context())
	must(t, err)
	r.commit(session, "s1")
	r.eventually(func() error {
		_, err := r.admin.Records()
		return err
	})
	after, err := global.Usage(t.Context())
	must(t, err)
	if u := after.Since(before); u.LockAttempts == 0 || u.RecordsRead == 0 || u.Requests < 3 || u.Requests >= after.Requests || u.Quantile(0.99) == 0 {
		t.Errorf("counted %d lock attempts and %d keys in %d of %d requests", u.LockAttempts, u.RecordsRead, u.Requests, after.Requests)
	}
}

func TestReclaimEndsAReadOnlySpell(t *testing.T) {
	r := newRig(t, 1)
	session := r.join()
	must(t, r.stores.Clients[""].SetReadOnly(t.Context(), true))
	r.eventually(func() error {
		if h := session.Global().Health(); h.GetUp() || !strings.Contains(h.GetProblem(), "out of space") {
			return errors.New("the agent has not noticed: " + h.GetProblem())
		}
		return nil
	})
	must(t, r.stores.Clients[""].Reclaim(t.Context()))
	r.commit(session, "s1")
}
