package store

import (
	"errors"
	"fmt"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// Era implements Global.
func (g *global) Era() *api.Era {
	seen := g.link.seen
	return &api.Era{Number: shard.Era(seen.epoch), Store: string(g.link.home), Epoch: seen.epoch, Opening: seen.id}
}

// NoteEra implements Global.
func (g *global) NoteEra(era *api.Era) (ahead bool) {
	l := g.link
	other := memory{id: era.GetOpening(), epoch: max(era.GetEpoch(), shard.InEra(era.GetNumber(), 0)), home: home(era.GetStore())}
	ahead = era.GetNumber() > shard.Era(l.seen.epoch) || other.replaces(l.home, l.seen.epoch, l.seen.id)
	if ahead && other.follows(l.reported.epoch, l.reported.id) {
		l.reported = other
		l.leaveIfSuperseded()
		l.hurry.Broadcast()
	}
	return ahead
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
	// A replica may promise a term of this era before any agent's next probe. If the store then went back, nobody would know whose era that was.
	if local := g.directory.sides[cellSide]; err == nil && local.ready() {
		begun := memory{id: m.id, epoch: m.epoch, home: l.home, left: local.memory.leftFor(l.home)}
		_ = l.fleet.tell(g.directory.self.GetCell(), begun) // the cell's agents write it again within a probe
	}
	return era, inStore("", err)
}

// mirroredEpoch returns the latest epoch that a cell has a record of. Replicas
// give their records back, so this outlasts the loss of every store, as no cell's memory does.
func (a *Admin) mirroredEpoch() (epoch uint64) {
	sched.Each(a.s, a.cellNames, func(cell string) {
		records, _ := listAll[api.Record](a, cell, recordPrefix) // a store that is down shows none
		for _, record := range records {
			epoch = max(epoch, shard.Epoch(record.GetTerm()))
		}
	})
	return epoch
}
