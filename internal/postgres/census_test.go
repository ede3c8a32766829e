package postgres

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/integrity"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

func (n *node) unusable(says string) {
	n.t.Helper()
	eventually(n.t, "it is unusable, and says "+says, func() bool { return strings.Contains(n.state().Why(engine.Unusable), says) })
}

// staysUsable watches for longer than it takes to find any fault.
func staysUsable(t *testing.T, span time.Duration, nodes ...*node) {
	t.Helper()
	for began := time.Now(); time.Since(began) < span; time.Sleep(10 * time.Millisecond) {
		for _, n := range nodes {
			if s := n.state(); s.Why(engine.Unusable) != "" || len(s.Settings.GetDrifted()) > 0 {
				t.Fatalf("its state is %+v", s)
			}
		}
	}
}

func (n *node) damaged(says string) {
	n.t.Helper()
	eventually(n.t, "it is damaged, and says "+says, func() bool {
		s := n.state()
		return s.Why(engine.Damaged) != "" && strings.Contains(s.Why(engine.Damaged), says)
	})
}

// reseed plays the agent that replaces damaged files. Nothing may be streaming to n.
func (n *node) reseed(source *node) {
	n.t.Helper()
	n.damaged("")
	n.copyFrom(source)
	if s := n.state(); s.Why(engine.Damaged) != "" {
		n.t.Fatalf("after a whole copy its state is %+v", s)
	}
}

func (n *node) path(name string) string { return n.engine.home.Path(filepath.Join(currentData, name)) }

func TestPrimaryThatLosesFilesIsUnusable(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	conn := a.connect()
	must(t, os.Chmod(a.path("base"), 0o100))
	a.unusable("base has the mode")
	a.mend()
	eventually(t, "it is usable", func() bool { return a.state().Why(engine.Unusable) == "" })

	// A checkpoint that has yet to sync a missing file ends the server, and the one after the promotion may come at any time.
	query(t, conn, "create table lost (v text)")
	query(t, conn, "checkpoint")
	must(t, os.Remove(a.path(query(t, conn, "select pg_relation_filepath('lost')"))))
	a.unusable("public.lost in the database postgres")
	query(t, conn, "drop table lost")
	eventually(t, "it is usable", func() bool { return a.state().Why(engine.Unusable) == "" })

	query(t, conn, "create database app")
	query(t, conn, "checkpoint")
	dir := a.path("base/" + query(t, conn, "select oid from pg_database where datname = 'app'"))
	eventually(t, "it is removed, though the guard's login there may add a file", func() bool { return os.RemoveAll(dir) == nil })
	a.unusable("is missing")
	staysUsable(t, integrity.LookEvery, b)
}

func TestPrimaryThatLosesItsWholeDirectoryShutsNobodyOutOfTheNext(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	query(t, a.connect(), "insert into t values ('kept')")
	for _, name := range []string{server.RulesFile, "cellmend_hba.conf"} {
		must(t, os.Remove(a.path(name)))
	}
	eventually(t, "it is reported", func() bool { return a.alerts("must be a plain file") })
	a.shows("kept")
	names, err := filepath.Glob(a.path("*"))
	must(t, err)
	for _, name := range names {
		eventually(t, "it is removed, though a login or a checkpoint may add a file", func() bool { return os.RemoveAll(name) == nil })
	}
	a.unusable("is missing")
	stop()
	stop = switchTo(t, a, b, 2)
	b.shows("kept")
	stop()
	a.reseed(b)
	replicate(b, a)
	a.shows("kept")
}

func TestStandbyThatLosesAFileIsDamagedThoughReplayMakesItAnew(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	conn := a.connect()
	query(t, conn, "insert into t select 'old' from generate_series(1, 1000)")
	query(t, conn, "checkpoint")
	file := b.path(query(t, conn, "select pg_relation_filepath('t')"))
	eventually(t, "it has the rows", func() bool { return b.inside("select count(*) from public.t") == "1000" })
	b.checkpoint()
	stop()
	must(t, os.Remove(file))
	must(t, b.engine.home.Put(currentData+strings.TrimPrefix(file, b.path("")), nil)) // as replay would
	b.unusable("public.t")
	b.stop()
	b.start()
	b.unusable("public.t")
	b.reseed(a)
	replicate(a, b)
	eventually(t, "it is whole", func() bool {
		return b.state().Why(engine.Unusable) == "" && b.inside("select count(*) from public.t") == "1000"
	})
}

// tryCopy reads a whole copy, and returns why that failed.
func (n *node) tryCopy() error {
	given, err := n.giveCopy()
	if err != nil {
		return err
	}
	defer given.close()
	return given.read(dropAll)
}

func TestDamagedFilesAreNeitherCopiedNorPromotedNorReplacedUnasked(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	conn := a.connect()
	query(t, conn, "create role app login password '"+password+"'; create table other (v text); insert into t values ('only here')")
	b.shows("only here")
	b.settle(a, conn)
	kept := b.mark()
	var reader *pgconn.PgConn
	eventually(t, "it takes a reader", func() bool { reader, _ = b.dial("app", ""); return reader != nil })
	must(t, os.Remove(b.path(query(t, conn, "select pg_relation_filepath('other')"))))
	b.damaged("public.other")
	eventually(t, "the reader's session ends", func() bool { return <-begin(t, reader, "select") == "error" })
	if _, err := b.dial("app", ""); !strings.Contains(fmt.Sprint(err), "lost the file") {
		t.Errorf("a reader's login ended with %v", err)
	}
	query(t, conn, "insert into t values ('since')") // its log still completes a write quorum
	b.shows("only here since")
	b.settle(a, conn)

	must(t, os.Remove(a.path(query(t, conn, "select pg_relation_filepath('t')"))))
	a.damaged("public.t")
	for _, n := range []*node{a, b} {
		if err := n.tryCopy(); !strings.Contains(fmt.Sprint(err), "lost the file") {
			t.Errorf("a copy ended with %v", err)
		}
	}
	_, err := b.engine.rebuilder.OpenSource(t.Context(), a.addr)
	if !strings.Contains(fmt.Sprint(err), "lost the file") {
		t.Errorf("a session for a rewind began with %v", err)
	}
	stop()
	if err := b.do(func() error { return b.engine.Lead(2) }); !strings.Contains(fmt.Sprint(err), "lost the file") || !kept() {
		t.Errorf("a promotion ended with %v, and its data is kept: %t", err, kept())
	}
	must(t, b.do(b.engine.Features().FileKeeper.AcceptDamage))
	b.lead(2)
}

func TestFilesThatTheServerRemovesAreNoLoss(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t, unloggedGivenUp)
	conn := a.connect()
	for began := time.Now(); time.Since(began) < 6*integrity.LookEvery; {
		for _, sql := range []string{
			"create table x (v serial primary key); create unlogged table u (v text); create temp table tmp (v text)", "truncate x, t", "vacuum full x",
			"vacuum full pg_class", "vacuum full pg_authid", "begin; create table y (); rollback", "alter table u set logged", "drop table x, u, tmp",
			`create database "o'd\d" strategy file_copy`, `drop database "o'd\d"`, "checkpoint",
		} {
			query(t, conn, sql)
			staysUsable(t, 10*time.Millisecond, a, b)
		}
	}
	staysUsable(t, 3*integrity.LookEvery, a, b)
}

func TestStandbyThatLostACatalogWhileItWasStoppedIsDamaged(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	b.shows("")
	file := query(t, a.connect(), "select pg_relation_filepath('pg_authid')")
	b.restart(a, func(string) { must(t, os.Remove(b.path(file))) })
	b.mendUntil(a, "it says that it is damaged", func() bool { return b.state().Why(engine.Damaged) != "" })
	stop()
	b.reseed(a)
	replicate(a, b)
	b.shows("")
}

func TestStandbyWhoseDatabaseCanTakeNoLoginIsDamaged(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	a.run("create database shop")
	dir := "base/" + a.run("select oid from pg_database where datname = 'shop'")
	b.settle(a, a.connect())
	stop()
	for _, harm := range []struct {
		name    string
		content []byte
	}{{dir + "/PG_VERSION", nil}, {dir + "/PG_VERSION", []byte{}}, {dir + "/pg_filenode.map", []byte{}}, {"global/pg_filenode.map", make([]byte, 524)}} {
		looks(t, b)
		file := b.path(harm.name)
		was, err := os.ReadFile(file)
		if must(t, err); harm.content == nil {
			must(t, os.Remove(file))
		} else {
			must(t, os.WriteFile(file, harm.content, 0o600))
		}
		b.damaged(harm.name)
		must(t, b.engine.home.Put(filepath.Join(currentData, harm.name), was))
		eventually(t, "the loss is forgotten", func() bool { return b.engine.files.Forget() == nil && b.engine.files.Verify(t.Context()) == nil })
	}
}

func TestDatabaseThatRefusesEveryLoginIsReported(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	a.run("create database shop allow_connections false")
	// So it is on a machine that lacks the locale.
	a.run("update pg_database set datcollate = 'xx_XX.absent', datallowconn = true where datname = 'shop'")
	eventually(t, "it is reported", func() bool { return b.alerts("the database shop takes no session here") })
	a.run("update pg_database set datcollate = 'C' where datname = 'shop'")
	eventually(t, "the alert ends", func() bool { return !b.alerts("shop") })
}

func TestStandbyWithAShortFileIsNotPromotedWhileItsCatalogIsLocked(t *testing.T) {
	t.Parallel()
	a, b, stop := newPairWithTemplate(t)
	table := b.path(a.within("shop", "select pg_relation_filepath('public.t')"))
	b.settle(a, a.connect())
	eventually(t, "it knows what the file holds", func() (known bool) {
		b.engine.get(func() { known = b.engine.files.Findings().LogNeeded >= b.engine.server.Redo-wal.PageSize })
		return known
	})
	holder, err := a.engine.home.Connect(t.Context(), server.Local+server.InDatabase("shop"))
	must(t, err)
	defer holder.Close(t.Context())
	query(t, holder, "begin; lock pg_index")
	a.run(insert("later"))
	b.shows("later")
	stop()
	must(t, os.Truncate(table, 0))
	eventually(t, "it doubts the file", func() bool { return b.engine.files.Findings().Losses.Doubt() != nil })
	if err := b.do(func() error { return b.engine.Lead(2) }); !strings.Contains(fmt.Sprint(err), "pages are left") {
		t.Errorf("a promotion ended with %v", err)
	}
}
