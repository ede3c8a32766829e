package mysql

import (
	"bytes"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	driver "github.com/go-sql-driver/mysql"

	"cellmend/internal/engine"
	"cellmend/internal/mysql/mysqltest"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/wire"
)

const (
	computedTables = `create table paid (id int auto_increment primary key, at timestamp, time_zone text, hour int as (hour(at)) stored);
		create table thirds (id int primary key, third decimal(30, 20) as (id / 3) stored);
		create table months (id int primary key, at date, name text as (monthname(at)) stored)`
	// The first write of zonelessBegin has no use for a zone, so the binlog has none for its transaction.
	zonelessBegin = "begin; update t set v = v + 1"
	payAtEight    = "insert into paid (at) values ('2020-01-01 20:00')"
	inTokyo       = "set time_zone = '+09:00'"
)

func runIn(t *testing.T, conn *sql.Conn, commands ...string) {
	t.Helper()
	for _, command := range commands {
		if _, err := conn.ExecContext(t.Context(), command); err != nil {
			t.Fatalf("%.200s ended with %v", command, err)
		}
	}
}

func TestNoRouteLetsARowBeComputedWithSettingsThatFollowersLack(t *testing.T) {
	p := newPair(t).burningNumbers()
	const third, month, sharp = "insert into thirds (id) values (1)", "insert into months (id, at) values (1, 20200301)", "set div_precision_increment = 12"
	must(t, p.primary.send(computedTables, "create table orders (id int primary key); create table shifts like orders; create view seen as table paid",
		"create trigger pays after insert on orders for each row "+payAtEight,
		`create trigger shift before update on shifts for each row begin do 'it\'s #'; `+inTokyo+"; end",
		"create procedure sharpen() set @@div_precision_increment := 12", "create function sharp() returns int begin call sharpen; return 1; end",
		"create procedure either(far bool) begin if far then "+inTokyo+"; else set time_zone = '+00:00'; end if; "+payAtEight+"; end",
		"create function counts() returns int begin update t set v = hour(now()); return 1; end",
		"create procedure twice() repeat "+payAtEight+"; "+inTokyo+"; set @n = ifnull(@n, 0) + 1; until @n = 2 end repeat",
		"create table `by-way` (id int primary key, v decimal(30, 20) as (id / 3), kept text as (v) stored); create table größe like thirds",
		"create table stamps (id int primary key, at datetime, stamp timestamp as (at) stored)",
		"create table documents (id int primary key, body json, key ((cast(body ->> '$.at' as datetime))))",
		"create table weeks (id int primary key, at date, check (extract(week from at) > 0)); create table old like paid; rename table old to renamed",
		"create table codes (id int primary key, code char(9), n int as (length(code)) stored)",
		"set sql_mode = pad_char_to_full_length", "create procedure padding() update t set v = v + 1", "set sql_mode = default",
		"create table stock (id int unsigned primary key, n int as (id - 5) stored)",
		"create table parents like orders",
		"create table children (id int primary key, at timestamp, h int as (hour(at)), key (h), foreign key (id) references parents (id) on delete cascade)"))
	// A | ends a command.
	routes := map[string][]string{
		"time_zone": {
			zonelessBegin + "|" + inTokyo + "|" + payAtEight,
			"prepare w from " + quote(payAtEight) + "|" + zonelessBegin + "|" + inTokyo + "|execute w",
			"prepare z from " + quote(inTokyo) + "|" + zonelessBegin + "|execute z|" + payAtEight,
			"do 1; " + inTokyo + "; insert into orders values (1)",
			"call either(true)", "call twice", "call sys.execute_prepared_stmt(" + quote(inTokyo) + "); " + payAtEight,
			"begin|" + inTokyo + "|update t set v = hour(now())|set time_zone = '+00:00'|update seen set id = id + 1",
			"begin|select counts()|" + inTokyo + "|" + payAtEight,
			zonelessBegin + "|" + inTokyo + "|update t set v = hour(now())|set time_zone = default|" + payAtEight,
			"begin|update shifts set id = id|" + payAtEight,
			zonelessBegin + "|insert /*+ set_var(time_zone = '+09:00') */ into paid (at) values (20200101)",
			"set time_zone = system|" + payAtEight,
			inTokyo + "; insert into stamps (id, at) values (1, 20200101)",
			inTokyo + "; insert into documents values (1, '{}')",
			inTokyo + "; insert into renamed (at) values (20200101)",
			inTokyo + "; delete from parents",
			inTokyo + "; create table n (id int primary key, at timestamp, d date as (at) stored); insert into n (id) values (1)",
			inTokyo + "; create trigger n after insert on t for each row " + payAtEight + "; insert into t values (7, 7)",
			"set sql_mode = ansi_quotes|" + zonelessBegin + "|set \"time_zone\" = '+09:00'|insert into \"paid\" (at) values (20200101)",
			`set sql_mode = no_backslash_escapes|begin|do 'a\'; set time_zone = "+09:00"; do '\'|` + payAtEight,
		},
		"div_precision_increment": {
			"insert /*+ set_var(div_precision_increment = 20) */ into thirds (id) values (1)",
			"table thirds|select sharp()|" + third, "insert into thirds (id) values (sharp())",
			sharp + "|insert into `by-way` (id) values (1)", sharp + ", names latin1|table gr\xf6\xdfe",
			sharp + "|" + unforeseen(third), sharp + "|" + third + strings.Repeat(" ", wire.MaxPacket),
		},
		"lc_time_names": {
			"set lc_time_names = de_DE|show table status", "set lc_time_names = de_DE|use information_schema|select * from partitions",
			"prepare w from " + quote(month) + "|set lc_time_names = de_DE|execute w",
			"set lc_time_names = de_DE|" + zonelessBegin + "|set lc_time_names = en_US|" + month,
		},
		"sql_mode": {
			zonelessBegin + "|set sql_mode = pad_char_to_full_length|insert into codes (id, code) values (1, 'a')",
			zonelessBegin + "; set sql_mode = time_truncate_fractional; insert into stamps (id) values (1)",
			"set sql_mode = no_unsigned_subtraction|insert into stock (id) values (1)", "set sql_mode = no_unsigned_subtraction; table stock",
			"begin|call padding|insert into codes (id, code) values (1, 'a')",
		},
		"default_week_format": {"set default_week_format = 3|insert into weeks values (1, 20210101)"},
	}
	for range 2 {
		for cause, all := range routes {
			for _, commands := range all {
				if err := p.primary.send(strings.Split(commands, "|")...); server.Refusal(err) != 1592 || !strings.Contains(err.Error(), cause) {
					t.Errorf("%.200s ended with %v", commands, err)
				}
			}
		}
		// An applier could get the table as this would open it.
		if p.expectAlike(); server.Refusal(p.follower.send("select sharp()", "table thirds")) != 1592 {
			t.Error("a follower has opened a table with a session's own precision")
		}
		p.failOver()
	}
}

func TestSessionsWithTheirOwnZonesWriteRowsThatFollowersShare(t *testing.T) {
	p := newPair(t)
	must(t, p.primary.send(computedTables, "create table plain (id int primary key, at timestamp, n int check (n >= 0))",
		"create table periods (id int primary key, at date, period text as (date_format(at, '%Y/%m')) stored)",
		"create table flags (id int primary key, k char(1) check (k in ('Y', 'N')))",
		"create procedure lax() begin set @m = @@sql_mode, sql_mode = ''; insert into flags values (1, 'Y'); set sql_mode = @m; end",
		"create procedure moves() update paid set time_zone = 'a'"))
	for _, commands := range []string{
		inTokyo + "|" + zonelessBegin + "|" + payAtEight + "|update paid set time_zone = 'b' where time_zone = ''|call moves|commit",
		inTokyo + "|insert into paid (at) values (null), (20200101)",
		inTokyo + "|prepare w from " + quote(payAtEight) + "|" + zonelessBegin + "|execute w|execute w|commit",
		inTokyo + "|xa start 'x'|update t set v = v + 1|" + payAtEight + "|xa end 'x'|xa prepare 'x'|xa commit 'x'",
		inTokyo + "|create table copied (id int primary key, at timestamp, h int as (hour(at)) stored) select id, at from paid",
		"begin|" + inTokyo + "|insert into plain values (1, now(), 1)|table paid|commit",
		zonelessBegin + "|" + payAtEight + "|commit",
		"set lc_time_names = de_DE, div_precision_increment = 9|insert into periods (id, at) values (1, 20200301)",
		"set sql_mode = ''; " + payAtEight + "; alter table paid enable keys; unlock tables; set sql_mode = default; " + payAtEight,
		"insert into paid (time_zone) values ('/*+ set_var(time_zone = 1) */')",
		"call lax",
		"begin|select * from paid|" + inTokyo + "|set sql_mode = time_truncate_fractional|" + payAtEight + "|commit",
		zonelessBegin + "|set time_zone = default, sql_mode = @@sql_mode|" + payAtEight + "|commit",
		"set @old = @@time_zone; set time_zone = '+00:00'; create table dumped like paid; " + payAtEight + "; set time_zone = @old",
		inTokyo + "; create table n (id int primary key, at timestamp, n int check (n > 0)); insert into n values (1, now(), 1)",
	} {
		if err := p.primary.send(strings.Split(commands, "|")...); err != nil {
			t.Fatalf("%s ended with %v", commands, err)
		}
		p.expectAlike()
	}

	// A SET that is only prepared changes nothing, and neither does a declaration for a session that is open.
	conn, end := p.primary.session()
	defer end()
	runIn(t, conn, "use d")
	pay, err := conn.PrepareContext(t.Context(), payAtEight)
	must(t, err)
	defer pay.Close()
	shift, err := conn.PrepareContext(t.Context(), inTokyo)
	must(t, err)
	defer shift.Close()
	p.primary.declare("time_zone=+03:00")
	p.follower.declare("time_zone=+03:00")
	runIn(t, conn, zonelessBegin, payAtEight, "commit", zonelessBegin)
	_, err = shift.ExecContext(t.Context())
	must(t, err)
	if _, err = pay.ExecContext(t.Context()); server.Refusal(err) != 1592 {
		t.Fatalf("a write that a driver had prepared ended with %v", err)
	}
	runIn(t, conn, "commit")
	p.expectAlike()
}

func TestADeclaredLocaleRefusesOnlyWhatHasTheNamesOfTimes(t *testing.T) {
	p := newPair(t)
	p.primary.declare("lc_time_names=de_DE")
	p.follower.declare("lc_time_names=de_DE")
	const month = "insert into months (id, at) values (1, 20200301)"
	must(t, p.primary.send("set lc_time_names = en_US", computedTables, month, "alter table months add day text as (dayname(at)) stored",
		`create table events (id int primary key, at datetime as (from_unixtime(id / 1000)) stored,
			period text as (date_format(at + interval 1 day, '%Y-%m')) stored)`))
	must(t, p.primary.send("insert into events (id) values (5000)", "prepare s from 'table events'", "execute s"))
	if err := p.primary.send("prepare s from " + quote(month)); server.Refusal(err) != 1592 {
		t.Fatalf("it ended with %v", err)
	}
	p.settle()
	p.follower.expect("select period from d.events", "1970-01")
}

func TestCommandsThatAreSentAtOnceAreJudgedInTurn(t *testing.T) {
	p := newPair(t)
	must(t, p.primary.send(computedTables, "create user app; grant all on d.* to app"))
	// The driver logs in, and the test then takes over its socket.
	var socket net.Conn
	config := driver.NewConfig()
	config.User, config.DBName, config.MultiStatements = "app", "d", true
	config.DialFunc = func(ctx context.Context, _, _ string) (_ net.Conn, err error) {
		socket, err = new(net.Dialer).DialContext(ctx, "tcp", p.primary.addr)
		return socket, err
	}
	connector, err := driver.NewConnector(config)
	must(t, err)
	conn, err := connector.Connect(t.Context())
	must(t, err)
	defer conn.Close()
	must(t, socket.SetDeadline(time.Now().Add(mysqltest.Patience)))
	port := wire.Conn{R: socket, W: socket, Limit: 1 << 10}
	pay := func(first string) {
		var all bytes.Buffer
		commands := []string{first, "begin", "update t set v = v + 1", payAtEight, "set time_zone = '+03:00'", payAtEight, "commit"}
		for _, command := range commands {
			must(t, (&wire.Conn{W: &all}).Begin([]byte{wire.ComQuery}, []byte(command)))
		}
		_, err := all.WriteTo(socket)
		must(t, err)
		for i, command := range commands {
			if said, err := port.Read(); err != nil || (said[0] == wire.OK) != (i != 5) {
				t.Fatalf("%s was answered with %q and %v", command, said, err)
			}
		}
	}
	pay(inTokyo)

	// A pool's next borrower has the shard's zone again.
	must(t, port.Begin([]byte{wire.ComQuery}, []byte(payAtEight)))
	_, err = port.Read()
	must(t, errors.Join(err, port.Begin([]byte{wire.ComChangeUser}, []byte("app\x00\x00d\x00\x2d\x00caching_sha2_password\x00\x00"))))
	said, err := port.Read()
	if err == nil && said[0] == wire.EOF {
		must(t, port.Write())
		said, err = port.Read()
	}
	must(t, errors.Join(err, wire.ErrorIn(said)))
	pay("do 1")
	p.expectAlike()
}

func TestAWriteThatWaitsWhileItsTableGetsAnExpression(t *testing.T) {
	p := newPair(t)
	p.primary.write("alter table d.t add at timestamp")
	overtaken := func(id int, setting, column string) error {
		blocker, end := p.primary.session()
		defer end()
		runIn(t, blocker, "do get_lock('l', 0)")
		insert := fmt.Sprintf("insert into d.t (id, at) values (%d, null), (%d, 20200101)", id, id+1)
		write := p.primary.begin(setting + "; do get_lock('l', -1), release_lock('l'); " + insert)
		await(t, "it waits", func() bool { return strings.Contains(p.primary.ask("show processlist"), "User lock") })
		runIn(t, blocker, "alter table d.t add "+column)
		end() // That releases the lock.
		return <-write
	}
	// An applier keeps the zone of the last statement that had one.
	const leavesZone = "; " + inTokyo + "; create table d.z (id int primary key, at timestamp default 20200101)"
	must(t, overtaken(2, "do 1", "h int as (hour(at)) stored"+leavesZone))
	p.expectAlike()
	if overtaken(4, "set div_precision_increment = 12", "third decimal(30, 20) as (id / 3) stored") == nil {
		t.Fatal("a write with its own precision was acknowledged")
	}
	p.primary.awaitCondition(engine.Unusable, "div_precision_increment")
	p.failOver()
	p.expectAlike()
	p.primary.expect(rows, "1 2 3")
}
