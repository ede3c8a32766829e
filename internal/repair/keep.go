package repair

import (
	"maps"

	"cellmend/api"
	"cellmend/internal/shard"
)

// stays reports whether the primary is to lead on, and is not suspected of anything that a restart might cure.
func (c *termChange) stays(planned *api.Record) bool {
	return planned.GetPrimary() == c.plan.Record.GetPrimary() && !c.plan.Suspect
}

// continues reports whether a replica's log can be brought up to date with no whole copy.
func continues(a *api.Status) bool {
	return a != nil && sound(a) && !a.GetNeedsReseed() && position(a) != shard.Position{}
}

// keeps reports, from the latest answers, whether the primary's database can go on running through the change. It can't give a
// whole copy meanwhile. A primary that no longer leads may be suspended by a change that was abandoned, and otherwise takes no notice.
func (c *termChange) keeps(planned *api.Record, latest Answers) bool {
	return c.stays(planned) && c.plan.complete(planned, func(id string) bool { return continues(latest[id]) })
}

// awaitReseeds belongs to step 0 of a change that is not elective, and reports whether it waited. If the primary stays, the reseeds that
// the next record needs finish first. Their copies would take as long after the fence, where they would stop the primary's database.
func (c *termChange) awaitReseeds() (waited bool) {
	for start := c.Sched.Now(); !c.plan.Elective && c.seen[c.plan.Record.GetPrimary()].GetLeading(); waited = true {
		planned, blocked := c.plan.Next(c.seen)
		hopeful := func(id string) bool {
			a := c.seen[id]
			// A new replica's cell is about to reseed it.
			fresh := a != nil && shard.Member(c.plan.Record, id) == nil && c.Sched.Now().Sub(start) < c.Timing.Answer()
			return continues(a) || a.GetReseeding() || fresh
		}
		if blocked != nil || !c.stays(planned) || c.plan.complete(planned, func(id string) bool { return continues(c.seen[id]) }) || !c.plan.complete(planned, hopeful) {
			break
		}
		c.Sched.Sleep(c.Timing.Turn)
		round := c.Ask(c.plan.Shard, c.plan.Involved(), c.Timing.Answer())
		round.Await(c.Timing.Answer(), func() bool { return len(round.Answers) >= len(c.seen) })
		c.seen = maps.Clone(round.Answers)
	}
	return waited
}
