package gauge

import "slices"

// A replica is hot once it has taken hotMillicores, with its database, in hotReadings in a row. A start or a burst is over sooner.
const hotMillicores, hotReadings = 500, 3

// heat counts the readings in a row at which each replica has taken hotMillicores.
type heat map[string]int

// after takes a reading. It also lists the replicas that are hot, and those of them that could leave a node.
func (h heat) after(costs map[string]uint32, processes []Process) (next heat, hot, outgrown []string) {
	next = heat{}
	for _, p := range processes {
		for id := range p.Replicas {
			if costs[id] < hotMillicores {
				continue
			}
			if next[id] = h[id] + 1; next[id] < hotReadings {
				continue
			}
			if hot = append(hot, id); p.MayBeLeft {
				outgrown = append(outgrown, id)
			}
		}
	}
	slices.Sort(outgrown)
	return next, hot, outgrown
}
