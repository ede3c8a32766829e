package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"cellmend/internal/sched"
)

// home is the addresses at which a configuration has the global store, joined by commas, or "" if they are not known.
//
// An empty store at another home may be a second one, beside the first. If both were used, each
// side would hold "the" global lock, and reopen its store whenever it heard of the other's terms.
type home string

func homeOf(addrs []string) home { return home(strings.Join(slices.Sorted(slices.Values(addrs)), ",")) }

// apart reports whether two homes have no address in common. Members are replaced one at a time, so one store's do.
func (h home) apart(other home) bool {
	own := strings.Split(string(h), ",")
	return h != "" && other != "" && !slices.ContainsFunc(strings.Split(string(other), ","), func(addr string) bool { return slices.Contains(own, addr) })
}

// leftFor returns the homes that the fleet has left once its store is at next, which may be where it is now.
func (m memory) leftFor(next home) home {
	if next == "" {
		return ""
	}
	addrs := strings.Split(string(m.left), ",")
	if next.apart(m.home) {
		addrs = append(addrs, strings.Split(string(m.home), ",")...)
	}
	return homeOf(slices.DeleteFunc(addrs, func(addr string) bool { return addr == "" || !next.apart(home(addr)) }))
}

// wasHome reports whether the fleet has had its global store at a home, and left it.
func (m memory) wasHome(h home) bool { return m.left != "" && !h.apart(m.left) }

func errElsewhere(remembered home) error {
	return fmt.Errorf("%w: the fleet's global store is at %s. Correct the configuration, or move the fleet with `cellmend store reopen`, after emptying this store if the fleet has left it", ErrForeign, remembered)
}

// movingID is the id in a cell's memory of a global store that is about to be opened at a new home.
const movingID = "moving"

// At tells an Admin where its global store is, so that it uses no other than the fleet's.
func (a *Admin) At(addrs []string) *Admin {
	a.home = homeOf(addrs)
	return a
}

// checkHome refuses a store that the fleet has left, or has not been moved to. The mark is nil if it is empty.
func (a *Admin) checkHome(m *storeIdentity, told memory) error {
	if a.home.apart(told.home) && (m == nil || m.id != restoredID && told.contradicts(m, told.revision)) {
		return inStore("", errElsewhere(told.home))
	}
	return nil
}

// move tells every cell of the global store's new home, before that is opened. Each cell's agents then
// leave the old store, whose epoch is lower, and none reopens it. It returns the epoch that it told them.
func (a *Admin) move(told memory, highest uint64) (uint64, error) {
	next := memory{id: movingID, epoch: max(highest, clockEpoch(a.s.Wall())) + 1, home: a.home, left: told.leftFor(a.home)}
	var failure error
	sched.Each(a.s, a.cellNames, func(cell string) {
		run, _, err := a.open(cell)
		if err == nil {
			_, err = run(&Txn{Then: []Op{Put(memoryKey, encodeMessage(next.epoch, &next))}})
		}
		failure = errors.Join(failure, err)
	})
	if failure != nil {
		return 0, fmt.Errorf("every cell must be told of the move, so run it again, or with the old configuration to go back: %w", failure)
	}
	a.s.Sleep(a.timing.Store().AgentLease()) // the old store's locks
	return next.epoch, nil
}
