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

func (g *Guard) serveOutline(_ transport.Peer, request *api.OutlineRequest) (*api.Outline, error) {
	keeper, err := g.backupKeeper(request.GetTarget())
	if err != nil {
		return nil, err
	}
	if g.leader == nil {
		return nil, api.Refuse(api.Code_CODE_NOT_LEADING, "it is not the primary")
	}
	return keeper.Outline()
}

func (g *Guard) serveInstall(from transport.Peer, request *api.InstallRequest) (*api.Status, error) {
	if _, err := g.backupKeeper(request.GetChange().GetTarget()); err != nil {
		return nil, err
	}
	return g.obey(g.declaring(order{
		act: api.Act_ACT_INSTALL, from: from, change: request.GetChange(), permit: promise.BeforeCommit,
		carryOut: func(gr promise.Grant, _ time.Time) error { return g.catchup.Install(gr, request) },
	}))
}
