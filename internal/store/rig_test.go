package store_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/store"
)

const fleet = "test"

// reopening is the rest of the second that becomes the epoch, and a few requests.
const reopening = 1100 * time.Millisecond

// rig is a simulated global store and two cells' stores.
type rig struct {
	t        testing.TB
	world    *sched.World
	global   *store.Memory
	cells    map[string]*store.Memory
	operator *sched.Process
	admin    *store.Admin
}

func newBareRig(t testing.TB, seed uint64) *rig {
	world := sched.NewWorld(seed)
	t.Cleanup(world.Close)
	r := &rig{t: t, world: world, global: store.NewMemory(world), operator: world.NewProcess()}
	r.cells = map[string]*store.Memory{"a": store.NewMemory(world), "b": store.NewMemory(world)}
	r.admin = store.NewAdmin(r.operator, fleet, r.global.Client(r.operator, "operator"), r.clients(r.operator, "operator"))
	return r
}

func newRig(t testing.TB) *rig {
	r := newBareRig(t, 1)
	r.operate(r.admin.Initialise)
	return r
}

func (r *rig) clients(p *sched.Process, name string) map[string]store.KV {
	return map[string]store.KV{"a": r.cells["a"].Client(p, name), "b": r.cells["b"].Client(p, name)}
}

func (r *rig) operate(f func() error) {
	r.t.Helper()
	err := errors.New("it did not return")
	r.world.Do(r.operator, func() { err = f() })
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) within(limit time.Duration, what string, done func() bool) {
	r.t.Helper()
	if !r.world.RunUntil(limit, done) {
		r.t.Fatalf("not within %v: %s", limit, what)
	}
}

func (r *rig) wantError(what string, got, want error) {
	r.t.Helper()
	if !errors.Is(got, want) {
		r.t.Fatalf("%s gave %v, want %v", what, got, want)
	}
}

// storedRecords reads the global store alone.
func (r *rig) storedRecords() (records []*api.Record) {
	r.t.Helper()
	r.operate(func() (err error) {
		records, err = store.NewAdmin(r.operator, fleet, r.global.Client(r.operator, "operator"), nil).Records()
		return err
	})
	return records
}

func shardName(i int) string { return fmt.Sprintf("s%05d", i) }

func (r *rig) putSpecs(n int) {
	specs := make([]*api.Spec, n)
	for i := range specs {
		specs[i] = &api.Spec{Shard: shardName(i), Revision: 1}
	}
	r.operate(func() error { return r.admin.PutSpecs(specs) })
}

// agent is a session. Its name begins with its cell's.
type agent struct {
	*store.Session
	r       *rig
	process *sched.Process
}

func (r *rig) start(name string) *agent {
	a := &agent{r: r, process: r.world.NewProcess()}
	a.process.Go(func() {
		a.Session = store.Join(store.Options{
			Sched: a.process, Fleet: fleet, Agent: &api.Agent{Name: name, Cell: name[:1], Addr: name + ":1"},
			Global: r.global.Client(a.process, name), Cells: r.clients(a.process, name),
		})
	})
	r.world.Run(0)
	return a
}

func (r *rig) join(name string) *agent {
	r.t.Helper()
	a := r.start(name)
	r.within(reopening, name+" joins", func() bool { return a.Directory().Loaded() && a.up() })
	r.world.Run(20 * time.Millisecond)
	return a
}

func (a *agent) up() bool { return a.Global().Health().GetUp() && a.Cell().Health().GetUp() }

func (a *agent) do(f func()) {
	a.r.t.Helper()
	if !a.r.world.Do(a.process, f) {
		a.r.t.Fatal("a call did not return")
	}
}

func (a *agent) lock(replica string, above uint64) (lock store.ReplicaLock, err error) {
	a.do(func() { lock, err = a.Cell().Lock(replica, above) })
	return lock, err
}

func (a *agent) mustLock(replica string, above uint64) store.ReplicaLock {
	a.r.t.Helper()
	lock, err := a.lock(replica, above)
	a.r.wantError("locking "+replica, err, nil)
	return lock
}

func (a *agent) release(lock store.Lock) {
	a.do(lock.Release)
	a.r.world.Run(110 * time.Millisecond)
}

func (a *agent) claim(claim store.Claim) (reservation store.Reservation, err error) {
	a.do(func() { reservation, err = a.Global().Reserve(claim) })
	return reservation, err
}

func (a *agent) reserve(name string) store.Reservation {
	a.r.t.Helper()
	reservation, err := a.claim(store.Claim{Shard: name, Record: a.Directory().Record(name)})
	a.r.wantError("reserving "+name, err, nil)
	return reservation
}

func (a *agent) commit(name string, reservation store.Reservation) (record *api.Record, err error) {
	record = &api.Record{Shard: name, Term: reservation.Term(), Cause: reservation.Holder()}
	a.do(func() { err = reservation.Commit(record) })
	return record, err
}

// change is a whole term change.
func (a *agent) change(name string) *api.Record {
	a.r.t.Helper()
	reservation := a.reserve(name)
	record, err := a.commit(name, reservation)
	a.r.wantError("committing "+name, err, nil)
	a.release(reservation)
	return record
}

// changeAll makes a term change of n shards at once, and returns how many failed.
func (a *agent) changeAll(from, to int) (failed int) {
	names := make([]string, 0, to-from)
	for i := from; i < to; i++ {
		names = append(names, shardName(i))
	}
	sched.Each(a.process, names, func(name string) {
		if a.changeNamed(name) != nil {
			failed++
		}
	})
	return failed
}

// changeNamed is one attempt at a term change, for a caller that has the turn.
func (a *agent) changeNamed(name string) error {
	reservation, err := a.Global().Reserve(store.Claim{Shard: name, Record: a.Directory().Record(name)})
	if err != nil {
		return err
	}
	defer reservation.Release()
	return reservation.Commit(&api.Record{Shard: name, Term: reservation.Term()})
}

type host struct {
	*store.Registrar
	process *sched.Process
}

func replicaOn(hostName, shard, id string) *api.Registration {
	return &api.Registration{Shard: shard, Member: &api.Member{Id: id, Host: hostName, Cell: hostName[:1]}}
}

func (r *rig) startHost(name string, replicas ...*api.Registration) *host {
	r.t.Helper()
	h := &host{process: r.world.NewProcess()}
	err := errors.New("it did not return")
	r.world.Do(h.process, func() {
		h.Registrar = store.NewRegistrar(store.RegistrarOptions{
			Sched: h.process, Fleet: fleet, Host: &api.Host{Name: name, Cell: name[:1]},
			KV: r.cells[name[:1]].Client(h.process, name), Replicas: replicas,
		})
		err = h.Flush(5 * time.Second)
	})
	r.wantError("registering "+name, err, nil)
	r.world.Run(10 * time.Millisecond)
	return h
}

func ids(replicas []*api.Registration) string {
	names := make([]string, len(replicas))
	for i, r := range replicas {
		names[i] = r.GetMember().GetId()
	}
	return fmt.Sprint(names)
}
