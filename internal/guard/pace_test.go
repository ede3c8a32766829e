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
