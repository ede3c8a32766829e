package etcd_test

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/store/etcd"
	"cellmend/internal/store/member"
	"cellmend/internal/store/storetest"
)

func TestMain(m *testing.M) {
	member.UseSmallSegments()
	os.Exit(m.Run())
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newFleet(t *testing.T) *storetest.Fleet {
	t.Parallel()
	fleet, err := storetest.New(t.TempDir(), 1, "a")
	must(t, err)
	t.Cleanup(func() { must(t, fleet.Close()) })
	return fleet
}

func conformReal(t *testing.T, fleet *storetest.Fleet) (*sched.Real, *etcd.Stores) {
	must(t, fleet.Ready(""))
	turns, stores, err := fleet.Connect(pki.Operator)
	must(t, err)
	client := stores.Clients[""]
	c := subject{T: t, s: turns, kv: client}
	c.setReadOnly = func(on bool) { c.check(client.SetReadOnly(t.Context(), on)) }
	c.compact = func() {
		revision := c.run().Revision
		c.check(client.Do(t.Context(), func(ctx context.Context, cc *grpc.ClientConn) error {
			_, err := pb.NewKVClient(cc).Compact(ctx, &pb.CompactionRequest{Revision: revision, Physical: true})
			return err
		}))
	}
	must(t, turns.Enter(func() { conform(c) }))
	return turns, stores
}

func TestOwnMemberConforms(t *testing.T) {
	fleet := newFleet(t)
	fleet.Start("global-1")
	conformReal(t, fleet)
}

func TestAnExternalStoreThatTrustsTheFleetsAuthorityIsRefused(t *testing.T) {
	fleet := newFleet(t)
	operator := pki.Paths(fleet.Config.Certs, pki.Operator)
	for _, external := range []config.ExternalStore{{}, {CAFile: operator.CA, CertFile: operator.Cert, KeyFile: operator.Key}} {
		external.Endpoints = []string{"https://" + fleet.Config.Global.Members[0].Addr}
		wrong := *fleet
		cfg := *fleet.Config
		cfg.Global, wrong.Config = config.Store{External: &external}, &cfg
		if _, _, err := wrong.Connect(pki.Operator); err == nil || !strings.Contains(err.Error(), "authority of its own") {
			t.Errorf("%+v gave %v", external, err)
		}
	}
}

// TestStockEtcd runs the program that CELLMEND_TEST_ETCD names, or the etcd on
// PATH, as an external global store with mutual TLS.
func TestStockEtcd(t *testing.T) {
	program, err := exec.LookPath(cmp.Or(os.Getenv("CELLMEND_TEST_ETCD"), "etcd"))
	if err != nil {
		t.Skip("no etcd program: install one, or set CELLMEND_TEST_ETCD")
	}
	fleet := newFleet(t)
	own := *fleet.Config
	own.Certs = t.TempDir()
	_, err = pki.Provision(&own, false)
	must(t, err)
	place, files, user := fleet.Config.Global.Members[0], pki.Paths(own.Certs, "global-1"), pki.Paths(own.Certs, pki.Operator)
	client, peer := "https://"+place.Addr, "http://"+place.Peer
	stock := exec.CommandContext(t.Context(), program, "--name", "stock", "--data-dir", filepath.Join(t.TempDir(), "data"),
		"--listen-client-urls", client, "--advertise-client-urls", client,
		"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", "stock="+peer,
		"--cert-file", files.Cert, "--key-file", files.Key, "--trusted-ca-file", files.CA, "--client-cert-auth")
	must(t, stock.Start())
	t.Cleanup(func() { _ = stock.Wait() })
	fleet.Config.Global = config.Store{External: &config.ExternalStore{Endpoints: []string{client}, CAFile: user.CA, CertFile: user.Cert, KeyFile: user.Key}}
	fleet.Start("a-store1")
	turns, stores := conformReal(t, fleet)

	must(t, turns.Enter(func() {
		admin := store.NewAdmin(turns, "test", stores.Global, stores.Cells)
		session := store.Join(store.Options{Sched: turns, Fleet: "test", Agent: &api.Agent{Name: "a1", Cell: "a"}, Global: stores.Global, Cells: stores.Cells})
		change := func() error {
			r, err := session.Global().Reserve(store.Claim{Shard: "s", Record: session.Directory().Record("s")})
			if err != nil {
				return err
			}
			defer r.Release()
			return r.Commit(&api.Record{Shard: "s", Term: r.Term()})
		}
		reopen := func() error {
			_, err := admin.Reopen("")
			return err
		}
		for _, step := range []func() error{admin.Initialise, change, change, reopen, change} {
			err = errors.Join(err, persist(turns, step))
		}
	}))
	must(t, err)
	must(t, stores.Clients[""].Snapshot(t.Context(), filepath.Join(t.TempDir(), "backup")))
	must(t, stores.Clients[""].Reclaim(t.Context()))
}

func persist(s sched.Scheduler, f func() error) error {
	deadline := s.Now().Add(time.Minute)
	for {
		if err := f(); err == nil || s.Now().After(deadline) {
			return err
		}
		s.Sleep(20 * time.Millisecond)
	}
}

// relay stands for one member. Frozen, it holds its connections open and passes nothing on.
type relay struct {
	net.Listener
	frozen atomic.Bool
	// source is where the latest connection came from.
	source atomic.Pointer[net.TCPAddr]
}

type valve struct {
	io.Writer
	frozen *atomic.Bool
}

func (v valve) Write(p []byte) (int, error) {
	if v.frozen.Load() {
		return len(p), nil
	}
	return v.Writer.Write(p)
}

func newRelay(t *testing.T, to string) *relay {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	r := &relay{Listener: listener}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	pipe := func(to, from net.Conn) {
		defer context.AfterFunc(t.Context(), func() { _ = from.Close() })()
		_, _ = io.Copy(valve{to, &r.frozen}, from)
		_ = to.Close()
	}
	running.Go(func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			r.source.Store(in.RemoteAddr().(*net.TCPAddr))
			if out, err := net.Dial("tcp", to); err == nil {
				running.Go(func() { pipe(out, in) })
				running.Go(func() { pipe(in, out) })
			}
		}
	})
	return r
}

func TestClientLeavesAFrozenMemberAndNoticesAHungWatch(t *testing.T) {
	fleet := newFleet(t)
	fleet.Start("global-1")
	must(t, fleet.Ready(""))
	creds, err := pki.Load(fleet.Config.Certs, "test", pki.Operator)
	must(t, err)
	addr := fleet.Config.Global.Members[0].Addr
	first, second := newRelay(t, addr), newRelay(t, addr)
	cfg := &config.Config{Global: config.Store{Members: []config.StoreMember{{Addr: first.Addr().String()}, {Addr: second.Addr().String()}}}}
	turns := sched.NewReal()
	defer turns.Stop()
	client, err := etcd.Open(turns, cfg, "", creds, "127.0.0.9:1")
	must(t, err)
	defer client.Close()

	must(t, turns.Enter(func() {
		c := subject{T: t, s: turns, kv: client}
		var revision int64
		write := func() error {
			result, err := client.Txn(&store.Txn{Then: []store.Op{put("/k", "v")}})
			revision = result.Revision
			return err
		}
		swap := func() {
			first.frozen.Store(!first.frozen.Load())
			second.frozen.Store(!first.frozen.Load())
		}
		second.frozen.Store(true)
		c.check(persist(turns, write))
		c.want("the source address", first.source.Load().IP, "127.0.0.9")

		w := client.Watch("/k", revision-1)
		defer w.Close()
		_, err := c.events(w, revision)
		c.check(err)
		swap()
		_, _, err = w.Next(time.Minute)
		c.want("the hung watch", err, "the watch has gone silent")
		c.check(persist(turns, write))

		swap()
		c.want("a write to the frozen member fails", write() != nil, true)
		c.check(persist(turns, write))
	}))
}
