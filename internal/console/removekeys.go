package console

import (
	"slices"

	"cellmend/api"
	"cellmend/internal/shard"
)

// checkKeysUnused refuses to remove a shard that owns a share of the keys, unless no such shard has ever had a write.
// Keys never move, so in a fleet that uses them the removal would leave some with no place.
func (c removalAPI) checkKeysUnused(name string) error {
	if !c.ownsKeys(c.Directory.Spec(name)) {
		return nil
	}
	// The shard itself comes first, since it is the likeliest to settle the matter.
	for _, owner := range append([]string{name}, c.Directory.Shards()...) {
		if !c.ownsKeys(c.Directory.Spec(owner)) || shard.Removed(c.Directory.Record(owner)) {
			continue
		}
		inspection, err := c.Agent.Inspect(owner)
		if err != nil {
			return err
		}
		replicas := inspection.GetReplicas()
		const refusal = "refused: %s owns a share of the fleet's keys, which never move, and %s %s. " +
			"Such a shard can be removed only while none of them has ever had a write"
		if slices.ContainsFunc(replicas, func(s *api.Sighting) bool { return s.GetStatus().GetHasClientData() }) {
			return api.Refuse(api.Code_CODE_INVALID, refusal, name, owner, "has had writes")
		}
		if !slices.ContainsFunc(replicas, func(s *api.Sighting) bool { return s.GetUnreachable() == "" && s.GetStatus().GetServing() }) {
			return api.Refuse(api.Code_CODE_INVALID, refusal, name, owner, "has no primary that could say whether it has had writes")
		}
	}
	return nil
}

// ownsKeys reports whether clients may find the shard by a key's hash. Version 0.2 gave slots to shards of every engine.
func (c removalAPI) ownsKeys(spec *api.Spec) bool {
	engine := c.Config.Kind(spec.GetEngine())
	return spec.GetSlots() > 0 && (engine.OwnsKeys || !engine.Known())
}
