package postgres

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/room"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/supervisor"
)

func fillPrimary(primary, _ *node) { primary.used.Store(roomy - room.LeastFree/2) }

func fillFollower(primary, follower *node) {
	follower.used.Store(roomy - room.LeastFree/2)
	eventually(primary.t, "the follower has measured its disk", func() bool {
		until := follower.engine.room.RoomUntil()
		return until > 0 && until <= follower.state().End.Index+room.LeastFree/4
	})
	primary.engine.room.QuorumHasRoom(follower.engine.room.RoomUntil())
}

// commitsWaitForRoom writes more WAL than may be pinned, fills a disk, and checks that a commit waits until the cure.
func commitsWaitForRoom(a, b *node, fill func(primary, follower *node), remedy string, cure func()) {
	t, conn := a.t, a.connect()
	for range room.UsualSegments + 1 {
		fillSegment(t, conn, "a")
	}
	fill(a, b)
	eventually(t, "an alert says why", func() bool { return a.alerts(room.CommitsWait + ": " + remedy) })
	if state := a.state(); state.Why(engine.FillingDisk) == "" || state.Why(engine.OutOfRoom) == "" {
		t.Errorf("its conditions are %v", state.Conditions)
	}
	written := begin(t, conn, "insert into t values ('b')")
	select {
	case <-written:
		t.Fatal("a commit returned")
	case <-time.After(supervisor.CommitLimit + time.Second):
	}
	if rows, why := query(t, a.connect(), listRows), a.state().Why(engine.Unusable); rows != "a a a a a" || why != "" {
		t.Fatalf("meanwhile it shows %q, and is unusable since %q", rows, why)
	}
	cure()
	eventually(t, "the commit returns", func() bool { return len(written) > 0 })
	if <-written == "error" {
		t.Error("it failed")
	}
}

func TestCommitsWaitBeforeABrokenArchiveFillsADisk(t *testing.T) {
	t.Parallel()
	for name, fill := range map[string]func(_, _ *node){"the primary's": fillPrimary, "a follower's": fillFollower} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := newArchive(t)
			a, b, _ := newPair(t, store.careful("on")...)
			awaitMark(t, a)
			commitsWaitForRoom(a, b, fill, "mend the archive", store.be("down"))
		})
	}
}

func TestCommitsWaitUntilASlowConsumerHasReadItsSlot(t *testing.T) {
	t.Parallel()
	a, b, _ := newPairWithSlot(t)
	if limit := a.run("show max_slot_wal_keep_size"); limit != "-1" {
		t.Errorf("the slot is given up after %s, a limit that nobody set", limit)
	}
	commitsWaitForRoom(a, b, fillPrimary, "consume or drop the replication slots changes", func() {
		// The commit that waits has its write quorum, so its consumer may have it.
		eventually(t, "the slot has every row", func() bool { return a.run(fmt.Sprintf(changesOf, "peek")) == "a a a a a b" })
		eventually(t, "the consumer has caught up", func() bool {
			a.run("select pg_replication_slot_advance('changes', pg_current_wal_flush_lsn())")
			return !a.engine.room.Holds()
		})
	})
}

func TestCommitsWaitUntilAForgottenSlotIsDropped(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	a.run("select pg_create_physical_replication_slot('forgotten', true)")
	commitsWaitForRoom(a, b, fillPrimary, "consume or drop the replication slots forgotten", func() {
		a.run("select pg_drop_replication_slot('forgotten')")
	})
}

func TestWritesThatGoOnAreCancelledAndNewWritersBarredBeforeTheDiskIsFull(t *testing.T) {
	t.Parallel()
	a, b, _ := newPairWithSlot(t)
	conn := a.connect()
	query(t, conn, "create role app login password "+quoted(password)+"; create role consumer login replication password "+quoted(password))
	for range room.UsualSegments + 1 {
		fillSegment(t, conn, "a")
	}
	fillPrimary(a, b)
	eventually(t, "commits wait", a.engine.room.Holds)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	_, err := server.Row(ctx, conn, `do $$begin loop insert into t select repeat('x', 1000) from generate_series(1, 100);
		perform pg_sleep(0.01); end loop; end$$`)
	if said, ok := errors.AsType[*pgconn.PgError](err); !ok || !strings.Contains(said.Detail, "nearly full of WAL") {
		t.Errorf("it ended with %v", err)
	}
	if _, err := a.dial("app", ""); err == nil || !strings.Contains(err.Error(), "nearly full of WAL") {
		t.Errorf("a new writer got %v", err)
	}
	consumer, err := a.dial("consumer", "")
	must(t, err)
	query(t, consumer, "select pg_drop_replication_slot('changes')")
	eventually(t, "writers get in again", func() bool { _, err := a.dial("app", ""); return err == nil })
}
