package store_test

import (
	"testing"
	"time"

	"cellmend/internal/shard"
	"cellmend/internal/store"
)

// A lone member that boots from an image is doubted by the time that its operator can reopen it, as the manual asks.
func TestAnOperatorsReopeningOfADoubtedStoreIsNoPrecaution(t *testing.T) {
	r := newRig(t)
	first := r.join("a1")
	record := first.change("s")
	image := r.global.Snapshot()
	r.cells["a"].SetCondition(store.Down)
	r.cells["b"].SetCondition(store.Down)
	r.global.Doubt()
	r.world.Run(5 * time.Second)
	forgotten := first.change("s")
	first.process.Stop()

	r.global.Rewind(image)
	r.global.Doubt()
	var epoch uint64
	r.operate(func() (err error) {
		epoch, err = r.admin.Reopen("")
		return err
	})
	if epoch <= shard.Epoch(forgotten.GetTerm()) {
		t.Errorf("epoch %d follows term %s", epoch, shard.FormatTerm(forgotten.GetTerm()))
	}
	next := r.start("b1")
	r.within(5*time.Second, "an agent uses the store", func() bool { return next.Global().Epoch() == epoch })
	if next.Global().Doubts(record.GetTerm()).Precaution {
		t.Error("an operator's word for the disks would lift rule 6")
	}
}
