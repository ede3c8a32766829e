package postgres

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/postgres/archive"
	"cellmend/internal/postgres/restore"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

const (
	// closingQuery commits a transaction, since a recovery knows that it has reached a time only from a later one.
	closingQuery                 = `select pg_logical_emit_message(true, 'cellmend', 'restore')`
	archivePoll, archivePatience = 50 * time.Millisecond, 15 * time.Second
)

// RestoreStep implements engine.BackupKeeper.
func (k *backupKeeper) RestoreStep(request *api.RestoreStepRequest) (report *api.Preparation, err error) {
	k.e.opts.Sched.Outside(func() {
		switch {
		case request.GetStep() == api.RestoreStep_RESTORE_STEP_DISCARD_OLD:
			report, err = new(api.Preparation), k.old.Discard()
		case request.GetVersion() != 0:
			report, err = k.upgrader.Step(k.e.life, request)
		case request.GetPoint().GetBeforeUpgrade() != 0:
			report = k.offerWayBack(request.GetPoint())
		default:
			if report, err = k.preparer.Step(k.e.life, request); report.GetPrepared() != nil {
				k.compareLogins(k.preparer.Result(), report)
			}
		}
	})
	return report, err
}

// Install implements engine.BackupKeeper.
func (k *backupKeeper) Install(term uint64, request *api.InstallRequest) error {
	e := k.e
	return e.change("putting the restored data in place", func() error {
		if e.look().lastRestore().Term == term {
			return nil
		}
		return k.takePrepared(term, request.GetPrepared(), func(result *restore.Result, dir string) error {
			bequest, err := k.preparer.Inherit(result, request.GetLineage())
			if err != nil {
				return err
			}
			made := restore.Made{To: result.Point, At: request.GetAtUnixMicros(), Term: term}
			if k.noteUpgrade(&made, result); result.Upgrade == nil {
				e.opts.Log.Warn("restored data takes the place of the present data", "to", request.GetPrepared().GetPoint().Words())
			}
			book, mark := restoredLedger(result, bequest.Lineage, made), e.archive.Mark()
			book.Secret, book.Revoked = bequest.Secret, bequest.Revoked
			book.Archived.Repository, book.Archived.Folder, book.Archived.Spared = mark.Repository, mark.Folder, mark.Spared
			// Data that comes from no repository may be that of a shard with no archive.
			if made.FormerSystem != 0 && !mark.Kept() {
				book.Archived = archive.Mark{}
			}
			if err := e.home.Put(filepath.Join(dir, ledgerFile), book.encode()); err != nil {
				return err
			}
			return e.replaceData(func() error { return k.old.Replace(dir, current, term) })
		})
	})
}

// restoredLedger begins a history. All of its log has the restore's term, and its next timeline is above any that the old one may have used.
func restoredLedger(result *restore.Result, lineage restore.Lineage, made restore.Made) *ledger {
	taken := max(lineage.Timeline, lineage.Archived)
	// A recovery looks for the latest timeline until a number has no history file. Such a gap keeps it from another cluster's.
	if made.FormerSystem != 0 {
		taken++
	}
	made.Timeline = max(timelineAfter(lineage.Timeline, lineage.Term, made.Term), taken+1)
	made.Left = lineage.Timeline
	book := &ledger{
		System: result.Cluster.System, SegmentSize: result.SegmentSize, Ancestry: result.Ancestry,
		Sealed: result.End, Reviewed: result.End, Data: sound, Restores: lineage.With(made),
		// The old history's timelines look skipped from this one. The archive must keep their true history files.
		Archived: archive.Mark{Segment: result.SegmentSize.Floor(result.End), Timeline: taken, Checked: true},
	}
	copy(book.Archived.Forks[:], lineage.Forks)
	// Another cluster's WAL has a folder of its own in the repository, where no backup of the old history is looked for.
	if made.FormerSystem == 0 {
		book.Ancestry += made.Comment()
	}
	for _, branch := range result.Branches {
		book.Eras = append(book.Eras, era{Term: made.Term, Timeline: branch.Timeline, Begin: branch.Begin})
	}
	return book
}

// place puts a whole copy in the place of the current data. A replica that missed a restore keeps its old data, as the others did.
func (k *backupKeeper) place(dir string) error {
	if _, err := k.reseeder.Step(k.e.life, &api.RestoreStepRequest{Step: api.RestoreStep_RESTORE_STEP_CANCEL}); err != nil {
		return err
	}
	own := k.e.look().ledger
	if term := k.restoredIn(dir); own != nil && term > own.lastRestore().Term {
		return k.old.Replace(dir, current, term)
	}
	return k.e.home.Replace(dir, current)
}

func (k *backupKeeper) restoredIn(dir string) uint64 {
	book, _ := readLedger(k.e.home, dir) // with none, it knows of no restore
	return book.lastRestore().Term
}

func (k *backupKeeper) Cluster() restore.Cluster { return k.e.look().cluster() }

func (v view) cluster() restore.Cluster {
	if v.ledger == nil {
		return restore.Cluster{}
	}
	lineage := restore.Lineage{Restores: v.Restores}
	lineage.Forks = slices.DeleteFunc(v.archived.Forks[:], func(timeline uint32) bool { return timeline == 0 })
	lineage.Timeline, lineage.Term = v.upTo(v.end).lastNumbered()
	return restore.Cluster{System: v.System, Secret: v.Secret, Lineage: lineage}
}

func (k *backupKeeper) Line() (line []restore.Branch) {
	if v := k.e.look(); v.ledger != nil {
		for _, era := range v.upTo(v.end).opened() {
			line = append(line, restore.Branch{Timeline: era.Timeline, Begin: era.Begin})
		}
	}
	return line
}

func (k *backupKeeper) Accept(ctx context.Context, data string, system uint64, log *wal.Log) error {
	return k.e.rebuilder.Accept(ctx, data, system, log)
}

// Archive gives up on an archive that stands still.
func (k *backupKeeper) Archive(ctx context.Context) error {
	e := k.e
	ctx, cancel := sched.WhileAdvancing(ctx, archivePatience, func() uint64 { return uint64(e.archive.Mark().Segment) })
	defer cancel()
	session := e.home.NewSession()
	defer session.Close()
	if _, err := session.Row(ctx, closingQuery); err != nil {
		return err
	}
	row, err := session.Row(ctx, "select pg_switch_wal()")
	if err != nil {
		return err
	}
	end, err := wal.ParseLSN(row[0])
	for err == nil && e.archive.Mark().Segment < end {
		if !sched.Rest(ctx, archivePoll) {
			return errors.New("the archive does not take the primary's last WAL")
		}
	}
	return err
}
