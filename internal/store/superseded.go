package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// A global store may still run after another has taken its place. Terms of a later epoch then reach its agents, just as they
// do when a store has gone backward. Only the home at which that epoch was seen tells the two apart (docs/protocol.md, rule 6).

// leftID is the id in the mark of a store that was left behind. Only a move back to it reopens such a store.
const leftID = "left"

// ErrLeftBehind means that another global store has taken this one's place.
var ErrLeftBehind = fmt.Errorf("%w: it was left behind when the fleet went on with another global store. "+
	"Stop it, and restart the agents with the configuration that names the present one. Once emptied, it can be moved to again. "+
	"If the fleet has no other, start all of its members and run `cellmend store reopen`", ErrForeign)

func (l *link) sightings() []memory { return append(l.memories(), l.reported) }

// whereabouts returns the latest memory that says where the global store is, or the zero value.
// Two stores that were opened in one second have the same epoch, and every agent then takes the higher id for the later.
func (l *link) whereabouts() (latest memory) {
	for _, m := range l.sightings() {
		if m.home != "" && (latest.home == "" || m.follows(latest.epoch, latest.id)) {
			latest = m
		}
	}
	return latest
}

// follows reports whether a memory is of a later opening than the one with that epoch and id.
func (m memory) follows(epoch uint64, id string) bool {
	return cmp.Or(cmp.Compare(m.epoch, epoch), cmp.Compare(m.id, id)) > 0
}

// born is the epoch in which the store was last opened as a restored or empty one, or is about to be. It is 0 if that is not known.
func (m memory) born() uint64 {
	if m.id == movingID {
		return m.epoch
	}
	return bornIn(m.id)
}

// replaces reports whether a memory is of another store than the one at a home that has an epoch and an id, and of a later one.
func (m memory) replaces(at home, epoch uint64, id string) bool {
	return at.apart(m.home) && m.follows(epoch, id) || at.differs(m.home) && m.born() > epoch
}

// superseded reports whether a store at another home has been opened since this one was, or is about to be.
// A copy that has just been restored never is, since the operator means it to be the fleet's.
func (l *link) superseded(found *storeIdentity) bool {
	latest := l.whereabouts()
	// An agent can reach both stores if they share an address, so its own memory may place the later one at its own home.
	replaces := func(m memory) bool {
		return !latest.follows(m.epoch, m.id) && m.replaces(l.home, found.epoch, found.id)
	}
	return found != nil && found.id != restoredID && !l.movingHere(found) && slices.ContainsFunc(l.sightings(), replaces)
}

// movingHere reports whether the cells have been told, since a store was last opened, that the fleet moves to this agent's addresses.
func (l *link) movingHere(found *storeIdentity) bool {
	latest := l.whereabouts()
	return latest.id == movingID && latest.home == l.home && latest.epoch > found.epoch
}

// hear takes a cell's memory of the global store. The next probe refuses or reopens a store that contradicts it.
func (l *link) hear(told memory) {
	if told.epoch >= l.told.epoch && told.id != "" {
		l.told = told
	}
	l.leaveIfSuperseded()
}

// leaveIfSuperseded stops using such a store at once, and has the probe close it.
func (l *link) leaveIfSuperseded() {
	if l.superseded(l.mark) {
		l.adopt(nil)
		l.hurry.Broadcast()
	}
}

// close marks a superseded store, which drops its locks and shuts out the agents that have yet to hear of its successor.
func (l *link) close(found *storeIdentity) error {
	// If the mark has changed meanwhile, the later epoch may be this store's own. The next probe shows which it is.
	_, err := transact(l.kv, &Txn{If: []Cond{found.unchanged()}, Then: newMark(l.owner, leftID, found.epoch).install()})
	return err
}

// claimHome makes sure that a global store which needs reopening is the fleet's. Its mark is nil if it is empty.
// A restored copy at a new home becomes the fleet's, once the cells have been told to leave the old one.
func (l *link) claimHome(found *storeIdentity) error {
	var unanswered error
	if known := l.whereabouts(); l.home != "" && (known.home != l.home || known.epoch < l.highestEpoch()) {
		var told memory
		_, told, unanswered = l.fleet.remembered()
		l.hear(told)
	}
	latest, highest := l.whereabouts(), l.highestEpoch()
	elsewhere, restored := l.home.apart(latest.home), found != nil && found.id == restoredID
	switch {
	case elsewhere && !restored || l.superseded(found):
		return errElsewhere(latest.home)
	case restored && l.home.differs(latest.home) || latest.id == movingID:
		if found != nil {
			highest = max(highest, found.epoch)
		}
		// The cells that do not answer may be lost for good. They are told if they return.
		epoch, missed := l.fleet.move(latest, highest)
		if l.floor = max(l.floor, epoch); errors.Is(missed, errUntold) {
			return fmt.Errorf("restart that cell's agents with this configuration, or run `cellmend store reopen`, since %w", missed)
		}
	case restored:
	case l.missedEra(found), found != nil && latest.born() > found.epoch:
		return fmt.Errorf("%w. If the fleet has no other, open this one with `cellmend store reopen`", ErrLeftBehind)
	case found != nil && unanswered != nil && highest > max(found.epoch, latest.epoch):
		return fmt.Errorf("%w: the fleet has terms of a later epoch than its own, and a cell that does not answer may know of another global store. "+
			"If there is none, open this one with `cellmend store reopen`", ErrForeign)
	}
	return nil
}

// missedEra reports whether the fleet has gone on to an era that nobody is known to have seen at this store's home.
func (l *link) missedEra(found *storeIdentity) bool {
	era := shard.Era(l.highestEpoch())
	seenHere := func(m memory) bool { return shard.Era(m.epoch) == era && !l.home.apart(m.home) }
	return era > 0 && (found == nil || shard.Era(found.epoch) < era) && !slices.ContainsFunc([]memory{l.seen, l.told, l.reported}, seenHere)
}

// listenForMove asks the other cells where the global store is, for as long as this agent's own cell can't tell it.
func (d *directory) listenForMove() {
	local, global := d.sides[cellSide].link, d.sides[globalSide].link
	sched.Each(d.s, global.fleet.otherCells(d.self.GetCell()), func(cell string) {
		for ; !global.left; d.s.Sleep(local.pace.probe) {
			sched.Until(d.s, &local.changed, sched.Forever, func() bool { return local.probed && !local.answers })
			if told, _, err := global.fleet.memoryIn(cell); err == nil && global.home.apart(told.home) {
				global.hear(told)
			}
		}
	})
}

// tellOfMove brings the cells that missed a move up to date, however late they return.
func (d *directory) tellOfMove() {
	local, global := d.sides[cellSide], d.sides[globalSide].link
	moved := func() bool {
		return global.up() && local.memory.id == global.seen.id && (local.memory.left != "" || global.seen.born() > 0)
	}
	sched.Each(d.s, global.fleet.otherCells(d.self.GetCell()), func(cell string) {
		for ; !global.left; d.s.Sleep(global.pace.probe) {
			sched.Until(d.s, &global.changed, sched.Forever, moved)
			here := memory{id: global.seen.id, epoch: global.seen.epoch, home: global.home, left: local.memory.left}
			told, _, err := global.fleet.memoryIn(cell)
			if err == nil && told.id != here.id && (told.home == "" && here.left != "" || here.replaces(told.home, told.epoch, told.id)) {
				err = global.fleet.tell(cell, here)
			}
			if err == nil {
				return
			}
		}
	})
}
