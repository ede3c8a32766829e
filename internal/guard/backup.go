package guard

import (
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/guard/promise"
	"cellmend/internal/transport"
)

func (g *Guard) backupKeeper(target *api.Identity) (engine.BackupKeeper, error) {
	keeper, err := g.db.Features.BackupKeeper, g.Addressed(target)
	if err == nil && keeper == nil {
		err = api.Refuse(api.Code_CODE_INVALID, "this shard's engine takes no backups")
	}
	return keeper, err
}

func (g *Guard) serveBackup(_ transport.Peer, request *api.BackupRequest) (*api.BackupReport, error) {
	keeper, err := g.backupKeeper(request.GetTarget())
	if err != nil {
		return nil, err
	}
	return keeper.Backup(request)
}

func (g *Guard) serveRestoreStep(_ transport.Peer, request *api.RestoreStepRequest) (*api.Preparation, error) {
	keeper, err := g.backupKeeper(request.GetTarget())
	if err != nil {
		return nil, err
	}
	return keeper.RestoreStep(request)
}

// serveInstall takes the place of step 3 in a restore. The new log is of the open term, so the replica's position rises as it does in any sync.
func (g *Guard) serveInstall(from transport.Peer, request *api.InstallRequest) (*api.Status, error) {
	keeper, err := g.backupKeeper(request.GetChange().GetTarget())
	if err != nil {
		return nil, err
	}
	install := func(gr promise.Grant) error {
		// The record may have come while this waited for the engine.
		if err := promise.BeforeCommit(g.promise.Current()); err != nil {
			return err
		}
		if err := keeper.Install(gr.Token.GetTerm(), request); err != nil {
			return err
		}
		g.promise.TookCopy(gr.BootID != g.promise.BootID() || g.db.Engine.State().Disk == api.Disk_DISK_DAMAGED)
		g.follower.TookCopy()
		g.Changed()
		return g.promise.Save()
	}
	return g.obey(g.declaring(order{
		act: api.Act_ACT_INSTALL, from: from, change: request.GetChange(), permit: promise.BeforeCommit,
		carryOut: func(gr promise.Grant, _ time.Time) error { return g.db.Under(gr, func() error { return install(gr) }) },
	}))
}
