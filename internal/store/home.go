package store

import (
	"bytes"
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

// hasMostOf reports whether a home has a majority of another's addresses.
func (h home) hasMostOf(other home) bool {
	own, theirs := strings.Split(string(h), ","), strings.Split(string(other), ",")
	lacked := slices.DeleteFunc(slices.Clone(theirs), func(addr string) bool { return slices.Contains(own, addr) })
	return 2*len(lacked) < len(theirs)
}

// differs reports whether two homes are known, and are not the very same.
func (h home) differs(other home) bool { return h != "" && other != "" && h != other }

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

// Through gives an Admin a way to its global store through each address alone.
func (a *Admin) Through(members []KV) *Admin {
	a.members = members
	return a
}

// hasSuccessorsAddresses reports whether a closed store answers at every address, though the store that it was closed for had a majority of its members at those.
// That is how a fleet's only store looks once its disks have gone back to before a restore and a change of address.
// With fewer, the other may still have a quorum that no agent reaches, and so none would close it.
func (a *Admin) hasSuccessorsAddresses(closed *storeIdentity, told memory) bool {
	showsAnother := func(member KV) bool {
		m, _, err := readMark(member)
		return err != nil || m == nil || !bytes.Equal(m.value, closed.value)
	}
	return a.home.differs(told.home) && a.home.hasMostOf(told.home) && len(a.members) > 0 && !slices.ContainsFunc(a.members, showsAnother)
}

// checkHome refuses a store that the fleet has left, or has not been moved to. The mark is nil if it is empty.
func (a *Admin) checkHome(m *storeIdentity, told memory) error {
	if a.home.apart(told.home) && (m == nil || m.id != restoredID && told.contradicts(m, told.revision)) {
		return inStore("", errElsewhere(told.home))
	}
	return nil
}

// moveTo is an operator's move of the fleet to the store that has that mark, or is empty.
// Only a restored copy does without the cells that do not answer, since a region may have been lost with them.
func (a *Admin) moveTo(m *storeIdentity, told memory, highest uint64, unanswered error) (uint64, error) {
	restored := m != nil && m.id == restoredID
	if err := a.checkHome(m, told); err != nil && m != nil && told.id != movingID && told.wasHome(a.home) {
		return 0, err
	}
	if unanswered != nil && !restored {
		return 0, fmt.Errorf("a move of the global store needs every cell's store, and nothing was changed: %w", unanswered)
	}
	epoch, missed := a.move(told, highest)
	if missed != nil && !restored {
		return 0, fmt.Errorf("every cell must be told of the move, so run it again, or with the old configuration to go back: %w", missed)
	}
	return epoch, nil
}

// move tells every cell of the global store's new home, before that is opened. The first agent of the old store
// to hear of it closes that store. It returns the epoch that it told them, and the error of those that it missed.
func (a *Admin) move(told memory, highest uint64) (epoch uint64, missed error) {
	next := memory{id: movingID, epoch: max(highest, clockEpoch(a.s.Wall())) + 1, home: a.home, left: told.leftFor(a.home)}
	if told.id == movingID && !a.home.differs(told.home) && told.epoch >= highest {
		next.epoch = told.epoch // another has begun the same move, and may be about to open the store
	}
	// An agent that has lost its cell's store finds that out within its lease, and asks the others.
	heard := a.s.Now()
	sched.Each(a.s, a.cellNames, func(cell string) {
		if err := a.tell(cell, next); err != nil {
			missed = errors.Join(missed, err)
		} else {
			heard = a.s.Now().Add(a.timing.Store().AgentLease())
		}
	})
	a.s.Sleep(max(heard.Sub(a.s.Now()), 0))
	return next.epoch, missed
}

// errUntold means that a cell's store answers, and yet was not told.
var errUntold = errors.New("a cell's store did not take the news of the global store's addresses")

// tell gives a cell a memory of the global store, unless it has that or a later one.
func (a *Admin) tell(cell string, m memory) error {
	has, _, err := a.memoryIn(cell)
	if err != nil || has.epoch > m.epoch || has.epoch == m.epoch && has.id == m.id && has.home == m.home {
		return err
	}
	run, _, err := a.open(cell)
	if err == nil {
		_, err = run(&Txn{Then: []Op{unlessAtLeast(memoryKey, m.epoch+1, Put(memoryKey, encodeMessage(m.epoch, &m)))}})
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errUntold, err)
	}
	return nil
}
