package store_test

import (
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/store"
)

func recordOfFleet(id, term uint64) *api.Record {
	return &api.Record{Shard: "s", Term: term, Origin: &api.Origin{Id: id, Group: "g", Slot: 1, Slots: 2}}
}

func (a *agent) commitAs(id uint64) {
	reservation := a.reserve("s")
	a.do(func() { a.r.wantError("committing", reservation.Commit(recordOfFleet(id, reservation.Term())), nil) })
	a.r.world.Run(5 * time.Second)
}

func TestARecordOfAnotherFleetIsNotLearned(t *testing.T) {
	r := newRig(t)
	a := r.join("a1")
	a.commitAs(7)
	a.do(func() {
		a.Directory().Learn(recordOfFleet(8, 5))
		a.Directory().Learn(&api.Record{Shard: "s", Term: 6})
	})
	if got := a.Directory().Record("s"); got.GetTerm() != 1 {
		t.Errorf("the record is %v", got)
	}
}

func TestKeysAreRoutedByTheRecordsOrigin(t *testing.T) {
	r := newRig(t)
	a := r.join("a1")
	a.commitAs(7)
	r.operate(func() error { return r.admin.PutSpecs([]*api.Spec{{Shard: "s", Revision: 1, Slot: 0, Slots: 3}}) })
	r.within(time.Second, "the spec arrives", func() bool { return a.Directory().Spec("s") != nil })
	if route := a.Directory().Shard("s").Route(); route.GetSlot() != 1 || route.GetSlots() != 2 {
		t.Errorf("the route is %v", route)
	}
}

func TestTheBackupOfAnotherFleetIsRefused(t *testing.T) {
	trial := newRig(t)
	b := trial.join("a1")
	b.commitAs(8)
	b.commitAs(8)

	r := newRig(t)
	a := r.join("a1")
	a.commitAs(7)
	own := r.global.Snapshot()
	r.global.Restore(trial.global.Snapshot())
	r.world.Run(10 * time.Second)
	if got, health := a.Directory().Record("s"), a.Global().Health(); got.GetOrigin().GetId() != 7 || !strings.Contains(health.GetProblem(), "two fleets") {
		t.Errorf("the record is %v, and the store is %v", got, health)
	}
	r.global.Restore(own)
	r.within(5*time.Second, "the fleet's own backup is taken", a.up)
}

func (r *rig) startAt(name string, global *store.Memory, addr string) *agent {
	return r.startIn(nil, name, global, addr)
}

// startIn is startAt, in a fleet that has regions.
func (r *rig) startIn(regions []*api.Region, name string, global *store.Memory, addr string) *agent {
	a := &agent{r: r, process: r.world.NewProcess()}
	a.do(func() {
		a.Session = store.Join(store.Options{
			Sched: a.process, Fleet: fleet, Agent: &api.Agent{Name: name, Cell: name[:1], Addr: name + ":1"},
			Global: global.Client(a.process, name), GlobalAt: []string{addr}, Cells: r.clients(a.process, name),
			Place: store.PlaceOf(regions, name[:1]),
		})
	})
	return a
}

func TestAFleetUsesOneGlobalStoreAtATime(t *testing.T) {
	r := newRig(t)
	second := store.NewMemory(r.world)
	stays, other := r.startAt("a1", r.global, "old:1"), r.startAt("b1", r.global, "old:1")
	r.within(reopening, "they join", func() bool { return stays.up() && other.up() })
	stays.commitAs(7)
	moved := r.startAt("a2", second, "new:1")
	r.world.Run(10 * time.Second)
	if moved.up() || !stays.up() || stays.Global().Epoch() != 0 {
		t.Fatalf("before the move, the new store is %v and the old %v", moved.Global().Health(), stays.Global().Health())
	}
	admin := store.NewAdmin(r.operator, fleet, second.Client(r.operator, "operator"), r.clients(r.operator, "operator")).At([]string{"new:1"})
	r.world.Do(r.operator, func() { r.wantError("an apply to the new store", admin.Prepare(), store.ErrForeign) })

	r.operate(func() error { _, err := admin.Reopen(""); return err })
	r.world.Run(10 * time.Second)
	if !moved.up() || stays.up() || other.up() {
		t.Errorf("after the move, the new store is %v and the old %v, %v", moved.Global().Health(), stays.Global().Health(), other.Global().Health())
	}
	r.world.Do(r.operator, func() {
		_, err := r.admin.At([]string{"old:1"}).Reopen("")
		r.wantError("reopening the old store", err, store.ErrForeign)
		r.wantError("an apply to the old store", r.admin.Prepare(), store.ErrForeign)
	})
}

func TestAMoveOfTheGlobalStoreIsRefusedWholeAndCanBeTakenBack(t *testing.T) {
	r := newRig(t)
	a, b := r.startAt("a1", r.global, "old:1"), r.startAt("b1", r.global, "old:1")
	up := func() bool { return a.up() && b.up() }
	r.within(reopening, "they join", up)
	a.commitAs(7)
	r.world.Run(10 * time.Second)
	moving := store.NewAdmin(r.operator, fleet, store.NewMemory(r.world).Client(r.operator, "operator"), r.clients(r.operator, "operator")).At([]string{"new:1"})

	r.cells["b"].Partition("operator", true)
	r.world.Do(r.operator, func() {
		_, err := moving.Reopen("")
		r.wantError("a move that can't reach a cell", err, store.ErrUnavailable)
	})
	if r.world.Run(10 * time.Second); !up() {
		t.Fatalf("after a move that was refused, the store is %v", a.Global().Health())
	}

	r.cells["b"].Partition("operator", false)
	r.operate(func() error { _, err := moving.Reopen(""); return err })
	r.within(reopening, "they leave the old store", func() bool { return !a.up() && !b.up() })
	r.operate(func() error { _, err := r.admin.At([]string{"old:1"}).Reopen(""); return err })
	r.world.Run(10 * time.Second)
	epoch := a.Global().Epoch()
	if a.commitAs(7); !up() || b.Global().Epoch() != epoch {
		t.Errorf("back at the old store, it is %v, and epoch %d has become %d", b.Global().Health(), epoch, b.Global().Epoch())
	}
}

func TestASecondHostOfOneNameIsRefusedWhileTheFirstLives(t *testing.T) {
	r := newRig(t)
	a := r.join("a1")
	start := func(addr string, replicas ...*api.Registration) func() {
		p := r.world.NewProcess()
		r.world.Do(p, func() {
			store.NewRegistrar(store.RegistrarOptions{Sched: p, Fleet: fleet, Host: &api.Host{Name: "ah", Cell: "a", Addr: addr}, KV: r.cells["a"].Client(p, addr), Replicas: replicas})
		})
		r.world.Run(15 * time.Second)
		return p.Stop
	}
	expect := func(addr, replicas string) {
		t.Helper()
		if h, _ := a.Directory().Host("ah"); h.Host.GetAddr() != addr || !h.Alive || ids(a.Directory().Replicas("s")) != replicas {
			t.Fatalf("the host is %v, with %s", h, ids(a.Directory().Replicas("s")))
		}
	}
	stop := start("first:1", replicaOn("ah", "s", "r1"))
	start("second:1")
	expect("first:1", "[r1]")
	stop()
	r.world.Run(15 * time.Second)
	expect("second:1", "[]")
}

func TestARegistrationThatWasRefusedIsTriedAgain(t *testing.T) {
	r := newRig(t)
	a := r.join("a1")
	stale := r.startHost("ah1", replicaOn("ah1", "s", "r1"))
	r.startHost("ah2", replicaOn("ah2", "s", "r1"))
	r.world.Do(stale.process, func() { stale.Remove("s", "r1") })
	r.world.Run(5 * time.Second)
	if got := a.Directory().Replicas("s"); len(got) != 1 || got[0].GetMember().GetHost() != "ah2" {
		t.Errorf("got %v", got)
	}
}

func TestAReplicaThatOnlyABackupListsIsNotBelievedWhileItsHostLives(t *testing.T) {
	r := newRig(t)
	a := r.join("a1")
	h := r.startHost("ah", replicaOn("ah", "s", "kept"), replicaOn("ah", "s", "retired"))
	backup := r.cells["a"].Snapshot()
	r.world.Do(h.process, func() { h.Remove("s", "retired") })
	r.world.Run(time.Second)
	r.cells["a"].Partition("ah", true)
	r.cells["a"].Restore(backup)
	r.world.Run(3 * time.Second)
	late := r.join("a2")
	if got := ids(a.Directory().Replicas("s")); got != "[kept]" {
		t.Errorf("before the host has registered again, the replicas are %s", got)
	}
	r.cells["a"].Partition("ah", false)
	r.within(5*time.Second, "the host confirms its replica", func() bool { return ids(late.Directory().Replicas("s")) == "[kept]" })
}

// The backup is from before a reopening, so its mark is not the one that the cells remember.
func TestAnOldBackupAtANewAddressCanBeReopenedAndTheStoreThatWasLeftCanNot(t *testing.T) {
	r := newRig(t)
	a := r.startAt("a1", r.global, "old:1")
	r.startAt("b1", r.global, "old:1")
	r.within(reopening, "it joins", a.up)
	a.commitAs(7)
	restored := store.NewMemory(r.world)
	restored.Rewind(r.global.Snapshot())
	r.operate(func() error { _, err := r.admin.At([]string{"old:1"}).Reopen(""); return err })
	r.world.Run(10 * time.Second)

	moved := store.NewAdmin(r.operator, fleet, restored.Client(r.operator, "operator"), r.clients(r.operator, "operator")).At([]string{"new:1"})
	r.operate(func() error { _, err := moved.Reopen(""); return err })
	a.process.Stop()
	a = r.startAt("a1", restored, "new:1")
	r.within(reopening, "it joins the restored store", a.up)
	r.world.Run(10 * time.Second)
	a.commitAs(7)
	r.world.Do(r.operator, func() {
		_, err := r.admin.Reopen("")
		r.wantError("reopening the store that was left", err, store.ErrForeign)
	})
}
