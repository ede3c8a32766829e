package postgres

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/api"
	"cellmend/internal/postgres/server"
)

// unloggedGivenUp is the operator's consent to unlogged tables.
const unloggedGivenUp = "cellmend.expendable=unlogged"

func (n *node) loss() (loss string) {
	must(n.t, n.do(func() error { loss = n.engine.Unshared().GetLoss(); return nil }))
	return loss
}

// declare gives a replica the settings of a new fleet file.
func (n *node) declare(revision uint64, settings ...string) {
	n.t.Helper()
	must(n.t, n.do(func() error {
		return n.engine.Features().Declarer.Declare(&api.Declaration{Revision: revision, Settings: settings})
	}))
}

func (n *node) refusesUnlogged(statements ...string) {
	n.t.Helper()
	for _, sql := range statements {
		conn := n.connect()
		_, err := server.Row(n.t.Context(), conn, sql)
		if said, ok := errors.AsType[*pgconn.PgError](err); !ok || said.Code != "0A000" || !strings.Contains(said.Hint, "fleet file") {
			n.t.Errorf("%s gave %v", sql, err)
		}
		must(n.t, conn.Close(n.t.Context()))
	}
}

func TestNoUnloggedRelationCanBeMadeWithoutConsent(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	a.run(insert("one"), "create sequence s", "alter role all set cellmend.expendable = 'unlogged'")
	a.refusesUnlogged("create unlogged table u (v text)", "create unlogged table u as select 1", "select 1 into unlogged u",
		"create unlogged sequence u", "alter table t set unlogged", "alter sequence s set unlogged",
		"set cellmend.expendable = unlogged; create unlogged table u ()", "begin; alter table t set unlogged; prepare transaction 'load'",
		"do $$ begin execute 'create unlog' || 'ged table u ()'; end $$")
	a.run("create temp table scratch as select 1", "vacuum full t", "create database shop")
	if loss := a.loss(); loss != "" {
		t.Errorf("it says that %s", loss)
	}
	stop()
	failOver(a, b, 2)
	b.shows("one")
}

func TestUnloggedTablesFromBeforeKeepWorkingAndKeepThePrimaryInPlace(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	a.declare(1, unloggedGivenUp)
	a.run("create unlogged table public.cache (id serial, n int)", "create database pattern")
	a.within("pattern", "create unlogged table public.cache ()")
	if loss := a.loss(); loss != "" {
		t.Errorf("with consent, it says that %s", loss)
	}
	a.declare(2)
	a.run("truncate cache restart identity", "insert into cache (n) values (1)", "create index on cache (n)", "create index concurrently on cache (id)",
		"vacuum full cache", "reindex table cache", "alter table cache add note text", "do $$ begin truncate cache; end $$", "insert into cache (n) values (2)")
	a.refusesUnlogged("create unlogged table u ()", "alter table t set unlogged", "do $$ begin insert into cache default values; create unlogged table u (); end $$",
		"truncate cache; create unlogged table u ()", "truncate cache; alter table t set unlogged")
	if n := a.run("select sum(n) from cache"); n != "2" {
		t.Errorf("the table has %s", n)
	}
	eventually(t, "it objects", func() bool { return strings.Contains(a.loss(), "public.cache in the database postgres") })
	eventually(t, "it has an alert", func() bool { return a.alerts("a failover would empty the unlogged public.cache") })
	// The standby has had no consent, and replays it all.
	a.run("alter table cache set logged", "alter database pattern allow_connections false", insert("one"))
	b.shows("one")
	eventually(t, "a closed database counts", func() bool { return strings.Contains(a.loss(), "closed database pattern") })
	a.refusesUnlogged("create database copied template pattern strategy wal_log", "create database copied template pattern strategy file_copy")
	a.run("drop database pattern")
	eventually(t, "nothing is at risk", func() bool { return a.loss() == "" && !a.alerts("unlogged") })
}

// A function that has rewritten an old table may make a new one. At no moment may the shard then seem to have none.
func TestAnUnloggedTableThatTakesAnOldOnesPlaceIsNeverUnannounced(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	a.declare(1, unloggedGivenUp)
	eventually(t, "it has looked for tables", func() bool {
		a.run("create unlogged table if not exists public.old ()")
		return a.engine.unlogged.UsesConsent()
	})
	if !a.engine.Features().Declarer.Declared().GetReliedOn() {
		t.Error("it does not say at once that it relies on the consent")
	}
	a.declare(2)
	job := a.connect()
	query(t, job, "begin; do $$ begin truncate old; create unlogged table public.new (); drop table old; end $$")
	if a.loss() == "" {
		t.Error("it would be moved while the transaction is open")
	}
	if query(t, job, "commit"); a.loss() == "" {
		t.Error("it would be moved after the commit")
	}
	eventually(t, "its alert names the new table", func() bool { return a.alerts("would empty the unlogged public.new") })
}

func TestAStandbyObjectsToTheEndOfAConsentThatATableNeeds(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	a.declare(1, unloggedGivenUp)
	b.declare(1, unloggedGivenUp)
	a.run("create unlogged table public.cache ()", insert("one"))
	b.shows("one")
	objects := func(want string) {
		t.Helper()
		eventually(t, "its objection is "+want, func() bool {
			report := b.engine.Features().Declarer.Declared()
			first, _, _ := strings.Cut(strings.Join(report.GetObjections(), ""), " in the database")
			return report.GetChecked() && first == want
		})
	}
	b.declare(2)
	objects("the unlogged public.cache")
	// A table from before stands in the way of no other change.
	b.declare(3, "work_mem=8MB")
	objects("")
	b.declare(4, unloggedGivenUp)
	b.declare(5)
	objects("the unlogged public.cache")
	a.run("alter table cache set logged")
	objects("")
}

func TestAnUnloggedTableThatIsNotCommittedYetIsALoss(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	a.declare(1, unloggedGivenUp)
	loader := a.connect()
	query(t, loader, "begin; alter table t set unlogged")
	a.declare(2)
	objects := func() bool { return strings.Contains(a.loss(), "open or prepared transaction") }
	eventually(t, "it is a loss while open", objects)
	query(t, loader, "prepare transaction 'load'")
	eventually(t, "it is a loss while prepared", objects)
	a.run("rollback prepared 'load'")
	eventually(t, "it is none", func() bool { return a.loss() == "" })
}

func TestTheFilesOfAnUnloggedTableThatNeverCommittedAreNoLoss(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	a.declare(1, unloggedGivenUp)
	query(t, a.connect(), "begin; create unlogged table staging (n int)")
	a.run(insert("one"))
	b.shows("one")
	stop()
	failOver(a, b, 2)
	query(t, b.connect(), "begin; create temp table report (n int)")
	if len(b.engine.home.UnloggedDatabases(currentData)) == 0 {
		t.Fatal("the table left no files")
	}
	eventually(t, "it is no loss", func() bool { return b.loss() == "" })
}
