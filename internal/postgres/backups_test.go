package postgres

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/backupplan"
	"cellmend/internal/postgres/server"
)

// askForBackup returns the report once a backup has been taken or has failed. It calls meanwhile with each step that it sees.
func (n *node) askForBackup(full bool, meanwhile ...func(step string)) (report *api.BackupReport) {
	n.t.Helper()
	request := &api.BackupRequest{Id: rand.Uint64(), Full: full}
	eventually(n.t, "the backup ends", func() bool {
		report, _ = n.engine.backups.Backup(request) // a new primary refuses at first
		for _, do := range meanwhile {
			do(report.GetWork().GetStep())
		}
		taken := report.GetBackups()
		return report.GetFailure() != "" || len(taken) > 0 && taken[len(taken)-1].GetRequest() == request.GetId()
	})
	return report
}

// archiveRow commits a row in a segment of its own, and returns that segment's file in the repository.
func (n *node) archiveRow(repository, row string) (file string, committed int64) {
	n.t.Helper()
	committed = n.commitTime(row)
	conn := n.connect()
	segment := query(n.t, conn, "select pg_walfile_name(pg_switch_wal())")
	eventually(n.t, "the mark passes the segment", func() bool {
		_, start, _ := n.engine.look().SegmentSize.ParseName(segment)
		return n.engine.archive.Mark().Segment > start
	})
	files, _ := filepath.Glob(filepath.Join(repository, "s1/archive/s1/*/*", segment+"-*"))
	if len(files) != 1 {
		n.t.Fatalf("the archive has %q of %s", files, segment)
	}
	return files[0], committed
}

func TestAGapInTheArchiveIsNotItsEndAndMakesABackupDue(t *testing.T) {
	t.Parallel()
	a, b, _, repository := newBackedUpPair(t, backupplan.Plan{})
	_, first := a.archiveRow(repository, "first")
	gap, _ := a.archiveRow(repository, "second")
	a.archiveRow(repository, "third")
	must(t, os.Remove(gap))
	if said := b.restoreStep(api.RestoreStep_RESTORE_STEP_PREPARE, 0); !strings.Contains(said.GetFailure(), "gap: it lacks "+filepath.Base(gap)[:24]) {
		t.Fatalf("a restore to the end gave %v", said)
	}
	if said := b.restoreStepAt(api.RestoreStep_RESTORE_STEP_PREPARE, &api.RestorePoint{StopsAtGap: true}); said.GetPrepared().GetLastCommitUnixMicros() < first {
		t.Fatalf("a restore up to the gap gave %v", said)
	}

	before := a.engine.backups.Backups().GetLastGoodUnixMs()
	a.engine.backups.taker.Replan()
	eventually(t, "a backup follows the gap", func() bool { return a.engine.backups.Backups().GetLastGoodUnixMs() > before })
	_, last := a.archiveRow(repository, "last")
	if said := b.restoreStep(api.RestoreStep_RESTORE_STEP_PREPARE, 0); said.GetPrepared().GetLastCommitUnixMicros() < last {
		t.Fatalf("after the new backup, a restore to the end gave %v", said)
	}
}

func TestFilesThatAreDamagedBeforeOrDuringABackupGiveNone(t *testing.T) {
	t.Parallel()
	a, b, stop, repository := newBackedUpPair(t, backupplan.Plan{KeepFull: 1})
	conn := a.connect()
	query(t, conn, "create table cold with (autovacuum_enabled = off) as select generate_series(1, 2000) n")
	query(t, conn, "checkpoint")
	file := a.engine.home.Path(filepath.Join(currentData, query(t, conn, "select pg_relation_filepath('cold')")))
	good := a.askForBackup(true).GetBackups()[0]

	// With no follower, the backup can't end before the file has gone.
	stop()
	var harmed bool
	during := a.askForBackup(true, func(step string) {
		if !harmed && step == "copying the files" {
			harmed = true
			must(t, os.Remove(file))
			replicate(a, b)
		}
	})
	for _, report := range []*api.BackupReport{during, a.askForBackup(false)} {
		if kept := report.GetBackups(); !strings.Contains(report.GetFailure(), "files are damaged") || len(kept) != 1 || !kept[0].EqualVT(good) {
			t.Errorf("after the backup %s, the report is %v", good.GetLabel(), report)
		}
	}
	if folders, _ := filepath.Glob(filepath.Join(repository, "s1/backup/s1/2*")); len(folders) != 1 {
		t.Errorf("the repository has %q", folders)
	}
}

func TestABackupThatIsAskedForBeforeAPromotionsCheckpointIsTaken(t *testing.T) {
	t.Parallel()
	a, b, stop, _ := newBackedUpPair(t, backupplan.Plan{})
	b.hasReplayed(a)
	b.signalProcess("checkpointer", syscall.SIGSTOP)
	stop()
	switchTo(t, a, b, 2)
	var thawed bool
	report := b.askForBackup(false, func(step string) {
		// pgBackRest has read the control file by the time that it starts the server's backup.
		const starting = "select count(*) from pg_stat_activity where application_name like 'pgBackRest%' and query like '%pg_backup_start%'"
		if !thawed && (strings.Contains(step, "checkpoint") || b.inside(starting) == "1") {
			thawed = true
			b.signalProcess("checkpointer", syscall.SIGCONT)
		}
	})
	if report.GetFailure() != "" {
		t.Errorf("the backup failed: %s", report.GetFailure())
	}
}

func TestAPageThatWasZeroedSinceTheLastScanFailsABackup(t *testing.T) {
	t.Parallel()
	a, _, _, _ := newBackedUpPair(t, backupplan.Plan{KeepFull: 1})
	file := a.run("create table cold with (autovacuum_enabled = off) as select generate_series(1, 2000) n", "checkpoint", "select pg_relation_filepath('cold')")
	must(t, overwrite(a.path(file), 3*server.PageSize, make([]byte, server.PageSize)))
	report := a.askForBackup(true)
	if kept := report.GetBackups(); !strings.Contains(report.GetFailure(), "block 3 is invalid") || len(kept) != 1 || kept[0].GetRequest() != 0 {
		t.Errorf("the report is %v", report)
	}
}

func TestABackupThatACloneHasSpoiledTakesNoGoodOnesPlace(t *testing.T) {
	t.Parallel()
	a, _, _, _ := newBackedUpPair(t, backupplan.Plan{KeepFull: 1})
	a.run("create database shop")
	// A lock holds the backup's end up.
	holder := a.connect()
	a.run(`create function public.held() returns bool language sql as 'select pg_catalog.pg_advisory_xact_lock(1) is not null'`,
		`set allow_system_table_mods = on; alter function pg_backup_stop rename to true_backup_stop;
		create function pg_catalog.pg_backup_stop(wait_for_archive bool default true, out lsn pg_lsn, out labelfile text, out spcmapfile text)
			language sql as 'select public.held(); select * from pg_catalog.true_backup_stop($1)'`)
	query(t, holder, "select pg_advisory_lock(1)")
	var cloned bool
	report := a.askForBackup(true, func(string) {
		if !cloned && query(t, holder, "select count(*) from pg_locks where locktype = 'advisory' and not granted") == "1" {
			cloned = true
			a.run("create database copy template shop strategy file_copy")
			a.within("shop", "create table public.t ()")
			query(t, holder, "select pg_advisory_unlock(1)")
		}
	})
	if kept := report.GetBackups(); !strings.Contains(report.GetFailure(), "FILE_COPY") || len(kept) != 1 || kept[0].GetRequest() != 0 {
		t.Errorf("the report is %v", report)
	}
}

func TestOnlyARelationsBadPageFailsABackupAndTheNextOneIsTaken(t *testing.T) {
	t.Parallel()
	a, b, _, _ := newBackedUpPair(t, backupplan.Plan{})
	put := func(name string, size int) {
		must(t, a.engine.home.Put(filepath.Join(currentData, name), bytes.Repeat([]byte{0, 0, 0, 0, 0, 0, 1, 0}, size/8)))
	}
	put("global/password_history", 2600)
	put("global/99999", 8192)
	if failure := a.askForBackup(true).GetFailure(); !strings.HasSuffix(failure, "are in global/99999") {
		t.Fatalf("a bad page gave %q", failure)
	}
	must(t, a.engine.home.Remove(filepath.Join(currentData, "global/99999")))
	if report := a.askForBackup(false); report.GetFailure() != "" || report.GetBackups()[len(report.GetBackups())-1].GetDamaged() {
		t.Fatalf("with only an extension's file, the report is %v", report)
	}
	if said := b.restoreStep(api.RestoreStep_RESTORE_STEP_PREPARE, 0); said.GetPrepared() == nil {
		t.Fatalf("a restore gave %v", said)
	}
}

func TestOtherOptionsInTheCredentialsFileDoNotStopTheArchive(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	file := filepath.Join(dir, "pgbackrest.conf")
	options := "[global]\narchive-async=y\narchive-push-queue-max=0\nspool-path=" + dir + "\n"
	must(t, errors.Join(os.Chmod(dir, 0o777), os.WriteFile(file, []byte(options), 0o644)))
	a, b, _, repository := newBackedUpPair(t, backupplan.Plan{Credentials: file})
	_, last := a.archiveRow(repository, "last")
	if said := b.restoreStep(api.RestoreStep_RESTORE_STEP_PREPARE, 0); said.GetPrepared().GetLastCommitUnixMicros() < last {
		t.Fatalf("a restore gave %v", said)
	}
}

// restoreTo has a pair take what it prepares for a time, in a term and by an agent's clock. The first then leads, until the result is called.
func restoreTo(a, b *node, micros int64, term uint64, agentsTime time.Time) (stop func()) {
	a.t.Helper()
	said := a.restoreStep(api.RestoreStep_RESTORE_STEP_PREPARE, micros)
	if other := b.restoreStep(api.RestoreStep_RESTORE_STEP_PREPARE, micros); !said.GetPrepared().Same(other.GetPrepared()) {
		a.t.Fatalf("the pair prepared %v and %v", said, other)
	}
	order := &api.InstallRequest{Prepared: said.GetPrepared(), Lineage: said.GetLineage(), AtUnixMicros: agentsTime.UnixMicro()}
	for _, n := range []*node{a, b} {
		must(a.t, n.do(func() error { return errors.Join(n.engine.Yield(), n.engine.backups.Install(term, order)) }))
	}
	a.lead(term)
	return replicate(a, b)
}

func TestTheBackupAfterARestoreLeavesTheOneThatAnUndoNeeds(t *testing.T) {
	t.Parallel()
	a, b, stop, _ := newBackedUpPair(t, backupplan.Plan{KeepFull: 1})
	early, late := a.commitTime("early"), a.commitTime("late")
	a.restoreStep(api.RestoreStep_RESTORE_STEP_ARCHIVE, 0)
	stop()
	restoreTo(a, b, early, 2, time.Now())
	eventually(t, "the restored history has a backup", func() bool { return a.engine.backups.Backups().GetLastGoodUnixMs() != 0 })
	if said := b.restoreStep(api.RestoreStep_RESTORE_STEP_PREPARE, late); said.GetPrepared().GetLastCommitUnixMicros() != late {
		t.Fatalf("the undo gave %v", said)
	}
}
