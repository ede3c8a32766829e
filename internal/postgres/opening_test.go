package postgres

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"cellmend/internal/postgres/server"
)

// staysUnopened watches a primary whose term has a write quorum for longer than it takes to open.
func (n *node) staysUnopened() {
	n.t.Helper()
	eventually(n.t, "its term has a write quorum", n.engine.commits.Serving)
	for began := time.Now(); time.Since(began) < time.Second; time.Sleep(10 * time.Millisecond) {
		if n.reportedOpen() {
			n.t.Fatal("it is reported as open, though no client can write")
		}
	}
}

func TestAPrimaryIsNotReportedOpenUntilAWriteHasCommitted(t *testing.T) {
	t.Parallel()
	a := startNode(t, t.TempDir(), hostCreds(t))
	b := a.newNode()
	must(t, a.do(func() error { return a.engine.Seed(1) }))
	b.copyFrom(a)
	release := a.engine.access.Hold()
	defer release()
	a.lead(1)
	stop := replicate(a, b)
	eventually(t, "its term has a write quorum", a.engine.commits.Serving)
	stop()
	release()
	a.staysUnopened()
	replicate(a, b)
	a.awaitLetIn()
}

// A change through another name of a file is one that no watch hears of.
func TestWithManyDatabasesAShortFileKeepsClientsOutOfItsOwn(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	for n := range 8 {
		a.run(fmt.Sprintf("create database shop%d", n))
	}
	a.within("shop5", "create table public.paid with (autovacuum_enabled = off) as select generate_series(1, 1000) n")
	made := a.engine.look().end
	b.settle(a, a.connect())
	eventually(t, "the files' lengths are known as of that checkpoint", func() bool { return b.engine.files.Findings().LogNeeded >= made })
	stop()
	alias := filepath.Join(t.TempDir(), "alias")
	must(t, os.Link(b.path(a.within("shop5", "select pg_relation_filepath('public.paid')")), alias))
	must(t, os.Truncate(alias, 0))
	if b.do(func() error { return b.engine.Lead(2) }) == nil { // a routine look may have come first
		database := server.ParseOID(a.run("select oid from pg_database where datname = 'shop5'"))
		if err := (promoted{b.engine}).Prepare(t.Context(), database); !strings.Contains(fmt.Sprint(err), "pages are left") {
			t.Errorf("the way into the database gave %v", err)
		}
	}
	b.damaged("pages are left")
}
