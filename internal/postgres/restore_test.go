package postgres

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/backupplan"
	"cellmend/internal/engine"
	"cellmend/internal/postgres/pgbackrest"
	"cellmend/internal/postgres/restore"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/shard"
)

// newBackedUpPair is newPair, once the primary has taken its first backup by itself.
func newBackedUpPair(t *testing.T, plan backupplan.Plan) (a, b *node, stop func(), repository string) {
	if err := pgbackrest.Supports(t.Context(), programs(t)); err != nil {
		t.Skip(err)
	}
	repository = t.TempDir()
	must(t, errors.Join(os.Chmod(filepath.Dir(repository), 0o755), os.Chmod(repository, 0o777)))
	plan.Repository = map[string]string{"path": repository}
	settings := []string{"track_commit_timestamp=on"}
	for name, value := range plan.For("s1").Settings() {
		settings = append(settings, name+"="+value)
	}
	a, b, stop = newPair(t, settings...)
	eventually(t, "a restore could go back to now", func() bool {
		earliest := a.engine.backups.Backups().GetEarliestUnixMs()
		return earliest != 0 && earliest < time.Now().UnixMilli()
	})
	return a, b, stop, repository
}

func (n *node) restoreStep(step api.RestoreStep, micros int64) *api.Preparation {
	n.t.Helper()
	return n.restoreStepAt(step, &api.RestorePoint{UnixMicros: micros})
}

func (n *node) restoreStepAt(step api.RestoreStep, point *api.RestorePoint) (said *api.Preparation) {
	n.t.Helper()
	request := &api.RestoreStepRequest{Step: step, Id: rand.Uint64(), Point: point}
	eventually(n.t, "the step ends", func() bool {
		must(n.t, n.do(func() (err error) { said, err = n.engine.backups.RestoreStep(request); return err }))
		return said.GetWork() == nil
	})
	return said
}

// commitTime adds a row, and returns the time in its commit's record.
func (n *node) commitTime(row string) int64 {
	conn := n.connect()
	query(n.t, conn, "insert into t values ('"+row+"')")
	text := query(n.t, conn, "select (extract(epoch from pg_xact_commit_timestamp(xmin)) * 1e6)::bigint from t where v = '"+row+"'")
	micros, err := strconv.ParseInt(text, 10, 64)
	must(n.t, err)
	return micros
}

func TestAPrimaryKeepsToItsSchedule(t *testing.T) {
	t.Parallel()
	a, b, _, _ := newBackedUpPair(t, backupplan.Plan{Every: 3 * time.Second})
	first := a.engine.backups.Backups().GetLastGoodUnixMs()
	eventually(t, "the next backup is taken", func() bool { return a.engine.backups.Backups().GetLastGoodUnixMs() > first })
	if b.engine.backups.Backups().Scheduled() {
		t.Error("a follower takes backups")
	}
}

func TestARestoreEndsAtItsMicrosecondAndOutranksTheOldLog(t *testing.T) {
	t.Parallel()
	a, b, stop, _ := newBackedUpPair(t, backupplan.Plan{})
	conn, open := a.connect(), a.connect()
	query(t, conn, "create database cloned strategy file_copy")
	query(t, conn, "begin; insert into t values ('prepared'); prepare transaction 'p'")
	query(t, open, "begin; insert into t values ('open')")
	query(t, conn, "select pg_logical_emit_message(true, 'spans a segment', repeat('x', 17 << 20))")
	to := a.commitTime("kept")
	query(t, open, "commit")
	a.commitTime("wrong")
	a.restoreStep(api.RestoreStep_RESTORE_STEP_ARCHIVE, 0)
	before := b.restoreStep(api.RestoreStep_RESTORE_STEP_PREPARE, to-1).GetPrepared()
	said := a.restoreStep(api.RestoreStep_RESTORE_STEP_PREPARE, to)
	if said.GetPrepared().GetLastCommitUnixMicros() != to || before.GetIndex() == 0 || before.GetIndex() >= said.GetPrepared().GetIndex() {
		t.Fatalf("for %d it prepared %v, and for a microsecond less %v", to, said, before)
	}

	// The prepared data outlasts a restart.
	stop()
	a.stop()
	a.start()
	install := func(n *node) error {
		return n.do(func() error {
			return n.engine.backups.Install(4, &api.InstallRequest{Prepared: said.GetPrepared(), Lineage: said.GetLineage()})
		})
	}
	if err := install(b); !api.Refused(err, api.Code_CODE_INVALID) {
		t.Fatalf("a replica with other data said %v", err)
	}
	must(t, errors.Join(install(a), install(a)))
	old, restored := b.state(), a.state()
	if !old.End.Before(restored.End) || old.End.Index <= restored.End.Index || restored.Terms[0].Term != 4 {
		t.Fatalf("the old log ends at %v, and the restored one has %v up to %v", old.End, restored.Terms, restored.End)
	}
	if err := b.do(func() error { return b.engine.Cut(0) }); !errors.Is(err, engine.ErrNeedsCopy) {
		t.Fatalf("the old log was cut: %v", err)
	}
	b.copyFrom(a)
	a.lead(4)
	replicate(a, b)
	query(t, a.connect(), "commit prepared 'p'")
	b.shows("kept prepared")
	if !b.engine.backups.Backups().GetKeepsOldData() {
		t.Error("a replica that took a copy of the restored data did not keep its own")
	}
}

func TestARestoreThatCannotBeMadeLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	a, b, _, repository := newBackedUpPair(t, backupplan.Plan{})
	a.commitTime("first")
	gap := query(t, a.connect(), "select pg_walfile_name(pg_switch_wal())")
	to := a.commitTime("second")
	refused := func(want string) {
		t.Helper()
		said := b.restoreStep(api.RestoreStep_RESTORE_STEP_PREPARE, to)
		if left, _ := b.engine.home.Exists("restoring"); left || said.GetPrepared() != nil || !strings.Contains(said.GetFailure(), want) {
			t.Fatalf("got %v, want a failure with %q", said, want)
		}
	}
	refused("the archive ends before")
	a.restoreStep(api.RestoreStep_RESTORE_STEP_ARCHIVE, 0)
	files, _ := filepath.Glob(filepath.Join(repository, "s1/archive/s1/*/*", gap+"-*"))
	must(t, os.Truncate(files[0], 100))
	refused(gap)
	must(t, os.Remove(files[0]))
	refused(gap)
	b.used.Store(roomy - 520<<20)
	refused("the disk has 520 MiB free")
	b.shows("first second")
}

func TestARestoredHistoryTakesNoTimelineOfTheOldOne(t *testing.T) {
	result := &restore.Result{Branches: []restore.Branch{{Timeline: 2, Begin: 10}}, End: 20, SegmentSize: 1 << 24}
	old := &ledger{Eras: []era{{Term: 1, Timeline: 1}, {Term: 1, Timeline: 2, Begin: 5}, {Term: 6, Timeline: 7, Begin: 30}}}
	for _, term := range []uint64{9, shard.EpochStart(1) + 1} {
		lineage := view{ledger: old, end: 40}.cluster().Lineage
		book := restoredLedger(result, lineage, restore.Made{Term: term})
		// The old history may go on in a later term, if the restore is cut short.
		for _, later := range []uint64{term, term + 2} {
			if got, want := book.timelineOf(later), old.timelineOf(later); got != want || book.Archived.Timeline != 7 {
				t.Errorf("term %d has timeline %d, want %d. The archive is taken to have those up to %d", later, got, want, book.Archived.Timeline)
			}
		}
	}
}

func TestAPromotedSiteTakesNoTimelineOfARegionThatReopenedItsOwnStore(t *testing.T) {
	promoted := uint64(1)
	for shard.Era(promoted) == 0 {
		promoted *= 2
	}
	if lost, site := timelineAfter(5, 4, shard.EpochStart(1)+epochGap), timelineAfter(5, 4, shard.EpochStart(promoted)+1); site <= lost {
		t.Errorf("the site begins at timeline %d, and the lost region has got to %d", site, lost)
	}
}

func TestARegionThatMissedAPromotionTakesNoTimelineOfThatSite(t *testing.T) {
	start := func(era, epoch uint64) uint64 { return shard.EpochStart(shard.InEra(era, epoch)) }
	site := timelineAfter(5, 4, start(1, 0)+1)
	site = timelineAfter(site, start(1, 0)+1, start(1, 1)+epochGap) // It has reopened its store, and gone on.
	if back := timelineAfter(5, 4, start(2, 0)+1); back <= site {
		t.Errorf("the region comes back at timeline %d, and the site has got to %d", back, site)
	}
}

func TestARestoreBringsBackADatabaseThatWasDroppedWithNoCommitInBetween(t *testing.T) {
	t.Parallel()
	a, b, stop, _ := newBackedUpPair(t, backupplan.Plan{})
	conn, earliest := a.connect(), a.engine.backups.Backups().GetEarliestUnixMs()*1000
	query(t, conn, "create database shop")
	query(t, conn, "begin; insert into t values ('prepared'); prepare transaction 'p'")
	to := time.Now().UnixMicro()
	query(t, conn, "drop database shop with (force)")
	a.restoreStep(api.RestoreStep_RESTORE_STEP_ARCHIVE, 0)
	if said := a.restoreStep(api.RestoreStep_RESTORE_STEP_PREPARE, earliest); said.GetPrepared() == nil {
		t.Errorf("for the earliest time, with no commit since the backup: %v", said)
	}
	stop()
	// The present settings need not allow what the archive has.
	b.stop()
	b.settings = append(slices.Clone(b.settings), "max_prepared_transactions=0")
	b.start()
	said := b.restoreStep(api.RestoreStep_RESTORE_STEP_PREPARE, to)
	must(t, b.do(func() error {
		return b.engine.backups.Install(2, &api.InstallRequest{Prepared: said.GetPrepared(), Lineage: said.GetLineage()})
	}))
	const whole = `select datconnlimit = -1 and exists (select from pg_ls_dir('base/' || oid, true, false))
		and exists (select from pg_prepared_xacts) from pg_database where datname = 'shop'`
	b.lead(2)
	if got := b.apart(whole); got != "t" {
		t.Errorf("asked whether the database and the prepared transaction are back, it said %q", got)
	}
}

func TestAReseedTakesOnlyABackupOfThePresentHistory(t *testing.T) {
	eras := []era{{Term: 1, Timeline: 2, Begin: 10}, {Term: 2, Timeline: 2, Begin: 20, Kept: true}, {Term: 3, Timeline: 4, Begin: 30}}
	outline := &api.Outline{Terms: (&ledger{System: 7, Eras: eras, Sealed: 40, Led: true}).encode()}
	for name, c := range map[string]struct {
		system   uint64
		from     restore.Branch
		end      wal.LSN
		wantTerm uint64
	}{
		"a kept term":             {7, restore.Branch{Timeline: 2, Begin: 12}, 25, 2},
		"the last term":           {7, restore.Branch{Timeline: 4, Begin: 32}, 40, 3},
		"past a waiver":           {7, restore.Branch{Timeline: 2, Begin: 12}, 35, 0},
		"past the log":            {7, restore.Branch{Timeline: 4, Begin: 32}, 45, 0},
		"before the last restore": {7, restore.Branch{Timeline: 2, Begin: 5}, 15, 0},
		"another cluster":         {8, restore.Branch{Timeline: 2, Begin: 12}, 25, 0},
	} {
		book, err := continuedLedger(outline, &restore.Result{Cluster: restore.Cluster{System: c.system}, Branches: []restore.Branch{c.from}, End: c.end})
		if (err != nil) != (c.wantTerm == 0) || err == nil && book.position(book.Sealed) != (shard.Position{Term: c.wantTerm, Index: uint64(c.end)}) {
			t.Errorf("%s: got %+v, %v", name, book, err)
		}
	}
}
