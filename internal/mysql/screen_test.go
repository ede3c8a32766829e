package mysql

import (
	"context"
	"database/sql"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"

	driver "github.com/go-sql-driver/mysql"

	"cellmend/internal/engine"
	"cellmend/internal/mysql/mysqltest"
	"cellmend/internal/mysql/server"
)

// session opens one of the administrator's, which the caller ends.
func (n *node) session() (conn *sql.Conn, end func()) {
	n.t.Helper()
	n.ask("select 1")
	client := mysqltest.Connect(n.t, server.AdminUser, adminPassword, n.addr, "tls=skip-verify")
	conn, err := client.Conn(n.t.Context())
	must(n.t, err)
	return conn, func() { _, _ = conn.Close(), client.Close() }
}

// send runs commands in a new session, until one fails.
func (n *node) send(commands ...string) error {
	n.t.Helper()
	conn, end := n.session()
	defer end()
	for _, command := range append([]string{"use d"}, commands...) {
		if _, err := conn.ExecContext(n.t.Context(), command); err != nil {
			return err
		}
	}
	return nil
}

func quote(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// unforeseen returns commands that run a statement whose text the port can't know.
func unforeseen(statement string) string {
	return fmt.Sprintf("set @s = convert(unhex('%x') using utf8mb4); prepare s from @s; execute s", statement)
}

// ways returns several in which a client can run some statements.
func ways(statements []string) map[string][]string {
	first, last, all := statements[:len(statements)-1:len(statements)-1], statements[len(statements)-1], strings.Join(statements, "; ")
	return map[string][]string{
		"one by one":          statements,
		"in one long command": {"do 1" + strings.Repeat(" ", 100_000) + ";" + all},
		"prepared":            append(first, "prepare s from "+quote(last), "execute s"),
		"from a variable":     append(first, "set @s = "+quote(last), "prepare s from @s", "execute s"),
		"in a procedure":      append(first, "drop procedure if exists p", "create procedure p() if true then "+last+"; end if", "call p"),
		"as an argument":      append(first, "call run("+quote(last[:8])+", "+quote(last[8:])+")"),
	}
}

const screened = `create table thirds (id int primary key, third decimal(30, 20) as (id / 3) stored, key k (third));
	create table texts (id int primary key, body text, fulltext (body)); insert into thirds (id) values (1);
	create table counted (id int auto_increment primary key, n int unique, z int default 0);
	insert into counted (n) values (1); insert ignore into counted (n) values (1);
	create table odd (id int primary key, accent enum('é'), face enum('😀'), slash enum('a\\b')) charset utf8mb4;
	create table months (id int primary key, at date, name text as (monthname(at)) stored, rate float default 1234567);
	create view seen as table thirds;
	create procedure run(head text, tail text) begin set @s = concat(head, tail); prepare s from @s; execute s; end`

func TestWhatFollowersWouldRunDifferentlyIsRefusedAtNoCost(t *testing.T) {
	p := newPair(t).burningNumbers()
	must(t, p.primary.send(screened))
	// A | ends a statement.
	for statements, cause := range map[string]string{
		"alter table t add `session#` bigint default (connection_id ( ))":                                                         "CONNECTION_ID",
		"alter table t add c int default (1 + /*!80000 ps_current_thread_id() */)":                                                "PS_CURRENT_THREAD_ID",
		"alter table counted modify id int, drop primary key, add k int auto_increment primary key":                               "AUTO_INCREMENT",
		"alter table d.counted modify id int, change z y serial":                                                                  "AUTO_INCREMENT",
		"set insert_id = 1000|alter table t add k serial, algorithm = copy":                                                       "insert_id",
		"set div_precision_increment = 12|alter table t add c double default (id / 3)":                                            "div_precision_increment",
		"set @@session.div_precision_increment = 12|create index i on thirds (id) algorithm = copy":                               "div_precision_increment",
		"set div_precision_increment = 12|drop index k on thirds algorithm = copy":                                                "div_precision_increment",
		"set div_precision_increment = 12|insert into thirds (id) values (2)":                                                     "div_precision_increment",
		"set div_precision_increment = 12|update seen set id = 5":                                                                 "div_precision_increment",
		"set innodb_ft_enable_stopword = 0|create table n (id int primary key, b text, fulltext (b))":                             "innodb_ft_enable_stopword",
		"set innodb_ft_enable_stopword = 0|optimize table t, texts":                                                               "innodb_ft_enable_stopword",
		"set innodb_ft_enable_stopword = 0|truncate texts":                                                                        "innodb_ft_enable_stopword",
		"set sql_quote_show_create = 0|create table n (primary key (id)) select 1 id, 5 `2024`":                                   "sql_quote_show_create",
		"set names latin1|create table n (primary key (id)) select 1 id, 2 as 'Gr\xf6\xdfe'":                                      "character set",
		"set @@`Default_Week_Format` = 3|alter table t add c int default (week(20200101))":                                        "default_week_format",
		"/*!80000 set block_encryption_mode = 'aes-256-ecb' */|-- why\n/**/alter table t add c blob default (aes_encrypt(id, 1))": "block_encryption_mode",
		"set lc_time_names = de_DE|select * from months":                                                                          "lc_time_names",
		"create table n (primary key (id)) select id, rate from months":                                                           "FLOAT",
		"create table n (id int primary key, f float default -1.234567) select 1 id":                                              "FLOAT",
		"set old_alter_table = 1|alter table t force":                                                                             "old_alter_table",
		"set time_zone = system|alter table t add c datetime default now()":                                                       "time_zone",
		"create temporary table own like t|create table n like own":                                                               "temporary",
		"set names latin1|create table n (primary key (id)) select id, accent from odd":                                           "character set",
		"set sql_mode = no_backslash_escapes|create table n (primary key (id)) select id, slash from odd":                         "escapes",
		"create table n (primary key (id)) select * from odd":                                                                     "ENUM",
	} {
		for way, commands := range ways(strings.Split(statements, "|")) {
			if err := p.primary.send(commands...); server.Refusal(err) != 1592 || !strings.Contains(err.Error(), cause) {
				t.Fatalf("%s, %s, ended with %v", statements, way, err)
			}
		}
	}

	if err := p.primary.send("set sql_mode = ansi_quotes", `alter table "counted" modify "id" int, add "k" serial`); server.Refusal(err) != 1592 {
		t.Fatalf("with names in double quotes it ended with %v", err)
	}

	if err := p.primary.send("set sql_mode = ansi", "create table n (id int primary key) charset latin1 select 1 id"); server.Refusal(err) != 1592 {
		t.Fatalf("under ANSI it ended with %v", err)
	}

	// A driver's own prepared statement is judged when it is run, and the session outlasts the refusal.
	conn, end := p.primary.session()
	defer end()
	rebuild, err := conn.PrepareContext(t.Context(), "alter table d.thirds force, algorithm = copy")
	must(t, err)
	defer rebuild.Close()
	for _, precision := range []string{"12", "default"} {
		_, err = conn.ExecContext(t.Context(), "set div_precision_increment = "+precision)
		must(t, err)
		if _, err = rebuild.ExecContext(t.Context()); (err == nil) != (precision == "default") {
			t.Fatalf("with a precision of %s it ended with %v", precision, err)
		}
	}
	p.expectAlike()
}

// trickling is a connection that sends a few bytes at a time.
type trickling struct{ net.Conn }

func (c trickling) Write(p []byte) (int, error) {
	for part := range slices.Chunk(p, 7) {
		if _, err := c.Conn.Write(part); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func TestACommandThatComesInPiecesIsScreened(t *testing.T) {
	p := newPair(t)
	config := driver.NewConfig()
	config.User, config.Passwd, config.MultiStatements = server.AdminUser, adminPassword, true
	config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", p.primary.addr)
		return trickling{conn}, err
	}
	connector, err := driver.NewConnector(config)
	must(t, err)
	client, long := mysqltest.Client{DB: sql.OpenDB(connector)}, "do 1; alter table d.t"+strings.Repeat(" ", 5000)
	defer client.Close()
	if err := client.Do(t.Context(), long+"add c int default (CONNECTION_ID())"); server.Refusal(err) != 1592 {
		t.Fatalf("it ended with %v", err)
	}
	must(t, client.Do(t.Context(), long+"add connection_id int comment 'connection_id()'"))
}

func TestOrdinaryMigrationsAreAccepted(t *testing.T) {
	p := newPair(t).burningNumbers()
	must(t, p.primary.send(screened))
	for _, statements := range []string{
		// These are in the manner of Rails, Django, Flyway and mysqldump.
		"SET NAMES utf8mb4, @@SESSION.sql_mode = CONCAT(@@sql_mode, ',NO_AUTO_VALUE_ON_ZERO'), @@SESSION.wait_timeout = 2147483|" +
			"CREATE TABLE `users` (`id` int NOT NULL AUTO_INCREMENT PRIMARY KEY, `connection_id` varchar(9), INDEX `i` (`connection_id`(4)))|" +
			"ALTER TABLE `users` ADD `serial` int, ADD `tags` json DEFAULT (json_array()), ADD `at` datetime(6) DEFAULT CURRENT_TIMESTAMP(6)",
		"SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED|SET time_zone = '+02:00'|" +
			"ALTER TABLE `counted` MODIFY `id` bigint AUTO_INCREMENT NOT NULL|" +
			"ALTER TABLE `counted` ADD COLUMN `p` double precision DEFAULT 1 NOT NULL CHECK (`p` >= 0 AND (p IN (1, 2)))|" +
			"ALTER TABLE users ADD x int AFTER serial, ALTER connection_id SET DEFAULT (left(uuid(), 9))",
		"set @s = (select if(true, 'alter table t add w int', 'select 1')); prepare s from @s; execute s|" +
			"call run('alter table counted ', 'change id pk bigint auto_increment')|" + unforeseen("alter table counted modify pk int auto_increment"),
		"/*!40103 SET TIME_ZONE='+00:00', UNIQUE_CHECKS=0, FOREIGN_KEY_CHECKS=0, SQL_NOTES=0 */|DROP TABLE IF EXISTS `users`|" +
			"CREATE TABLE `users` (\n  `id` int NOT NULL AUTO_INCREMENT,\n  PRIMARY KEY (`id`)\n) ENGINE=InnoDB AUTO_INCREMENT=7|" +
			"LOCK TABLES `users` WRITE|/*!40000 ALTER TABLE `users` DISABLE KEYS */|ALTER TABLE users MODIFY id bigint AUTO_INCREMENT",
		"set restrict_fk_on_non_standard_key = 0|create table tree (id int primary key, a int, b int, key (a), foreign key (b) references tree (a))",
		"alter table t add k serial|alter table counted modify pk int, add k serial, auto_increment = 1",
		"set div_precision_increment = 12, block_encryption_mode = 'aes-256-cbc'|/* harmless */ alter table t add x int comment 'a/b'|" +
			"update t set v = 7 / 3|truncate texts|insert into texts values (1, '; alter table thirds force')",
		"create temporary table own like t|alter table own add c int default (connection_id())|" +
			"create table copied (primary key (id)) select id, accent, slash from odd|drop table copied|create table similar like odd",
		"create procedure report() begin create temporary table w like t; delete from w; " +
			"CREATE TABLE `report` (\n  `id` int primary key\n) ENGINE=InnoDB; end|call report",
		"create table counts (primary key (id)) select id, count(*) from odd group by id",
		"create procedure later() begin do 1; alter table t add c int default (connection_id()); end",
	} {
		if err := p.primary.send(strings.Split(statements, "|")...); err != nil {
			t.Fatalf("%s ended with %v", statements, err)
		}
	}
	p.expectAlike()
}

func TestAnAlterThatFollowersWouldRunDifferentlyNeverReachesTheLog(t *testing.T) {
	p := newPair(t).burningNumbers()
	must(t, p.primary.send(screened))
	before := p.primary.contents()
	for statements, cause := range map[string]string{
		"set div_precision_increment = 12|alter table thirds force, algorithm = copy": "div_precision_increment",
		"alter table t add who int default (connection_id ( ))":                       "CONNECTION_ID",
		"alter table counted modify id int, add k serial":                             "AUTO_INCREMENT",
		"create temporary table own like t|create table n like own":                   "temporary",
		"create table n (primary key (id)) select * from odd":                         "ENUM",
		"create table n (primary key (id)) engine = InnoDB select * from odd":         "ENUM",
	} {
		var commands []string
		for statement := range strings.SplitSeq(statements, "|") {
			commands = append(commands, unforeseen(statement))
		}
		if p.settle(); p.primary.send(strings.Join(commands, "; ")) == nil {
			t.Fatalf("%s was acknowledged", statements)
		}
		p.primary.awaitCondition(engine.Unusable, cause)
		p.failOver()
		if p.expectAlike(); p.primary.contents() != before {
			t.Fatalf("%s was not undone", statements)
		}
	}
}

func TestAnAlterBesideAGrantHoldsNothingUp(t *testing.T) {
	p := newPair(t)
	p.primary.write("create user app; create table d.counted (id int auto_increment primary key)")
	ctx, cancel := context.WithTimeout(t.Context(), mysqltest.Patience)
	defer cancel()
	var clients sync.WaitGroup
	for statements, times := range map[string]int{
		"alter table d.t add n int; alter table d.t drop n":                                        30,
		"alter table d.counted modify id int auto_increment":                                       60,
		"alter table d.counted comment 'x'; alter table d.counted modify id bigint auto_increment": 30,
		"grant select on other.* to app":                                                           300,
	} {
		conn, end := p.primary.session()
		clients.Go(func() {
			defer end()
			for range times {
				if _, err := conn.ExecContext(ctx, statements); err != nil {
					t.Errorf("%s ended with %v", statements, err)
					return
				}
			}
		})
	}
	clients.Wait()
}

func TestAPrimaryWhoseBinlogLiesUnreadIsUnusable(t *testing.T) {
	p := newPair(t)
	p.primary.write("create user app")
	r := p.primary.currentRun()
	// No dump can log in while this waits, and this waits for a dump.
	p.hold("grant select on d.* to app")
	p.primary.get(func() { r.intake.hangUp() })
	p.holding.Store(false)
	p.primary.awaitCondition(engine.Unusable, "its commits wait")
}

func TestADeclarationSparesOlderSessionsAndTheirPrimary(t *testing.T) {
	p := newPair(t)
	old, end := p.primary.session()
	defer end()
	_, err := old.ExecContext(t.Context(), "begin; table d.t")
	must(t, err)
	alter := p.primary.begin("alter table d.t add w int")
	await(t, "the ALTER waits", func() bool {
		return strings.Contains(p.primary.ask("show processlist"), "Waiting for table metadata lock")
	})
	p.primary.declare("innodb_strict_mode=OFF", "old_alter_table=ON")
	_, err = old.ExecContext(t.Context(), "commit")
	must(t, err)
	must(t, <-alter)
	_, err = old.ExecContext(t.Context(), "truncate d.t")
	must(t, err)
	p.expectAlike()
}

func TestADeclaredSettingReachesARunningApplier(t *testing.T) {
	p := newPair(t)
	for _, n := range []*node{p.primary, p.follower} {
		n.declare("innodb_ft_enable_stopword=OFF")
	}
	must(t, p.primary.send("create table people (id int primary key, name text)", "insert into people values (1, 'maria')",
		"alter table people add fulltext (name) with parser ngram"))
	p.settle()
	p.follower.expect("select id from d.people where match (name) against ('maria' in boolean mode)", "1")
}

func TestAStatementThatAFollowerRefusedCostsItNoCopy(t *testing.T) {
	p := newPair(t).burningNumbers()
	must(t, p.primary.send(screened))
	p.settle()
	process := p.follower.server()
	for way, commands := range ways([]string{"analyze table missing"}) {
		if err := p.follower.send(commands...); server.Refusal(err) == 0 {
			t.Fatalf("%s, it ended with %v", way, err)
		}
	}
	if p.follower.send(unforeseen("analyze table missing")) == nil {
		t.Fatal("a follower answered with a GTID of its own")
	}
	await(t, "its server is started again", func() bool { return p.follower.server() != process })
	p.failOver()
	p.expectAlike()
}

func TestNamesThatTheBinlogWouldGarbleAreRefused(t *testing.T) {
	p := newPair(t)
	const latin1, unescaped = "set names latin1", "set sql_mode = no_backslash_escapes"
	for _, commands := range [][]string{
		{latin1, "create view a\xf1o as select 1"}, {latin1, "create or replace algorithm = merge view v (a\xf1o) as select 1"},
		{latin1 + "; create procedure a\xf1adir() select 1"}, {latin1, "create procedure p(n decimal(3)) comment 's\xed' select 1"},
		{latin1, "create function f() returns enum('s\xed') return 1"}, {latin1, "create user 'jos\xe9'"},
		{latin1, "grant all on a\xf1o.* to admin"}, {latin1, "set password for 'jos\xe9' = 'a'"},
		{unescaped, `create function f() returns enum('a\b') return 1`},
	} {
		if err := p.primary.send(commands...); server.Refusal(err) != 1592 {
			t.Errorf("%q ended with %v", commands, err)
		}
	}
	must(t, p.primary.send("create view año as select 1", "create user 'josé'", latin1, "create user u identified by 's\xed'",
		"create view v as select 's\xed' as a\xf1o", "create function f(a\xf1o int) returns text return 's\xed'"))
	p.settle()
	p.follower.expect("select año, d.f(1), (table d.año), (select count(*) from mysql.user where user = 'josé') from d.v", "sí sí 1 1")
}
