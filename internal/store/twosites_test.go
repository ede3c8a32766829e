package store_test

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
)

func TestTwoSitesThatOpenedTheirStoresInOneSecondGiveOutDifferentTerms(t *testing.T) {
	regions := []*api.Region{{Name: "east", Cells: []string{"c"}}, {Name: "north", Cells: []string{"a"}}, {Name: "west", Cells: []string{"b"}}}
	for second := range time.Duration(len(regions)) {
		r := newRig(t)
		for _, a := range r.atOldHome("a1", "b1") {
			a.process.Stop()
		}
		r.cells["a"].Partition("b1", true)
		r.cells["b"].Partition("a1", true)
		r.world.Run(second * time.Second)
		north, west := r.startIn(regions, "a1", r.restoredCopy(), "north:1"), r.startIn(regions, "b1", r.restoredCopy(), "west:1")
		r.within(moving+2*time.Second, "both stores open", func() bool { return north.globalUp() && west.globalUp() })
		north.beginEra()
		west.beginEra()
		r.world.Run(time.Second)
		ofNorth, ofWest := north.change("s").GetTerm(), west.change("s").GetTerm()
		if shard.Epoch(ofNorth) == shard.Epoch(ofWest) {
			t.Fatalf("they gave out %s and %s", shard.FormatTerm(ofNorth), shard.FormatTerm(ofWest))
		}
		north.do(func() { north.Global().NoteEra(west.Global().Era()) })
		west.do(func() { west.Global().NoteEra(north.Global().Era()) })
		if r.world.Run(moving); north.globalUp() != (ofNorth > ofWest) || west.globalUp() != (ofWest > ofNorth) {
			t.Errorf("the store of term %s is %v, and that of %s is %v", shard.FormatTerm(ofNorth), north.Global().Health(), shard.FormatTerm(ofWest), west.Global().Health())
		}
	}
}
