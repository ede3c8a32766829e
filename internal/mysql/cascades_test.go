package mysql

import (
	"errors"
	"os"
	"strings"
	"testing"

	"cellmend/internal/engine"
	"cellmend/internal/mysql/server"
)

const (
	family = `create table d.c (id int primary key, t int, foreign key (t) references d.t (id) on delete cascade);
		create table d.g (id int primary key, c int, foreign key (c) references d.c (id) on delete cascade);
		insert into d.t values (2, 2), (3, 3), (4, 4); insert into d.c select id, id from d.t; insert into d.g select id, id from d.t`
	deleteWithChild      = "use d; delete t, c from t left join c on c.t = t.id where t.id = 1"
	deleteWithGrandchild = "use d; delete t, g from t left join g on g.c = t.id where t.id = 2"
)

func TestADeletionOfRowsThatItsCascadeRemovedIsApplied(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string][]string{
		"plain":      nil,
		"compressed": {"binlog_transaction_compression=1", "binlog_row_image=MINIMAL", "replica_parallel_workers=4"},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t, func(o *Options) { o.Settings = append(o.Settings, settings...) })
			process := p.follower.server()
			p.primary.write(family)
			p.primary.write(deleteWithChild)
			p.expectAlike()
			await(t, "it is strict again", func() bool { return p.follower.ask("select @@replica_exec_mode") == "STRICT" })
			if p.follower.server() != process {
				t.Fatal("the follower's server was started again")
			}

			// The primary is killed before its commit, so no server has this one but by applying it.
			p.hold(deleteWithGrandchild)
			p.failOver()
			p.expectAlike()
			p.primary.expect(rows, "3 4")
		})
	}
}

func TestARowThatIsMissingBesideACascadeIsStillDamage(t *testing.T) {
	p := newPair(t)
	p.primary.write(family)
	p.settle()
	p.follower.meddle("set global read_only = 0", "delete from d.t where id = 4")
	p.primary.write("begin; " + deleteWithChild + "; update d.t set v = 0 where id = 4; commit")
	p.reseed("Update_rows event on table d.t")
}

func TestATriggerThatTurnsKeyChecksOffLeavesTheSameRowsEverywhere(t *testing.T) {
	p := newPair(t)
	unchecked := func(write string) string {
		return "set foreign_key_checks = 0; " + write + "; set @@foreign_key_checks = 1;"
	}
	must(t, p.primary.send(family, "create table inbox (id int primary key); create table outbox like inbox",
		"create table orphans (id int primary key, foreign key (id) references inbox (id))",
		"create procedure refresh() begin "+unchecked("replace into t values (2, 0)")+" end",
		"create table drafts like inbox; create trigger revises after update on drafts for each row call refresh",
		"create trigger refreshes after insert on inbox for each row call refresh",
		"create function drops() returns int begin insert into outbox values (9); "+unchecked("delete from t where id = 3")+" return 1; end",
		"create trigger strays after insert on outbox for each row begin "+unchecked("insert into orphans values (new.id)")+" end"))
	for _, command := range []string{"insert into inbox values (1)", "select drops()", "prepare s from 'insert into inbox values (1)'; execute s",
		"update (drafts join outbox) set drafts.id = 1"} {
		if err := p.primary.send(command); server.Refusal(err) != 1592 || !strings.Contains(err.Error(), "foreign_key_checks") {
			t.Fatalf("%s ended with %v", command, err)
		}
	}
	must(t, p.primary.send("call refresh", "insert into outbox values (1), (2)", "delete from t where id = 4", "table inbox",
		"grant insert on inbox to admin", "begin; "+unchecked("delete from t where id = 1")+" delete from t where id = 2; commit"))
	p.expectAlike()
	p.follower.expect("select id from d.c union all table d.orphans order by 1", "1 1 2 3")

	// Neither a read nor another kind of write runs the trigger. Its two rows share one event.
	must(t, p.primary.send("create table strays (id int primary key, foreign key (id) references outbox (id))",
		"create trigger both_ways after insert on c for each row begin insert into strays values (1); "+unchecked("insert into strays values (7)")+" end",
		"select replace(id, 1, 2), insert(id, 1, 1, 2) from c for update", "update c set t = 3", "insert into c values (8, 3)", "delete from c where id = 1"))
	p.expectAlike()
	p.follower.expect("table d.strays", "1 7")

	// No word of this shows the port where it leads.
	if p.primary.send(unforeseen("do drops()")) == nil {
		t.Fatal("a cascade that was left out has been acknowledged")
	}
	p.primary.awaitCondition(engine.Unusable, "foreign_key_checks")
}

func TestAColumnsReferenceMakesTheSameKeysOnEitherVersion(t *testing.T) {
	parallel(t)
	newer := programIn(t, os.Getenv("NEWER_MYSQL"))
	p := pairOf(seededNode(t, t.TempDir()), seededNode(t, t.TempDir(), newer))
	const keys = "select table_name, delete_rule from information_schema.referential_constraints order by 1, 2"
	must(t, p.primary.send("create table a (id int primary key comment 'references t', t int /*! references */ d.`t` (id) match full on delete cascade)",
		"create table b (id int primary key, foreign key (id) references t (id), t int references t (id) on update no action on delete set null)",
		"set sql_mode = no_backslash_escapes", `alter table b drop foreign key b_ibfk_1, add u int comment '\' references t (id) first`,
		"alter table a add foreign key (id) references t (id) on delete restrict"))
	p.settle()
	p.follower.expect(keys, p.primary.ask(keys))
	if p.primary.ask("select left(version(), 1)") == p.follower.ask("select left(version(), 1)") {
		return
	}

	p.failOver()
	p.primary.write("create table d.c (id int primary key references d.t (id) on delete cascade)")
	p.follower.awaitCondition(engine.Stopped, "install MySQL 9")
}

// InnoDB lets a second thread use a parent while the first is still opening its children, and that thread's changes then cascade nowhere.
func TestAServerKnowsItsForeignKeysBeforeItAppliesAnything(t *testing.T) {
	p := newPair(t)
	p.primary.write(`create table d.p (id int primary key); create table d.c (id int primary key, foreign key (id) references d.p (id) on delete cascade);
		set foreign_key_checks = 0; create table d.b (id int primary key, foreign key (id) references d.absent (id))`)
	p.settle()
	p.follower.meddle("flush local engine logs")
	p.restartFollower(func() {})
	p.follower.expect("show open tables from d like 'c'", "d c 0 0")
	p.follower.expect("show open tables from d like 'p'", "d p 0 0")
}

// A server keeps an opened table for other sessions, with the locale that its opener had.
func TestTheGuardOpensTablesAsAnApplierWould(t *testing.T) {
	p := newPair(t)
	p.primary.write("create table d.m (id int primary key, at date, name text as (monthname(at)) stored, foreign key (id) references d.t (id))")
	p.settle()
	p.follower.adjust = []func(*Options){func(o *Options) {
		o.Settings = append(o.Settings, "lc_time_names=de_DE", "table_open_cache_instances=1")
	}}
	p.restartFollower(func() {})
	p.primary.write("insert into d.m (id, at) values (1, '2020-10-01')")
	p.settle()
	conn, end := p.follower.session()
	defer end()
	_, err := conn.ExecContext(t.Context(), "set lc_time_names = en_US")
	var name string
	if must(t, errors.Join(err, conn.QueryRowContext(t.Context(), "select name from d.m").Scan(&name))); name != "October" {
		t.Fatalf("the follower has %s", name)
	}
}

// The primary logs such a row as it had read it before the cascade.
func TestAnUpdateDoesNotUndoACascadeOfItsOwnStatement(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string][]string{
		"plain":      nil,
		"compressed": {"binlog_transaction_compression=1", "binlog_row_value_options=PARTIAL_JSON", "replica_parallel_workers=4"},
		"least rows": {"binlog_row_image=MINIMAL"},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t, func(o *Options) { o.Settings = append(o.Settings, settings...) })
			process := p.follower.server()
			must(t, p.primary.send("create table quotes (id int primary key, cents int)", "insert into quotes values (1, 0), (2, 0), (3, 0), (4, 0), (5, 0)",
				`create table orders (id int primary key, note json, Quote int, state char(8), cents int, twice int as (cents * 2) stored,
					quoted int as (quote + 1), unique (id, state), index ((cents + 1)))`,
				`insert into orders (id, note, quote, state) select id, '{"a": 1, "b": "long enough"}', id, 'checked' from quotes`,
				"create trigger requote before update on orders for each row replace into quotes select old.quote, 1 from dual where new.cents = 7",
				"update orders set cents = 7 where id = 1",
				// What is known of the table must not outlast this.
				"alter table orders add foreign key (quote) references quotes (id) on delete set null",
				"update orders set cents = 7, note = json_set(note, '$.a', 2) where id = 1", "update orders set cents = 7, quote = 1 where id = 2",
				"xa start 'x'; update orders set cents = 7 where id = 3; xa end 'x'; xa prepare 'x'; xa commit 'x'"))
			p.expectAlike()
			p.follower.expect("select id from d.orders where quote is null order by 1", "1 3")

			must(t, p.primary.send(`create table items (id int primary key, o int, state char(8), cents int, dear bool as (cents > 5), index (dear),
					foreign key (o, state) references orders (id, state) on update cascade)`,
				"insert into items (id, o, state) values (1, 4, 'checked'), (2, 4, 'checked'), (3, 5, 'checked'), (4, 5, 'checked'), (5, 5, 'checked')",
				"create trigger reopen before update on items for each row update orders set state = 'open' where id = old.o",
				"update items set cents = 9 where id = 1",
				// Its last rows share an event, and only some of them change their parent.
				"update items set cents = id, o = if(id = 4, 4, o) where id > 2 order by id",
				"drop trigger requote", "create function renew(i int) returns int begin replace into quotes values (i, 2); return 8; end",
				"update orders set cents = renew(quote) where id = 4"))
			p.expectAlike()
			p.follower.expect("select o, state from d.items order by id", "4 open 4 open 5 open 4 open 5 open")
			p.follower.expect("select id from d.orders where quote is null order by 1", "1 3 4")
			p.follower.expect("check table d.orders, d.items", "d.orders check status OK d.items check status OK")
			if p.follower.server() != process {
				t.Fatal("the follower's server was started again")
			}

			// The primary is killed before its commit, so no server has this one but by applying it.
			p.hold("use d; update orders set cents = renew(quote) where id = 5")
			p.failOver()
			p.expectAlike()
			p.primary.expect("select id from d.orders where quote is null order by 1", "1 3 4 5")
		})
	}
}
