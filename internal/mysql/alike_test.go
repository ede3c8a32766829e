package mysql

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"cellmend/api"
	"cellmend/internal/mysql/mysqltest"
	"cellmend/internal/mysql/server"
)

// inZone has a replica's server run as on a host in some time zone.
func inZone(t *testing.T, zone string) func(*Options) {
	dir := t.TempDir()
	script := fmt.Sprintf("#!/bin/sh\nTZ=%s exec %q \"$@\"\n", zone, mysqltest.Program(t).Path)
	// A process that was forked while the file is open for writing would keep it from being run.
	syscall.ForkLock.RLock()
	err := os.WriteFile(filepath.Join(dir, "mysqld"), []byte(script), 0o700)
	syscall.ForkLock.RUnlock()
	must(t, err)
	return programIn(t, dir)
}

func programIn(t *testing.T, dir string) func(*Options) {
	return func(o *Options) {
		var err error
		o.Program, err = server.Find(dir)
		must(t, err)
	}
}

// declare returns once the server has been given the settings.
func (n *node) declare(settings ...string) {
	n.t.Helper()
	revision := n.Declared().GetRevision() + 1
	_ = n.try(func() error { return n.Declare(&api.Declaration{Revision: revision, Settings: settings}) }) // It may only be slow.
	await(n.t, "it is checked", func() bool { return n.Declared().GetChecked() && n.Declared().GetRevision() == revision })
}

func TestHostsInDifferentTimeZonesHaveTheSameRows(t *testing.T) {
	parallel(t)
	p := pairOf(seededNode(t, t.TempDir(), inZone(t, "EST5")), seededNode(t, t.TempDir(), inZone(t, "JST-9")))
	p.primary.write("alter table d.t add created datetime not null default current_timestamp")
	p.expectAlike()

	const zone = "select @@global.time_zone"
	p.primary.declare("time_zone=+01:00")
	p.primary.expect(zone, "+01:00")
	p.primary.declare()
	p.primary.expect(zone, "+00:00")

	// Data that was never given a zone keeps its host's.
	p.follower.meddle("set global read_only = 0", `alter user cellmend@localhost attribute '{"time_zone": null}'`, "flush local engine logs")
	p.unlink()
	p.follower.halt()
	p.follower.start()
	p.link()
	p.follower.expect(zone, "SYSTEM")

	// A session from before such a shard declares a zone may go on.
	p.failOver()
	old, end := p.primary.session()
	defer end()
	p.primary.declare("time_zone=+01:00")
	_, err := old.ExecContext(t.Context(), "alter table d.t add w int")
	must(t, err)
}

func TestAReplacedParentHasTheSameChildrenEverywhere(t *testing.T) {
	p := newPair(t, programIn(t, os.Getenv("NEWER_MYSQL")))
	p.primary.write(`create table d.c (id int primary key, t int, foreign key (t) references d.t (id) on delete cascade);
		insert into d.c values (10, 1); replace into d.t values (1, 9)`)
	p.expectAlike()
}

func TestAColumnThatIsComputedFromATimestampHasItsWritersZone(t *testing.T) {
	t.Parallel()
	for _, compression := range []string{"0", "1"} {
		t.Run(compression, func(t *testing.T) {
			p := newPair(t, func(o *Options) { o.Settings = append(o.Settings, "binlog_transaction_compression="+compression) })
			p.primary.write("create table d.paid (id int primary key, at timestamp, hour int as (hour(at)) stored, check (hour(at) = 20))")
			for id, zone := range []string{"'-08:00'", "", "concat('+5', ':30')", "'+00:00'"} {
				// The first write has no use for a zone.
				commands := []string{"begin", "update t set v = v + 1", fmt.Sprintf("insert into paid (id, at) values (%d, '2020-01-01 20:00')", id), "commit"}
				if zone != "" {
					commands = append([]string{"set time_zone = " + zone}, commands...)
				}
				must(t, p.primary.send(commands...))
				p.expectAlike()
			}

			// A transaction has the zone that it began in, whatever is set later or never.
			const begin, pay, shift = "begin; update t set v = v + 1", "replace into paid (id, at) values (9, '2020-01-01 20:00')", "set time_zone = '+09:00'"
			p.primary.write("create procedure d.maybe() if false then " + shift + "; end if")
			must(t, p.primary.send(strings.Join([]string{begin, pay, "commit", shift}, "; ")))
			must(t, p.primary.send("delete from paid", "call maybe", begin, pay, shift, "commit"))
			if err := p.primary.send(begin, shift, pay); server.Refusal(err) != 1592 {
				t.Fatalf("a write in another zone than its transaction's ended with %v", err)
			}
			p.expectAlike()
		})
	}
}

func TestAPreparedTransactionThatChangedNothingOutlastsAFailover(t *testing.T) {
	p := newPair(t)
	xids := []string{"'x'", "0x7927, X'62', 0x10", "b'0000000001100010', 0b1"}
	for _, xid := range xids {
		must(t, p.primary.send("xa start "+xid, "update t set v = 1", "xa end "+xid, "xa prepare "+xid))
	}
	empty := func(xid string) string { return "xa start " + xid + "; xa end " + xid + "; xa prepare " + xid + "; " }
	must(t, p.primary.send("create procedure p() begin "+empty("'called'")+"if false then xa prepare 'never'; end if; end", "call p"))
	if err := p.primary.send(empty("'first'") + empty("'second'") + "table none"); server.Refusal(err) == 0 {
		t.Fatalf("it ended with %v", err)
	}
	xids = append(xids, "'called'", "'first'", "'second'")
	// An XA PREPARE that fails must leave another session's transaction alone.
	must(t, p.primary.send("xa start 'z'", "insert into t values (2, 2)", "xa end 'z'", "xa prepare 'z'"))
	if err := p.primary.send("xa prepare 'z'"); server.Refusal(err) == 0 {
		t.Fatalf("it ended with %v", err)
	}
	// So must one in a comment that only a later server would run.
	must(t, p.primary.send("/*!99000 xa prepare 'z' */"))
	p.failOver()
	for _, xid := range append(xids, "'z'") {
		p.primary.write("xa commit " + xid)
	}
	p.expectAlike()
	p.follower.expect(rows, "1 2")
}

func TestPreparedTransactionsOfSeveralFormatsOutlastRestarts(t *testing.T) {
	p := newPair(t)
	xids := p.prepareSeveralFormats()
	for range 2 {
		p.settle()
		p.follower.meddle("flush local engine logs")
		p.unlink()
		p.follower.halt()
		p.follower.start()
		p.link()
		p.follower.repairUntilRunning()
		p.expectAlike()
	}
	p.failOver()
	for _, xid := range xids {
		p.primary.write("xa commit " + xid)
	}
	p.expectAlike()
	p.primary.expect(rows, "1 2 3 4 5 6")
}

func TestAPlannedMoveGivesNoNumberTwice(t *testing.T) {
	p := newPair(t)
	p.primary.write("create table d.c (id int auto_increment primary key); insert into d.c values (); begin; insert into d.c values (); rollback")
	p.settle()
	report, end := p.follower.session()
	defer end()
	runIn(t, report, "begin", "table d.c")
	await(t, "it is quiet", func() bool {
		var open *api.Transactions
		p.primary.do(func() (err error) { open, err = p.primary.Quiesce(&api.QuiesceRequest{Term: 2}); return err })
		return open.GetQuiet()
	})
	// A reader's open transaction must not hold the follower up.
	p.settle()
	p.failOver()
	p.primary.write("insert into d.c values ()")
	p.primary.expect("table d.c", "1 3")
}
