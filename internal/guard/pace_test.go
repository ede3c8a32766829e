package guard_test

import (
	"testing"
	"time"
)

func TestSlowDisksGetNoSyncThatAWriteDoesNotNeed(t *testing.T) {
	c, primary, f1, f2 := serving(t)
	for _, r := range c.replicas {
		r.data.SyncTime = 40 * time.Millisecond
	}
	primary.mustWrite("slow")
	c.world.Run(time.Second)
	batches, at := 0, [2]uint64{}
	const writes = 40
	for range writes {
		primary.mustWrite("steady")
		c.world.Run(100 * time.Millisecond)
		for i, f := range []*replica{f1, f2} {
			if index := f.status().GetPosition().GetIndex(); index != at[i] {
				batches, at[i] = batches+1, index
			}
		}
	}
	// One follower takes each write, and the spare a few batches, which end with each log file.
	if batches > writes+8 {
		t.Errorf("followers took %d batches for %d writes", batches, writes)
	}
	primary.mustWrite("last")
	c.within(3*time.Second, "both have applied it", func() bool { return f1.has("last") && f2.has("last") })
}

func TestSpareGoesByTimeIfTheEngineAsks(t *testing.T) {
	c := newCohort(t, 1, "a", "b", "c")
	c.spareRest = 50 * time.Millisecond
	c.changeTerm(1, c.replicas...)
	primary, f1, f2 := c.replicas[0], c.replicas[1], c.replicas[2]
	primary.mustWrite("first")
	c.world.Run(3 * time.Second)
	c.packets = 0
	const writes = 40
	for range writes {
		primary.mustWrite("steady")
		c.world.Run(5 * time.Millisecond)
	}
	if c.packets > 2*(writes+writes/3) {
		t.Errorf("%d writes took %d packets", writes, c.packets)
	}
	primary.mustWrite("last")
	c.within(60*time.Millisecond, "both have it", func() bool {
		return f1.db.State().End == primary.db.State().End && f2.db.State().End == primary.db.State().End
	})
}
