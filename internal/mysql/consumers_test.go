package mysql

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/mysqltest"
	"cellmend/internal/mysql/server"
)

const allowReading = "create role binlog_reader; grant binlog_reader to admin"

// readBinlog returns what mysqlbinlog prints of the replica's log.
func (n *node) readBinlog(flags ...string) string {
	n.t.Helper()
	if _, err := exec.LookPath("mysqlbinlog"); err != nil {
		n.t.Skip(err)
	}
	n.ask("select 1")
	host, port, _ := net.SplitHostPort(n.addr)
	usual := []string{"--no-defaults", "-v", "-h", host, "-P", port, "-u", server.AdminUser, "-p" + adminPassword,
		"--read-from-remote-source=BINLOG-DUMP-GTIDS", "--to-last-log"}
	said, _ := exec.CommandContext(n.t.Context(), "mysqlbinlog", append(append(usual, flags...), "")...).CombinedOutput()
	return string(said)
}

func TestAConsumerGetsOnlyWhatHasAQuorumAndThatItLacks(t *testing.T) {
	p := newPair(t)
	p.primary.write(allowReading + "; create user plain identified by 'plain'")
	has := "--exclude-gtids=" + p.primary.ask("select @@gtid_executed")
	p.primary.write("insert into d.t values (2002, 0)")
	// An event's time is in whole seconds.
	between := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(between))
	p.settle()
	p.failOver()
	p.primary.write("insert into d.t values (3003, 0)")
	p.settle()
	write := p.hold("insert into d.t values (4004, 0)")
	for _, n := range []*node{p.primary, p.follower} {
		said := n.readBinlog(has)
		for text, want := range map[string]bool{"create table": false, "@1=2002": true, "@1=3003": true, "@1=4004": false, "ERROR": false} {
			if strings.Contains(said, text) != want {
				t.Fatalf("it is wrong about %s:\n%s", text, said)
			}
		}
	}
	said := p.follower.readBinlog("--stop-datetime=" + between.Format(time.DateTime))
	if !strings.Contains(said, "@1=2002") || strings.Contains(said, "@1=3003") {
		t.Fatalf("up to a time before its server's start, it printed:\n%s", said)
	}
	for refusal, flags := range map[string][]string{
		"the role binlog_reader": {"-u", "plain", "-pplain"}, "by GTIDs": {"--read-from-remote-source=BINLOG-DUMP-NON-GTIDS"},
	} {
		if said := p.primary.readBinlog(flags...); !strings.Contains(said, refusal) || strings.Contains(said, "@1=") {
			t.Fatalf("with %s it printed:\n%s", flags, said)
		}
	}
	unanswered(t, write)
}

func TestAConsumerGetsNothingOfTheGuardsOwn(t *testing.T) {
	p := newPair(t, claiming)
	p.primary.write(allowReading)
	p.awaitClaims()
	// A checksum after the name could have a line break, which would end the comment that it is printed in.
	if said := p.primary.readBinlog(); !strings.Contains(said, "Rotate to guard.000001  pos: 4") || strings.Contains(said, server.IdleTable().Name) {
		t.Fatalf("it printed:\n%s", said)
	}
}

// A server refuses to set explicit_defaults_for_timestamp within a transaction, which would end a recovery.
func TestAConsumerCanReplayACreateSelect(t *testing.T) {
	p := newPair(t)
	p.primary.write(allowReading)
	for i, creation := range []string{
		"(primary key (id)) select 1 id from dual where false",
		"(primary key (id), at timestamp not null default now()) select 1 id from dual where false",
		"(primary key (id), at timestamp(6) not null default now(6)) select 1 id",
		"(primary key (id), at timestamp not null default now()) engine = InnoDB comment 'c' partition by hash (id) select 1 id",
	} {
		for explicit := range 2 {
			has := "--exclude-gtids=" + p.primary.ask("select @@gtid_executed")
			must(t, p.primary.send(fmt.Sprint("set lc_time_names = de_DE, explicit_defaults_for_timestamp = ", explicit),
				fmt.Sprintf("create table n%d%d %s", i, explicit, creation)))
			said := p.primary.readBinlog(has)
			before, within, _ := strings.Cut(said, "\nBEGIN\n")
			if !strings.Contains(before, fmt.Sprint("explicit_defaults_for_timestamp=", explicit)) ||
				!strings.Contains(within, "START TRANSACTION") || strings.Contains(within, "explicit_defaults_for_timestamp") {
				t.Fatalf("it printed:\n%s", said)
			}
		}
	}
}

func TestAConsumerGetsAnEventThatIsLargerThanThePortQueues(t *testing.T) {
	p := newPair(t)
	p.primary.write(allowReading + "; create table d.scans (id int primary key, scan longblob)")
	p.primary.write("insert into d.scans values (1, repeat('x', 40000000))")
	p.primary.write("insert into d.t values (2002, 0)")
	if said := p.primary.readBinlog("--ssl-mode=REQUIRED", "--base64-output=DECODE-ROWS"); !strings.Contains(said, "@1=2002") {
		t.Fatalf("it ended with:\n%s", said[max(0, len(said)-1000):])
	}
}

func TestAConsumerIsToldOfWhatHasBeenTrimmed(t *testing.T) {
	p := newPair(t, func(o *Options) { o.SegmentBytes, o.KeepLog = 4<<10, 0 })
	p.primary.write(allowReading)
	var book ledger
	defer book.write(p.primary)()
	await(t, "the log is trimmed", func() bool { return p.primary.currentLog().State().Start > 0 })
	if said := p.primary.readBinlog(); !strings.Contains(said, "no longer has") || strings.Contains(said, "@1=") {
		t.Fatalf("it printed:\n%.2000s", said)
	}
}

func TestAStockReplicaFollowsAShardThroughAFailover(t *testing.T) {
	p := newPair(t)
	p.primary.write(allowReading + "; create user r identified by 'r'; grant binlog_reader to r")
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS(template.dir)))
	stock, err := mysqltest.Program(t).Start(t.Context(),
		server.StartOptions{Data: filepath.Join(dir, home.Data), Run: filepath.Join(dir, home.Run), Settings: SmallServer()},
		mysqltest.Patience, func() {})
	must(t, err)
	defer stock.Close()
	defer stock.Kill()
	for range 2 {
		p.primary.ask("select 1")
		host, port, _ := net.SplitHostPort(p.primary.addr)
		must(t, stock.Exec(t.Context(), "stop replica", fmt.Sprintf(`change replication source to source_host = '%s', source_port = %s,
			source_user = 'r', source_password = 'r', source_ssl = 1, source_auto_position = 1`, host, port), "start replica"))
		for _, idle := range []time.Duration{0, beatEvery + grace} {
			time.Sleep(idle)
			// The guard lengthens the second by its time zone.
			p.primary.write("update d.t set v = v + 1")
			must(t, p.primary.send("set time_zone = '+01:00'", "update t set v = v + 1"))
			await(t, "the stock replica has it all", func() bool {
				executed, err := stock.Show(t.Context(), "gtid_executed")
				return err == nil && executed == p.primary.ask("select @@gtid_executed")
			})
		}
		p.settle()
		p.failOver()
	}
}

func TestThePurgedGTIDsAreThoseThatNoConsumerCanGet(t *testing.T) {
	p := newPair(t, func(o *Options) { o.SegmentBytes, o.KeepLog = 4<<10, 16<<10 })
	p.primary.write(allowReading)
	p.settle()
	p.follower.meddle("flush local binary logs", "flush local engine logs")
	p.restartFollower(func() {})
	n := p.follower
	n.expect("select @@global.gtid_purged", "")
	n.expect("select v.variable_value from `performance_schema`.global_variables v where variable_name = 'gtid_purged'", "")
	n.expect("show global variables like 'GTID\\_P%'", "gtid_purged ")
	n.expect("select variable_value, 'from performance_schema.global_variables' from (select 1) one, performance_schema.session_variables "+
		"where variable_name = 'gtid_mode'", "ON from performance_schema.global_variables")
	p.failOver()
	await(t, "the log is trimmed", func() bool { n.write("update d.t set v = v + 1"); return n.currentLog().State().Start > 0 })
	// A trim may still be under way.
	await(t, "a reader that has only the purged GTIDs gets all the others", func() bool {
		purged := n.ask("select @@gtid_purged")
		said := n.readBinlog("--exclude-gtids=" + purged)
		return !strings.Contains(said, "ERROR") && strings.Contains(said, "@1=") &&
			n.ask("select gtid_subtract(@@gtid_purged, '')") == purged && n.ask("show variables like 'gtid_purged'") == "gtid_purged "+purged
	})
}

func TestAPlainServerTakesTheFunctionsThatAConsumerGets(t *testing.T) {
	p := newPair(t)
	must(t, p.primary.send(allowReading, "create function f() returns int return 1",
		"create function `g) RETURNS x`(n decimal(9, 2) /* ) RETURNS \n */) returns enum('a\nb') comment 'c' return 1",
		"create function h() returns int no sql return 1", "create procedure p() select ') RETURNS \n'"))
	const labels = "select sql_data_access from information_schema.routines where routine_schema = 'd' order by routine_name"
	p.settle()
	p.follower.expect(labels, "CONTAINS SQL CONTAINS SQL NO SQL CONTAINS SQL")
	data := filepath.Join(t.TempDir(), "plain")
	must(t, plainCommand(t, data, "--initialize-insecure").Run())
	root, _ := startPlain(t, data, "")
	must(t, root.Do(t.Context(), "create database d"))
	for _, creation := range regexp.MustCompile(`(?s)(CREATE DEFINER.*?)/\*!\*/`).FindAllStringSubmatch(p.primary.readBinlog(), -1) {
		must(t, root.Do(t.Context(), "use d; "+creation[1]))
	}
	if has, err := root.Ask(t.Context(), labels); has != "READS SQL DATA READS SQL DATA NO SQL CONTAINS SQL" {
		t.Fatalf("its routines have %q: %v", has, err)
	}
}
