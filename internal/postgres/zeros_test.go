package postgres

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/integrity"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

func TestAZeroedPageIsFoundThoughItWasNeverVacuumed(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ then, relation string }{
		"table":     {"select 1", "paid"},
		"rewritten": {"vacuum full paid", "paid"},
		"index":     {"create index by_number on paid (n)", "by_number"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t, "autovacuum=off")
			conn := a.connect()
			query(t, conn, "create table paid as select generate_series(1, 10000) n")
			query(t, conn, c.then)
			file := b.path(query(t, conn, "select pg_relation_filepath('"+c.relation+"')"))
			b.settle(a, conn)
			looks(t, a, b)
			stop()
			b.stop()
			must(t, overwrite(file, 3*server.PageSize, make([]byte, server.PageSize)))
			b.start()
			b.damaged("block 3 is invalid")
		})
	}
}

// A page that is added and never used stays all zeros, also where the file once had rows, and a clone of its database logs it so.
func TestPagesThatWereNeverUsedAreNoLoss(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, "autovacuum=off")
	conn := a.connect()
	query(t, conn, "create database books")
	books, err := a.engine.home.Connect(t.Context(), server.Local+server.InDatabase("books"))
	must(t, err)
	query(t, books, "create table public.paid as select generate_series(1, 10000) n")
	file := query(t, books, "select pg_relation_filepath('public.paid')")
	b.settle(a, conn)
	query(t, books, "delete from public.paid")
	eventually(t, "the table is cut short", func() bool {
		query(t, books, "vacuum public.paid")
		return query(t, books, "select pg_relation_size('public.paid')") == "0"
	})
	b.hasReplayed(a)
	for _, n := range []*node{a, b} {
		must(t, overwrite(n.path(file), 0, make([]byte, 8*server.PageSize))) // as the server extends a file
	}
	must(t, books.Close(t.Context()))
	query(t, conn, "create database copied template books")
	// Files are read in the order of their names, so once the harm to this one is found, the others have passed.
	query(t, conn, "create database last oid 99999")
	last, err := a.engine.home.Connect(t.Context(), server.Local+server.InDatabase("last"))
	must(t, err)
	query(t, last, "create table public.harmed as select generate_series(1, 10000) n")
	harmed := b.path(query(t, last, "select pg_relation_filepath('public.harmed')"))
	must(t, last.Close(t.Context()))
	b.settle(a, conn)
	stop()
	b.stop()
	must(t, overwrite(harmed, 20*server.PageSize, make([]byte, server.PageSize)))
	b.start()
	b.damaged("block 20 is invalid")
	if found := b.engine.files.Findings().Losses.Files; len(found) != 1 {
		t.Fatalf("it found %v", found)
	}
}

// storesExtents waits until what a node knows of its files, as of its last checkpoint, is on its disk.
func (n *node) storesExtents() {
	n.t.Helper()
	redo, err := wal.ParseLSN(n.apart("select redo_lsn from pg_control_checkpoint()"))
	must(n.t, err)
	eventually(n.t, "it has stored its extents", func() bool {
		n.engine.files.AskForLook()
		return n.engine.files.Findings().LogNeeded >= n.engine.look().SegmentSize.Boundary(redo)
	})
}

// newPairWithColdTable returns a way to zero a page that no replay writes again.
func newPairWithColdTable(t *testing.T) (a, b *node, stop func(), zeroPage func(*node)) {
	a, b, stop = newPair(t, "autovacuum=off")
	file := a.run("create table paid as select generate_series(1, 10000) n", "select pg_relation_filepath('paid')")
	b.settle(a, a.connect())
	b.hasReplayed(a)
	a.storesExtents()
	return a, b, stop, func(n *node) { must(t, overwrite(n.path(file), 3*server.PageSize, make([]byte, server.PageSize))) }
}

func TestAZeroedPageIsFoundAfterARewind(t *testing.T) {
	t.Parallel()
	a, b, stop, zeroPage := newPairWithColdTable(t)
	zeroPage(a)
	deposeWithTail(a, b, stop, 2, insert("lost"))
	// If it is found before the rewind, the data is replaced.
	a.onceOpen("the page is found or mended", func() bool {
		return strings.Contains(a.state().Why(engine.Damaged), "block 3 is invalid") || a.inside("select count(*) from public.paid") == "10000"
	})
}

func TestACopyKnowsWhichPagesAreInUse(t *testing.T) {
	t.Parallel()
	a, _, _, zeroPage := newPairWithColdTable(t)
	c := a.newNode()
	c.copyFrom(a)
	c.stop()
	zeroPage(c)
	c.start()
	c.damaged("block 3 is invalid")
}

func TestAZeroedPageIsNotCopied(t *testing.T) {
	t.Parallel()
	a, _, _, zeroPage := newPairWithColdTable(t)
	zeroPage(a)
	if err := a.tryCopy(); err == nil || !strings.Contains(err.Error(), "block 3 is invalid") {
		t.Errorf("the copy ended with %v", err)
	}
	a.damaged("block 3 is invalid")
}

func TestDataIsNotTrustedWithoutItsExtents(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(string) error{"gone": os.Remove, "short": func(file string) error { return os.Truncate(file, 100) }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b, _ := newPair(t)
			b.shows("")
			b.restart(a, func(data string) { must(t, harm(filepath.Join(data, "..", integrity.ExtentsFile))) })
			b.damaged("the list of what its files must hold")
		})
	}
}
