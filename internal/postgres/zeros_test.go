package postgres

import (
	"testing"

	"cellmend/internal/postgres/server"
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
