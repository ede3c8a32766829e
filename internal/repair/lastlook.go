package repair

import (
	"fmt"
	"slices"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/version"
)

// A primary of 0.3 lets a client make an unlogged table at any moment, so what it said before the fence may be out of date.
// Its fence therefore only suspends it, and it is asked again. This file can go once version.MinLevel has passed 0.3.

// needsLastLook reports whether this is an ordered move of such a primary.
func (c *termChange) needsLastLook(planned *api.Record) bool {
	old := c.seen[c.plan.Record.GetPrimary()]
	return c.plan.Elective && c.mayObject(planned) && old.GetLevel() < version.ObjectionsLast
}

// lastLook has a suspended primary lead on if a move would now lose something, and says why.
// Otherwise it stops that primary, and renews its answer in fenced.
func (c *termChange) lastLook(fenced Answers) (kept error) {
	old := shard.Primary(c.plan.Record)
	id := old.GetId()
	if !fenced.has(id) {
		return nil
	}
	// One that gives no answer in a whole step has failed, and the move goes on as a failover would.
	status, question := new(api.Status), &api.StatusRequest{Target: shard.Identity(c.Fleet, c.plan.Shard, old), Unshared: true}
	err := c.callUnder(c.lock, Endpoint(old), question, status, c.stepDeadline())
	stay := c.plan
	stay.Options = slices.DeleteFunc(slices.Clone(stay.Options), func(o Option) bool { return o.Primary != id })
	if loss := status.GetUnshared().GetLoss(); err == nil && loss != "" && stay.allowsAtOnce(fenced) {
		c.plan.Options = stay.Options
		return fmt.Errorf("%s stays the primary, since %s", id, loss)
	}
	// Its log grows as its database stops, so its first answer no longer counts.
	delete(fenced, id)
	patience := c.Allowance
	if !c.plan.allowsAtOnce(fenced) {
		patience = c.stepDeadline()
	}
	if status, err := c.sendWithin(patience, old, &api.FenceRequest{Change: c.change(old, c.plan.Record)}); err == nil {
		fenced[id] = status
	}
	return nil
}
