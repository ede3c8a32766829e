package postgres

import (
	"cmp"
	"context"
	"path/filepath"

	"cellmend/api"
	"cellmend/internal/postgres/backups"
	"cellmend/internal/postgres/pgbackrest"
	"cellmend/internal/postgres/restore"
	"cellmend/internal/postgres/upgrade"
	"cellmend/internal/postgres/wal"
)

// backupKeeper is the engine as an engine.BackupKeeper, and as packages backups and restore see it.
type backupKeeper struct {
	e     *Engine
	taker *backups.Keeper
	// preparer serves an operator's restore, and reseeder a reseed from a backup.
	preparer, reseeder *restore.Preparer
	upgrader           *upgrade.Upgrader
	old                restore.OldData
}

func newBackupKeeper(e *Engine) *backupKeeper {
	k, hostDir := &backupKeeper{e: e, old: restore.OldData{Home: e.home}}, cmp.Or(e.opts.HostDir, e.opts.Dir)
	k.taker = backups.New(backups.Options{
		Replica: k, Home: e.home, Data: currentData, TurnFile: filepath.Join(hostDir, "backup-turns"), Log: e.opts.Log,
	})
	how := restore.Options{Replica: k, Home: e.home, Programs: e.opts.Programs, Dir: "reseeding", FreeSpace: e.opts.FreeSpace, Log: e.opts.Log}
	k.reseeder = restore.Open(e.life, how)
	// Agents pace the reseeds. A restore has turns of its own, so that it never waits behind hours of backups.
	how.Dir, how.TurnFile, how.ReadsLogins = "restoring", filepath.Join(hostDir, "restore-turns"), true
	k.preparer = restore.Open(e.life, how)
	k.upgrader = upgrade.Open(e.life, upgrade.Options{
		Replica: upgradedReplica{k}, Home: e.home, Data: currentData, Programs: e.opts.Programs, FreeSpace: e.opts.FreeSpace, Log: e.opts.Log,
	})
	return k
}

func (k *backupKeeper) close() {
	k.preparer.Close()
	k.reseeder.Close()
	k.upgrader.Close()
}

func (k *backupKeeper) run(ctx context.Context) {
	if err := k.old.Tidy(k.restoredIn); err != nil {
		k.e.opts.Log.Warn("what a restore left could not be deleted", "error", err)
	}
	k.taker.Run(ctx)
}

// Backups implements engine.BackupKeeper.
func (k *backupKeeper) Backups() *api.Backups {
	status := cmp.Or(k.taker.Status().CloneVT(), new(api.Backups))
	status.KeepsOldData, status.Prepared = k.old.Kept(), k.preparer.Result() != nil
	var book *ledger
	k.e.get(func() { book = k.e.ledger })
	last := book.lastRestore()
	if last.Term == 0 {
		return status
	}
	if status.Restored = (&api.Restored{AtUnixMicros: last.At, Term: last.Term}); last.Upgrade == (restore.Upgrade{}) {
		status.Restored.Point = &api.RestorePoint{UnixMicros: last.To}
	}
	if made := restore.LastUpgrade(book.Restores); made.Term != 0 {
		status.Upgraded = &api.Upgraded{
			FromVersion: uint32(made.Upgrade.From), ToVersion: uint32(made.Upgrade.To),
			AtUnixMicros: made.At, Term: made.Term, Index: uint64(made.Upgrade.Begin),
		}
	}
	return status
}

// Backup implements engine.BackupKeeper.
func (k *backupKeeper) Backup(request *api.BackupRequest) (*api.BackupReport, error) {
	return k.taker.Serve(request)
}

func (k *backupKeeper) Snapshot() (now backups.Snapshot) {
	v := k.e.look()
	k.e.get(func() { now.Serving = k.e.leading && k.e.commits.Serving() })
	now.System, now.Notes, now.Repository = v.cluster().System, v.cluster().Notes(), v.archived.Repository
	now.Timeline, now.Restores = v.cluster().Lineage.Timeline, v.cluster().Lineage.Restores
	now.SegmentSize = v.forArchive().Size
	now.Archived = func(from wal.LSN) []string { return v.forArchive().Past(from, v.archived) }
	now.FormerSystems = restore.FormerSystems(v.cluster().Lineage.Restores)
	now.Took = func(b pgbackrest.Backup) bool {
		return v.ledger != nil && b.Timeline >= v.lastRestore().Timeline && b.Timeline == v.TimelineAt(b.Stop)
	}
	return now
}

func (k *backupKeeper) Settings() []string { return k.e.settings.ServerSettings() }

func (k *backupKeeper) Archives(ctx context.Context) (bool, error) {
	row, err := k.e.session.Row(ctx, "select current_setting('archive_mode')")
	return err == nil && row[0] != "off", err
}

func (k *backupKeeper) VerifyFiles(ctx context.Context) error { return k.e.files.Verify(ctx) }

func (k *backupKeeper) VerifyPages(ctx context.Context, redo wal.LSN, step func()) (damage, err error) {
	return k.e.files.VerifyPages(ctx, redo, step)
}

func (k *backupKeeper) NoteRepository(id string) { k.e.archive.NoteRepository(id) }
