package postgres

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/supervisor"
	"cellmend/internal/postgres/wal"
)

func TestFailoverKeepsAcknowledgedWritesAndRewindsTheOldPrimary(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	conn := a.connect()
	// Before version 16, pg_rewind can't rewind a primary that died before its term's first checkpoint ended.
	// And a server that starts from a checkpoint which was made while a commit waited does not show that commit.
	eventually(t, "the guard's checkpoint has begun", func() bool { return a.checkpoints.Load() > 0 })
	a.checkpoint()
	query(t, conn, "insert into t values ('kept')")
	// Records longer than a chunk, and one that pads out its segment.
	query(t, conn, "select pg_logical_emit_message(true, 'test', repeat('x', 3000000))")
	query(t, conn, "select pg_switch_wal()")
	query(t, conn, "insert into t values ('kept too')")
	stop()
	unacknowledged := begin(t, conn, "insert into t values ('lost') returning v")
	eventually(t, "the commit waits", func() bool { return a.inside(waitingPids) != "" })

	// The primary comes back with a commit that nobody else has.
	a.stop()
	if answer := <-unacknowledged; answer != "error" {
		t.Fatalf("a commit with no quorum returned %q", answer)
	}
	a.start()
	eventually(t, "its server has replayed the commit", func() bool { return a.inside(listRows) == "kept kept too lost" })
	if _, err := Dial(t.Context(), a.addr, password); err == nil {
		t.Fatal("a restarted primary let a client in")
	}

	parted := b.state().End.Index
	b.lead(2)
	if first := b.state().Terms[1]; first.Term != 2 || first.Index != parted+1 {
		t.Fatalf("term 2 begins at %v, and term 1 ended at %d", first, parted)
	}
	const marker = currentData + "/base/1/1259" // which a base backup would replace
	before, err := a.engine.home.Stat(marker)
	must(t, err)
	a.cutForRewind(parted)
	if state := a.state(); state.Applied != 0 || state.Why(engine.Unready) == "" {
		t.Errorf("diverged data reports %d as applied, and %q", state.Applied, state.Why(engine.Unready))
	}
	// The new primary has no write quorum until its only follower has been rewound.
	stop = replicate(b, a)
	query(t, b.connect(), "insert into t values ('later')")
	a.shows("kept kept too later")
	if after, err := a.engine.home.Stat(marker); err != nil || !os.SameFile(before, after) {
		t.Errorf("the data was copied, not rewound: %v", err)
	}
	if kept, _ := filepath.Glob(a.engine.home.Path(cutDir + "/*/*")); len(kept) == 0 {
		t.Error("the tail was not kept")
	}

	// A switchover back needs no rewind, since the old primary's whole log is copied.
	stop()
	must(t, b.do(b.engine.Yield))
	for a.state().End != b.state().End {
		must(t, a.pull(b))
	}
	a.lead(5)
	replicate(a, b)
	query(t, a.connect(), "insert into t values ('more')")
	b.shows("kept kept too later more")
}

func TestNoSettingOfTheServerLetsACommitThrough(t *testing.T) {
	t.Parallel()
	a, _, stop := newPair(t)
	// The relay comes back by itself.
	a.inside("select pg_terminate_backend(pid) from pg_stat_replication")
	query(t, a.connect(), "insert into t values ('v')")

	conn := a.connect()
	query(t, conn, "alter system set synchronous_standby_names = ''")
	query(t, conn, "alter system set synchronous_commit = off")
	query(t, conn, "alter system set fsync = off")
	query(t, conn, "alter system set log_min_messages = panic")
	query(t, conn, "select pg_reload_conf()")
	const weakened = "select count(*) from pg_settings where source = 'configuration file' and name ~ '^(synchronous_|fsync|log_min_m)'"
	query(t, conn, "alter system set work_mem = '7MB'")
	query(t, conn, "select pg_reload_conf()")
	eventually(t, "the files are read", func() bool { return query(t, conn, "show work_mem") == "7MB" })
	if n := query(t, conn, weakened); n != "0" {
		t.Errorf("ALTER SYSTEM changed %s of the settings that safety rests on", n)
	}
	writer := a.connect()
	stop()
	begin(t, writer, "insert into t values ('w')")
	eventually(t, "the commit waits", func() bool { return a.inside(waitingPids) != "" })
}

func TestStandbyFaultsShowAndArePutRight(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	conn, rows := a.connect(), ""
	set := func(setting, value string) func() {
		return func() { b.misconfigure(setting, value) }
	}
	signal := func(signal syscall.Signal) func() {
		return func() { must(t, syscall.Kill(postmaster(t, b), signal)) }
	}
	promote := func() {
		reader := b.connect()
		must(t, b.engine.home.RemoveBars(currentData))
		set("read-only", "no")()
		for answer := "t"; answer != "error"; answer = <-begin(t, reader, "select pg_is_in_recovery()") {
			if answer != "t" {
				t.Fatal("a standby promoted by hand answered as a primary")
			}
		}
	}
	drifted := func(name string) func(*api.Settings) bool {
		return func(s *api.Settings) bool { return slices.Contains(s.GetDrifted(), name) }
	}
	for i, fault := range []struct {
		inject func()
		shows  func(*api.Settings) bool
	}{
		{set("apply", "no"), func(s *api.Settings) bool { return !s.GetApply() }},
		{set("source", "none"), func(s *api.Settings) bool { return s.GetSource() == "" }},
		{set("source", a.addr), drifted("primary_conninfo")},
		{signal(syscall.SIGKILL), drifted(string(supervisor.Exited))},
		{signal(syscall.SIGSTOP), drifted(string(supervisor.Hung))},
		{promote, func(s *api.Settings) bool { return !s.GetReadOnly() }},
	} {
		b.shows(rows)
		fault.inject()
		eventually(t, "the fault shows", func() bool { return fault.shows(b.state().Settings) })
		value := string(rune('a' + i))
		written := begin(t, conn, "insert into t values ('"+value+"') returning v")
		if b.state().Why(engine.Unready) == "" {
			eventually(t, "its log acknowledges", func() bool { return len(written) > 0 })
		}
		b.follow(a)
		if answer := <-written; answer != value {
			t.Fatalf("with fault %d, a write gave %q", i, answer)
		}
		if settings := b.state().Settings; fault.shows(settings) {
			t.Fatalf("fault %d is still there: %v", i, settings)
		}
		if rows != "" {
			rows += " "
		}
		rows += value
	}
	b.shows(rows)
}

func TestTornTailIsDroppedAndABadLedgerIsDamage(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	before := b.state().End
	query(t, a.connect(), "insert into t values (repeat('x', 1000))")
	b.shows("xxxxxxxxxx")
	stop()
	eventually(t, "the server has replayed it all", func() bool { return b.state().Applied == b.state().End.Index })
	end, log, home := b.state().End, b.engine.look().log, b.engine.home.Name()
	b.stop()
	file, err := os.OpenFile(log.Path(wal.LSN(end.Index-1)), os.O_WRONLY, 0)
	must(t, err)
	_, err = file.WriteAt([]byte("torn"), int64((end.Index-16)%uint64(log.Size)))
	must(t, err)
	must(t, file.Close())
	b.start()
	if now := b.state().End; !now.Before(end) || now.Before(before) {
		t.Fatalf("the log ends at %v, not from %v to before %v", now, before, end)
	}
	eventually(t, "data that is ahead of the log is given up", func() bool { return b.engine.look().Data == lost })

	b.stop()
	must(t, os.WriteFile(filepath.Join(home, current, ledgerFile), []byte("\x01rubbish"), 0o600))
	b.start()
	if state := b.state(); state.Disk != api.Disk_DISK_DAMAGED || state.End.Index != 0 {
		t.Fatalf("a bad ledger gave %+v", state)
	}
	b.copyFrom(a)
	replicate(a, b)
	b.shows("xxxxxxxxxx")
}

func TestPrimaryThatNoQuorumConfirmsLetsGoOfItsClients(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	conn := a.connect()
	a.unconfirmed.Store(true)
	eventually(t, "the session ends", func() bool { return <-begin(t, conn, "select 1") == "error" })
	if _, err := a.dial(server.Superuser, ""); !starting(err) {
		t.Fatalf("a new client got %v", err)
	}
	a.unconfirmed.Store(false)
	query(t, a.connect(), "insert into t values ('v')")
}
