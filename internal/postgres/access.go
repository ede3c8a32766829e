package postgres

import (
	"context"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/access"
	"cellmend/internal/postgres/commitgate"
	"cellmend/internal/postgres/server"
)

const rulesFile = currentData + "/" + server.RulesFile

// accessReplica is the engine as an access.Replica.
type accessReplica struct{ e *Engine }

func newAccessKeeper(e *Engine) *access.Keeper {
	return access.NewKeeper(access.Options{Replica: accessReplica{e}, Files: e.home, Session: e.session, Data: currentData, Owner: e.opts.Dir})
}

func (r accessReplica) Snapshot() (now access.Snapshot) {
	e := r.e
	e.get(func() {
		now = access.Snapshot{Serving: e.commits.Serving(), End: e.end, Replayed: e.server.Replayed, Damage: e.damage()}
		if e.ledger != nil {
			now.Process, now.Secret = e.server.process, e.ledger.Secret
		}
	})
	return now
}

func (r accessReplica) Horizon() (horizon engine.Horizon, err error) {
	err = r.e.opts.Sched.Enter(func() { horizon = r.e.gate.Horizon() })
	return horizon, err
}

func (r accessReplica) DeclaredRules() string { return r.e.settings.Rules() }

func (r accessReplica) AwaitQuorum(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, commitgate.ConfirmTimeout)
	defer cancel()
	return r.e.commits.Settle(ctx)
}
