package mysql

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/mysqltest"
	"cellmend/internal/mysql/server"
)

// prepareSeveralFormats leaves some XA transactions prepared, of which a server's recovery rolls one back.
func (p *pair) prepareSeveralFormats() (xids []string) {
	xids = []string{"'x'", "'y1', 'b', 16", "'ab', 'c'", "'called'", "'z'"}
	for i, xid := range xids {
		must(p.t, p.primary.send("xa start "+xid, fmt.Sprintf("insert into t values (%d, 0)", i+2), "xa end "+xid, "xa prepare "+xid))
	}
	p.settle()
	return xids
}

func TestPreparedTransactionsOutlastTheirEntriesInTheLog(t *testing.T) {
	p := newPair(t, func(o *Options) { o.SegmentBytes, o.KeepLog = 4<<10, 0 })
	xids := p.prepareSeveralFormats()
	prepared := p.primary.State().End.Index
	await(t, "both logs are trimmed", func() bool {
		p.primary.write("update d.t set v = v + 1 where id = 1")
		return min(p.primary.currentLog().State().Start, p.follower.currentLog().State().Start) > prepared
	})
	p.settle()
	p.restartFollower(func() {})
	p.follower.repairUntilRunning()
	p.expectAlike()
	p.unlink()
	p.follower.copyFrom(p.primary)
	p.link()
	p.follower.repairUntilRunning()
	p.expectAlike()
	p.failOver()
	for _, xid := range xids {
		p.primary.write("xa commit " + xid)
	}
	p.expectAlike()
	p.primary.expect(rows, "1 2 3 4 5 6")
}

func TestNoDataLeavesWithPreparedTransactionsThatAPlainServerWouldLose(t *testing.T) {
	p := newPair(t)
	xids, to := p.prepareSeveralFormats(), filepath.Join(t.TempDir(), "plain")
	release := func() error { return mover(t).Release(t.Context(), p.follower.home, p.follower.opts.Shard, to) }
	refused := func(what string, err error) {
		if !strings.Contains(fmt.Sprint(err), "several formats") {
			t.Fatalf("the %s ended with %v", what, err)
		}
	}
	refused("backup", mover(t).Backup(t.Context(), p.follower.home, to))
	p.follower.meddle("flush local engine logs")
	p.unlink()
	p.follower.halt()
	refused("release", release())

	// Its files now have them prepared, and its log has their outcomes.
	p.follower.start()
	p.link()
	p.follower.repairUntilRunning()
	p.expectAlike()
	p.follower.meddle("stop replica", "flush local engine logs")
	for _, xid := range xids {
		p.primary.write("xa commit " + xid)
	}
	p.unlink()
	p.follower.halt()
	must(t, release())
	root, _ := startPlain(t, to, adminPassword)
	if has, err := root.Ask(t.Context(), rows); has != "1 2 3 4 5 6" {
		t.Fatalf("the released data has the rows %q: %v", has, err)
	}
}

func TestAFollowerGetsPastALockThatItsPrimaryHasLost(t *testing.T) {
	for name, write := range map[string]string{"of a row": "update d.t set v = 2", "of a table": "alter table d.seen add w int"} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			must(t, p.primary.send("create table c (id int primary key, foreign key (id) references t (id)); create table seen like t",
				"xa start 'x'; table seen; insert into c values (1); xa end 'x'; xa prepare 'x'"))
			p.settle()
			p.primary.meddle("flush local engine logs")
			p.restartPrimary()
			p.primary.write(write + "; xa commit 'x'")
			p.expectAlike()
		})
	}
}

func TestAnXATransactionWritesNoTableWithoutAKey(t *testing.T) {
	p := newPair(t, func(o *Options) { o.Settings = append(o.Settings, "sql_require_primary_key=0") })
	must(t, p.primary.send("create table pairs (a int, b int, key (a)); create table sole (a int not null unique)", "insert into pairs values (1, 1)",
		"create database e; create table e.pairs (pairs int primary key)",
		"create table items (t int, foreign key (t) references t (id) on delete cascade)"))
	if err := p.primary.send("xa start 'c'", "delete from d.t"); !strings.Contains(fmt.Sprint(err), "add a primary key") {
		t.Fatalf("the cascade ended with %v", err)
	}
	conn, end := p.primary.session()
	defer end()
	runIn(t, conn, "use d", "xa start 'x'", "table pairs", "insert into sole select a from pairs", "update e.pairs set pairs = 2")
	if _, err := conn.ExecContext(t.Context(), "delete from pairs"); !strings.Contains(fmt.Sprint(err), "add a primary key") {
		t.Fatalf("the write ended with %v", err)
	}
	runIn(t, conn, "xa end 'x'", "xa prepare 'x'", "xa commit 'x'", "insert into pairs values (1, 2)", "alter table pairs add primary key (a, b)",
		"xa start 'y'", "delete from pairs", "xa end 'y'", "xa commit 'y' one phase")
	p.expectAlike()
}

func TestPreparedTransactionsOutlastAStartThatLosesAllAndCrashes(t *testing.T) {
	p := newPair(t)
	must(t, p.primary.send("xa start 'x'", "insert into t values (2, 0)", "xa end 'x'", "xa prepare 'x'"))
	p.settle()
	p.follower.meddle("flush local binary logs", "flush local engine logs")
	p.restartFollower(func() {
		// This is a guard's start, in which a rollback that nothing logs stands for that of the recovery.
		dir := p.follower.home
		checked, err := dir.TakeChecked()
		if must(t, err); !checked {
			t.Fatal("every start would read the whole log")
		}
		process, err := p.follower.opts.Program.Start(t.Context(),
			server.StartOptions{Data: dir.Path(home.CurrentData), Run: dir.Path(home.Run), Settings: SmallServer()}, mysqltest.Patience, func() {})
		must(t, err)
		defer process.Close()
		defer process.Kill()
		must(t, process.Exec(t.Context(), "set global read_only = 0", "xa rollback 'x'", "flush local engine logs"))
	})
	p.follower.expect("xa recover", "1 1 0 x")
	p.primary.write("xa commit 'x'")
	p.expectAlike()
}

func TestAReleaseBeginsAgainAfterACrashedStart(t *testing.T) {
	p := newPair(t)
	p.unlink()
	p.follower.halt()
	// The first server spoils its copy, and exits as one that has crashed does.
	dir, m := t.TempDir(), mover(t)
	script := fmt.Sprintf(`#!/bin/sh
case $2 in --datadir=*) mkdir %s/crashed && rm "${2#*=}/mysql.ibd" && exit 2; esac
exec "$(readlink -f %s)" "$@"`, dir, m.Program.Path)
	must(t, os.WriteFile(dir+"/mysqld", []byte(script), 0o700))
	var err error
	m.Program, err = server.Find(dir)
	must(t, err)
	must(t, m.Release(t.Context(), p.follower.home, p.follower.opts.Shard, dir+"/plain"))
	_, err = os.Stat(dir + "/crashed")
	must(t, err)
	root, _ := startPlain(t, dir+"/plain", adminPassword)
	if has, err := root.Ask(t.Context(), rows); has != "1" {
		t.Fatalf("the released data has the rows %q: %v", has, err)
	}
}

// An XA RECOVER of the guard's would soon crash the server here.
func TestManySessionsPrepareAndCommitAtOnce(t *testing.T) {
	p := newPair(t)
	const sessions, rounds = 8, 15
	const recoveries = "show global status like 'Com_xa_recover'"
	before := p.primary.ask(recoveries)
	var all sync.WaitGroup
	for session := range sessions {
		conn, end := p.primary.session()
		defer end()
		all.Go(func() {
			for id := 2 + session; id < 2+sessions*rounds; id += sessions {
				_, err := conn.ExecContext(t.Context(), fmt.Sprintf(`xa start 'w%[1]d'; insert into d.t values (%[1]d, 0); xa end 'w%[1]d';
					xa prepare 'w%[1]d'; xa commit 'w%[1]d'; xa start 'r%[1]d'; xa end 'r%[1]d'; xa prepare 'r%[1]d'`, id))
				if err == nil {
					_, err = conn.ExecContext(t.Context(), fmt.Sprintf("xa commit 'r%d'", id))
				}
				if err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	if all.Wait(); t.Failed() {
		return
	}
	p.primary.expect(recoveries, before)
	p.expectAlike()
	p.follower.expect("select count(*) from d.t", fmt.Sprint(1+sessions*rounds))
	if p.primary.send("set xa_detach_on_prepare = off", "xa start 'kept'", "xa end 'kept'", "xa prepare 'kept'") == nil {
		t.Fatal("a transaction that the log lacks was acknowledged")
	}
}

func TestAnXIDThatIsUsedAgainIsNotRolledBackForAnEmptyOne(t *testing.T) {
	p := newPair(t)
	r, xid := p.primary.currentRun(), binlog.NewXID("x", "", "1")
	var prepare <-chan error
	found, err := r.writer.LogBranch(t.Context(), xid, func(rollBack func()) {
		r.intake.ifUnlogged(xid, func() {
			prepare = p.primary.begin("xa start 'x'; insert into d.t values (2, 2); xa end 'x'; xa prepare 'x'")
			await(t, "the binlog has it", func() bool { return r.intake.hasPrepared(xid) })
			unanswered(t, prepare)
			rollBack()
		})
	})
	if must(t, errors.Join(err, <-prepare)); found {
		t.Fatal("it was replaced")
	}
	p.primary.write("xa commit 'x'")
	p.primary.expect(rows, "1 2")
}

// repairUntilRunning allows for one crash, since MySQL 9.6 can crash as its recovery rolls such a transaction back. Any other stop is a failure.
func (n *node) repairUntilRunning() {
	n.t.Helper()
	var stopped stop
	runs := func() bool {
		var r *run
		await(n.t, "its start ends", func() bool {
			n.get(func() { r, stopped = n.run, n.stop })
			return r != nil || stopped.fault != nil
		})
		return r != nil
	}
	if runs() {
		return
	}
	if exit, ok := errors.AsType[*exec.ExitError](stopped.why); !ok || exit.ExitCode() != 2 {
		n.t.Fatalf("its start ended with %v", stopped.why)
	}
	if n.repair(); !runs() {
		n.t.Fatalf("its second start ended with %v", stopped.why)
	}
}
