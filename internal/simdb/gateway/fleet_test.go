package gateway

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/client"
	"cellmend/internal/loopback"
	checker "cellmend/internal/password"
	"cellmend/internal/pki"
	"cellmend/internal/replica"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/simdb"
	"cellmend/internal/simdb/front"
	"cellmend/internal/simdb/server"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
)

const (
	fleetName = "test"
	password  = "secret"
	patience  = time.Minute
)

// fleet is real replicas in the test's process, with the test as their agent.
type fleet struct {
	t       testing.TB
	dir, ip string
	sizes   simdb.Options
	// syncTime is added to each sync of a replica's data.
	syncTime atomic.Int64
	dialer   *mtls.Dialer
	agent    *mtls.Server
	shards   []*cohort
	// routes are never updated, so a client must learn of failovers from replicas.
	routes []*api.Route
}

// cohort is one shard.
type cohort struct {
	*fleet
	name    string
	members []*api.Member
	record  *api.Record
	stops   map[string]func()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newFleet(t testing.TB, shards int, sizes simdb.Options) *fleet {
	// An address of its own keeps a stopped replica's ports from other programs.
	network := must(loopback.Claim())
	t.Cleanup(func() { _ = network.Close() })
	f := &fleet{t: t, dir: t.TempDir(), ip: network.Machine(1), sizes: sizes}
	authority := must(pki.OpenAuthority(f.dir, fleetName))
	for name, role := range map[string]transport.Role{"host": transport.RoleHost, "agent": transport.RoleAgent, pki.Client: transport.RoleClient} {
		if err := authority.Issue(pki.Subject{Peer: transport.Peer{Name: name, Role: role}}); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.WriteFile(filepath.Join(f.dir, "password"), []byte(password), 0o600); err != nil {
		t.Fatal(err)
	}
	creds := must(pki.Load(f.dir, fleetName, "agent"))
	f.dialer = mtls.NewDialer(creds, mtls.Options{})
	t.Cleanup(f.dialer.Close)
	for slot := range shards {
		c := f.newCohort(slot)
		f.routes = append(f.routes, &api.Route{Shard: c.name, Slot: uint32(slot), Slots: uint32(shards), Record: c.record})
	}
	mux, turns := new(transport.Mux), sched.NewReal()
	transport.Handle(mux, func(_ transport.Peer, request *api.RoutesRequest) (*api.Routes, error) {
		other := func(r *api.Route) bool { return request.GetShard() != "" && r.GetShard() != request.GetShard() }
		return &api.Routes{Routes: slices.DeleteFunc(slices.Clone(f.routes), other)}, nil
	}, transport.RoleClient)
	f.agent = must(mtls.Listen(f.ip+":0", creds))
	f.agent.Add("agent", turns, mux)
	t.Cleanup(func() { f.agent.Close() })
	return f
}

func (f *fleet) newCohort(slot int) *cohort {
	c := &cohort{fleet: f, name: fmt.Sprintf("s%d", slot), stops: map[string]func(){}}
	for i, cell := range []string{"a", "b", "c"} {
		port := 10000 + 10*slot + 2*i
		c.members = append(c.members, &api.Member{
			Id: c.name + "-" + cell, Cell: cell, Host: "host",
			Addr: fmt.Sprintf("%s:%d", f.ip, port), DbAddr: fmt.Sprintf("%s:%d", f.ip, port+1),
		})
		c.start(c.members[i])
	}
	c.changeTerm(c.members[0])
	f.shards = append(f.shards, c)
	return c
}

func (c *cohort) start(m *api.Member) {
	dir := filepath.Join(c.dir, m.GetId())
	launch := replica.Launch{
		Identity: shard.Identity(fleetName, c.name, m), Member: m, Dir: dir, Certs: c.dir, PasswordFile: filepath.Join(c.dir, "password"),
		DataDir: filepath.Join(dir, "data"), PromiseDir: filepath.Join(dir, "promise"), WitnessPath: filepath.Join(dir, "witness"),
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() {
		ended <- replica.Run(ctx, launch, server.Engine(server.Options{DB: c.sizes}), replica.Hooks{Data: c.slowly})
	}()
	stop := sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			c.t.Error(err)
		}
	})
	c.stops[m.GetId()] = stop
	c.t.Cleanup(stop)
	c.await(m, func(*api.Status) bool { return true })
}

func (c *cohort) stop(m *api.Member) {
	c.stops[m.GetId()]()
	delete(c.stops, m.GetId())
}

func (c *cohort) call(m *api.Member, request transport.Message) (*api.Status, error) {
	status := new(api.Status)
	return status, c.dialer.Call(transport.Replica(m), request, status, patience)
}

func (c *cohort) await(m *api.Member, holds func(*api.Status) bool) *api.Status {
	for start := time.Now(); ; time.Sleep(2 * time.Millisecond) {
		status, err := c.call(m, &api.StatusRequest{Target: shard.Identity(fleetName, c.name, m)})
		if err == nil && holds(status) {
			return status
		}
		if time.Since(start) > patience {
			c.t.Fatalf("%s stays at %v: %v", m.GetId(), status, err)
		}
	}
}

// changeTerm fences the running replicas, syncs them and announces a primary.
func (c *cohort) changeTerm(primary *api.Member) {
	next := &api.Record{Shard: c.name, Term: c.record.GetTerm() + 1, Primary: primary.GetId(), Cohort: c.members, Policy: &api.Policy{K: 1}}
	running := slices.DeleteFunc(slices.Clone(c.members), func(m *api.Member) bool { return c.stops[m.GetId()] == nil })
	change := func(m *api.Member) *api.Change {
		return &api.Change{
			Target: shard.Identity(fleetName, c.name, m), Token: &api.Token{Term: next.GetTerm(), Holder: "agent"},
			BootId: c.await(m, func(*api.Status) bool { return true }).GetBootId(), Record: c.record,
		}
	}
	source, best := running[0], new(api.Status)
	for _, m := range running {
		status := must(c.call(m, &api.FenceRequest{Change: change(m)}))
		if shard.PositionOf(best.GetPosition()).Before(shard.PositionOf(status.GetPosition())) {
			source, best = m, status
		}
		next.Synced = append(next.Synced, &api.Boot{Replica: m.GetId(), BootId: status.GetBootId()})
	}
	wait := uint32(patience.Milliseconds())
	if c.record == nil {
		best = must(c.call(source, &api.SyncRequest{Change: change(source), WaitMs: wait}))
	}
	for _, m := range running {
		if m != source {
			must(c.call(m, &api.SyncRequest{Change: change(m), Source: source, SourceBootId: best.GetBootId(), Until: best.GetPosition(), WaitMs: wait}))
			c.await(m, func(s *api.Status) bool { return s.GetPosition().EqualVT(best.GetPosition()) })
		}
	}
	c.record = next
	must(c.call(primary, &api.MendRequest{Change: change(primary)}))
	for _, m := range running {
		if m != primary {
			must(c.call(m, &api.MendRequest{Change: change(m)}))
		}
	}
}

// failOver stops the primary, moves the shard to the next member, and starts the
// old primary again for the next term change to take in.
func (c *cohort) failOver() {
	old := shard.Primary(c.record)
	c.stop(old)
	c.changeTerm(c.members[(slices.Index(c.members, old)+1)%len(c.members)])
	c.start(old)
}

func (f *fleet) options() client.Options {
	return client.Options{
		Fleet: fleetName, Certs: f.dir, Password: password, Timeout: patience,
		Agents: []client.Agent{{Name: "gone", Addr: f.ip + ":9999"}, {Name: "agent", Addr: f.agent.Addr()}},
	}
}

func (f *fleet) client() *client.Client {
	c := must(client.New(context.Background(), f.options()))
	f.t.Cleanup(c.Close)
	return c
}

// gateway serves the fleet, and returns its address.
func (f *fleet) gateway() string { return f.gatewayOf(f.client()) }

func (f *fleet) gatewayOf(c *client.Client) string {
	listener := must(net.Listen("tcp", f.ip+":0"))
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error)
	go func() {
		served <- front.Serve(ctx, listener, front.Options{Password: checker.Known(password, "test"), Backend: Backends(c)})
	}()
	f.t.Cleanup(func() {
		cancel()
		c.Close()
		if err := <-served; err != nil && !errors.Is(err, context.Canceled) {
			f.t.Error(err)
		}
	})
	return listener.Addr().String()
}

// during runs work, and fails each shard over a few times in the middle of it.
// Work must call progress now and then, and return once that reports false.
func (f *fleet) during(workers int, work func(worker int, progress func() bool)) {
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	defer running.Wait()
	defer cancel()
	beats := make(chan struct{})
	for worker := range workers {
		running.Go(func() {
			work(worker, func() bool {
				select {
				case beats <- struct{}{}:
				default:
				}
				return ctx.Err() == nil
			})
			cancel()
		})
	}
	for round := range 5 {
		for range 3 {
			select {
			case <-beats:
			case <-ctx.Done():
				f.t.Error("the work ended before the failovers did")
				return
			}
		}
		if time.Sleep(rand.N(time.Millisecond)); round < 4 {
			f.shards[round%len(f.shards)].failOver()
		}
	}
}
