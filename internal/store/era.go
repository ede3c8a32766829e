package store

import (
	"errors"
	"fmt"
	"slices"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// When a site is promoted under a restored global store, the first one may still run in the lost region. It stays in an
// earlier era, which is how an agent tells it from a store that has only gone backward (docs/protocol.md, rule 7).

// leftID is the id in the mark of a store that was left behind. Nothing reopens, restores or uses such a store.
const leftID = "left"

// ErrLeftBehind means that a site was promoted under another global store.
var ErrLeftBehind = fmt.Errorf("%w: it was left behind when a site was promoted under another global store. "+
	"Stop it, and restart the agents with the configuration that names the present one", ErrForeign)

// leftBehind reports whether the fleet has gone on to an era that a store has had no part in. Its mark is nil if it is empty.
func (l *link) leftBehind(found *storeIdentity) bool {
	era := shard.Era(l.highestEpoch())
	if l.owner.cell != "" || era == 0 {
		return false
	}
	// A restore is an operator's act, and begins by stopping the store that there was.
	if found != nil && (found.id == restoredID || shard.Era(found.epoch) >= era) {
		return false
	}
	return !slices.ContainsFunc(l.latestHomes(), func(h home) bool { return !l.home.apart(h) })
}

// latestHomes lists where a store of the latest era has been seen: by this agent, by its cell, or by an agent of another region.
func (l *link) latestHomes() (homes []home) {
	for _, m := range []memory{l.seen, l.told, l.reported} {
		if shard.Era(m.epoch) == shard.Era(l.highestEpoch()) {
			homes = append(homes, m.home)
		}
	}
	return homes
}

// abandon refuses a store that was left behind. If the fleet is known to have another, it also marks this
// one, which drops its locks and shuts out the agents that have yet to hear of the promotion. A record
// alone does not show that, since the fleet's only store may have been emptied and opened in an old era.
func (l *link) abandon(found *storeIdentity) error {
	if found == nil || len(l.latestHomes()) == 0 {
		return fmt.Errorf("%w. If the fleet has no other, open this one with `cellmend store reopen`", ErrLeftBehind)
	}
	// If the mark has changed meanwhile, the era may be this store's own. The next probe shows which it is.
	_, err := transact(l.kv, &Txn{If: []Cond{found.unchanged()}, Then: newMark(l.owner, leftID, found.epoch).install()})
	return err
}

// Era implements Global.
func (g *global) Era() *api.Era {
	return &api.Era{Number: shard.Era(g.link.seen.epoch), Store: string(g.link.home)}
}

// NoteEra implements Global.
func (g *global) NoteEra(era *api.Era) {
	if l := g.link; era.GetNumber() > shard.Era(l.reported.epoch) {
		l.reported = memory{epoch: shard.InEra(era.GetNumber(), 0), home: home(era.GetStore())}
		l.hurry.Broadcast()
	}
}

// AwaitEra implements Global.
func (g *global) AwaitEra(era uint64) bool {
	l := g.link
	reached := func() bool { return l.up() && shard.Era(l.seen.epoch) >= era }
	if !reached() {
		l.hurry.Broadcast()
	}
	return sched.Until(l.s, &l.changed, l.pace.Store().Resend(), reached)
}

// BeginEra implements Global.
func (g *global) BeginEra() (uint64, error) {
	l, old := g.link, g.link.mark
	if !l.up() {
		return 0, l.refusal()
	}
	era := shard.Era(old.epoch) + 1
	if era > shard.LastEra {
		return 0, fmt.Errorf("the fleet has used all of its %d promotions", shard.LastEra)
	}
	m, err := l.owner.replaceMark(l.s, l.kv, old, shard.InEra(era, old.epoch))
	l.hurry.Broadcast()
	if err == nil && m == nil {
		err = errors.New("another agent has just reopened it")
	}
	return era, inStore("", err)
}

// mirroredEra returns the first epoch of the latest era that a cell has a record of. Replicas
// give their records back, so this outlasts the loss of every store, as no cell's memory does.
func (a *Admin) mirroredEra() (epoch uint64) {
	sched.Each(a.s, a.cellNames, func(cell string) {
		records, _ := listAll[api.Record](a, cell, recordPrefix) // a store that is down shows none
		for _, record := range records {
			epoch = max(epoch, shard.InEra(shard.Era(shard.Epoch(record.GetTerm())), 0))
		}
	})
	return epoch
}
