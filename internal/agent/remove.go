package agent

import (
	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/store"
)

// Remove commits a shard's last record. Each cell's agents then retire its replicas, as they do any that a record has no place for.
// It fences nothing, since no later primary will need the writes that the present one may still take.
func (a *Agent) Remove(name, by string) (*api.Repair, error) {
	if err := a.known(name); err != nil {
		return nil, err
	}
	entry := &api.Repair{Fault: "remove", Scope: api.Scope_SCOPE_SHARD, Shard: name, By: by}
	return entry, a.record(entry, func() error {
		lock, err := a.Global.Reserve(store.Claim{Shard: name, Record: a.Directory.Record(name)})
		if err != nil {
			return err
		}
		defer lock.Release()
		entry.Lock, entry.Token = "global", &api.Token{Term: lock.Term(), Holder: lock.Holder()}
		last := shard.Removal(name, lock.Term())
		last.CommittedUnixMs = a.Sched.Wall().UnixMilli()
		if err := lock.Commit(last); err != nil {
			return err
		}
		a.Directory.Learn(last)
		return nil
	})
}
