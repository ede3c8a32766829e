package store

import (
	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// hasHolds reports whether a cell's store is known to have lost no hold that it was given.
func (s *side) hasHolds() bool { return s.current() && s.memory.mirror == s.mark.id }

// checkLoaded sets loaded once the cell's store has been listed. If that was restored
// or emptied it may lack shards, so the global store is heard first, if it answers.
func (d *directory) checkLoaded() {
	d.heardCell = d.heardCell || d.sides[cellSide].hasHolds()
	if d.listed && !d.loaded && (d.sides[cellSide].hasHolds() || d.sides[globalSide].current()) {
		d.loaded, d.stirred = true, true
	}
}

// Briefed implements Directory.
func (d *directory) Briefed() bool { return d.briefed }

// HeardStore implements Directory.
func (d *directory) HeardStore() bool { return d.heardCell || d.sides[globalSide].mark != nil }

// brief sets briefed once the agent has heard of the holds and modes from every store that can tell it. Its cell's store
// alone will not do: that may have been restored, or an order may have been given while it or the cell's agents were down.
func (d *directory) brief(admin *Admin) {
	local, remote := d.sides[cellSide], d.sides[globalSide]
	global := remote.link
	sched.Until(d.s, &local.link.changed, sched.Forever, func() bool { return d.listed })
	sched.Until(d.s, &global.changed, global.pace.Store().Resend(), func() bool { return global.probed })
	sched.Until(d.s, &global.changed, global.pace.Store().Briefing(), func() bool { return remote.current() || !global.answers })
	// The global store may have lost an order too, if this cell's has.
	if !remote.current() || !local.hasHolds() {
		d.askOtherCells(admin)
	}
	d.loaded, d.briefed, d.stirred = true, true, true
	d.settle()
}

// briefWithoutCell lets an agent whose cell's store has been down since its start change terms. Another
// cell's memory must first vouch for the global store, which might be one that the fleet has left.
func (d *directory) briefWithoutCell(admin *Admin) {
	local, remote := d.sides[cellSide].link, d.sides[globalSide]
	for ; ; d.s.Sleep(local.pace.Store().Resend()) {
		if d.listed {
			return
		}
		m := remote.link.mark
		if !local.probed || local.answers || !remote.current() {
			continue
		}
		_, told, _ := admin.remembered()
		remote.link.hear(told)
		if now, err := remote.link.do(m, &Txn{}); err == nil && told.id != "" && !told.contradicts(m, now.Revision) {
			break
		}
	}
	d.askOtherCells(admin)
	d.briefed, d.stirred = d.briefed || !d.listed, true
	d.settle()
}

// askOtherCells takes in the holds and specs of the other cells' stores. It does not wait long for one that
// is slow or down, but goes on asking that for as long as the global store has not been heard.
func (d *directory) askOtherCells(admin *Admin) {
	var progress sched.Signal
	pace := d.sides[cellSide].link.pace
	others := admin.otherCells(d.self.GetCell())
	waiting := len(others)
	for _, cell := range others {
		d.s.Go(func() {
			err := d.learnFromCell(admin, cell)
			waiting--
			progress.Broadcast()
			for ; err != nil && !d.sides[globalSide].current(); err = d.learnFromCell(admin, cell) {
				d.s.Sleep(sched.Jitter(d.s, pace.Store().Resend()))
			}
		})
	}
	sched.Until(d.s, &progress, pace.Store().Request(), func() bool { return waiting == 0 })
}

func (d *directory) learnFromCell(admin *Admin, cell string) error {
	holds, err := listAll[api.Hold](admin, cell, holdPrefix)
	if err != nil {
		return err
	}
	for _, hold := range holds {
		d.LearnHold(hold)
	}
	specs, err := listAll[api.Spec](admin, cell, specPrefix)
	for _, spec := range specs {
		if e := d.shards.take(spec.GetShard()); d.raiseSpec(e, spec) {
			d.shardChanged(e)
		}
	}
	d.heardCell = d.heardCell || err == nil
	return err
}

// raiseSpec keeps a spec of this fleet that is newer than the entry's, and reports whether it did.
func (d *directory) raiseSpec(e *shardEntry, spec *api.Spec) bool {
	newer := spec.GetRevision() > e.spec.rank && !shard.OtherFleet(d.fleetID, spec.GetOriginId())
	if newer {
		d.raise(&e.spec, spec.GetRevision(), spec)
	}
	return newer
}
