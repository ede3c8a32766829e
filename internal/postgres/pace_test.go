package postgres

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/procfs"

	"cellmend/internal/cpu"
)

func TestBulkLoadThatDrawsIsHeldBackWhileItsFollowerIsBehind(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, unloggedGivenUp)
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
	// That is for a few rows, or its lead would grow without end on a slow link.
	var before, last int
	eventually(t, "it is let go for a moment", func() bool {
		if !paused() {
			return false
		}
		drawn, err := strconv.Atoi(a.inside("select last_value from public.s"))
		must(t, err)
		if drawn != last {
			last = drawn
			return false // it may only have been stopped to be looked at
		}
		made, known := drawn-before, before > 0
		before = drawn
		return known && made > 0 && made < 200
	})
	query(t, a.enter("postgres"), "begin; insert into t select nextval('s'); rollback") // past the front, which holds its answer
	eventually(t, "the load is reported, so that the primary is not moved for it", func() bool {
		must(t, b.pull(a))
		must(t, a.do(func() error { a.engine.Commit(b.state().End.Index); return nil }))
		return a.state().BulkLoad
	})
	replicate(a, b)
	a.run("insert into enough default values")
	if <-loaded == "error" {
		t.Fatal("the load failed")
	}
	if got := query(t, other, "select count(*) % 100 = 0 and count(*) = count(distinct v) from t"); got != "t" {
		t.Error("rows are missing, or have the same value")
	}
}

func TestBulkLoadThatDrawsNothingIsReported(t *testing.T) {
	t.Parallel()
	a, _, stop := newPair(t)
	loader := a.connect()
	eventually(t, "single rows are no bulk load", func() bool { a.run(insert("one")); return !a.state().BulkLoad })
	stop()
	begin(t, loader, "insert into t select repeat('x', 1000) from generate_series(1, 6000)")
	eventually(t, "the load is reported", func() bool { return a.state().BulkLoad })
}

func TestLoginDoesNotWaitForADraw(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	a.run("create sequence s")
	stop()
	a.apart("begin; select nextval('public.s'); rollback")
	conn, err := a.dial("postgres", fmt.Sprint("connect_timeout=", int(patience.Seconds())))
	must(t, err)
	read := begin(t, conn, "select last_value from s")
	select {
	case <-read:
		t.Fatal("the value was heard with no quorum")
	case <-time.After(quiet):
	}
	replicate(a, b)
	if got := <-read; got != "1" {
		t.Errorf("it read %q", got)
	}
}

func TestManyBulkWritersAreAllHeldBackThoughNoneDraws(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, unloggedGivenUp)
	a.run("create unlogged table enough ()")
	var loaders []*pgconn.PgConn
	for range 6 {
		loaders = append(loaders, a.connect())
	}
	stop()
	var loads []<-chan string
	for _, loader := range loaders {
		loads = append(loads, begin(t, loader, `do $$ begin while not exists (table enough) loop
			insert into t select repeat('x', 1000) from generate_series(1, 100); perform pg_sleep(0.05); end loop; end $$`))
	}
	running := func(loader *pgconn.PgConn) bool {
		// One that is paused may have the lock by which the table is extended.
		blocked := a.inside(fmt.Sprintf("select cardinality(pg_blocking_pids(%d)) > 0", loader.PID())) == "t"
		return !blocked && !strings.EqualFold(cpu.State(int(loader.PID())), "T")
	}
	commit := a.state().Durable.Index
	eventually(t, "all are paused while the write quorum creeps on", func() bool {
		commit++
		must(t, a.do(func() error { a.engine.Commit(commit); return nil }))
		return !slices.ContainsFunc(loaders, running)
	})
	replicate(a, b)
	a.run("insert into enough default values")
	for _, loaded := range loads {
		if <-loaded == "error" {
			t.Error("a load failed")
		}
	}
}
