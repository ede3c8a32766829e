package postgres

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"cellmend/internal/engine"
	"cellmend/internal/engine/enginetest"
	"cellmend/internal/postgres/server"
)

// listedEarly lists all of its server's files before any is read, as a guard does, and has something happen in between.
type listedEarly struct {
	*Engine
	between func(listed []engine.CopyFile)
}

type earlySource struct {
	engine.CopySource
	listed []engine.CopyFile
}

func (e listedEarly) GiveCopy() (engine.CopySource, error) {
	source, err := e.Engine.GiveCopy()
	early := &earlySource{CopySource: source}
	for err == nil || errors.Is(err, engine.ErrNotYet) {
		var file engine.CopyFile
		if file, err = source.Next(); err == nil {
			early.listed = append(early.listed, file)
		}
	}
	if !errors.Is(err, engine.ErrBarrier) {
		return nil, err
	}
	e.opts.Sched.Outside(func() { e.between(early.listed) })
	return early, nil
}

func (s *earlySource) Next() (file engine.CopyFile, _ error) {
	if len(s.listed) == 0 {
		return s.CopySource.Next()
	}
	file, s.listed = s.listed[0], s.listed[1:]
	return file, nil
}

func TestACopyIsRightThoughItsFilesChangeAfterTheyAreListed(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	conn, c := a.connect(), a.newNode()
	for _, table := range []string{"table dropped", "table shrunk", "table grown", "table rewritten", "temporary table own"} {
		query(t, conn, "create "+table+" as select generate_series(1, 5000) n")
	}
	temporary := dataDir + "/" + query(t, conn, "select pg_relation_filepath('own')")
	source := listedEarly{a.engine, func(listed []engine.CopyFile) {
		if slices.ContainsFunc(listed, func(f engine.CopyFile) bool { return f.Name == temporary }) {
			t.Error("a temporary table is listed")
		}
		for _, sql := range []string{
			"drop table dropped", "delete from shrunk where n > 10", "vacuum shrunk", "insert into grown select * from grown",
			"vacuum full rewritten", "create table made as table shrunk", "checkpoint", insert("last"),
		} {
			query(t, conn, sql)
		}
	}}
	must(t, c.do(func() error { _, err := enginetest.Copy(c.engine, source, a.do); return err }))
	replicate(a, c)
	c.shows("last")
	for table, rows := range map[string]string{"shrunk": "10", "grown": "10000", "rewritten": "5000", "made": "10"} {
		if got := c.apart("select count(*) from public." + table); got != rows {
			t.Errorf("%s has %s rows", table, got)
		}
	}
}

func TestACopyGivesNoPageThatFailsItsChecksum(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t, "autovacuum=off")
	a.run("create table paid as select generate_series(1, 1000) n")
	name, c := a.path(a.run("select pg_relation_filepath('paid')")), a.newNode()
	source := listedEarly{a.engine, func([]engine.CopyFile) {
		file, err := os.OpenFile(name, os.O_WRONLY, 0)
		must(t, err)
		_, err = file.WriteAt([]byte("rot"), 2*server.PageSize+5000)
		must(t, errors.Join(err, file.Close()))
	}}
	err := c.do(func() error { _, err := enginetest.Copy(c.engine, source, a.do); return err })
	if !strings.Contains(fmt.Sprint(err), "block 2 fails its checksum") {
		t.Errorf("the copy ended with %v", err)
	}
}

func TestLargeDataThatIsLostAsksForAWholeCopyAndIsFetchedIfNoneComes(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	// Only the size of the primary's files counts.
	must(t, os.WriteFile(a.path("base/1/pgsql_tmp.filler"), nil, 0o666))
	must(t, os.Truncate(a.path("base/1/pgsql_tmp.filler"), 1<<30))
	a.run(insert("kept"))
	stop()
	must(t, rebuiltReplica{b.engine}.MarkLost())
	b.stop()
	b.start()
	replicate(a, b)
	eventually(t, "it asks for a copy", func() bool { return b.state().WantsCopy })
	b.onceOpen("the data is rebuilt", func() bool { return b.state().Why(engine.Unready) == "" })
	if b.shows("kept"); b.state().WantsCopy {
		t.Error("it still asks for a copy")
	}
}

func TestACopyIsGivenUpBeforeTheLogThatItHoldsFillsTheDisk(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.shows("")
	var source engine.CopySource
	must(t, b.do(func() (err error) {
		source, err = listedEarly{b.engine, func([]engine.CopyFile) {}}.GiveCopy()
		return err
	}))
	defer func() { must(t, b.do(func() error { source.Close(); return nil })) }()
	a.run(insert("a"), "select pg_switch_wal()", insert("b"), "select pg_switch_wal()", insert("c"))
	b.shows("a b c")
	b.used.Store(roomy - 8<<20)
	eventually(t, "the copy is given up", func() bool {
		var holds int
		b.engine.get(func() { holds = b.engine.holds })
		return holds == 0
	})
	err := b.do(func() error { _, err := source.(*earlySource).CopySource.Next(); return err })
	if !strings.Contains(fmt.Sprint(err), "would fill") {
		t.Errorf("the copy ended with %v", err)
	}
}
