package mysql

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/pages"
)

func TestWrongSettingsAreReportedAndPutRight(t *testing.T) {
	p := newPair(t)
	misconfigured := func(n *node, setting, value string, shown func(*api.Settings) bool) {
		t.Helper()
		process, right := n.server(), n.State().Settings
		if value == "" {
			n.meddle(setting)
		} else {
			must(t, Misconfigure(t.Context(), n.dir, setting, value))
		}
		await(t, setting+" is reported", func() bool { return shown(n.State().Settings) })
		n.repair()
		if now := n.State().Settings; !now.EqualVT(right) || n.server() != process {
			t.Fatalf("after the repair of %s it has %v, or another server", setting, now)
		}
		p.primary.write("update d.t set v = v + 1")
		p.expectAlike()
	}
	drifted := func(s *api.Settings) bool { return len(s.GetDrifted()) > 0 }
	misconfigured(p.follower, "apply", "no", func(s *api.Settings) bool { return !s.GetApply() })
	misconfigured(p.follower, "fetch", "no", func(s *api.Settings) bool { return !s.GetFetch() })
	misconfigured(p.follower, "source", "none", drifted)
	misconfigured(p.follower, "source", p.primary.addr, func(s *api.Settings) bool { return s.GetSource() == p.primary.addr })
	misconfigured(p.follower, "read-only", "no", func(s *api.Settings) bool { return !s.GetReadOnly() })
	misconfigured(p.follower, "set global rpl_semi_sync_source_enabled = 1", "", drifted)
	misconfigured(p.follower, "set global replica_exec_mode = IDEMPOTENT", "", drifted)
	misconfigured(p.primary, "read-only", "yes", (*api.Settings).GetReadOnly)
	misconfigured(p.primary, "ack", "no", drifted)
	misconfigured(p.primary, "set global offline_mode = 1", "", drifted)
}

func TestAServerThatExitsOrHangsWaitsForItsRepair(t *testing.T) {
	p := newPair(t)
	for signal, fault := range map[syscall.Signal]error{syscall.SIGKILL: errExited, syscall.SIGSTOP: errHung} {
		for _, n := range []*node{p.follower, p.primary} {
			must(t, syscall.Kill(n.server().PID(), signal))
		}
		await(t, "the fault is reported", func() bool { return slices.Contains(p.follower.State().Settings.GetDrifted(), fault.Error()) })
		if state := p.follower.State(); state.Applied != 0 || state.Why(engine.Stopped) == "" || state.Why(engine.Damaged) != "" {
			t.Fatalf("the follower has %+v", state)
		}
		p.follower.repair()
		p.follower.expect(rows, "1")

		// A new run of a primary's server would have a new UUID within the same term.
		p.primary.awaitCondition(engine.Unusable, fault.Error())
		if p.primary.repair(); p.primary.State().Why(engine.Unusable) == "" {
			t.Fatal("a primary's server was started again within its term")
		}
		p.failOver()
		p.primary.write("update d.t set v = v + 1")
		p.expectAlike()
	}
}

// reseed checks that the follower knows of its damage after a restart too, and that only a copy lets it lead.
func (p *pair) reseed(damage string) {
	p.t.Helper()
	n := p.follower
	n.awaitCondition(engine.Damaged, damage)
	n.awaitCondition(engine.Stopped, damage)
	p.unlink()
	n.halt()
	n.start()
	if n.State().Why(engine.Damaged) == "" || n.try(func() error { return n.Lead(p.term + 1) }) == nil {
		p.t.Fatal("a replica with damaged files may lead")
	}
	n.copyFrom(p.primary)
	p.link()
	p.expectAlike()
	p.failOver()
	p.primary.write("update d.t set v = v + 1")
}

func TestAWriteToAFollowerIsNeverAcknowledged(t *testing.T) {
	p := newPair(t)
	p.follower.ask("select 1")
	p.follower.meddle("set global read_only = 0")
	if p.follower.admin.Do(t.Context(), "insert into d.t values (2, 2)") == nil {
		t.Fatal("a follower acknowledged a write")
	}
	p.reseed("not in the log")
	p.primary.expect(rows, "1")
}

func TestAFollowerThatCannotApplyNeverLeads(t *testing.T) {
	p := newPair(t)
	p.follower.meddle("set global read_only = 0", "delete from d.t", "flush local engine logs")
	p.primary.write("update d.t set v = 2")
	p.follower.awaitCondition(engine.Stopped, "applier failed")
	p.follower.repair()
	p.reseed("at each start")
}

func TestLostFilesAreDamage(t *testing.T) {
	t.Parallel()
	empty := func(path string) error { return os.Truncate(path, 0) }
	for name, spoil := range map[string]func(string) error{"d/t.ibd": os.Remove, "mysql.ibd": empty, "#innodb_redo": os.RemoveAll} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			p.unlink()
			p.follower.halt()
			must(t, spoil(p.follower.home.Path(home.CurrentData, name)))
			p.follower.start()
			p.link()
			p.reseed("damaged")
		})
	}
}

func TestFilesWhoseMarksAreDamagedAreNotTrusted(t *testing.T) {
	p := newPair(t)
	p.unlink()
	p.follower.halt()
	must(t, os.WriteFile(p.follower.home.Path(home.Marks), make([]byte, 4096), 0o600))
	p.follower.start()
	p.link()
	p.reseed("can't be checked")
}

func TestFilesWhoseMarksAreGoneAreNotTrusted(t *testing.T) {
	p := newPair(t)
	lose := func() { must(t, os.Remove(p.follower.home.Path(home.Marks))) }
	if p.restartFollower(lose); p.follower.verdict() == nil {
		t.Fatal("its files count as sound")
	}
	p.follower.do(p.follower.AcceptDamage)
	await(t, "a waiver lets its server start", func() bool { p.follower.repair(); return p.follower.State().Applied > 0 })
	p.restartFollower(lose)
	p.reseed("is gone")
}

func TestALostLogIsDamage(t *testing.T) {
	p := newPair(t)
	p.unlink()
	must(t, os.RemoveAll(p.follower.home.Path(home.CurrentLog)))
	await(t, "the loss is found", func() bool { return p.follower.State().Disk == api.Disk_DISK_DAMAGED })
	p.follower.halt()
	p.follower.start()
	if state := p.follower.State(); state.Disk != api.Disk_DISK_DAMAGED || state.End.Index != 0 {
		t.Fatalf("it opens with %+v", state)
	}
	p.follower.copyFrom(p.primary)
	p.link()
	p.expectAlike()
}

func TestAStoppedServerGivesACopy(t *testing.T) {
	p := newPair(t)
	p.unlink()
	must(t, syscall.Kill(p.follower.server().PID(), syscall.SIGKILL))
	p.follower.awaitCondition(engine.Stopped, "killed")
	next := newNode(t, t.TempDir())
	next.copyFrom(p.follower)
	p.follower = next
	p.link()
	defer p.unlink()
	p.expectAlike()
}

func TestTheLogIsTrimmedAndOldFilesBesideItAreDamage(t *testing.T) {
	p := newPair(t, func(o *Options) { o.SegmentBytes, o.KeepLog = 4<<10, 0 })
	data, old := p.follower.home.Path(home.CurrentData), filepath.Join(t.TempDir(), "old")
	must(t, p.follower.server().WhileFrozen(t.Context(), func() error { return os.CopyFS(old, os.DirFS(data)) }))
	copied := p.follower.State().End.Index

	var book ledger
	stop := book.write(p.primary)
	for _, n := range []*node{p.primary, p.follower} {
		await(t, "old log and binlogs are freed", func() bool {
			_, purged := os.Stat(n.home.Path(home.Run, "binlog.000002"))
			trimmed := n.try(func() error { _, err := n.Read(copied, 1); return err })
			return errors.Is(trimmed, engine.ErrNeedsCopy) && purged != nil
		})
	}
	stop()
	// A write whose client has left may still be on its way.
	p.primary.write("update d.t set v = v + 1")
	p.settle()
	p.unlink()
	p.follower.halt()
	marks := home.Note{Sched: p.primary.turns, Disk: p.primary.opts.Disk, Path: p.follower.home.Path(home.Marks)}
	must(t, errors.Join(os.RemoveAll(data), os.Rename(old, data), pages.Begin(marks)))
	p.follower.start()
	p.link()
	p.reseed("lost the transaction")
	book.check(p.primary)
}

func TestAReaderHoldsUpApplyingButNoPromotion(t *testing.T) {
	p := newPair(t)
	p.follower.ask("select 1")
	reader := p.follower.begin("lock tables d.t read; do benchmark(1e15, sleep(0.01))")
	await(t, "the reader has its lock", func() bool { return p.follower.ask("show open tables from d where in_use") != "" })
	p.primary.write("insert into d.t values (2, 2)")
	await(t, "the wait is reported", func() bool { state := p.follower.State(); return state.ApplyWaits && state.Backlogged })
	p.failOver()
	p.primary.expect(rows, "1 2")
	if <-reader == nil {
		t.Fatal("a follower's session outlived its promotion")
	}
}

func TestNoClientOfAFollowerGivesItATransactionOfItsOwn(t *testing.T) {
	p := newPair(t)
	p.primary.write("xa start 'x'; insert into d.t values (2, 2); xa end 'x'; xa prepare 'x'")
	p.primary.write("create table d.gone (id int primary key); alter table d.gone discard tablespace")
	p.settle()
	executed := p.follower.ask("select @@gtid_executed")
	for _, statement := range []string{
		"analyze table d.t", "analyze table d.t update histogram on v", "optimize table d.none", "repair table d.none", "check table d.t",
		"create temporary table d.own (id int primary key); insert into d.own values (1); truncate d.own; drop table d.own",
		"drop table if exists d.none", "drop temporary table if exists d.none", "drop database if exists none", "drop user if exists none",
		"set password = 'other'", "set default role none to admin", "xa start 'y'; xa end 'y'; xa prepare 'y'; xa rollback 'y'",
		"xa commit 'x'", "xa rollback 'x'",
	} {
		err := <-p.follower.begin(statement)
		if now, unasked := p.follower.admin.Ask(t.Context(), "select @@gtid_executed"); now != executed {
			t.Fatalf("%s ended with %v, and the follower then has %s: %v", statement, err, now, unasked)
		}
	}
	p.failOver()
	p.follower.expect("xa recover convert xid", "1 1 0 0x78")
	p.primary.write("xa commit 'x'")
	p.settle()
	p.follower.expect(rows, "1 2")
}
