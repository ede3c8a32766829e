package postgres

import (
	"strings"
	"testing"
	"time"

	"cellmend/internal/engine"
)

func TestCommitsWaitBeforeABrokenArchiveFillsTheDisk(t *testing.T) {
	testCommitsWaitForRoom(t, func(a, _ *node) { a.used.Store(roomy - leastRoom/2) })
}

func TestCommitsWaitBeforeABrokenArchiveFillsAFollowersDisk(t *testing.T) {
	testCommitsWaitForRoom(t, func(a, b *node) {
		b.used.Store(roomy - leastRoom/2)
		eventually(t, "the follower has measured its disk", func() bool {
			until := b.engine.RoomUntil()
			return until > 0 && until <= b.state().End.Index+leastRoom/4
		})
		a.engine.QuorumHasRoom(b.engine.RoomUntil())
	})
}

func testCommitsWaitForRoom(t *testing.T, fill func(primary, follower *node)) {
	t.Parallel()
	store := newArchive(t)
	a, b, _ := newPair(t, store.careful("on")...)
	awaitMark(t, a)
	repair, conn := store.be("down"), a.connect()
	for range usualArrears + 1 {
		fillSegment(t, conn, "a")
	}
	fill(a, b)
	eventually(t, "an alert says why", func() bool { return strings.Contains(strings.Join(a.state().Alerts, " "), commitsHeld) })
	written := begin(t, conn, "insert into t values ('b')")
	select {
	case <-written:
		t.Fatal("a commit returned")
	case <-time.After(commitLimit + time.Second):
	}
	if rows, why := query(t, a.connect(), listRows), a.state().Why(engine.Unusable); rows != "a a a a a" || why != "" {
		t.Fatalf("meanwhile it shows %q, and is unusable since %q", rows, why)
	}
	repair()
	eventually(t, "the commit returns", func() bool { return len(written) > 0 })
	if <-written == "error" {
		t.Error("it failed")
	}
}
