package postgres

import (
	"strings"
	"testing"

	"cellmend/internal/postgres/collation"
	"cellmend/internal/postgres/server"
)

func TestANewShardFoldsEveryCaseAndSortsByCode(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	const text = `select concat_ws(' ', 'É' ilike 'é', lower('ÉΩЖ'), upper('éωж'), 'É' ~* 'é', 'é' ~ '^\w$', to_tsvector('simple', 'Émile'),
		(select string_agg(v, '' order by v) from unnest('{é,a,Z}'::text[]) v))`
	const want = "t éωж ÉΩЖ t t 'émile':1 Zaé"
	if got := a.run(text); got != want {
		t.Errorf("the primary gives %s", got)
	}
	b.onceOpen("the standby gives the same", func() bool { return b.inside(text) == want })
}

func TestAnotherCLibraryMattersOnlyToKeysThatFoldOrClassifyText(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	_, _, own, err := a.engine.settings.Noted(t.Context())
	if must(t, err); !strings.HasPrefix(own.C, "2.") {
		t.Fatalf("the C library's version is %q", own.C)
	}
	mismatch := func() string {
		var checker *collation.Checker
		eventually(t, "every database has been asked", func() bool {
			checker = collation.NewChecker(a.engine.home, a.engine.session)
			checker.Judge(t.Context(), collation.Libraries{C: "1.0"}, collation.Libraries(own), func() {})
			return !strings.Contains(checker.Verdict().Mismatch, "can't be asked")
		})
		return checker.Verdict().Mismatch
	}
	a.run(`create extension citext; create table u (name text primary key, more jsonb, span int4range, mail citext);
		create index on u ((more ->> 'a'), lower(span)) where name <> '' and name like 'a%'`)
	if said := mismatch(); said != "" {
		t.Errorf("with keys that only sort by code: %s", said)
	}
	for _, key := range []string{"(lower(name))", "(name) where name ilike 'é'", "(mail)", "using gin (to_tsvector('simple', name))"} {
		if a.run("create index k on u " + key); !strings.Contains(mismatch(), "database postgres") {
			t.Errorf("an index %s does not count", key)
		}
		a.run("drop index k")
	}
	if a.run("create table p (name text) partition by hash (upper(name))"); mismatch() == "" {
		t.Error("a partition key does not count")
	}
}

func TestAStandbyWithAnotherLibraryIsNotTrustedOnceItsCatalogIsTooSlowToAsk(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	checker := collation.NewChecker(a.engine.home, a.engine.session)
	judge := func() string {
		checker.Judge(t.Context(), collation.Libraries{ICU: "1"}, collation.Libraries{ICU: "2"}, func() {})
		return checker.Verdict().Mismatch
	}
	a.run("create database large")
	eventually(t, "nothing is found to use ICU", func() bool { return judge() == "" })
	conn, err := a.engine.home.Login(t.Context(), server.Local+server.InDatabase("large"))
	must(t, err)
	defer conn.Close(t.Context())
	query(t, conn, `alter function strpos rename to quick_strpos;
		create function pg_catalog.strpos(text, text) returns int language sql as $$ select 0 from pg_sleep(3600) $$`)
	eventually(t, "the earlier answer is given up", func() bool { return strings.Contains(judge(), "can't be asked") })
}
