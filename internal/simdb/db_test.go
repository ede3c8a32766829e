package simdb

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/command"
	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/sched"
)

func TestABatchRunsInOrderWithOneSync(t *testing.T) {
	n := newPrimary(t, newWorld(t, 1), Options{})
	done := func(i int64) command.Reply { return command.Reply{Outcome: command.Done, Int: i} }
	found := func(v string) command.Reply { return command.Reply{Outcome: command.Done, Found: true, Value: v} }
	requests := []command.Request{
		get("a"), set("a", "41"), get("a"), incr("a", command.ID{}), get("a"), del("a"), del("a"), get("a"),
		set("b", "007"), incr("b", command.ID{}), set("c", fmt.Sprint(math.MaxInt64)), incr("c", command.ID{}), set("", ""), get(""),
	}
	want := []command.Reply{
		done(0), done(0), found("41"), done(42), found("42"), done(1), done(0), done(0),
		done(0), result{failure: notInteger}.reply(), done(0), result{failure: overflow}.reply(), done(0), found(""),
	}
	got, size := make([]command.Reply, len(requests)), n.store.active().size
	n.run(func() { n.DoAll(requests, got) })
	if !slices.Equal(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
	if n.store.active().last.offset != size {
		t.Error("the batch took more than one frame")
	}
}

func TestNothingIsShownOrAcknowledgedBeforeItsQuorum(t *testing.T) {
	n := newPrimary(t, newWorld(t, 1), Tiny())
	n.expect(set("k", "old"), command.Done)
	n.alone = false
	n.expect(set("k", "new"), command.Unknown)
	n.expect(get("k"), command.Retry)
	if value, _ := n.LocalGet("k"); value != "old" {
		t.Errorf("an uncommitted write shows as %q", value)
	}
	n.commitAll()
	n.confirmErr = errors.New("deposed")
	if reply := n.expect(get("k"), command.Retry); reply.Value != "" {
		t.Errorf("an unconfirmed read gave %+v", reply)
	}
}

func TestAWriteIsNotAcknowledgedBeforeItIsOnThisDisk(t *testing.T) {
	n := newPrimary(t, newWorld(t, 1), Tiny())
	n.disk.Stall(true)
	reply := command.Reply{Outcome: command.Done}
	n.process.Go(func() { reply = n.Do(set("k", "v")) })
	n.world.Run(time.Second)
	n.commitAll()
	if since := n.State().BusySince; n.world.Now().Sub(since) < time.Second || since.IsZero() {
		t.Errorf("the stall shows as busy since %v", since)
	}
	yielded := false
	n.process.Go(func() { yielded = n.Yield() == nil })
	if n.world.Run(time.Millisecond); reply.Outcome != command.Unknown || yielded {
		t.Errorf("during the stall: %+v, yielded %v", reply, yielded)
	}
	n.disk.Stall(false)
	if n.world.Run(time.Second); !yielded || n.State().Durable != n.State().End || !n.State().BusySince.IsZero() {
		t.Errorf("after the stall: yielded %v, %+v", yielded, n.State())
	}
}

func TestOnlyAWritablePrimaryTakesWrites(t *testing.T) {
	n := newNode(t, newWorld(t, 1), Tiny())
	n.must(func() error { return n.Set("READ-ONLY", "No") })
	n.expect(set("k", "v"), command.Retry)
	n.promote(1)
	n.expect(set("k", strings.Repeat("v", command.MaxValue+1)), command.Refused)
	n.must(func() error { return n.Set("read-only", "yes") })
	n.expect(set("k", "v"), command.Retry)
	if n.expect(get("k"), command.Done).Found || n.State().HasClientData {
		t.Error("a refused write changed something")
	}
	before := n.Settings()
	for _, bad := range [][2]string{{"fetch", "maybe"}, {"colour", "yes"}, {"source", "nowhere"}, {"source", "a\r\nrole:1"}} {
		if n.try(func() error { return n.Set(bad[0], bad[1]) }) == nil || !slices.Equal(before, n.Settings()) {
			t.Errorf("%q was taken", bad)
		}
	}
}

func TestASessionsWritesApplyOnceAndInOrder(t *testing.T) {
	options := Tiny()
	options.Sessions = 2
	n := newPrimary(t, newWorld(t, 1), options)
	try := func(id command.ID, outcome command.Outcome, sum int64) {
		t.Helper()
		if reply := n.expect(incr("n", id), outcome); reply.Int != sum {
			t.Fatalf("%+v gave %+v, not %d", id, reply, sum)
		}
	}
	try(command.ID{Session: 1, Seq: 2, Pending: 1}, command.Retry, 0)
	try(command.ID{Session: 1, Seq: 1}, command.Done, 1)
	try(command.ID{Session: 1, Seq: 2, Pending: 1}, command.Done, 2)
	try(command.ID{Session: 1, Seq: 1}, command.Done, 1)
	try(command.ID{Session: 1, Seq: 4}, command.Done, 3)
	try(command.ID{Session: 1, Seq: 3}, command.Forgotten, 0)
	try(command.ID{Session: 2, Seq: 1}, command.Done, 4)
	try(command.ID{Session: 3, Seq: 1}, command.Done, 5)

	// Session 1 has been dropped, and that must survive a copy and a restart.
	whole := n.wholeCopy()
	n.must(func() error { return restore(n.DB, whole) })
	n.start()
	n.promote(2)
	try(command.ID{Session: 1, Seq: 4}, command.Forgotten, 0)
	try(command.ID{Session: 3, Seq: 1}, command.Done, 5)
	try(command.ID{Session: 1, Seq: 5, Since: n.State().Applied}, command.Done, 6)
	try(command.ID{Session: 1, Seq: 4}, command.Forgotten, 0)
}

func TestDiskAndMemoryStayFlat(t *testing.T) {
	w := newWorld(t, 1)
	n, late := newPrimary(t, w, Tiny()), newNode(t, w, Tiny())
	n.count(3000)
	if files := n.disk.Paths(); len(files) > 6 || len(n.store.cache) > 30 {
		t.Errorf("%d entries cached, and files %q", len(n.store.cache), files)
	}
	if err := late.pull(n); !errors.Is(err, engine.ErrNeedsCopy) {
		t.Fatalf("reading trimmed entries gave %v", err)
	}
	whole := n.wholeCopy()
	late.must(func() error { return restore(late.DB, whole) })
	n.count(5)
	if err := late.pull(n); err != nil {
		t.Fatal(err)
	}
	if late.commitAll(); late.digest() != n.digest() || !slices.Equal(late.State().Terms, n.State().Terms) || !late.State().HasClientData {
		t.Errorf("the copy is %+v, and its source %+v", late.State(), n.State())
	}
}

func TestEntriesWaitOnDiskWhileApplyIsOff(t *testing.T) {
	w := newWorld(t, 1)
	primary, follower := newPrimary(t, w, Options{}), newNode(t, w, Tiny())
	follower.must(func() error { return follower.Set("apply", "no") })
	primary.count(3000)
	if err := follower.pull(primary); err != nil {
		t.Fatal(err)
	}
	if follower.commitAll(); follower.State().Applied != 0 || len(follower.store.cache) > 1500 {
		t.Errorf("applied %d, with %d cached", follower.State().Applied, len(follower.store.cache))
	}
	follower.must(func() error { return follower.Set("apply", "yes") })
	if w.Run(time.Second); follower.digest() != primary.digest() {
		t.Error("the follower did not catch up")
	}
	if err := follower.try(func() error { return follower.Cut(10) }); !errors.Is(err, engine.ErrNeedsCopy) {
		t.Errorf("cutting applied entries gave %v", err)
	}
}

func TestSideFilesAreBounded(t *testing.T) {
	w := newWorld(t, 1)
	primary, follower := newPrimary(t, w, Options{}), newNode(t, w, Tiny())
	primary.count(5)
	for range 2 * keptCuts {
		if err := errors.Join(follower.pull(primary), follower.try(func() error { return follower.Cut(1) })); err != nil {
			t.Fatal(err)
		}
	}
	if files := follower.files(cutPrefix); len(files) != keptCuts || follower.State().HasClientData {
		t.Errorf("%q, %+v", files, follower.State())
	}
}

func TestFilesSwappedUnderARunningReplicaAreDamage(t *testing.T) {
	for _, rolledBack := range []bool{false, true} {
		n := newPrimary(t, newWorld(t, 1), Options{})
		image := disk.NewMemory()
		if n.count(3); rolledBack {
			image = n.disk.Clone()
		}
		n.count(1)
		whole := n.wholeCopy()
		n.disk.Replace(image)
		if n.world.Run(checkEvery + time.Millisecond); n.State().Disk != api.Disk_DISK_DAMAGED {
			t.Fatalf("rolled back %v: %+v", rolledBack, n.State())
		}
		n.expect(get("n"), command.Retry)
		n.must(func() error { return restore(n.DB, whole) })
		n.start()
		if n.promote(2); n.expect(get("n"), command.Done).Value != "4" {
			t.Error("the reseed did not bring the data back")
		}
	}
}

func TestAFullDiskPasses(t *testing.T) {
	big := strings.Repeat("v", 10<<10)
	for _, yield := range []bool{false, true} {
		n := newPrimary(t, newWorld(t, 1), Tiny())
		n.disk.Full = true
		n.expect(set("k", big), command.Unknown)
		n.expect(set("other", "v"), command.Retry)
		if yield {
			n.must(n.Yield)
		}
		if n.world.Run(3 * checkEvery); n.State().Disk != api.Disk_DISK_FULL || yield && n.State().End != n.State().Durable {
			t.Fatalf("on a full disk: %+v", n.State())
		}
		n.disk.Full = false
		if n.world.Run(2 * checkEvery); n.State().Disk != api.Disk_DISK_OK {
			t.Fatalf("with room again: %+v", n.State())
		}
		n.crash(time.Millisecond)
		if n.promote(2); n.expect(get("k"), command.Done).Found == yield {
			t.Errorf("yield %v: the write that met the full disk went the wrong way", yield)
		}
	}
}

func TestADiskStaysFullUntilTheEntryThatFailedWouldFit(t *testing.T) {
	world := newWorld(t, 1)
	primary, follower := newPrimary(t, world, Tiny()), newNode(t, world, Tiny())
	primary.expect(set("k", strings.Repeat("v", 100<<10)), command.Done)
	follower.disk.Full, follower.disk.Room = true, 60<<10
	if follower.pull(primary) == nil {
		t.Fatal("the entry fitted")
	}
	if world.Run(3 * checkEvery); follower.State().Disk != api.Disk_DISK_FULL {
		t.Fatalf("with too little room: %+v", follower.State())
	}
	follower.disk.Room = 200 << 10
	if world.Run(2 * checkEvery); follower.State().Disk != api.Disk_DISK_OK {
		t.Fatalf("with room again: %+v", follower.State())
	}
}

// failingFS fails the next sync of a log with *err.
type failingFS struct {
	disk.FS
	s   sched.Scheduler
	err *error
}

type failingFile struct {
	disk.File
	err *error
}

func (f failingFS) OpenLog(path string) (disk.Log, error) {
	file, err := f.Open(path)
	return disk.PlainLog(f.s, failingFile{file, f.err}), err
}

func (f failingFile) Sync() error {
	if err := *f.err; err != nil {
		*f.err = nil
		return err
	}
	return f.File.Sync()
}

func TestAFailedSyncIsDamage(t *testing.T) {
	n, failure := newNode(t, newWorld(t, 1), Options{}), error(nil)
	n.wrap = func(fsys disk.FS) disk.FS { return failingFS{fsys, n.process, &failure} }
	n.start()
	n.promote(1)
	failure = syscall.EIO
	n.expect(set("k", "v"), command.Unknown)
	if n.world.Run(3 * checkEvery); n.State().Disk != api.Disk_DISK_DAMAGED {
		t.Errorf("after a failed sync: %+v", n.State())
	}
	if n.start(); n.State().End.Index != 1 {
		t.Errorf("a restart trusts the write whose sync failed: %+v", n.State())
	}
}

func TestAScanMissesNoKeyThatStays(t *testing.T) {
	n := newPrimary(t, newWorld(t, 1), Options{})
	for i := range 100 {
		n.expect(set(strconv.Itoa(i), "v"), command.Done)
	}
	seen := map[string]bool{}
	for cursor, deleted := 0, 0; ; deleted += 2 {
		var pairs []string
		cursor, pairs = n.Scan(cursor, 7)
		for pair := range slices.Chunk(pairs, 2) {
			seen[pair[0]] = true
		}
		if n.expect(del(strconv.Itoa(deleted)), command.Done); cursor == 0 {
			break
		}
	}
	for i := 1; i < 100; i += 2 {
		if !seen[strconv.Itoa(i)] {
			t.Errorf("key %d was missed", i)
		}
	}
}
