package plan

import (
	"errors"
	"fmt"

	"cellmend/internal/store"
)

// unheard refuses to take a shard for absent, since the hosts that are down could hold all that is left of it.
type unheard struct {
	shard string
	hosts []string
}

func (u *unheard) Error() string {
	return fmt.Sprintf("the global store may have forgotten %s, and %d hosts that could have it are down, such as %s. Nothing was changed: "+
		"start them, or take them out of the configuration if they are gone for good", u.shard, len(u.hosts), u.hosts[0])
}

// couldHideShard reports whether the hosts that nobody has heard from could hold all that is left of a shard which has lost k disks.
func (s State) couldHideShard(file File) bool {
	fewest := MinCohort
	for _, g := range file.Groups {
		fewest = min(fewest, max(g.Size()-g.k(), 1))
	}
	return len(s.Unheard) >= fewest
}

// checkHeard fails unless the stores or the hosts show that the fleet has no shard of this name.
func checkHeard(name string, file File, state State) error {
	if state.Unsettled && state.couldHideShard(file) {
		return &unheard{name, state.Unheard}
	}
	return nil
}

// prepareStore makes the global store the fleet's. Stores that were all emptied look like a new fleet's until a host
// registers a replica, so the fleet is taken for new only once its hosts have registered.
func (a *applier) prepareStore(file File) error {
	const what = "initialising the global store"
	if err := a.persist(what, a.admin.Prepare); !errors.Is(err, store.ErrUninitialised) {
		return err
	}
	if told := a.Told; told.KeyShards > 0 || len(told.Groups)+len(told.Removed) > 0 {
		return errors.New("--key-shards, --group and --removed are for a fleet that has had shards, and no store knows of one. " +
			"Nothing was changed: start the hosts that have them")
	}
	err := a.persist("the stores are empty, and only the hosts can tell whether the fleet is new", func() error {
		state := State{Unsettled: true}
		if err := a.readCells(&state); err != nil {
			return err
		}
		return checkHeard(ShardName(1), file, state)
	})
	if err != nil {
		return err
	}
	return a.persist(what, a.admin.Found)
}
