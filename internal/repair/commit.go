package repair

import (
	"slices"

	"cellmend/api"
	"cellmend/internal/shard"
)

// commit is step 5.
func (c *termChange) commit(next *api.Record, synced Answers) error {
	defer c.watch.lap("commit")
	if !c.plan.Waiver.keptBy(synced) { // a very late answer to the fence had more
		return c.plan.Waiver.shortfall(synced, c.seen)
	}
	next.Term, next.CommittedUnixMs = c.token.GetTerm(), c.Sched.Wall().UnixMilli()
	shard.Inherit(next, c.Directory.Spec(c.plan.Shard), c.plan.Record == nil, c.seen[next.GetPrimary()].GetBootId())
	for _, m := range synced.of(next.GetCohort()) {
		next.Synced = append(next.Synced, &api.Boot{Replica: m.GetId(), BootId: c.seen[m.GetId()].GetBootId()})
	}
	for _, m := range c.plan.Involved() {
		// A replica that is listed keeps a place in the cohort, so one that had none is left to be retired.
		id := m.GetId()
		placeless := c.plan.Waiver.endsPlaces() || slices.Contains(c.placeless, id) || shard.Former(c.plan.Record, id, nil)
		if c.plan.Waiver.expels(id) && !slices.Contains(next.Waived, id) && !placeless {
			next.Waived = append(next.Waived, id)
		}
	}
	next.Waived = slices.DeleteFunc(next.Waived, func(id string) bool { return shard.Member(next, id) != nil })
	shard.NoteDepartures(c.plan.Record, next)
	if c.plan.Waiver.endsPlaces() {
		shard.NoteFork(next, synced.longest())
	}
	shard.NoteBreaks(c.plan.Record, next, synced[next.GetPrimary()], c.lossless())
	if !c.lock.Held() {
		return ErrLeaseLost
	}
	if err := c.lock.Commit(next); err != nil {
		return err
	}
	c.Directory.Learn(next)
	return nil
}

// lossless reports whether the new term is known to begin with every acknowledged write.
func (c *termChange) lossless() bool {
	switch w := c.plan.Waiver; {
	case c.plan.Cause == shard.RestoreCause:
		return false
	case w == nil || w.Lossless:
		return true
	}
	return !c.plan.promotes() && c.seen.HoldEveryWrite(c.plan.Record, c.lock.Reopened())
}
