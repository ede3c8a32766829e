package repair

import (
	"cmp"
	"slices"
	"time"

	"cellmend/api"
)

// FleetScope is the scope of a hold on everything.
const FleetScope = "fleet"

// Holds looks up the hold in force of a kind on a scope, and returns nil if there is
// none. So a question costs the same however many holds there are. A nil Holds has none.
type Holds func(kind api.HoldKind, scope string) *api.Hold

// IndexHolds indexes a list of holds, and takes them all to be in force.
func IndexHolds(holds ...*api.Hold) Holds {
	type key struct {
		kind  api.HoldKind
		scope string
	}
	index := make(map[key]*api.Hold, len(holds))
	for _, h := range holds {
		index[key{h.GetKind(), h.GetScope()}] = h
	}
	return func(kind api.HoldKind, scope string) *api.Hold { return index[key{kind, scope}] }
}

// InForce reports whether there is a hold, and it is neither released nor expired. One that the agents count ends only by a release.
func InForce(h *api.Hold, now time.Time) bool {
	return h != nil && !h.GetReleased() && (h.Counted() || h.GetUntilUnixMs() == 0 || h.GetUntilUnixMs() > now.UnixMilli())
}

// scopes lists those that take in a replica of a shard, the widest first.
func scopes(shardName string, m *api.Member) []string {
	return []string{FleetScope, m.GetCell(), m.GetHost(), shardName, m.GetId()}
}

// scopesOf lists, once each, those that take in any of some replicas of a shard. A replica may be nil.
func scopesOf(shardName string, members ...*api.Member) (all []string) {
	for _, m := range members {
		all = append(all, scopes(shardName, m)...)
	}
	slices.Sort(all)
	return slices.DeleteFunc(slices.Compact(all), func(scope string) bool { return scope == "" })
}

// Covers reports whether a hold's scope takes in a replica of a shard.
func Covers(h *api.Hold, shardName string, m *api.Member) bool {
	return slices.Contains(scopes(shardName, m), h.GetScope())
}

func (holds Holds) widest(kind api.HoldKind, shardName string, m *api.Member) (found *api.Hold) {
	if holds != nil {
		for _, scope := range scopes(shardName, m) {
			found = cmp.Or(found, holds(kind, scope))
		}
	}
	return found
}

// Holding returns a hold that forbids automatic repairs of the replica, or nil.
func Holding(holds Holds, shardName string, m *api.Member) *api.Hold {
	return holds.widest(api.HoldKind_HOLD_KIND_REPAIRS, shardName, m)
}

// Drained reports whether a hold keeps primaries away from the replica.
func Drained(holds Holds, m *api.Member) bool {
	return holds.widest(api.HoldKind_HOLD_KIND_PRIMARIES, m.GetId(), m) != nil
}
