package guard_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/disk"
)

func TestWhatARestartedReplicaKnowsOfItself(t *testing.T) {
	flip := func(content []byte) []byte {
		for i := range content {
			content[i] ^= 1
		}
		return content
	}
	for _, test := range []struct {
		name                  string
		harm                  func(r *replica, old *disk.Memory)
		proven, lost, damaged bool
	}{
		{"a process restart", func(*replica, *disk.Memory) {}, true, false, false},
		{"a reboot", func(r *replica, _ *disk.Memory) { r.witness.Replace(disk.NewMemory()) }, false, false, false},
		{"a corrupt witness", func(r *replica, _ *disk.Memory) { r.witness.Edit("/witness", flip) }, false, false, false},
		{"an empty disk", func(r *replica, _ *disk.Memory) { r.data.Replace(disk.NewMemory()) }, false, true, false},
		{"an old disk", func(r *replica, old *disk.Memory) { r.data.Replace(old) }, false, true, false},
		{"a corrupt state file", func(r *replica, _ *disk.Memory) { r.data.Edit("/data/guard.state", flip) }, false, true, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			c, primary, f, other := serving(t)
			old := f.data.Clone()
			primary.mustWrite("second")
			c.world.Run(time.Second)
			f.process.Stop()
			test.harm(f, old)
			// The verdict must outlast another restart.
			for range 2 {
				f.restart()
				if s := f.status(); s.Proven != test.proven || s.LostData != test.lost || s.NeedsReseed != test.damaged {
					t.Fatal(s)
				}
			}
			if f.reboot(); f.status().LostData != test.lost {
				t.Fatal("a reboot changed the mark")
			}
			if test.damaged {
				f.reseed(other)
			} else {
				f.mend()
			}
			c.within(time.Second, "healthy", func() bool { return f.healthy() && f.has("second") && !f.status().LostData })
		})
	}
}

func TestDiskThatForgotOnlyAPromiseHasLostData(t *testing.T) {
	c, _, f, _ := serving(t)
	c.world.Run(time.Second)
	old := f.data.Clone()
	c.must(f.fence(2))
	f.data.Replace(old)
	if f.restart(); f.status().Proven || !f.status().LostData {
		t.Fatal(f.status())
	}
}

func TestMachineThatForgotAFenceDoesNotRejoinTheOldPrimary(t *testing.T) {
	c, old, next, f := serving(t)
	stale, rollBack := c.record, f.image()
	c.isolate(old)
	c.changeTerm(2, next, f)
	rollBack()
	c.isolate(next)
	c.must(f.send(f.mendRequest(stale)))
	if !f.parked() || old.write("lost") {
		t.Fatal(f.status())
	}
}

func TestDataSwappedUnderARunningReplicaIsDamage(t *testing.T) {
	c, primary, f, other := serving(t)
	boot := f.status().BootId
	f.data.Replace(disk.NewMemory())
	c.within(1100*time.Millisecond, "damaged", func() bool { return f.status().Disk == api.Disk_DISK_DAMAGED })
	if s := f.status(); s.BootId == boot || s.Proven || !s.LostData || s.Streaming || !s.NeedsReseed {
		t.Fatal(s)
	}
	primary.mustWrite("second")
	f.reseed(other)
	c.within(time.Second, "healthy", func() bool { return f.healthy() && f.has("second") })
	c.world.Run(3 * time.Second)
	if f.restart(); !f.status().Proven {
		t.Fatal("the reseed did not restore the guard's state:", f.status())
	}
}

func TestFollowerBehindTheTrimmedLogAsksForAReseed(t *testing.T) {
	c, primary, f, other := serving(t)
	f.set("fetch", "no")
	primary.outrun()
	f.mend()
	c.within(time.Second, "needs a reseed", func() bool { return f.status().NeedsReseed })
	boot := f.status().BootId
	f.reseed(other)
	if s := f.status(); s.BootId == boot || !s.Proven || s.LostData {
		t.Fatal(s)
	}
	c.within(time.Second, "healthy", func() bool { return f.healthy() && f.has("key4") })
}

func TestWaivedReplicaReturnsByOneReseed(t *testing.T) {
	c, old, next, f := serving(t)
	for term := uint64(2); term <= 3; term++ {
		c.commit(term, next, f)
		c.record.Waived = []string{old.member.Id}
		next.mend()
		f.mend()
		old.mend()
		if s := old.status(); s.NeedsReseed != (term == 2) || s.Streaming != (term == 3) {
			t.Fatalf("in term %d: %v", term, s)
		}
		if term == 2 {
			old.reseed(f)
			c.within(time.Second, "healthy", old.healthy)
		}
	}
}

func TestDeposedPrimaryCutsItsTailAndStaysProven(t *testing.T) {
	c, old, next, f := serving(t)
	c.isolate(old)
	old.write("orphan 1")
	old.write("orphan 2")
	c.changeTerm(2, next, f)
	next.mustWrite("second")
	c.lose = nil
	old.mend()
	c.within(time.Second, "rejoined", func() bool { return old.has("second") })
	sideFile := slices.ContainsFunc(old.data.Paths(), func(path string) bool { return strings.Contains(path, "cut-") })
	if old.restart(); !old.status().Proven || old.has("orphan 1") || !sideFile {
		t.Fatal(old.status(), old.data.Paths())
	}
}

func TestRestartedPrimaryNeverLeadsItsOldTerm(t *testing.T) {
	_, primary, _, _ := serving(t)
	primary.restart()
	primary.mend()
	primary.set("read-only", "no")
	if primary.status().Leading || primary.write("second") || primary.reads() {
		t.Fatal(primary.status())
	}
}

func TestWritesAndReadsNeedTheRecordsQuorum(t *testing.T) {
	c := newCohort(t, 2, "a", "a", "b", "c", "d")
	c.changeTerm(1, c.replicas...)
	primary := c.replicas[0]
	c.replicas[2].set("ack", "no")
	c.world.Run(time.Second)
	if !primary.write("first") || !primary.reads() {
		t.Fatal("two eligible followers were not enough")
	}
	c.replicas[3].process.Pause()
	if primary.write("second") || primary.reads() {
		t.Fatal("a follower in the primary's cell, or one with acknowledgements off, counted")
	}
}

func TestLoneWriteReachesNewFollowersPromptlyAndChangesNoVersion(t *testing.T) {
	c, primary, f1, f2 := serving(t)
	c.world.Run(time.Second)
	versions := func() uint64 { return primary.status().Version + f1.status().Version }
	before := versions()
	primary.mustWrite("second")
	c.within(12*time.Millisecond, "applied", func() bool { return f1.has("second") && f2.has("second") })
	c.world.Run(5 * time.Second) // for so long, more writes are expected
	c.packets = 0
	c.world.Run(10 * time.Second)
	if versions() != before || c.packets > 2*2*18 {
		t.Fatalf("versions rose by %d, and an idle shard sent %d packets in 10 s", versions()-before, c.packets)
	}
}

func TestWatcherIsToldOfAChangeAtOnce(t *testing.T) {
	c, _, f, _ := serving(t)
	seen, start := f.status(), c.world.Elapsed()
	f.process.Go(func() {
		f.process.Sleep(time.Second)
		c.must(f.db.Set("apply", "no"))
	})
	got := new(api.Status)
	c.must(f.callAs(f.ownAgent(), &api.StatusRequest{Target: f.identity, BootId: seen.BootId, Version: seen.Version, WaitMs: 4000}, got))
	if took := c.world.Elapsed() - start; got.Settings.Apply || took > 1001*time.Millisecond {
		t.Fatalf("after %v: %v", took, got)
	}
}

func TestSteadyWritesGoAtOnceOnlyToTheWriteQuorum(t *testing.T) {
	c, primary, f1, f2 := serving(t)
	c.world.Run(3 * time.Second)
	c.packets = 0
	for range 20 {
		primary.mustWrite("steady")
		c.world.Run(50 * time.Millisecond)
	}
	// A round trip for each write, and up to two at each of the spare's three heartbeats,
	// since a batch ends with a log file.
	if c.packets > 2*(20+2*3) {
		t.Errorf("20 writes took %d packets", c.packets)
	}
	primary.mustWrite("last")
	c.within(410*time.Millisecond, "both have applied it", func() bool { return f1.has("last") && f2.has("last") })
}

func TestSpareStepsInWhenTheQuorumFalters(t *testing.T) {
	for name, request := range map[string]func(*replica) bool{"write": func(r *replica) bool { return r.write("k") }, "read": (*replica).reads} {
		c, primary, f1, f2 := serving(t)
		for _, f := range []*replica{f1, f2, f1, f2} {
			c.world.Run(3 * time.Second)
			f.process.Pause()
			for _, limit := range []time.Duration{28 * time.Millisecond, 3 * time.Millisecond} {
				start := c.world.Elapsed()
				if done := request(primary); !done || c.world.Elapsed()-start > limit {
					t.Fatalf("with %s frozen, a %s took %v: done=%v", f.member.Id, name, c.world.Elapsed()-start, done)
				}
			}
			f.process.Resume()
		}
	}
}

// The engine can notice a replaced directory, and be reseeded, before the guard
// next looks at its own file.
func TestReseedAfterTheEngineFoundDamageRestoresTheGuardsFile(t *testing.T) {
	c, _, f, other := serving(t)
	f.data.Replace(disk.NewMemory())
	f.reseed(other)
	c.within(100*time.Millisecond, "healthy", f.healthy)
	if c.world.RunUntil(3*time.Second, func() bool { return !f.healthy() }) {
		t.Fatal(f.status())
	}
}
