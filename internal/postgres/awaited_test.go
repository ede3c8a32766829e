package postgres

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStandbyReportsOnlyCommitsWithRemoteApplyAsAwaited(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t, "autovacuum=off")
	conn := a.connect()
	query(t, conn, "insert into t values ('plain')")
	plain := a.state().End.Index
	eventually(t, "the standby has replayed it", func() bool { return b.state().Applied >= plain })
	if awaited := b.state().Awaited; awaited != 0 {
		t.Errorf("an ordinary commit is awaited at %d", awaited)
	}
	// The second comes while the feed is still hurried by the first.
	for range 2 {
		before := a.state().End.Index
		begin(t, a.connect(), "set synchronous_commit = remote_apply; insert into t values ('awaited')")
		eventually(t, "the standby has replayed what is awaited", func() bool {
			state := b.state()
			return state.Awaited > before && state.Applied >= state.Awaited
		})
	}
}

func TestAnAwaitedCommitIsFedAtOnceAndDelaysNoLaterPiece(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, began := new(Engine), time.Now()
		rest := func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			feedPacer{e}.rest(ctx)
		}
		for range 100 * feedBurst {
			e.server.feed.awaited++
			rest()
			e.server.sent++
			e.server.feed.caughtUp()
		}
		if took := time.Since(began); took > 0 {
			t.Errorf("awaited commits waited for %v", took)
		}
		if rest(); time.Since(began) != feedEvery {
			t.Errorf("the next ordinary piece waited for %v", time.Since(began))
		}
	})
}
