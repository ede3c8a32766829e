package agent

import (
	"cellmend/api"
	"cellmend/internal/shard"
)

// Remove stops a shard's writes, and commits its last record. Each cell's agents then retire its replicas, as they do any
// that a record has no place for. With lost, the operator vouches that the members which do not answer will never run again.
func (a *Agent) Remove(name, by string, lost bool) (*api.Repair, error) {
	if err := a.known(name); err != nil {
		return nil, err
	}
	seen := a.inspector.inspectAll(name, a.Timing.Answer())
	if shard.Removed(seen.Record) {
		return nil, api.Refuse(api.Code_CODE_NOT_FOUND, "%s has been removed already", name)
	}
	entry := &api.Repair{Fault: "remove", Scope: api.Scope_SCOPE_SHARD, Shard: name, By: by}
	if lost {
		entry.Detail = "members that do not answer are taken to be lost"
	}
	return entry, a.ledger.record(entry, func() error { return a.EndShard(entry, seen.Record, seen.asked, seen.Answers, lost) })
}
