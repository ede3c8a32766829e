package mysql

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"cellmend/internal/engine"
)

// everyType returns a table with a plain and a stored column of each type, and indexes of each kind, and two rows for it.
func everyType() (create, insert string) {
	var columns, names, values []string
	for i, typed := range [][2]string{
		{"tinyint", "1"}, {"smallint", "2"}, {"mediumint", "3"}, {"bigint", "4"}, {"float", "1.5"}, {"double", "2.5"},
		{"decimal(65, 30)", "1.25"}, {"decimal(9, 1)", "-3"}, {"bit(1)", "1"}, {"bit(16)", "5"}, {"bit(19)", "6"}, {"year", "2020"},
		{"date", "20200101"}, {"time", "101"}, {"time(3)", "1.5"}, {"datetime(6)", "now(6)"}, {"timestamp(1)", "now()"},
		{"char(3)", "'é'"}, {"char(255)", "'b'"}, {"binary(255)", "'c'"}, {"varchar(63)", "'d'"}, {"varchar(64)", "'e'"},
		{"tinyblob", "''"}, {"text", "'some words'"}, {"mediumtext", "repeat('f', 70000)"}, {"longblob", "'g'"},
		{"enum('a', 'b')", "'b'"}, {"set('a', 'b')", "'a,b'"}, {"json", "'[1]'"}, {"geometry", "point(1, 2)"},
	} {
		columns = append(columns, fmt.Sprintf("p%[1]d %[2]s, g%[1]d %[2]s as (p%[1]d) stored", i, typed[0]))
		names, values = append(names, fmt.Sprint("p", i)), append(values, typed[1])
	}
	create = "create table typed (" + strings.Join(columns, ", ") + `, n int, doc json, twice int as (n * 2), id int primary key,
		touched timestamp(6) default now(6) on update now(6), third double as (n / 3) stored invisible,
		key (twice), key (g0), key ((n + 1)), key ((cast(doc -> '$.tags' as signed array))), fulltext (g23))`
	return create, fmt.Sprintf(`insert into typed (id, n, doc, %s) values (1, 1, '{"tags": [1, 2], "a": "long enough"}', %s);
		insert into typed (id, n) values (2, 2)`, strings.Join(names, ", "), strings.Join(values, ", "))
}

func TestFollowersStoreTheGeneratedValuesOfTheirPrimary(t *testing.T) {
	for name, settings := range map[string][]string{
		"whole rows": nil,
		"least rows": {"binlog_row_image=MINIMAL", "binlog_row_value_options=PARTIAL_JSON", "binlog_transaction_compression=1",
			"show_gipk_in_create_table_and_information_schema=0"},
	} {
		t.Run(name, func(t *testing.T) {
			parallel(t)
			declared := func(o *Options) {
				o.Settings = append(append(o.Settings, "sql_generate_invisible_primary_key=1"), settings...)
			}
			p := pairOf(seededNode(t, t.TempDir(), declared), seededNode(t, t.TempDir(), declared, programIn(t, os.Getenv("NEWER_MYSQL"))))
			create, insert := everyType()
			must(t, p.primary.send(create, "alter table typed add last double as (id / 7) stored",
				`create table chain (id int primary key, a double as (id / 3) stored, v double as (a * 2), b double as (v + id / 7) stored,
					c double as (b + id / 9) stored) partition by hash (id) partitions 3`, "create table unnamed (n int, a double as (n / 3) stored)"))
			for _, write := range []string{
				insert, "update typed set n = n + 3", "update typed set doc = json_set(doc, '$.a', 'b'), n = n + 1",
				"insert into chain (id) values (1), (2), (4); insert into unnamed (n) values (1), (1)",
				"insert into chain (id) values (1), (11), (21) on duplicate key update id = id + 10",
				"xa start 'x'; replace into chain (id) values (2), (5); update t, chain set t.v = 2, chain.id = 8 where chain.id = 4; " +
					"xa end 'x'; xa prepare 'x'; xa commit 'x'",
				"alter table chain add early int first; insert into chain (id) values (7); delete from chain where id = 2",
			} {
				must(t, p.primary.send(write))
				p.settle()
				for _, query := range []string{"select *, third from d.typed", "table d.chain order by id", "table d.unnamed",
					"select id from d.typed where match (g23) against ('words')", "select id from d.typed where 2 member of (doc -> '$.tags')"} {
					if got, want := p.follower.ask(query), p.primary.ask(query); got != want {
						t.Fatalf("after %.60s, %s ends with %q, want %q", write, query, got[max(0, len(got)-200):], want[max(0, len(want)-200):])
					}
				}
			}
			p.failOver()
			p.primary.expect("check table d.typed, d.chain", "d.typed check status OK d.chain check status OK")
		})
	}
}

func TestSettingsThatTheScreenCannotSeeChangeNoStoredValue(t *testing.T) {
	p := newPair(t)
	must(t, p.primary.send(computedTables, "create table codes (id int primary key, code char(9), n int as (length(code)) stored)",
		"create table days (id int primary key, at text, day date as (str_to_date(at, '%Y-%m-%d')) stored)",
		"create table texts (id int primary key, body text); insert into texts values (1, "+quote(inTokyo)+"), (2, 'set time_zone = default')",
		"create procedure run(n int) begin select body into @s from texts where id = n; prepare s from @s; execute s; end",
		"create procedure away() begin start transaction; update t set v = 2; call run(1); "+payAtEight+"; call run(2); commit; end",
		"set sql_mode = ''", "create procedure zero() insert into days (id, at) values (1, '2020-00-00')"))
	const padded = `create procedure padded(m text) begin start transaction; update t set v = 3; set sql_mode = m;
		insert into codes (id, code) values (1, 'a'); commit; end`
	for _, commands := range []string{"call away", padded + "|set @m = 'pad_char_to_full_length'|call padded(@m)", zonelessBegin + "|call zero|commit"} {
		if err := p.primary.send(strings.Split(commands, "|")...); err != nil {
			t.Errorf("%s ended with %v", commands, err)
		}
		p.expectAlike()
	}
}

func TestAFollowerThatComputesAnotherValueTakesACopy(t *testing.T) {
	const total = "create table q (id int not null, fee int not null, total int as (fee + 7) "
	for name, create := range map[string]string{
		"stored":          total + "stored, primary key (id), key (total))",
		"virtual":         total + ", primary key (id), key (total))",
		"too long to pin": total + "stored, pad text default (repeat('x', 1000)), primary key (id))",
		"keyless":         total + "stored)",
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t, func(o *Options) { o.Settings = append(o.Settings, "sql_require_primary_key=0") })
			must(t, p.primary.send(create, "create trigger g before insert on q for each row set @n = 1", "insert into q (id, fee) values (1, 1)"))
			p.expectAlike()
			// The primary computes from the NULL, and an applier from the 0 that is stored for it.
			insert := "insert ignore into q (id, fee) values (2, null)"
			for id := 3; name == "too long to pin" && id < 300; id++ {
				insert += fmt.Sprintf(", (%d, 1)", id)
			}
			must(t, p.primary.send(insert))
			p.follower.awaitCondition(engine.Damaged, "column 3 of d.q")
		})
	}
}

func TestAnotherVersionTakesACopyOnlyIfItsQuotientDiffers(t *testing.T) {
	parallel(t)
	p := pairOf(seededNode(t, t.TempDir()), seededNode(t, t.TempDir(), programIn(t, os.Getenv("NEWER_MYSQL"))))
	must(t, p.primary.send("create table prices (n int primary key, third decimal(9, 2) as (n / 3) stored, key (third)); insert into prices (n) values (1)"))
	p.settle()
	same := p.primary.ask("select version()") == p.follower.ask("select version()")
	if must(t, p.primary.send("create table q (n int primary key, third double as (n / 3) stored) select 1 as n")); same {
		p.expectAlike()
	} else {
		p.follower.awaitCondition(engine.Damaged, "of d.q, which is generated")
	}
}

func TestChecksOfGeneratedColumnsStopNoFollower(t *testing.T) {
	p := newPair(t)
	const columns = "(id int primary key, fee int not null, note text, total int as (id * 2) stored, "
	must(t, p.primary.send("create table a "+columns+"gross int as (id * 2 + fee) not null, check (gross >= total))",
		"create table b "+columns+"check (fee > total and note is not null))"))
	for _, table := range []string{"a", "b"} {
		must(t, p.primary.send("insert into "+table+" (id, fee, note) values (1, 9, 'x'), (2, 9, 'y')", "update "+table+" set fee = 20"))
	}
	await(t, "the follower has applied them", func() bool {
		state := p.follower.State()
		if why := state.Why(engine.Stopped); why != "" {
			t.Fatal(why)
		}
		return state.Applied == p.primary.State().End.Index
	})
	p.expectAlike()
}
