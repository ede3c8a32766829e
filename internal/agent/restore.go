package agent

import (
	"fmt"
	"slices"

	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
	"cellmend/internal/store"
)

// RestoreShard puts the data that a shard's members have prepared in the place of the shard's, whatever the holds and mode.
func (a *Agent) RestoreShard(request *api.RestoreRequest, by string) (*api.Repair, error) {
	name, point := request.GetShard(), request.GetPoint()
	if err := a.mayChangeTerm(name); err != nil {
		return nil, err
	}
	var registered []*api.Registration
	var unlisted []string
	if request.GetLost() || point.Latest() {
		var err error
		registered, err = a.Global.Registered(name)
		unlisted = store.UnlistedCells(err)
	}
	seen := a.inspector.inspectAll(name, a.Timing.Answer(), repair.Members(registered)...)
	seen.Registered = slices.Concat(seen.Registered, registered)
	entry := &api.Repair{Fault: shard.RestoreCause, Scope: api.Scope_SCOPE_SHARD, Shard: name, By: by, Detail: "to " + point.Words()}
	return entry, a.ledger.record(entry, func() error {
		return a.Restore(entry, a.planner(seen), a.attempt(seen), request, unlisted...)
	})
}

// UpgradeShard has a shard's members convert the copies that they have staged, and serve those.
func (a *Agent) UpgradeShard(request *api.UpgradeRequest, by string) (*api.Repair, error) {
	name := request.GetShard()
	if err := a.mayChangeTerm(name); err != nil {
		return nil, err
	}
	seen := a.inspector.inspectAll(name, a.Timing.Answer())
	entry := &api.Repair{Fault: shard.UpgradeCause, Scope: api.Scope_SCOPE_SHARD, Shard: name, By: by}
	entry.Detail = fmt.Sprint("to ", request.GetVersion())
	return entry, a.ledger.record(entry, func() error { return a.Upgrade(entry, a.planner(seen), a.attempt(seen), request) })
}
