package store_test

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/store"
)

func (a *agent) beginEra() {
	a.r.t.Helper()
	a.do(func() {
		era, err := a.Global().BeginEra()
		if err != nil || !a.Global().AwaitEra(era) {
			a.r.t.Errorf("era %d was not begun: %v", era, err)
		}
	})
}

// promoteApart restores the global store at another home, and begins an era there. The first agent keeps the old store.
func (r *rig) promoteApart() (old, site *agent) {
	old, second := r.startAt("a1", r.global, "old:1"), store.NewMemory(r.world)
	second.Restore(r.global.Snapshot())
	site = r.startAt("b1", second, "new:1")
	r.within(2*reopening, "they join", func() bool { return old.up() && site.up() })
	site.beginEra()
	r.world.Run(3 * time.Second)
	return old, site
}

func TestANewEraRaisesTermsAndExposesNoShard(t *testing.T) {
	r := newRig(t)
	a, b := r.join("a1"), r.join("b1")
	a.reserve("s")
	a.beginEra()
	b.do(func() { b.Global().AwaitEra(1) })
	if lock := b.reserve("s"); shard.Era(shard.Epoch(lock.Term())) != 1 || lock.Reopened() {
		t.Errorf("the next term is %s, and reopened is %t", shard.FormatTerm(lock.Term()), lock.Reopened())
	}
}

func TestAStoreThatWasLeftBehindIsRefusedFromThenOn(t *testing.T) {
	r := newRig(t)
	old, site := r.promoteApart()
	old.do(func() { old.Global().NoteEra(site.Global().Era()) })
	r.world.Run(time.Second)
	untold := r.startAt("a2", r.global, "old:1")
	if r.world.Run(10 * time.Second); old.up() || untold.up() || !site.up() {
		t.Fatalf("the old store is %v and %v, and the new %v", old.Global().Health(), untold.Global().Health(), site.Global().Health())
	}
	r.world.Do(r.operator, func() {
		_, err := r.admin.Reopen("")
		r.wantError("reopening it", err, store.ErrLeftBehind)
		r.wantError("an apply to it", r.admin.Initialise(), store.ErrLeftBehind)
	})
}

func TestARecordOfALaterEraReopensNoOtherStore(t *testing.T) {
	r := newRig(t)
	old, site := r.promoteApart()
	record := &api.Record{Shard: "s", Term: shard.EpochStart(site.Global().Epoch()) + 1}
	old.do(func() { old.Directory().Learn(record) })
	if _, err := old.claim(store.Claim{Shard: "s", Record: record}); err == nil {
		t.Error("the old store gave out a term above the site's")
	}
	if r.world.Run(10 * time.Second); old.up() || old.Global().Epoch() != 0 {
		t.Errorf("the old store is %v, in epoch %d", old.Global().Health(), old.Global().Epoch())
	}
}

func TestACellKnowsOfAnEraAsSoonAsItIsBegun(t *testing.T) {
	r := newRig(t)
	a := r.atOldHome("a1", "b1")[0]
	a.do(func() {
		_, err := a.Global().BeginEra()
		r.wantError("beginning an era", err, nil)
	})
	a.process.Stop()
	r.global.Empty()
	a = r.startAt("a1", r.global, "old:1")
	r.within(moving, "the store is reopened in that era", func() bool { return a.up() && shard.Era(a.Global().Epoch()) == 1 })
}

func TestTheFleetsOwnStoreIsReopenedIfItGoesBackPastAnEra(t *testing.T) {
	r := newRig(t)
	a, before := r.startAt("a1", r.global, "old:1"), r.global.Snapshot()
	r.within(reopening, "it joins", a.up)
	a.beginEra()
	for _, goBack := range []func(){func() { r.global.Rewind(before) }, func() { r.global.Restore(before) }, r.global.Empty} {
		epoch := a.Global().Epoch()
		goBack()
		if r.world.Run(10 * time.Second); !a.up() || a.Global().Epoch() <= epoch {
			t.Fatalf("the store is %v, and epoch %d has become %d", a.Global().Health(), epoch, a.Global().Epoch())
		}
	}
}
