package repair

import (
	"fmt"
	"slices"
	"strings"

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
func (c *termChange) lastLook(fenced Answers, next string) (kept error) {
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
	if loss := c.leftBehind(status, next); err == nil && loss != "" && stay.allowsAtOnce(fenced) {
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

// leftBehind says what a move to next would lose, by a primary's answer. One of 0.3 also lists what ALTER SYSTEM has set there, which no
// successor can take over. So next must have the same, and the plan keeps only the other successors that have.
func (c *termChange) leftBehind(primary *api.Status, next string) (loss string) {
	settings := primary.GetUnshared().GetSettings()
	if loss := primary.GetUnshared().GetLoss(); loss != "" || len(settings) == 0 || primary.GetLevel() >= version.ObjectionsLast {
		return loss
	}
	old, patience := c.plan.Record.GetPrimary(), c.Timing.Objections()
	others := slices.DeleteFunc(slices.Clone(c.seen.of(c.plan.Involved())), func(m *api.Member) bool { return m.GetId() == old })
	round := c.AskWith(&api.StatusRequest{Unshared: true}, c.plan.Shard, others, patience)
	if !round.Await(patience, func() bool { return round.Answers.has(next) }) {
		return next + " must say whether it has what ALTER SYSTEM has set there, and does not answer"
	}
	if lacking := lacks(round.Answers[next], settings); len(lacking) > 0 {
		return fmt.Sprintf("ALTER SYSTEM has set %s there, and not likewise on %s: run it on every replica, "+
			"or list the name in the setting cellmend.expendable", strings.Join(lacking, ", "), next)
	}
	round.Linger(c.grace())
	c.plan.Options = slices.DeleteFunc(slices.Clone(c.plan.Options), func(o Option) bool {
		return o.Primary != old && len(lacks(round.Answers[o.Primary], settings)) > 0
	})
	return ""
}

// lacks names those of a primary's settings that a follower is not known to have. One that gives a name alone reports that lack itself.
func lacks(follower *api.Status, settings []string) (names []string) {
	has := follower.GetUnshared().GetSettings()
	for _, setting := range settings {
		if name, _, _ := strings.Cut(setting, "="); !slices.Contains(has, setting) && !slices.Contains(has, name) {
			names = append(names, name)
		}
	}
	return names
}
