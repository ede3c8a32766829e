package store_test

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/store"
)

// moving is long enough to ask the cells, tell them, wait for the old store's agents, and reopen.
const moving = 10 * time.Second

// atOldHome starts agents, and has their cells remember the global store.
func (r *rig) atOldHome(names ...string) (agents []*agent) {
	for _, name := range names {
		a := r.startAt(name, r.global, "old:1")
		r.within(reopening, name+" joins", a.up)
		agents = append(agents, a)
	}
	agents[0].change("s")
	r.world.Run(3 * time.Second)
	return agents
}

func (r *rig) restoredCopy() *store.Memory {
	restored := store.NewMemory(r.world)
	restored.Restore(r.global.Snapshot())
	return restored
}

func (r *rig) wantOldStoreClosed() {
	r.t.Helper()
	var err error
	r.world.Do(r.operator, func() { err = r.admin.ListCells() })
	r.wantError("a write to the old store", err, store.ErrLeftBehind)
}

func (a *agent) globalUp() bool { return a.Global().Health().GetUp() }

func TestTheOldStoreIsClosedBeforeACopyAtNewAddressesOpens(t *testing.T) {
	for name, prepare := range map[string]func(*rig, *store.Memory){
		"an agent opens it":            func(*rig, *store.Memory) {},
		"the old agent's cell is down": func(r *rig, _ *store.Memory) { r.cells["b"].SetCondition(store.Silent) },
		"the new agent's cell is new":  func(r *rig, _ *store.Memory) { r.cells["a"].Empty() },
		"an operator opens it": func(r *rig, restored *store.Memory) {
			r.operate(store.NewAdmin(r.operator, fleet, restored.Client(r.operator, "operator"), r.clients(r.operator, "operator")).At([]string{"new:1"}).Prepare)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			agents := r.atOldHome("a1", "b1")
			stays, restored := agents[1], r.restoredCopy()
			lock := stays.reserve("s")
			agents[0].process.Stop()
			prepare(r, restored)
			moved := r.startAt("a1", restored, "new:1")
			r.within(moving, "the copy opens", moved.up)
			if _, err := stays.commit("s", lock); err == nil {
				t.Fatal("the old store committed a term")
			}
			r.wantOldStoreClosed()
			r.within(moving, "it is read", func() bool { return moved.Directory().Record("s") != nil })
			epoch, record := moved.Global().Epoch(), moved.change("s")
			stays.do(func() { stays.Directory().Learn(record) })
			if r.world.Run(moving); stays.globalUp() || !moved.up() || moved.Global().Epoch() != epoch {
				t.Errorf("the old store is %v, and the new %v", stays.Global().Health(), moved.Global().Health())
			}
		})
	}
}

// restoreApart opens a copy for cell a while that and cell b can't reach each other's stores.
func (r *rig) restoreApart() (stays, moved *agent) {
	agents := r.atOldHome("a1", "b1")
	agents[0].process.Stop()
	r.cells["a"].Partition("b1", true)
	r.cells["b"].Partition("a1", true)
	moved = r.startAt("a1", r.restoredCopy(), "new:1")
	r.within(moving, "the copy opens", moved.up)
	r.world.Run(time.Minute)
	return agents[1], moved
}

func TestACellThatMissedAMoveIsToldAsItReturns(t *testing.T) {
	r := newRig(t)
	stays, _ := r.restoreApart()
	r.cells["b"].Partition("a1", false)
	r.within(4*time.Second, "its agent leaves the old store", func() bool { return !stays.globalUp() })
	r.world.Run(time.Second)
	r.wantOldStoreClosed()
}

func TestATermOfAnotherStoreDoesNotReopenTheOldOne(t *testing.T) {
	r := newRig(t)
	stays, moved := r.restoreApart()
	record := moved.change("s")
	stays.do(func() { stays.Directory().Learn(record) })
	if r.world.Run(moving); stays.globalUp() {
		t.Fatalf("with a cell unheard, the old store is open in epoch %d", stays.Global().Epoch())
	}
	r.cells["a"].Partition("b1", false)
	r.world.Run(moving)
	r.wantOldStoreClosed()
}

func TestATermThatNoCellCanPlaceReopensTheStore(t *testing.T) {
	r := newRig(t)
	a := r.atOldHome("a1", "b1")[0]
	a.do(func() { a.Directory().Learn(&api.Record{Shard: "s", Term: shard.EpochStart(7) + 1}) })
	r.within(moving, "it is reopened", func() bool { return a.up() && a.Global().Epoch() > 7 })
}

func TestAnEraThatNoCellCanPlaceDoesNotReopenTheStore(t *testing.T) {
	r := newRig(t)
	a := r.atOldHome("a1", "b1")[0]
	a.do(func() { a.Directory().Learn(&api.Record{Shard: "s", Term: shard.EpochStart(shard.InEra(1, 7)) + 1}) })
	if r.world.Run(moving); a.globalUp() {
		t.Errorf("the store is open in epoch %d", a.Global().Epoch())
	}
}

func TestOneOfTwoSitesStoresIsLeftWhenTheyMeet(t *testing.T) {
	for _, gap := range []time.Duration{0, time.Minute} {
		r := newRig(t)
		for _, a := range r.atOldHome("a1", "b1") {
			a.process.Stop()
		}
		r.cells["a"].Partition("b1", true)
		r.cells["b"].Partition("a1", true)
		first := r.startAt("a1", r.restoredCopy(), "north:1")
		r.world.Run(gap)
		second := r.startAt("b1", r.restoredCopy(), "west:1")
		r.within(moving, "both copies open", func() bool { return first.up() && second.up() })
		second.beginEra()
		first.beginEra()
		first.do(func() { first.Global().NoteEra(second.Global().Era()) })
		second.do(func() { second.Global().NoteEra(first.Global().Era()) })
		r.cells["a"].Partition("b1", false)
		r.cells["b"].Partition("a1", false)
		if r.world.Run(moving); first.up() == second.up() || gap > 0 && first.up() {
			t.Errorf("opened %v apart, the first is %v, and the second %v", gap, first.Global().Health(), second.Global().Health())
		}
	}
}

func TestAStoreThatSharesAnAddressWithItsSuccessorIsClosed(t *testing.T) {
	for _, cut := range []bool{false, true} {
		r := newRig(t)
		agents := r.atOldHome("a1", "b1")
		agents[0].process.Stop()
		r.cells["b"].Partition("a1", cut)
		stays, moved := agents[1], r.startAt("a1", r.restoredCopy(), "new:1,old:1")
		r.within(moving, "the copy opens", moved.up)
		if stays.globalUp() != cut {
			t.Fatalf("with its cell cut off: %t, the old store is %v", cut, stays.Global().Health())
		}
		moved.beginEra()
		r.cells["b"].Partition("a1", false)
		epoch, record := moved.Global().Epoch(), moved.change("s")
		stays.do(func() { stays.Directory().Learn(record) })
		if r.world.Run(moving); !moved.up() || moved.Global().Epoch() != epoch {
			t.Errorf("the new store is %v", moved.Global().Health())
		}
		r.wantOldStoreClosed()
	}
}

func TestAReopeningThroughAnotherAddressLeavesTheStoreOpen(t *testing.T) {
	r := newRig(t)
	agents := r.atOldHome("a1", "b1")
	r.operate(func() error { _, err := r.admin.At([]string{"balancer:1"}).Reopen(""); return err })
	if r.world.Run(moving); !agents[0].up() || !agents[1].up() {
		t.Errorf("the store is %v and %v", agents[0].Global().Health(), agents[1].Global().Health())
	}
}

func TestAgentsThatNameARestoredStoreDifferentlyAllComeToUseIt(t *testing.T) {
	for _, addrs := range []string{"new:1,old:1", "balancer:1"} {
		for late := time.Duration(0); late < moving; late += 150 * time.Millisecond {
			r := newRig(t)
			for _, a := range r.atOldHome("a1", "b1") {
				a.process.Stop()
			}
			r.global.Restore(r.global.Snapshot())
			first := r.startAt("a1", r.global, addrs)
			r.world.Run(late)
			second := r.startAt("b1", r.global, "old:1")
			if r.world.Run(2 * moving); !first.up() || !second.up() {
				t.Fatalf("started %v apart, they find it %v and %v", late, first.Global().Health(), second.Global().Health())
			}
		}
	}
}

func TestACopyWaitsForACellThatAnswersAndIsNotTold(t *testing.T) {
	r := newRig(t)
	r.atOldHome("a1", "b1")[0].process.Stop()
	r.cells["b"].SetCondition(store.ReadOnly)
	moved := r.startAt("a1", r.restoredCopy(), "new:1")
	if r.world.Run(2 * moving); moved.globalUp() {
		t.Fatal("the copy has opened")
	}
	r.cells["b"].SetCondition(store.Up)
	r.within(2*moving, "the copy opens", moved.up)
}

// reopenThrough is an operator's reopening of the first of some stores, each of which answers at one of the addresses.
func (r *rig) reopenThrough(addrs string, stores ...*store.Memory) (err error) {
	var members []store.KV
	for _, m := range stores {
		members = append(members, m.Client(r.operator, "operator"))
	}
	admin := store.NewAdmin(r.operator, fleet, members[0], r.clients(r.operator, "operator")).At([]string{addrs}).Through(members)
	r.world.Do(r.operator, func() { _, err = admin.Reopen("") })
	return err
}

func TestAClosedStoreIsReopenedOnlyIfItAnswersAtEveryAddress(t *testing.T) {
	r := newRig(t)
	for _, a := range r.atOldHome("a1", "b1") {
		a.process.Stop()
	}
	restored := r.restoredCopy()
	other := r.startAt("a1", restored, "old:1")
	r.within(moving, "the copy opens", other.up)
	r.world.Run(moving)
	late := r.startAt("a2", r.global, "new:1,old:1")
	r.world.Run(moving)
	r.wantOldStoreClosed()

	r.wantError("a reopening while another store has one address", r.reopenThrough("new:1,old:1", r.global, restored), store.ErrLeftBehind)
	r.wantError("a reopening", r.reopenThrough("new:1,old:1", r.global, r.global), nil)
	if other.globalUp() {
		t.Error("both stores are open")
	}
	if r.world.Run(moving); !late.up() || other.globalUp() {
		t.Errorf("the store is %v, and the other %v", late.Global().Health(), other.Global().Health())
	}
}

func TestAClosedStoreStaysSoIfItsSuccessorMayHaveAQuorumOrHasBegunAnEra(t *testing.T) {
	for successor, promoted := range map[string]bool{"old:1,west:1,west:2": false, "old:1": true} {
		r := newRig(t)
		for _, a := range r.atOldHome("a1", "b1") {
			a.process.Stop()
		}
		other := r.startAt("a1", r.restoredCopy(), successor)
		if r.within(moving, "the copy opens", other.up); promoted {
			other.beginEra()
		}
		r.world.Run(moving)
		r.startAt("a2", r.global, "old:1,old:2")
		r.world.Run(moving)
		r.wantOldStoreClosed()
		r.wantError("a reopening beside "+successor, r.reopenThrough("old:1,old:2", r.global, r.global), store.ErrLeftBehind)
	}
}
