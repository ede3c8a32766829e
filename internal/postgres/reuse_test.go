package postgres

import (
	"context"
	"errors"
	"os"
	"strconv"
	"syscall"
	"testing"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/postgres/integrity"
	"cellmend/internal/postgres/rebuild"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// hasReplayed waits until a standby's server has replayed all that its primary has written so far.
func (n *node) hasReplayed(primary *node) {
	n.t.Helper()
	mark, err := wal.ParseLSN(primary.run("select pg_logical_emit_message(true, 'test', '')"))
	must(n.t, err)
	n.onceOpen("it has replayed up to "+mark.String(), func() bool { return n.state().Applied > uint64(mark) })
}

// checkpointed waits for the checkpoint that follows a promotion, which pg_rewind 15 needs.
func (n *node) checkpointed() { query(n.t, n.connect(), "checkpoint") }

// deposeWithTail has a primary die with a commit that its follower lacks, and come back to follow that one in term.
func deposeWithTail(old, next *node, stop func(), term uint64, tail string) (stopNext func()) {
	t, conn := old.t, old.connect()
	stop()
	next.catchUp(old)
	parted := next.state().End.Index
	begin(t, conn, tail)
	eventually(t, "the commit waits", func() bool { return old.inside(waitingPids) != "" })
	old.stop()
	next.lead(term)
	old.start()
	old.cutForRewind(parted)
	return replicate(next, old)
}

// keepsFiles returns a test of whether a node's data has been changed only in place, as by a rewind.
func (n *node) keepsFiles() func() bool {
	name := n.path("base/1/1259")
	before, err := os.Open(name) // which keeps its inode from being used again
	must(n.t, err)
	n.t.Cleanup(func() { _ = before.Close() })
	return func() bool {
		old, err1 := before.Stat()
		now, err2 := os.Stat(name)
		return err1 == nil && err2 == nil && os.SameFile(old, now)
	}
}

func (n *node) signalProcess(kind string, signal syscall.Signal) {
	pid, err := strconv.Atoi(n.inside("select pid from pg_stat_activity where backend_type = '" + kind + "'"))
	must(n.t, err)
	must(n.t, syscall.Kill(pid, signal))
}

func TestRewindUndoesTheTailOfAPrimaryThatDiedBeforeItsFirstCheckpoint(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, "shared_buffers=1MB", "autovacuum=off")
	a.run("insert into t values ('paid')", "vacuum freeze t", "checkpoint")
	b.hasReplayed(a)
	b.checkpoint()
	b.signalProcess("checkpointer", syscall.SIGSTOP)
	stop()
	stop = switchTo(t, a, b, 2)
	// Its server answers while it has this to replay, and the tail after it.
	b.run("create table bulk (i int)", "insert into bulk select generate_series(1, 300000)")
	kept := b.keepsFiles()
	deposeWithTail(b, a, stop, 3, "delete from t; insert into bulk select generate_series(1, 100000)")
	b.hasReplayed(a)
	if deleter := b.inside("select xmax from public.t"); deleter != "0" {
		t.Errorf("its row has the deleter %q", deleter)
	}
	if b.engine.home.Version(currentData) >= 16 && !kept() {
		t.Error("the data was copied, not rewound")
	}
}

func TestRewindGetsPastALoginTrigger(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	if a.engine.home.Version(currentData) < 17 {
		t.Skip("login triggers came with PostgreSQL 17")
	}
	a.run(`create function refuse() returns event_trigger language plpgsql as $$ begin if session_user <> 'postgres' then raise 'unknown role'; end if; end $$`,
		"create event trigger refuse on login execute function refuse()")
	a.checkpointed()
	kept := a.keepsFiles()
	deposeWithTail(a, b, stop, 2, "insert into t values ('lost')")
	if a.hasReplayed(b); !kept() {
		t.Error("the data was copied, not rewound")
	}
}

func TestRewindKeepsAPreparedTransaction(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	a.checkpointed()
	a.run("select pg_current_xact_id()", "begin; insert into t values ('prepared'); prepare transaction 'transfer'")
	kept := a.keepsFiles()
	stop = deposeWithTail(a, b, stop, 2, "insert into t values ('lost')")
	if a.hasReplayed(b); !kept() {
		t.Error("the data was copied, not rewound")
	}
	stop()
	switchTo(t, b, a, 3)
	a.run("commit prepared 'transfer'")
	a.shows("prepared")
}

// A checkpoint that ends during a base backup leaves such a file in it too.
func TestRestartKeepsAPreparedTransactionWhoseFileIsNewerThanItsCheckpoint(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	a.run("begin; insert into t values ('prepared'); prepare transaction 'transfer'", "checkpoint")
	b.hasReplayed(a)
	b.restart(a, func(data string) {
		must(t, os.CopyFS(data+"/pg_twophase", os.DirFS(a.path("pg_twophase"))))
		must(t, b.engine.home.Give(currentData+"/pg_twophase"))
	})
	b.hasReplayed(a)
	stop()
	switchTo(t, a, b, 2)
	b.run("commit prepared 'transfer'")
	b.shows("prepared")
}

// A server that ends amid a checkpoint leaves the file empty. Replay makes it again only if it begins before the PREPARE.
func TestRestartOnATornFileOfAPreparedTransaction(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	conn, admin := a.connect(), a.connect()
	query(t, conn, "begin; insert into t values ('prepared')")
	b.settle(a, admin)
	query(t, conn, "prepare transaction 'transfer'")
	b.hasReplayed(a)
	stop()
	a.checkpoint()
	files, err := os.ReadDir(a.path("pg_twophase"))
	if err != nil || len(files) != 1 {
		t.Fatalf("the primary has %v: %v", files, err)
	}
	tear := func(string) {
		name := "pg_twophase/" + files[0].Name()
		must(t, errors.Join(os.WriteFile(b.path(name), nil, 0o600), b.engine.home.Give(currentData+"/"+name)))
	}
	b.restart(a, tear)
	stop = replicate(a, b)
	b.settle(a, conn)
	if got := b.inside("select size > 0 from pg_stat_file('pg_twophase/" + files[0].Name() + "')"); got != "t" {
		t.Fatalf("replay has not made the file again: %q", got)
	}

	stop()
	b.restart(a, tear)
	b.damaged("pg_twophase")
}

// within runs statements in a database, past the front, and returns the first value.
func (n *node) within(database, sql string) string {
	n.t.Helper()
	conn, err := n.engine.home.Connect(n.t.Context(), server.Local+server.InDatabase(database))
	must(n.t, err)
	defer conn.Close(n.t.Context())
	return query(n.t, conn, sql)
}

// newPairWithTemplate has the database shop, with a row that is older than each server's last checkpoint.
func newPairWithTemplate(t *testing.T, settings ...string) (a, b *node, stop func()) {
	a, b, stop = newPair(t, append(settings, "autovacuum=off")...)
	a.run("create database shop")
	a.within("shop", "create table public.t as select 'paid' v")
	a.within("shop", "vacuum freeze public.t")
	a.run("checkpoint")
	b.hasReplayed(a)
	b.checkpoint()
	return a, b, stop
}

// cloneAndEmpty leaves shop's row in its clone alone. A second clone has every server write the emptied page.
func (n *node) cloneAndEmpty() {
	n.run("create database january template shop strategy file_copy")
	n.within("shop", "delete from public.t")
	n.run("create database february template shop strategy file_copy")
}

func (n *node) hasWholeClone(primary *node) {
	n.t.Helper()
	if n.hasReplayed(primary); n.within("january", listRows) != "paid" {
		n.t.Error("the clone has lost its row")
	}
}

func TestRestartSpoilsNoClonedDatabase(t *testing.T) {
	t.Parallel()
	a, b, _ := newPairWithTemplate(t)
	kept := b.keepsFiles()
	a.cloneAndEmpty()
	b.hasReplayed(a)
	b.restart(a, func(string) {})
	if b.hasWholeClone(a); !kept() {
		t.Error("its data was replaced")
	}
}

func TestDataThatWouldSpoilACloneIsReplacedByACopy(t *testing.T) {
	t.Parallel()
	a, b, _ := newPairWithTemplate(t)
	control, err := os.ReadFile(b.path("global/pg_control"))
	must(t, err)
	a.cloneAndEmpty()
	b.hasReplayed(a)
	// This is how a standby that could make no restartpoint is left.
	b.restart(a, func(data string) { must(t, os.WriteFile(data+"/global/pg_control", control, 0o600)) })
	b.hasWholeClone(a)
}

func TestRewindSpoilsNoClonedDatabase(t *testing.T) {
	t.Parallel()
	a, b, stop := newPairWithTemplate(t)
	c := a.newNode()
	c.copyFrom(a)
	conn := a.connect()
	stop()
	b.catchUp(a)
	parted := b.state().End.Index
	// A rewind takes the template's page from the new primary, since the tail has changed it.
	a.within("shop", "update public.t set v = 'lost'")
	begin(t, conn, "insert into t values ('lost')")
	eventually(t, "the commit waits", func() bool { return a.inside(waitingPids) != "" })
	must(t, a.do(a.engine.Yield))
	if c.state().End.Index > parted {
		t.Fatal("the copy is ahead of the follower")
	}
	b.lead(2)
	replicate(b, c)
	b.cloneAndEmpty()
	a.cutForRewind(parted)
	replicate(b, a)
	a.hasWholeClone(b)
}

func TestCopyThatWouldSpoilACloneIsRefused(t *testing.T) {
	t.Parallel()
	a, _, _ := newPairWithTemplate(t)
	c := a.newNode()
	given, err := a.giveCopy()
	must(t, err)
	defer given.close()
	var target engine.CopyTarget
	must(t, c.do(func() (err error) { target, err = c.engine.TakeCopy(); return err }))
	cloned := false
	must(t, given.read(func(file engine.CopyFile, content []byte) bool {
		must(t, c.do(func() error {
			if file.Dir {
				return target.Incoming.MakeDir(file.Name)
			}
			return target.Incoming.WriteAt(file.Name, content, 0)
		}))
		if !cloned && len(content) > 0 {
			cloned = true
			a.cloneAndEmpty()
		}
		return true
	}))
	if err := c.do(func() error { defer target.Abort(); _, err := target.Seal(); return err }); !errors.Is(err, rebuild.ErrCloneSpoiled) {
		t.Errorf("a copy that was taken across the clone gave %v", err)
	}
	c.copyFrom(a)
	replicate(a, c)
	c.hasWholeClone(a)
}

func TestPrimaryWhoseDataIsPastItsLogIsNeverStartedOnIt(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	stop()
	b.catchUp(a)
	// The guard falls behind its server, which removes WAL that the log lacks.
	a.engine.leadership.stop()
	first := a.engine.look()
	for _, sql := range []string{"select pg_switch_wal()", "insert into public.t values ('lost')", "select pg_switch_wal()", "checkpoint"} {
		a.within("postgres", sql)
	}
	gap := wal.Files{Dir: a.path("pg_wal"), Size: first.SegmentSize, Timeline: first.eraAt(first.end).Timeline}.Path(first.end)
	b.catchUp(a)
	a.stop()
	must(t, os.Remove(gap))
	a.start()
	eventually(t, "its data is given up", func() bool {
		if rows := a.inside(listRows); rows != "" {
			t.Fatalf("its server runs, with the rows %q", rows)
		}
		return a.engine.look().Data == lost
	})
	if a.state().Recovered > 0 {
		t.Error("its server was started")
	}
	b.lead(2)
	replicate(b, a)
	b.run("insert into t values ('since')")
	a.shows("since")
}

func TestPrimaryRefusesATablespace(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, "allow_in_place_tablespaces=on")
	refuses := func(n *node) {
		if answer := <-begin(t, n.connect(), "create tablespace fast location ''"); answer != "error" {
			t.Fatal("a tablespace was made")
		}
	}
	refuses(a)
	staysUsable(t, 2*integrity.LookEvery, a)
	stop()
	switchTo(t, a, b, 2)
	refuses(b)
	a.hasReplayed(b)
}

func TestRewindAndCopyKeepTheReplicasOwnSettings(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	a.checkpointed()
	a.run("alter system set work_mem = '7MB'")
	b.hasReplayed(a)
	b.run("alter system set work_mem = '9MB'", "alter system set lock_timeout = '1h'")
	keeps := func(after string) {
		if a.hasReplayed(b); a.run("select current_setting('work_mem') || ' ' || current_setting('lock_timeout')") != "7MB 1h" {
			t.Fatalf("it lacks its own setting, or its source's other one, after %s", after)
		}
	}
	stop = deposeWithTail(a, b, stop, 2, insert("lost"))
	keeps("a rewind")
	a.restart(b, func(data string) { must(t, os.Remove(data+"/"+standbyFile)) })
	keeps("a base backup")
	stop()
	a.copyFrom(b)
	replicate(b, a)
	keeps("a whole copy")
}

func TestFormerPrimaryThatCouldNotBeMadeAStandbyAtOnceKeepsItsData(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	kept, obstacle := a.mark(), a.path("pgsql_tmp."+standbyFile+".draft")
	must(t, os.Mkdir(obstacle, 0o700))
	stop()
	must(t, a.do(a.engine.Yield))
	eventually(t, "its server is not started", func() bool { return a.exited() || a.engine.look().Data == lost })
	must(t, os.Remove(obstacle))
	switchTo(t, a, b, 2)
	if a.hasReplayed(b); !kept() {
		t.Error("its data was replaced")
	}
}

func TestUpkeepDoesNotOverwriteTheLedgerOfACopy(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	stop()
	must(t, b.engine.amend(func(l *ledger) { l.Data = diverged }))
	var upkeep task
	upkeep.start(t.Context(), func(ctx context.Context) {
		for ctx.Err() == nil {
			_ = b.engine.amend(func(*ledger) {}) // a failure shows below
		}
	})
	defer upkeep.stop()
	b.copyFrom(a)
	if state := b.state(); state.Why(engine.Unready) != "" || state.Disk != api.Disk_DISK_OK {
		t.Errorf("after the copy its disk is %v, and its data is reported as %q", state.Disk, state.Why(engine.Unready))
	}
}

func TestAnotherCollationVersionIsReported(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	a.run("update pg_database set datcollversion = '0.1' where datname = 'template1'")
	eventually(t, "the standby says so", func() bool { return b.alerts("reindex template1") })
}

// holdsBackAClone has a reader keep a standby's replay from a clone, and from the change to its template.
func (n *node) holdsBackAClone(primary *node) {
	query(n.t, n.connect(), "begin; select * from t")
	primary.run("truncate t")
	primary.cloneAndEmpty()
	eventually(n.t, "replay waits for the reader", func() bool { return n.state().ApplyWaits })
}

func TestPromotionThatPlantsASlotSpoilsNoCloneThatAReaderHeldBack(t *testing.T) {
	t.Parallel()
	a, b, stop := newPairWithTemplate(t, "max_standby_streaming_delay=-1")
	kept := b.keepsFiles()
	a.run(createSlot)
	b.holdsBackAClone(a)
	stop()
	switchTo(t, a, b, 2)
	if rows := b.within("january", listRows); rows != "paid" || !kept() {
		t.Errorf("the clone has %q, and the data was kept: %v", rows, kept())
	}
}

func TestStandbyGivesACopyThoughAReaderHeldBackAClone(t *testing.T) {
	t.Parallel()
	a, b, stop := newPairWithTemplate(t, "max_standby_streaming_delay=-1")
	b.holdsBackAClone(a)
	c := a.newNode()
	c.copyFrom(b)
	stop()
	replicate(a, c)
	c.hasWholeClone(a)
}
