package lab

import "slices"

// shortOfPorts reports whether some host's range leaves the last shard fewer than three pairs of
// its own. A lab's ranges are narrow, so the hosts of a large one must lend ports between shards.
func (l *layout) shortOfPorts() bool {
	shards := 0
	for _, group := range l.Fleet.Groups {
		shards += group.Shards
	}
	return slices.ContainsFunc(l.Parts, func(p placement) bool { return p.Kind == Host && p.Ports.Owners() <= 4*shards })
}
