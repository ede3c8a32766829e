package postgres

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
)

func TestBulkLoadThatDrawsIsHeldBackWhileItsFollowerIsBehind(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	loader, other := a.connect(), a.connect()
	a.run("create sequence s; create unlogged table enough ()")
	backend, err := procfs.NewProc(int(loader.PID()))
	must(t, err)
	paused := func() bool { stat, _ := backend.Stat(); return strings.EqualFold(stat.State, "T") }
	stop()
	// The sleeps bound what an unpaced load would write.
	loaded := begin(t, loader, `do $$ begin while not exists (table enough) loop
		insert into t select repeat('x', 1000) || nextval('s') from generate_series(1, 100); perform pg_sleep(0.01); end loop; end $$`)
	eventually(t, "the load is paused", paused)
	// It is let go now and then, and keeps no other session from the same table and sequence.
	eventually(t, "it is let go", func() bool { return !paused() })
	query(t, other, "begin; insert into t select nextval('s'); rollback")
	eventually(t, "the load is reported, so that the primary is not moved for it", func() bool {
		must(t, b.pull(a))
		must(t, a.do(func() error { a.engine.Commit(b.state().End.Index); return nil }))
		return a.state().Crowded
	})
	replicate(a, b)
	// A login waits for the load's lead, and so for as long as this follower takes over leastLead. One that waits for the load never ends it.
	late, err := a.dial("postgres", fmt.Sprint("connect_timeout=", int(patience.Seconds())))
	must(t, err)
	query(t, late, "insert into enough default values")
	if <-loaded == "error" {
		t.Fatal("the load failed")
	}
	if got := query(t, other, "select count(*) % 100 = 0 and count(*) = count(distinct v) from t"); got != "t" {
		t.Error("rows are missing, or have the same value")
	}
}
