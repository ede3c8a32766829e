package postgres

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"cellmend/internal/postgres/server"
)

// cutForRewind cuts the log of a replica that has a file of logical decoding's, with which any tail takes a rewind.
func (n *node) cutForRewind(index uint64) {
	n.t.Helper()
	must(n.t, n.engine.home.Put(filepath.Join(currentData, server.SnapshotsDir, "0-1.snap"), nil))
	must(n.t, n.do(func() error { return n.engine.Cut(index) }))
}

const (
	atOnce = "set synchronous_commit = off; "
	// evict has a server with small buffers write out all that it has changed, but for the statuses of its transactions.
	evict = "select count(public.pg_prewarm('public.filler')) from generate_series(1, 6)"
	// flush has a server write its WAL.
	flush = "set synchronous_commit = local; select pg_logical_emit_message(true, 'test', '')"
)

// lostTail is what a primary does that its follower never hears of. It has begun to insert 'begun' by then, in the session that runs it.
type lostTail struct {
	statements []string
	// replayed says that the old primary's server replays the tail before that is cut.
	replayed bool
	// torn says that the page of the table cold is, and marked that the first commit is in pg_xact, as once a checkpoint has begun.
	torn, marked bool
	// settings are the servers'.
	settings []string
	// rewinds says that the tail has left a mark, or may have.
	rewinds bool
}

func TestOldPrimaryIsRewoundOnlyIfItsFilesMayShowItsTail(t *testing.T) {
	t.Parallel()
	lost := atOnce + "insert into public.t values ('lost'); commit"
	for name, tail := range map[string]lostTail{
		"a commit":                          {statements: []string{lost}},
		"a commit that it has replayed":     {statements: []string{lost}, replayed: true},
		"a commit that waited in the guard": {statements: []string{lost}, settings: []string{"cellmend.commit_wait=guard"}},
		"a vacuum":                          {statements: []string{lost, flush, "vacuum public.t"}, replayed: true},
		"a written visibility map":          {statements: []string{lost, flush, "vacuum public.t", evict}, rewinds: true},
		"a new table":                       {statements: []string{"create table public.made as select 1", lost}, replayed: true},
		"a written hint of a commit":        {statements: []string{atOnce + "commit", flush, listRows, evict}},
		"a written page":                    {statements: []string{lost, "delete from public.cold", evict}, rewinds: true},
		"a written page, replayed":          {statements: []string{lost, "delete from public.cold", evict}, replayed: true, rewinds: true},
		"a torn page":                       {statements: []string{lost, "delete from public.cold"}, torn: true, rewinds: true},
		"a written status":                  {statements: []string{atOnce + "commit"}, marked: true, rewinds: true},
		"a checkpoint":                      {statements: []string{lost, "checkpoint"}, rewinds: true},
		"a table that has been replaced":    {statements: []string{lost, "truncate public.cold"}, rewinds: true},
	} {
		t.Run(name, tail.test)
	}
}

func (tail lostTail) test(t *testing.T) {
	t.Parallel()
	settings := append([]string{"autovacuum=off", "bgwriter_lru_maxpages=0"}, tail.settings...)
	if slices.Contains(tail.statements, evict) {
		settings = append(settings, "shared_buffers=1MB")
	}
	a, b, stop := newPair(t, settings...)
	cold := a.path(a.run("create extension pg_prewarm", "create table filler as select repeat('x', 900) from generate_series(1, 3000)",
		"create table cold as select 'cold' v", insert("kept"), "select pg_relation_filepath('cold')"))
	eventually(t, "the guard's checkpoint has begun", func() bool { return a.checkpoints.Load() > 0 })
	session := a.engine.home.NewSession()
	defer session.Close()
	run := func(sql string) string {
		row, err := session.Row(t.Context(), sql)
		must(t, err)
		return append(row, "")[0]
	}
	// Otherwise any query of the guard's could add a page of the catalog to the tail, for a hint's sake.
	run("vacuum freeze")
	a.checkpoint()
	begun := run("begin; insert into public.t values ('begun'); select xid(pg_current_xact_id())")
	b.hasReplayed(a)
	stop()
	b.catchUp(a)
	parted := b.state().End.Index
	for _, sql := range tail.statements {
		run(sql)
	}
	run(flush)
	statuses, end := a.path("pg_xact/0000"), run("select pg_current_wal_flush_lsn()")
	a.stop()
	if tail.marked {
		id := int64(server.ParseOID(begun))
		content, err := os.ReadFile(statuses)
		must(t, err)
		must(t, overwrite(statuses, id/4, []byte{content[id/4] | 1<<(id%4*2)}))
	}
	if tail.torn {
		must(t, overwrite(cold, server.PageSize/2, []byte("a tear")))
	}
	b.lead(2)
	a.start()
	if tail.replayed {
		a.onceOpen("it has replayed its tail", func() bool { return a.inside("select pg_last_wal_replay_lsn() >= '"+end+"'") == "t" })
	}
	must(t, a.do(func() error { return a.engine.Cut(parted) }))
	if data := a.engine.look().Data; (data != sound) != tail.rewinds {
		t.Errorf("its data is %s", data)
	}
	stop = replicate(b, a)
	b.run(insert("later"), "create table made as select 2 n")
	a.shows("kept later")

	// It shows nothing of the tail after a crash either, or as a primary.
	stop()
	a.stop()
	a.start()
	switchTo(t, b, a, 3)
	const rest = "select concat_ws(' ', (select string_agg(v, ' ') from cold), (select string_agg(n::text, ' ') from made))"
	if rows := a.run(listRows) + " " + a.run(rest); rows != "kept later cold 2" {
		t.Errorf("it has the rows %q", rows)
	}
}

func TestATailThatDropsAnOldTableCostsNoWholeCopy(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	a.run("create table cold as select 'cold' v", insert("kept"), "checkpoint")
	b.hasReplayed(a)
	a.storesExtents()
	kept := a.keepsFiles()
	stop()
	b.catchUp(a)
	parted := b.state().End.Index
	a.apart("set synchronous_commit = local; drop table public.cold")
	a.stop()
	b.lead(2)
	a.start()
	a.onceOpen("its server has started", func() bool { return a.inside("select pg_is_in_recovery()") == "t" })
	must(t, a.do(func() error { return a.engine.Cut(parted) }))
	replicate(b, a)
	b.run(insert("later"))
	a.shows("kept later")
	if rows := a.inside("select v from public.cold"); rows != "cold" || !kept() {
		t.Errorf("the table has %q, and the data was rewound in place: %v", rows, kept())
	}
}
