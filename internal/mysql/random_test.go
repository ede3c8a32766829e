package mysql

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"cellmend/internal/mysql/server"
)

var randomSeeds = flag.Int("seeds", 1, "how many seeds TestRandomStatementsLeaveReplicasAlike tries")

// expand takes one of the choices in each {a|b}.
func expand(random *rand.Rand, pattern string) string {
	for innermost := regexp.MustCompile(`\{[^{}]*\}`); strings.Contains(pattern, "{"); {
		pattern = innermost.ReplaceAllStringFunc(pattern, func(group string) string {
			choices := strings.Split(group[1:len(group)-1], "|")
			return choices[random.IntN(len(choices))]
		})
	}
	return pattern
}

const (
	anyTable, anyID, anyColumn = "{a|b|c}", "{1|2|3|4}", "{id|up|v}"
	anyRule                    = " on delete {cascade|cascade|set null|restrict} on update {cascade|cascade|set null|restrict}"
	anyJoin                    = anyTable + " x {join|left join|straight_join} " + anyTable + " y on y.{up|up|id} = x.{id|id|up}"

	randomTables = `drop database d; create database d; use d;
		create table a (id int auto_increment primary key, up int, v int unique{|, foreign key (up) references a (id)` + anyRule + `});
		create table b (id int primary key, up int, v int, foreign key (up) references a ({id|v})` + anyRule + `);
		create table c (id int, up int, v int, primary key (id), foreign key (up) references {a|b} (id)` + anyRule + `);
		create table e (id int auto_increment primary key, v int unique, s varchar(9) collate utf8mb4_bin, at timestamp null);
		insert into a values (1, null, 1), (2, 1, 2), (3, {1|2}, 3), (4, {null|3}, 4);
		insert into b select id, {id|1 + id % 2}, v from a; insert into c select id, {id|1 + id % 3}, v from a;
		insert into e (v, s, at) values (1, 'é', '2020-01-01 23:00'), (null, null, null), (0, '7', now());
		create table g (id int auto_increment primary key, v int, s text, at timestamp null, k varchar(40) as ` + randomComputed + ` stored);
		create view w as select v, at from g; create table h (id int auto_increment primary key);
		create trigger r after insert on h for each row {` + randomShift + `|` + randomComputing + `};
		create function f() returns int begin {` + randomShift + `|do 1}; return 1; end;
		create procedure p(x bool) begin if x then ` + randomShift + `; else do 1; end if; {` + randomComputing + `|do 1}; end`

	// These are statements that may fail part way, after triggers and functions have done all that MySQL lets them.
	randomAside = `{create temporary table if not exists s (id int primary key)|drop temporary table if exists s|savepoint a` +
		`|begin savepoint a; insert into j values (); rollback to a; end|insert into j values ()|replace into k values (9)` +
		`|begin declare continue handler for sqlexception do 0; insert into k values (8), (8); end|set @n = 1|do 0}`
	randomPrograms = `drop database d; create database d; use d;
		create table i (id int primary key); create table j (id int auto_increment primary key); create table k (id int primary key);
		insert into i values (4); create view w as table i; create procedure aside() ` + randomAside + `;
		create trigger r {before|after} {insert|insert|update|delete} on i for each row begin {call aside|` + randomAside + `};
			if @refuse then signal sqlstate '45000'; end if; end;
		create function f(x int) returns int begin insert into j values (); {call aside|` + randomAside + `}; insert into k values (x); return x; end;
		create procedure p() begin {|declare {continue|exit} handler for sqlexception do 0;} ` + randomFailing + `; ` + randomFailing + `; end`
	randomFailing = `{insert {||ignore} into {i|w} values (` + anyID + `), (` + anyID + `), (` + anyID + `)|replace into i values (f(` + anyID + `)), (f(1))` +
		`|update {|ignore} i set id = id + 1|delete from i where f(id)|set @n = f(` + anyID + `) + f(` + anyID + `)}`
	randomAttempt = `{` + randomFailing + `|begin; ` + randomFailing + `|begin; ` + randomFailing + `|call p|begin; call p|commit|commit` +
		`|set @refuse = {0|0|1}|set autocommit = {0|1}|savepoint a|rollback to a|prepare x from "` + randomFailing + `"; execute x}`

	// These are the routes by which a session's own setting could reach a computed value.
	randomComputed   = `({v / 7|week(at)|hour(at)|monthname(at)|cast(at + interval 0.9 second as datetime)})`
	randomAssignment = `{time_zone = {'+09:00'|'+00:00'}|time_zone = '-08:00'|div_precision_increment = {4|12}|lc_time_names = {de_DE|en_US}` +
		`|sql_mode = {time_truncate_fractional|default}}`
	randomShift     = `set ` + randomAssignment
	randomComputing = `insert into {g|w} (v, at) values {(1, null), |}(2, '2021-01-03 22:00')`
	randomStep      = `{` + randomShift + `|` + randomComputing + `|` + randomComputing + `|insert into h values ()|do f()|call p({0|1})` +
		`|insert /*+ set_var(` + randomAssignment + `) */ into g (v, at) values (1, null), ({2|f()}, '2021-01-03 22:00')` +
		`|update e set {s = id|at = now()}, v = v + 10}`
	randomRoute = `{` + randomStep + `|` + randomStep + `|` + randomStep + `; ` + randomStep + `|begin; ` + randomStep + `|commit|set autocommit = {0|1}` +
		`|prepare {x|y} from "` + randomStep + `"|execute {x|y}}`

	randomSetting = `set {div_precision_increment = {4|9}|default_week_format = {0|3}|time_zone = {'-08:00'|system|default}|sql_mode = {''|default}` +
		`|insert_id = 50|auto_increment_increment = {1|3}|timestamp = {99999|default}|foreign_key_checks = {0|1|1}|names {latin1|utf8mb4}` +
		`|lc_time_names = {de_DE|en_US}|transaction_isolation = 'READ-COMMITTED'|explicit_defaults_for_timestamp = {0|1}}`
	randomWrite = `{delete {|ignore} {x|y|x, y|y, x} from ` + anyJoin + ` where x.id {=|<=} ` + anyID +
		`|update {|ignore} ` + anyJoin + ` set x.` + anyColumn + ` = x.id + {1|10}, y.` + anyColumn + ` = y.id + {1|10} where x.id {=|<=} ` + anyID +
		`|delete {|ignore} from ` + anyTable + ` where id {=|>} ` + anyID +
		`|update {|ignore} ` + anyTable + ` set ` + anyColumn + ` = id + {1|10}` +
		`|{replace|insert ignore} into ` + anyTable + ` values (` + anyID + `, ` + anyID + `, ` + anyID + `)` +
		`|insert into ` + anyTable + ` values (` + anyID + `, null, ` + anyID + `) on duplicate key update ` + anyColumn + ` = 9` +
		`|{replace|insert ignore} into e (v, at) values (` + anyID + `, '2021-01-03 22:00')}`
	randomValue      = `({v / 7|week(at)|date(at)|monthname(at)|now(6)|concat(s, 'é')|connection_id()|unix_timestamp(at)})`
	randomDefinition = `{alter table e {add {m|n} varchar(40) collate utf8mb4_bin {default ` + randomValue + `|as ` + randomValue + ` stored}|drop {m|n}` +
		`|modify id {int|bigint auto_increment}|modify id int, {add n|modify v} serial{|, auto_increment = 1}|modify at {datetime|timestamp not null}` +
		`|convert to charset latin1 collate latin1_bin|force}{|, algorithm = copy}|create table f (primary key (id)) select * from e|create table f like e` +
		`|drop table f|optimize table e}`
)

func TestRandomStatementsLeaveReplicasAlike(t *testing.T) {
	t.Parallel()
	const rounds, failingRounds, statements = 30, 20, 15
	for seed := range uint64(*randomSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			p, random := newPair(t, fourAppliers, claiming).burningNumbers(), rand.New(rand.NewPCG(seed, 0))
			for round := range rounds + failingRounds {
				if round == rounds/2 {
					p.failOver()
				}
				conn, end := p.primary.session()
				for i := range statements {
					statement := expand(random, "{"+randomSetting+"|"+randomWrite+"|"+randomDefinition+"|begin; "+randomWrite+"; "+randomWrite+"; commit}")
					if round%3 == 2 {
						statement = expand(random, randomRoute)
					}
					if i == 0 {
						statement = expand(random, randomTables)
					}
					switch {
					case round < rounds:
					case i == 0:
						statement = expand(random, randomPrograms)
					case i == statements-1:
						statement = "commit"
					default:
						statement = expand(random, randomAttempt)
					}
					_, err := conn.ExecContext(t.Context(), statement)
					if t.Log(statement, err); err != nil && (i == 0 || server.Refusal(err) == 0) {
						t.FailNow()
					}
					p.awaitClaims()
				}
				end()
				p.expectAlike()
			}
			p.expectNoWarning()
		})
	}
}
