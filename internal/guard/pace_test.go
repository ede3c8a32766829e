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

func TestASpareThatNobodyReadsTakesItsEntriesWithTheHeartbeat(t *testing.T) {
	c := newCohort(t, 1, "a", "b", "c")
	c.spareRest, c.unhurried = 50*time.Millisecond, true
	c.changeTerm(1, c.replicas...)
	primary, quick, spare := c.replicas[0], c.replicas[1], c.replicas[2]
	primary.mustWrite("first")
	c.world.Run(3 * time.Second)
	const writes = 40
	// batches writes for two seconds, and counts the spare's.
	batches := func() (count int) {
		for range writes {
			before := [2]uint64{quick.db.State().End.Index, spare.db.State().End.Index}
			primary.mustWrite("steady")
			if quick.db.State().End != primary.db.State().End {
				quick, spare, before[1] = spare, quick, before[0]
			}
			if c.world.Run(50 * time.Millisecond); spare.db.State().End.Index != before[1] {
				count++
			}
		}
		return count
	}
	if got := batches(); got < 4 || got > 6 {
		t.Errorf("with no reader, the spare took %d batches in five heartbeats", got)
	}
	c.unhurried = false
	if got := batches(); got < writes/2 {
		t.Errorf("with a reader, the spare took %d batches for %d writes", got, writes)
	}
	c.unhurried = true
	batches()
	quick.process.Pause()
	began := c.world.Elapsed()
	if primary.mustWrite("hedged"); c.world.Elapsed()-began > 50*time.Millisecond {
		t.Errorf("a write waited %v for the spare", c.world.Elapsed()-began)
	}
}
