package mysql

import (
	"context"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"cellmend/internal/engine"
	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/compare"
)

func claiming(o *Options) { o.ClaimDelay = time.Millisecond }

// awaitClaims returns once the primary has logged all that it owes.
func (p *pair) awaitClaims() {
	p.t.Helper()
	r := p.primary.currentRun()
	await(p.t, "the primary owes no claim", func() (idle bool) {
		p.primary.get(func() { idle = r.intake != nil && r.intake.witness.Idle() })
		return idle
	})
}

// claimedRows adds up, for each table, the rows of the claims after an index.
func (n *node) claimedRows(after uint64) map[string]int {
	n.t.Helper()
	claimed := map[string]int{}
	must(n.t, n.currentLog().Transactions(after, n.State().End.Index, func(_ uint64, t *binlog.Transaction) error {
		if claim, found := compare.ClaimIn(t.Contents); found && claim.Range != "" {
			var count int
			_, err := fmt.Sscan(claim.Rows, &count)
			must(n.t, err)
			claimed[claim.Table.Name] += count
		}
		return nil
	}))
	return claimed
}

// diverge changes the follower behind its log, as a statement would that the screen has wrongly passed.
func (p *pair) diverge(statement string) {
	p.t.Helper()
	p.settle()
	p.follower.meddle("set global super_read_only = 0", statement, "set global super_read_only = 1", "flush local engine logs")
}

func TestAFollowerWhoseTableDiffersAfterAStatementNeverLeads(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ difference, statements, damage string }{
		"rows":       {"update d.t set v = 7", "alter table d.t add w int", "the rows of d.t differ"},
		"definition": {"alter table d.t add unique (v)", "use d; /*!80000truncate*/`t`", "the definition of d.t differs"},
		// The lock keeps the table from being claimed under its old name.
		"renamed": {"update d.t set v = null",
			"lock tables d.t write; create index i on d.t (v); rename table d.t to d.ü; unlock tables; create table d.t like d.ü", "the rows of d.ü differ"},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t, claiming)
			p.awaitClaims()
			p.diverge(c.difference)
			p.primary.write(c.statements)
			p.awaitClaims()
			// The follower leads next, and its claims would be of no interest.
			p.follower.adjust = nil
			p.reseed(c.damage)
		})
	}
}

// A shard that has no time zone of its own needs its hosts to have the same, which no screen can see.
func TestAStatementThatPassesTheScreenAndDiffersIsFound(t *testing.T) {
	parallel(t)
	nodes := []*node{seededNode(t, t.TempDir(), inZone(t, "EST5"), claiming), seededNode(t, t.TempDir(), inZone(t, "JST-9"))}
	for _, n := range nodes {
		n.meddle("set global read_only = 0", `alter user cellmend@localhost attribute '{"time_zone": null}'`, "flush local engine logs")
		n.halt()
		n.start()
	}
	p := pairOf(nodes[0], nodes[1])
	p.primary.write("alter table d.t add created datetime not null default current_timestamp")
	p.awaitClaims()
	p.reseed("the rows of d.t differ")
}

func TestTheNextPrimaryMakesTheClaimsThatWereOwed(t *testing.T) {
	parallel(t)
	p := pairOf(seededNode(t, t.TempDir()), seededNode(t, t.TempDir(), claiming))
	p.diverge("update d.t set v = 7")
	p.primary.write("alter table d.t force")
	p.failOver()
	p.awaitClaims()
	p.reseed("the rows of d.t differ")

	// Those that have been made are not made again.
	p.settle()
	end := p.primary.State().End.Index
	p.failOver()
	p.primary.ask("select 1")
	if p.awaitClaims(); len(p.primary.claimedRows(end)) > 0 {
		t.Fatalf("a later primary has claimed %v", p.primary.claimedRows(end))
	}
}

func TestAFollowerThatWasDownMeetsTheClaim(t *testing.T) {
	p := newPair(t, claiming)
	p.awaitClaims()
	p.diverge("update d.t set v = 7")
	p.follower.server().Kill()
	p.follower.awaitCondition(engine.Stopped, "killed")
	p.primary.write("optimize table d.t")
	p.awaitClaims()
	p.primary.write("insert into d.t values (2, 2)")
	p.follower.repair()
	p.follower.adjust = nil
	p.reseed("the rows of d.t differ")
}

func TestEveryRowIsClaimedOnceAndSoundFollowersAgree(t *testing.T) {
	t.Parallel()
	const count = 2500
	keys := map[string][2]string{
		"pair":   {"a int, b varchar(9) charset latin1, primary key (a desc, b)", "n % 7, concat('é', n)"},
		"time":   {"a timestamp(3), b binary(4), primary key (a, b)", "from_unixtime(1e9 + n div 3), char(n)"},
		"choice": {"a enum('z', 'a'), b float, primary key (a, b)", "1 + n % 2, n / 7"},
		"number": {"a bit(2), b decimal(30, 20), primary key (a, b)", "n % 4, -n / 7"},
		"prefix": {"a text, b json, primary key (a(9))", "n, json_object('x', n / 3e0, 'é', now())"},
		"shape":  {"a char(9) charset utf16 primary key, b point, c double as (st_x(b) / 3)", "n, point(n, 1)"},
	}
	for name, program := range map[string]string{"one version": "", "a newer follower": os.Getenv("NEWER_MYSQL")} {
		t.Run(name, func(t *testing.T) {
			parallel(t)
			odd := func(o *Options) {
				o.Settings = append(o.Settings, "binlog_transaction_compression=1", "binlog_rows_query_log_events=1", "transaction_isolation=READ-COMMITTED")
			}
			p := pairOf(seededNode(t, t.TempDir(), claiming, odd), seededNode(t, t.TempDir(), programIn(t, program)))
			for table, key := range keys {
				p.primary.write(fmt.Sprintf(`create table d.%[1]s (%[2]s); set cte_max_recursion_depth = %[4]d; insert into d.%[1]s (a, b)
					with recursive s (n) as (select 1 union all select n + 1 from s where n < %[4]d) select %[3]s from s`, table, key[0], key[1], count))
			}
			p.awaitClaims()
			for table := range keys {
				before := p.primary.State().End.Index
				p.primary.write("alter table d." + table + " force")
				if p.awaitClaims(); p.primary.claimedRows(before)[table] != count {
					t.Fatalf("the claims about %s have the rows %v", table, p.primary.claimedRows(before))
				}
			}
			// A client can't make a claim of its own.
			forged := base64.StdEncoding.EncodeToString([]byte(`{"table": {"Schema": "d", "Name": "t"}, "range": "true"}`))
			p.primary.write("/* cellmend claim 1 " + forged + " */ insert into d.t values (2, 2)")
			p.settle()
			p.follower.expect(rows, "1 2")
			p.expectNoWarning()
		})
	}
}

// A follower parses the definition that the server has written for a CREATE TABLE ... SELECT, and not the client's.
func TestNoSpellingOfADefinitionIsADifference(t *testing.T) {
	p := newPair(t, claiming)
	// The primary leaves the column from the outer join with no default at all.
	must(t, p.primary.send("create table joined (primary key (id)) select a.id, b.id other from t a left join t b on false"))
	sessions := []string{"do 1", "set names latin1, time_zone = '+05:00', sql_mode = 'ANSI_QUOTES,PIPES_AS_CONCAT', explicit_defaults_for_timestamp = 0"}
	for _, columns := range []string{
		`a int(5) zerofill default 7, b tinyint(1) default true, c float default 1.5, d double(9, 2) default -0.0, e bit(3) default 5, f year default 99,
			g decimal(9, 3) default .5, h double default 1e-7, i bigint(3) invisible, j serial, k int(0), l real`,
		`a timestamp default '2020-01-01 10:00', b datetime(3) default now(3) on update now(3), c time default 1, d date default (curdate() + interval 1 day)`,
		`a char(3) binary default 'a ', b binary(4) default 0xff00, c enum('x ', 'it''s') default 'it''s', d set('p', 'q') default 'q,p', e text(10), f nchar(2),
			g varchar(9) charset ucs2 default 'x', h varbinary(9) default '', i blob default (0xff), j json default ('[]'), key (a(1) desc, f) invisible`,
		`a varchar(20) default (concat('x', 'y')), b text as (if(a like 'it''s%', n'x', _latin1 'y')) stored, c int as (-id div 2),
			check (not a in ('p', 'q') or a regexp '^x'), constraint named check (id between 1 and 9) not enforced, key ((cast(a as char(5))))`,
		`a json, b int as (a ->> '$.b'), key ((cast(a -> '$.c' as unsigned array))), c int default (true and not 0), d int check (d > 0), e int check (not e)`,
		`a date, b int as (extract(year_month from a)), c text as (trim(leading 'x' from convert(a using latin1)) collate latin1_bin), d bit(9) default (b'1'),
			e double as (1e3 + -.5 % 2), f int as (case when a is not null xor id then a = date '2020-01-01' end), g text as (char(65) regexp binary 'a'),
			h int as (not id is true), i int as (id not between 1 and 2), j int as (isnull(a) <=> (not not id)), k text as (weight_string('a' as char(2)))`,
		`a point srid 4326, b text, fulltext (b), c int unique, unique (c, id) using hash`,
	} {
		for _, session := range sessions {
			for _, statement := range []string{
				"create table n (id int primary key, " + columns + ") select 1 id; create table m (primary key (id)) select * from n; create table l like n",
				"alter table n force; alter table m algorithm = copy; alter table l add z int", "drop table l, m, n",
			} {
				must(t, p.primary.send(session, statement))
				p.awaitClaims()
				p.settle()
			}
		}
	}
	p.expectNoWarning()
}

// expectNoWarning fails if either side has given a comparison up.
func (p *pair) expectNoWarning() {
	p.t.Helper()
	if p.primary.said.has("could not be compared") || p.follower.said.has("not known to be like") {
		p.t.Fatal("a comparison was given up")
	}
}

func TestClaimsHoldAmidWritesAndFailNone(t *testing.T) {
	p := newPair(t, claiming, fourAppliers)
	p.primary.write(`create table d.c (id int primary key, t int, v int, foreign key (t) references d.t (id) on delete cascade);
		insert into d.t with recursive s (n) as (select 2 union all select n + 1 from s where n < 200) select n, n from s;
		insert into d.c select id, id, v from d.t; create user u`)
	p.awaitClaims()
	const writers = 4
	ctx, stop := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	defer writing.Wait()
	defer stop()
	// An ALTER TABLE could itself deadlock with a transaction, so the writers pause for those, and meet only the claims.
	var altering sync.RWMutex
	for writer := range writers {
		conn, end := p.primary.session()
		writing.Go(func() {
			defer end()
			for ctx.Err() == nil {
				altering.RLock()
				_, err := conn.ExecContext(t.Context(), fmt.Sprintf(`set transaction_isolation = 'READ-COMMITTED'; delete from d.t where id = %[1]d;
					insert into d.t values (%[1]d, 0); insert into d.c values (%[1]d, %[1]d, rand() * 99);
					xa start '%[1]d'; update d.c set v = v + 1 where id = %[1]d; xa end '%[1]d'; xa prepare '%[1]d'; xa commit '%[1]d'`,
					writer+writers*rand.N(60)))
				if altering.RUnlock(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for range 8 {
		altering.Lock()
		err := p.primary.admin.Do(t.Context(), "alter table d.c force")
		altering.Unlock()
		must(t, err)
		p.primary.write("grant select on d.c to u")
		p.awaitClaims()
	}
	stop()
	writing.Wait()
	p.expectAlike()
	p.expectNoWarning()
}

func TestHistogramsOutlastFailovers(t *testing.T) {
	parallel(t)
	trimmed := func(o *Options) { o.SegmentBytes, o.KeepLog = 8<<10, 32<<10 }
	// The first primary makes no claim, as if it were killed at once.
	p := pairOf(seededNode(t, t.TempDir(), trimmed), seededNode(t, t.TempDir(), trimmed, claiming))
	const histograms = `select table_name, column_name, histogram ->> '$."number-of-buckets-specified"' from information_schema.column_statistics order by 1`
	must(t, p.primary.send("create table s like t", "analyze table s update histogram on v", "analyze table t update histogram on v with 7 buckets"))
	p.failOver()
	p.awaitClaims()
	p.primary.expect(histograms, "s v 100 t v 7")

	p.follower.adjust = p.primary.adjust
	p.restartFollower(func() {})
	must(t, p.primary.send("analyze table s drop histogram on v", "alter table t add w int", "analyze table t update histogram on w", "rename table t to u"))
	p.awaitClaims()
	for listed := p.primary.State().End.Index; p.follower.currentLog().State().Start < listed; {
		p.primary.write(strings.Repeat("update d.u set v = v + 1;", 50))
		p.settle()
	}
	must(t, p.primary.currentRun().trim())
	p.awaitClaims()
	p.settle()
	p.failOver()
	p.awaitClaims()
	p.primary.expect(histograms+", 2", "u v 7 u w 100")
	p.expectNoWarning()
}

func TestARebuildGivesATimestampTheSameDefaultsEverywhere(t *testing.T) {
	p := newPair(t, func(o *Options) { o.Settings = append(o.Settings, "replica_parallel_workers=1") })
	must(t, p.primary.send("create table a (id int primary key, at timestamp not null); create table b like a; create table c like a"))
	must(t, p.primary.send("set explicit_defaults_for_timestamp = 0, sql_mode = ''", "create table l like a", "optimize table a", "alter table b force"))
	p.expectAlike()
	// An applier keeps the last value that it was given.
	must(t, p.primary.send("alter table c force"))
	p.expectAlike()
}
