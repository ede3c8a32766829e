package postgres

import (
	"os"
	"strings"
	"testing"

	"cellmend/internal/postgres/server"
)

func TestStandbyThatALongTransactionKeepsClosedSaysSoAndGivesACopy(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	a.run(insert("kept"))
	query(t, a.connect(), "begin;"+strings.Repeat("savepoint s; insert into t values ('open'); release s;", 100))
	a.run("checkpoint")
	b.hasReplayed(a)
	b.checkpoint()
	b.restart(a, func(string) {})
	a.run(insert("later"))
	eventually(t, "it says why it takes no clients", func() bool { return b.alerts("subtransactions") })
	// A planned move waits for this.
	a.run("create table more (v text)")
	end := a.state().End.Index
	eventually(t, "it reports its replay", func() bool { state := b.state(); return state.Applied >= end && state.Backlogged })
	stop()
	a.stop()
	c := b.newNode()
	c.copyFrom(b)
	b.lead(2)
	stop = replicate(b, c)
	c.shows("kept later")
	eventually(t, "the alert ends", func() bool { return !b.alerts("subtransactions") })
	stop()
	switchTo(t, b, c, 3)
	c.run(insert("more"))
	b.shows("kept later more")
}

func TestClosedStandbyTrimsItsLogAndCanStillLead(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, "min_wal_size=32MB", "max_wal_size=32MB", "checkpoint_completion_target=0")
	query(t, a.connect(), "begin;"+strings.Repeat("savepoint s; insert into t values ('open'); release s;", 100))
	a.run("checkpoint")
	b.hasReplayed(a)
	b.checkpoint()
	b.restart(a, func(string) {})
	eventually(t, "it is closed", func() bool { return b.alerts("subtransactions") })
	a.run(insert("kept"))
	mark := b.engine.look().end
	for range 4 {
		a.run("select pg_logical_emit_message(true, '', '')", "select pg_switch_wal()", "checkpoint")
	}
	b.onceOpen("it trims its log", func() bool { return b.engine.look().log.Start() > mark })
	b.restart(a, func(string) {})
	eventually(t, "it is closed again", func() bool { return b.alerts("subtransactions") })
	stop()
	a.stop()
	b.lead(2)
	eventually(t, "it has its row", func() bool { return b.inside(listRows) == "kept" })
}

func TestAClosedStandbyWithAShortFileIsDamagedAndGivesNoCopy(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t, "autovacuum=off")
	conn := a.connect()
	query(t, conn, "create table paid as select generate_series(1, 1000) n")
	table := b.path(query(t, conn, "select pg_relation_filepath('paid')"))
	query(t, a.connect(), "begin;"+strings.Repeat("savepoint s; insert into t values ('open'); release s;", 100))
	b.settle(a, conn)
	b.restart(a, func(string) { must(t, os.Truncate(table, server.PageSize)) })
	a.run(insert("later"))
	b.damaged("pages are left")

	if err := b.tryCopy(); err == nil || !strings.Contains(err.Error(), "pages are left") {
		t.Errorf("a copy ended with %v", err)
	}
}

func TestClosedServerThatHasDivergedIsRewound(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	a.run(insert("kept"))
	conn := a.connect()
	query(t, a.connect(), "begin;"+strings.Repeat("savepoint s; insert into t values ('open'); release s;", 100))
	eventually(t, "the guard's checkpoint has begun", func() bool { return a.checkpoints.Load() > 0 })
	a.checkpoint()
	a.run(insert("kept too"))
	stop()
	begin(t, conn, insert("lost"))
	eventually(t, "the commit waits", func() bool { return a.inside(waitingPids) != "" })
	a.stop()
	a.start()
	parted := b.state().End.Index
	b.lead(2)
	const marker = currentData + "/base/1/1259" // which a base backup would replace
	before, err := a.engine.home.Stat(marker)
	must(t, err)
	a.cutForRewind(parted)
	replicate(b, a)
	b.run(insert("later"))
	a.shows("kept kept too later")
	if after, err := a.engine.home.Stat(marker); err != nil || !os.SameFile(before, after) {
		t.Errorf("the data was copied, not rewound: %v", err)
	}
}
