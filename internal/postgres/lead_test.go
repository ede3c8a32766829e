package postgres

import (
	"strconv"
	"syscall"
	"testing"
	"time"
)

func TestPromotionEndsTheSessionsThatHoldReplayUp(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, "max_standby_streaming_delay=-1")
	b.shows("")
	query(t, b.connect(), "begin; select count(*) from t")
	query(t, a.connect(), "truncate t; insert into t values ('since')")
	stop()
	switchTo(t, a, b, 2)
	b.shows("since")
}

func TestEachStepOfAPromotionCountsAsProgress(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	b.shows("")
	stop()
	must(t, a.do(a.engine.Yield))
	b.catchUp(a)
	must(t, b.do(func() error {
		b.engine.Commit(b.state().End.Index)
		return b.engine.Features().FileKeeper.AcceptDamage()
	})) // so that no look at its files counts
	eventually(t, "it has replayed all", func() bool { return b.state().Applied == b.state().End.Index })
	looks(t, b)
	// The promotion gets as far as its ledger, and has no WAL to replay.
	resume, before := hold(t, &b.engine.saving), (&promotion{e: b.engine}).progress()
	promoted := make(chan error, 1)
	go func() { promoted <- b.do(func() error { return b.engine.Lead(2) }) }()
	eventually(t, "the steps so far have counted", func() bool { return (&promotion{e: b.engine}).progress() >= before+2 })
	resume()
	must(t, <-promoted)
}

func TestPromotionGoesOnWhileReplayAdvances(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	a, b, stop := newPair(t)
	b.shows("")
	replay, err := strconv.Atoi(b.inside("select pid from pg_stat_activity where backend_type = 'startup'"))
	must(t, err)
	// The server takes only as much WAL as its replay limit allows, so the promotion has all of this to replay.
	stop()
	a.apart("set synchronous_commit = local; insert into public.t select 'v' from generate_series(1, 1000000)")
	must(t, a.do(a.engine.Yield))
	b.catchUp(a)
	promoted, began := make(chan error, 1), time.Now()
	must(t, syscall.Kill(replay, syscall.SIGSTOP))
	go func() { promoted <- b.do(func() error { return b.engine.Lead(2) }) }()
	for time.Since(began) < b.engine.t.Lead()+2*time.Second && len(promoted) == 0 {
		time.Sleep(400 * time.Millisecond)
		_ = syscall.Kill(replay, syscall.SIGCONT) // it ends with the promotion
		time.Sleep(time.Millisecond)
		_ = syscall.Kill(replay, syscall.SIGSTOP)
	}
	_ = syscall.Kill(replay, syscall.SIGCONT)
	must(t, <-promoted)
	if took := time.Since(began); took < b.engine.t.Lead() {
		t.Skipf("replay could not be slowed enough: it took %v", took)
	}
}
