// Package floor says how quick a repair or a failover could be on this machine.
//
// A floor counts what a kind of work can't do without, one after another, and prices
// each at what it costs here when nothing else runs. It leaves out all waiting for a
// processor, so it is the floor of one repair, and a mass event can only be slower.
package floor

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"cellmend/internal/timing"
)

// Path is the work that lies between a fault and the first write after it.
type Path struct {
	// Wait is the time for which the fault can't be told from a pause.
	Wait time.Duration
	// A commit of a store is a round trip to its leader, another to a follower, and a sync.
	Commits, Syncs, Trips, Handshakes, Starts int
}

func (p Path) after(wait time.Duration) Path {
	p.Wait = wait
	return p
}

// paths has each kind of work that a drill's goal may name. journal/drills.md derives them.
func paths() map[string]Path {
	t := timing.Default()
	restart := Path{Syncs: 3, Trips: 5, Handshakes: 1, Starts: 1}
	failover := Path{Commits: 2, Syncs: 5, Trips: 10, Handshakes: 3}
	return map[string]Path{
		"setting":       {Syncs: 2, Trips: 4},
		"restart":       restart,
		"hang":          restart.after(t.Pause),
		"replacement":   restart.after(t.HostGone()),
		"switchover":    {Commits: 1, Syncs: 4, Trips: 6},
		"failover":      failover,
		"silence":       failover.after(t.Pause),
		"short-silence": failover.after(timing.LeastFailoverAfter),
	}
}

// Named returns the path of a kind of work.
func Named(name string) (Path, error) {
	path, known := paths()[name]
	if !known {
		return Path{}, fmt.Errorf("there is no floor %q: use one of %s", name, strings.Join(slices.Sorted(maps.Keys(paths())), ", "))
	}
	return path, nil
}

// Of prices a path.
func (c Costs) Of(p Path) time.Duration {
	times := func(n int, cost time.Duration) time.Duration { return time.Duration(n) * cost }
	return p.Wait + times(p.Syncs+p.Commits, c.Sync) + times(p.Trips+2*p.Commits, c.Trip) + times(p.Handshakes, c.Handshake) + times(p.Starts, c.Start)
}
