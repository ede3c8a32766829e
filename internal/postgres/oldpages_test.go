package postgres

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/backupplan"
	"cellmend/internal/postgres/server"
)

// reversion is a change whose writes to one file a disk loses, from the first so many pages.
type reversion struct {
	// file is a query that gives its name.
	file, change, says string
	pages              int
}

const (
	accountsFile = "select pg_relation_filepath('account')"
	// The last account is changed last, so that no look at a file's last changed page finds the loss.
	twoPayments = "update account set balance = 7 where id = 1; update account set balance = 7 where id = 5000"
	sharedLock  = "begin; select from account where id = 1 for key share; savepoint s; update account set balance = 7 where id = 1; commit"
)

func oldPage() reversion { return reversion{accountsFile, twoPayments, "block 0 lacks a change", 1} }

func reversions() map[string]reversion {
	return map[string]reversion{
		"table":   oldPage(),
		"index":   {"select pg_relation_filepath('account_pkey')", "insert into account values (0), (5001)", "block 1 lacks a change", 2},
		"map":     {accountsFile + " || '_vm'", "delete from account where id = 1", "map is wrong about block 0", 1},
		"commits": {"select 'pg_xact/0000'", twoPayments, "differs from the log, in the file pg_xact/0000", 1},
		"offsets": {"select 'pg_multixact/offsets/0000'", sharedLock, "pg_multixact/offsets/0000", 1},
		"members": {"select 'pg_multixact/members/0000'", sharedLock, "pg_multixact/members/0000", 1},
	}
}

// prepare makes the change on a pair, and returns a way to undo it in one node's file.
func (r reversion) prepare(a, b, harmed *node) (undo func()) {
	t := a.t
	file := harmed.path(a.run("create table account (id int primary key, balance int) with (fillfactor = 50)",
		"insert into account select generate_series(1, 5000), 100", "vacuum freeze account", r.file))
	eventually(t, "the map lists every page", func() bool {
		return a.run("vacuum account", "select relallvisible = relpages from pg_class where relname = 'account'") == "t"
	})
	b.settle(a, a.connect())
	old, err := os.ReadFile(file)
	must(t, err)
	a.run(r.change)
	b.settle(a, a.connect())
	return func() { must(t, overwrite(file, 0, old[:r.pages*server.PageSize])) }
}

func (n *node) refusesToLead(term uint64, says string) {
	n.t.Helper()
	if err := n.do(func() error { return n.engine.Lead(term) }); !strings.Contains(fmt.Sprint(err), says) {
		n.t.Fatalf("a promotion ended with %v", err)
	}
}

func TestAStandbyThatStartsOnAnOldPageCannotLead(t *testing.T) {
	t.Parallel()
	for name, r := range reversions() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t, "autovacuum=off")
			undo := r.prepare(a, b, b)
			must(t, b.engine.files.VerifyAfterCopy(t.Context()))
			stop()
			b.stop()
			undo()
			b.start()
			b.refusesToLead(2, r.says)
		})
	}
}

func TestAnOldPageUnderAPrimaryIsFoundUnasked(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t, "autovacuum=off")
	undo := oldPage().prepare(a, b, a)
	must(t, a.engine.files.VerifyAfterCopy(t.Context()))
	undo()
	a.damaged(oldPage().says)
}

func TestAPrimaryKeepsTheImageOfAnOldPageOutOfItsLog(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, "autovacuum=off", "shared_buffers=1MB")
	undo := oldPage().prepare(a, b, a)
	a.run("create extension pg_prewarm; create extension pg_buffercache; create table filler as select repeat('x', 1000) from generate_series(1, 2000)")
	eventually(t, "the page is in no buffer", func() bool {
		return a.run("select pg_prewarm('filler')", "select count(*) from pg_buffercache where relfilenode = pg_relation_filenode('account')") == "0"
	})
	must(t, a.engine.files.VerifyAfterCopy(t.Context()))
	conn := a.connect()
	undo()
	conn.Exec(context.Background(), "update account set balance = 5 where id = 2") // It is sent at once, and never acknowledged.
	eventually(t, "the disk is called damaged", func() (damaged bool) {
		a.engine.get(func() { damaged = a.engine.disk == api.Disk_DISK_DAMAGED })
		return damaged
	})
	stop()
	b.catchUp(a)
	eventually(t, "the follower has replayed all the log", func() bool { return b.state().Applied == a.state().End.Index })
	if got := b.inside("select string_agg(balance::text, ' ' order by id) from public.account where id <= 2"); got != "7 100" {
		t.Errorf("the follower's balances are %s", got)
	}
}

func TestAnOldPageIsNotCopiedAndACopyKnowsIt(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t, "autovacuum=off")
	undo, file := oldPage().prepare(a, b, a), a.run(accountsFile)
	c := a.newNode()
	c.copyFrom(a)
	a.storesExtents()
	undo()
	if err := a.tryCopy(); !strings.Contains(fmt.Sprint(err), oldPage().says) {
		t.Errorf("the copy ended with %v", err)
	}
	old, err := os.ReadFile(a.path(file))
	must(t, err)
	c.stop()
	must(t, overwrite(c.path(file), 0, old[:server.PageSize]))
	c.start()
	c.damaged(oldPage().says)
}

// A running server never replays these changes again, though they follow its checkpoint.
func TestAStandbyThatLosesWhatFollowedItsCheckpointCannotLead(t *testing.T) {
	t.Parallel()
	for says, harm := range map[string]func(file string) error{
		"block 3 is invalid":  func(file string) error { return overwrite(file, 3*server.PageSize, make([]byte, server.PageSize)) },
		"its data is damaged": func(file string) error { return os.Truncate(file, 3*server.PageSize) },
	} {
		t.Run(says, func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t, "autovacuum=off", "shared_buffers=1MB")
			a.checkpointed()
			file := b.path(a.run("create table account as select repeat('x', 1000) from generate_series(1, 5000)", accountsFile))
			b.hasReplayed(a)
			for _, n := range []*node{a, b} {
				must(t, n.engine.files.VerifyAfterCopy(t.Context()))
			}
			stop()
			must(t, harm(file))
			b.refusesToLead(2, says)
		})
	}
}

// The guard can ask such a server about its buffers only once it has been promoted.
func TestAClosedStandbyThatLosesWhatFollowedItsCheckpointCannotLead(t *testing.T) {
	t.Parallel()
	for says, harm := range map[string]func(file string) error{
		"pages are left": func(file string) error { return os.Truncate(file, 3*server.PageSize) },
		// The server's own checkpoint may meet this loss first, and end it.
		"promoting the server": os.Remove,
	} {
		t.Run(says, func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t, "autovacuum=off", "shared_buffers=1MB")
			query(t, a.connect(), "begin;"+strings.Repeat("savepoint s; insert into t values ('open'); release s;", 100))
			a.run("checkpoint")
			b.hasReplayed(a)
			b.checkpoint()
			b.restart(a, func(string) {})
			eventually(t, "it is closed", func() bool { return b.alerts("subtransactions") })
			const rows = " as select repeat('x', 1000) from generate_series(1, 5000)"
			file := b.path(a.run("create table account"+rows, "create table evicts"+rows, accountsFile))
			end := a.state().End.Index
			b.onceOpen("it has replayed the tables", func() bool {
				info, err := os.Stat(b.path(a.run("select pg_relation_filepath('evicts')")))
				return err == nil && info.Size() > 700*server.PageSize && b.state().Applied >= end
			})
			stop()
			must(t, harm(file))
			b.refusesToLead(2, says)
		})
	}
}

func TestHarmToATableIsFoundOnceItsCreationCommits(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, "autovacuum=off")
	load := a.connect()
	query(t, load, "begin; create table account as select generate_series(1, 5000)")
	file := b.path(query(t, load, accountsFile))
	b.settle(a, a.connect())
	b.storesExtents()
	must(t, os.Truncate(file, server.PageSize))
	looks(t, b)
	query(t, load, "commit")
	b.hasReplayed(a)
	stop()
	b.refusesToLead(2, "pages are left")
}

func TestAnOldPageThatWasAcceptedIsNotFoundAgain(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, "autovacuum=off")
	undo := oldPage().prepare(a, b, b)
	stop()
	b.stop()
	undo()
	b.start()
	b.damaged(oldPage().says)
	must(t, b.do(b.engine.Features().FileKeeper.AcceptDamage))
	b.lead(2)
	c := a.newNode()
	c.copyFrom(b)
	replicate(b, c)
	c.hasReplayed(b)
	must(t, c.engine.files.VerifyAfterCopy(t.Context()))
}

func TestAReleaseFindsHarmFromAfterTheReplicaStopped(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"a", "b"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t, "autovacuum=off")
			n := map[string]*node{"a": a, "b": b}[role]
			undo := oldPage().prepare(a, b, n)
			stop()
			n.stop()
			undo()
			r := newRelease(t, n.dir, newPlain(t).data)
			r.Replica, r.Record = role, &api.Record{Primary: "a", Term: 1, Cohort: []*api.Member{{Id: "a"}, {Id: "b"}}}
			if _, err := r.Run(t.Context()); !strings.Contains(fmt.Sprint(err), oldPage().says) {
				t.Fatalf("the release gave %v", err)
			}
		})
	}
}

func TestDataFromABackupKnowsWhatItsFilesHeld(t *testing.T) {
	t.Parallel()
	t.Run("index", func(t *testing.T) {
		// No record has ever named this index, and no server reads it unasked.
		harmPreparedData(t, "select pg_relation_filepath('pg_description_o_c_o_index')", 3*server.PageSize, server.PageSize, "block 3 is invalid")
	})
	t.Run("commits", func(t *testing.T) {
		harmPreparedData(t, "select 'pg_xact/0000'", 0, server.PageSize, "differs from the log")
	})
}

// harmPreparedData zeroes some bytes of the file that a query names.
func harmPreparedData(t *testing.T, named string, at int64, bytes int, says string) {
	t.Parallel()
	a, _, stop, _ := newBackedUpPair(t, backupplan.Plan{})
	file, to := a.run(named), a.commitTime("kept")
	a.restoreStep(api.RestoreStep_RESTORE_STEP_ARCHIVE, 0)
	said := a.restoreStep(api.RestoreStep_RESTORE_STEP_PREPARE, to)
	stop()
	a.stop()
	prepared, err := filepath.Glob(a.engine.home.Path("*/*/data/" + file))
	if err != nil || len(prepared) != 1 {
		t.Fatalf("it has prepared %v: %v", prepared, err)
	}
	must(t, overwrite(prepared[0], at, make([]byte, bytes)))
	a.start()
	must(t, a.do(func() error {
		return a.engine.backups.Install(4, &api.InstallRequest{Prepared: said.GetPrepared(), Lineage: said.GetLineage()})
	}))
	a.refusesToLead(5, says)
}

func TestALossOutlastsTheRemovalOfItsRecord(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	stop()
	must(t, b.engine.files.Distrust("a table is gone"))
	stored := b.engine.home.Path(current + "/losses")
	b.stop()
	must(t, os.Remove(stored))
	b.start()
	b.damaged("the list of its lost files")
	b.reseed(a)
}

func TestADatabaseWhoseDropWasCutShortDoesNotBarARelease(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, "autovacuum=off")
	a.run("create database doomed oid 99999")
	b.settle(a, a.connect())
	a.storesExtents()
	a.run("update pg_database set datconnlimit = -2 where oid = 99999")
	must(t, overwrite(a.path("base/99999/2675"), server.PageSize, make([]byte, server.PageSize))) // as a discarded buffer leaves an index
	eventually(t, "it has forgotten the database", func() bool {
		stored, err := a.engine.home.ReadFile(current + "/extents")
		return a.engine.files.VerifyAfterCopy(t.Context()) == nil && err == nil && !strings.Contains(string(stored), `"database":99999`)
	})
	stop()
	a.stop()
	_, err := newRelease(t, a.dir, newPlain(t).data).Run(t.Context())
	must(t, err)
}

const commitTimes = "track_commit_timestamp=on"

func TestAStandbyThatHasLostTheTimesOfCommitsCannotLead(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, "autovacuum=off", commitTimes)
	r := reversion{"select 'pg_commit_ts/0000'", twoPayments, "differs from the log, in the file pg_commit_ts/0000", 4} // a promotion uses up three pages
	undo := r.prepare(a, b, b)
	must(t, b.engine.files.VerifyAfterCopy(t.Context()))
	b.storesExtents()
	stop()
	b.stop()
	undo()
	b.start()
	b.refusesToLead(2, r.says)
}

// Each server removes its files of such times when a primary keeps none, and later makes them anew.
func TestTimesOfCommitsThatWereTurnedOffAreNoLoss(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, commitTimes)
	for term, setting := range []string{"track_commit_timestamp=off", commitTimes, commitTimes} {
		a.run(insert("plain"), "begin;"+insert("undone")+"; rollback", "begin; savepoint s;"+insert("prepared")+"; prepare transaction 'p'", "commit prepared 'p'",
			fmt.Sprintf("select pg_replication_origin_create('o%d'), pg_replication_origin_session_setup('o%[1]d')", term), insert("applied"))
		b.settle(a, a.connect())
		for _, n := range []*node{a, b} {
			n.storesExtents()
			must(t, n.engine.files.VerifyAfterCopy(t.Context()))
		}
		stop()
		b.stop()
		b.settings = append(slices.Clip(b.settings), setting)
		b.start()
		stop = switchTo(t, a, b, uint64(term+2))
		a, b = b, a
		b.hasReplayed(a)
		must(t, errors.Join(a.engine.files.VerifyAfterCopy(t.Context()), b.engine.files.VerifyAfterCopy(t.Context())))
	}
}

func TestAdoptedDataKnowsItsCommitLogFromItsFirstStart(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	end := newPlainPrimary(t).offer(dir)
	n := startNode(t, dir, hostCreds(t))
	must(t, n.do(func() error { return n.engine.Seed(1) }))
	must(t, end())
	n.onceOpen("its server runs", func() bool { return checkedReplica{n.engine}.Snapshot().Up })
	n.stop()
	must(t, overwrite(n.path("pg_xact/0000"), 0, make([]byte, 512)))
	n.start()
	n.refusesToLead(1, "differs from the log")
}

// Two readings of a cut file differ if the server writes to it in between. Here they always do.
func TestAStandbyWithAFlawThatKeepsChangingCannotLead(t *testing.T) {
	t.Parallel()
	_, b, stop, file := newPairWithWideTable(t, largePages)
	stop()
	zeroAPage(t, file)
	harmed, err := os.OpenFile(file, os.O_WRONLY, 0)
	must(t, err)
	var harming sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	harming.Go(func() {
		for n := uint64(1); ctx.Err() == nil; n++ {
			_, _ = harmed.WriteAt(binary.LittleEndian.AppendUint64(nil, n), 3*server.PageSize+100) // the page is harmed either way
			time.Sleep(100 * time.Microsecond)
		}
	})
	b.refusesToLead(2, "the file base/5/"+filepath.Base(file))
	cancel()
	harming.Wait()
	must(t, harmed.Close())
}
