package simdb

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/command"
	"cellmend/internal/engine"
	"cellmend/internal/simdb/memlimit"
)

// churn is the nth write of a run that overwrites, resizes and deletes about a megabyte of keys.
func churn(n int) command.Request {
	key := strconv.Itoa(n * 7919 % 251)
	if n%5 == 0 {
		return del(key)
	}
	return set(key, strings.Repeat(strconv.Itoa(n%10), 3000+n*31%4000))
}

// churned returns the digest after that many writes of churn.
func churned(t *testing.T, writes int) uint64 {
	n := newNode(t, newWorld(t, 1), Options{})
	for i := range writes {
		request := churn(i)
		n.store.machine.execute(&request)
	}
	return n.digest()
}

// A snapshot of several frames is written while its keys change, so it must
// hold them as they were, and a crash anywhere in it must lose nothing.
func TestASnapshotTakenUnderWritesSurvivesACrash(t *testing.T) {
	midway := 0
	for seed := range uint64(12) {
		n := newNode(t, newWorld(t, seed), Options{SegmentBytes: 128 << 10, SnapshotBytes: 1, RetainBytes: 1})
		written := 0
		for term := range uint64(4) {
			n.promote(term + 1)
			db, acknowledged := n.DB, written
			n.process.Go(func() {
				for {
					var requests [8]command.Request
					var replies [8]command.Reply
					for i := range requests {
						requests[i] = churn(acknowledged + i)
					}
					db.DoAll(requests[:], replies[:])
					acknowledged += len(requests)
				}
			})
			for acknowledged < written+250 || seed%2 == 0 && len(n.files(snapshotName+draftSuffix)) == 0 {
				n.world.Run(time.Millisecond)
			}
			midway += len(n.files(snapshotName + draftSuffix))
			n.crash(5 * time.Millisecond)
			state := n.State()
			written = int(state.End.Index) - len(state.Terms)
			// The snapshot is checked alone, since the log after it would put a late value right.
			if before := n.store.until(state.Applied); n.digest() != churned(t, int(state.Applied)-len(before.terms)) {
				t.Fatalf("seed %d: the snapshot at %d is not the data of that instant", seed, state.Applied)
			}
			if n.commitAll(); written < acknowledged || n.digest() != churned(t, written) {
				t.Fatalf("seed %d: of %d writes it has %d, or not their data", seed, acknowledged, written)
			}
		}
	}
	if midway == 0 {
		t.Error("no crash came during a snapshot")
	}
}

func TestACopyIsOfOneInstantThoughWritesGoOn(t *testing.T) {
	source, writes := newPrimary(t, newWorld(t, 1), Options{}), 0
	write := func(count int) {
		for range count {
			source.expect(churn(writes), command.Done)
			writes++
		}
	}
	write(300)
	copied := source.copyWhile(func() { write(10) })
	target := newNode(t, source.world, Options{})
	if target.must(func() error { return restore(target.DB, copied) }); target.digest() != churned(t, 300) {
		t.Errorf("the copy ended at %+v", target.State())
	}
}

func TestDataThatWasFoundDamagedIsNeverSavedAsEmpty(t *testing.T) {
	n := newPrimary(t, newWorld(t, 1), Options{})
	n.count(3)
	old := n.store
	n.run(func() { _ = n.afterRead(old, corrupt("for the test")) })
	if err := n.try(old.saveSnapshot); err == nil || len(n.files(snapshotName)) > 0 {
		t.Errorf("%v, leaving %q", err, n.disk.Paths())
	}
}

func TestAtItsMemoryLimitAShardTakesOnlyWhatAddsNothing(t *testing.T) {
	limit := memlimit.Limit{Bytes: memlimit.Least, Source: "the test's"}
	options := Options{MemoryLimit: func(int64) memlimit.Limit { return limit }}
	n, big := newPrimary(t, newWorld(t, 1), options), strings.Repeat("v", 100_000)
	first := set("first", big)
	first.ID = command.ID{Session: 1, Seq: 1}
	n.expect(first, command.Done)
	n.expect(del("first"), command.Done)

	// Writes that still await their quorum count too.
	requests, replies := make([]command.Request, 200), make([]command.Reply, 200)
	for i := range requests {
		requests[i] = set(strconv.Itoa(i), big)
	}
	n.run(func() { n.DoAll(requests, replies) })
	if taken := n.State().DataBytes; taken > memlimit.Least || taken < memlimit.Least*8/10 {
		t.Fatalf("it took %d bytes", taken)
	}
	if reply := n.expect(set("new", big), command.Declined); !strings.Contains(reply.Reason, limit.Source) {
		t.Errorf("the reason is %q", reply.Reason)
	}
	n.expect(set("0", big+big), command.Declined)
	n.expect(set("0", big), command.Done)
	n.expect(first, command.Done)
	if n.expect(get("0"), command.Done).Value != big || n.expect(get("first"), command.Done).Found || n.expect(get("new"), command.Done).Found {
		t.Error("a read at the limit was wrong")
	}

	// A follower takes whatever its primary did, and a restart keeps it.
	follower := newNode(t, n.world, options)
	if err := follower.pull(n); err != nil {
		t.Fatal(err)
	}
	follower.start()
	follower.commitAll()
	n.world.Run(2 * checkEvery)
	for _, state := range []engine.State{n.State(), follower.State()} {
		if state.Disk != api.Disk_DISK_OK || state.Applied != n.State().Applied || !slices.ContainsFunc(state.Alerts, func(a string) bool { return strings.Contains(a, limit.Source) }) {
			t.Errorf("at the limit: %+v", state)
		}
	}

	for i := range 30 {
		n.expect(del(strconv.Itoa(i)), command.Done)
	}
	n.expect(set("new", big), command.Done)
	if n.world.Run(alertLasts + checkEvery); len(n.State().Alerts) > 0 {
		t.Errorf("with room again: %q", n.State().Alerts)
	}
	limit.Bytes /= 2
	n.world.Run(checkEvery)
	n.expect(incr("another", command.ID{}), command.Declined)
}

func TestOneBatchCopiesOnlySoMuchForItsReads(t *testing.T) {
	n := newPrimary(t, newWorld(t, 1), Options{})
	n.expect(set("k", strings.Repeat("v", command.MaxValue)), command.Done)
	requests, replies := slices.Repeat([]command.Request{get("k")}, 100), make([]command.Reply, 100)
	n.run(func() { n.DoAll(requests, replies) })
	if fit := maxValueBytes / command.MaxValue; !replies[fit-1].Found || replies[fit] != (command.Reply{Outcome: command.Retry, Reason: NoRoom}) {
		t.Errorf("reads %d and %d gave outcomes %d and %d", fit-1, fit, replies[fit-1].Outcome, replies[fit].Outcome)
	}
}

func TestAPrimaryKeepsWithinTheMemoryOfItsWriteQuorum(t *testing.T) {
	limited := func(bytes int64) Options {
		return Options{MemoryLimit: func(int64) memlimit.Limit { return memlimit.Limit{Bytes: bytes} }}
	}
	n, big := newPrimary(t, newWorld(t, 1), limited(4*memlimit.Least)), strings.Repeat("v", 100_000)
	follower := newNode(t, n.world, limited(memlimit.Least))
	var reply [1]command.Reply
	for i := 0; reply[0].Outcome != command.Declined; i++ {
		n.run(func() { n.DoAll([]command.Request{set(strconv.Itoa(i), big)}, reply[:]) })
		if err := follower.pull(n); err != nil {
			t.Fatal(err)
		}
		follower.commitAll()
		n.QuorumHasRoom(follower.RoomUntil())
	}
	if taken := follower.State().DataBytes; taken > memlimit.Least || taken < memlimit.Least*8/10 || !strings.Contains(reply[0].Reason, "followers") {
		t.Fatalf("the follower took %d bytes, and then: %s", taken, reply[0].Reason)
	}
	n.expect(del("0"), command.Done)
	n.QuorumHasRoom(2 * memlimit.Least)
	n.expect(set("new", big+big+big), command.Done)
}
