package repair

import (
	"fmt"
	"slices"
	"strings"

	"cellmend/api"
)

// checkUnshared refuses an operator's move of a serving primary that would leave behind what its log does not carry.
// A fault of the primary's, and `failover`, move it all the same.
func (c *termChange) checkUnshared(planned *api.Record) error {
	old, next := c.plan.Record.GetPrimary(), planned.GetPrimary()
	if !c.plan.canWait(c.seen) || !c.plan.ordered || next == old {
		return nil
	}
	// A primary of 0.2 can't say what it has, but its followers' catalogs show its unlogged tables.
	asked, knows := c.seen.of(c.plan.Involved()), c.seen[old].GetUnshared() != nil
	if !knows {
		asked = slices.DeleteFunc(slices.Clone(c.plan.Record.GetCohort()), func(m *api.Member) bool { return c.seen[m.GetId()].GetUnshared() == nil })
	}
	if len(asked) == 0 {
		return nil
	}
	patience := c.Timing.Steady()
	round := c.AskWith(&api.StatusRequest{Unshared: true}, c.plan.Shard, asked, patience)
	round.Await(patience, func() bool { return knows && round.Answers.has(old) && round.Answers.has(next) })
	if knows && (!round.Answers.has(old) || !round.Answers.has(next)) {
		return &Blocked{Why: fmt.Sprintf("%s and %s must say what a move would leave behind, and one does not answer", old, next)}
	}
	for _, m := range asked {
		if loss := round.Answers[m.GetId()].GetUnshared().GetLoss(); loss != "" && (!knows || m.GetId() == old) {
			return &Blocked{Why: fmt.Sprintf("%s stays the primary, since %s", old, loss)}
		}
	}
	has := round.Answers[old].GetUnshared().GetSettings()
	if len(has) == 0 {
		return nil
	}
	if lacking := lacks(round.Answers[next], has); len(lacking) > 0 {
		return &Blocked{Why: fmt.Sprintf("%s stays the primary, since ALTER SYSTEM has set %s there, and not likewise on %s: "+
			"run it on every replica, or list the name in the setting cellmend.expendable", old, strings.Join(lacking, ", "), next)}
	}
	// If the planned successor fails after the fence, the old primary goes on rather than one that lacks them. If that has failed too, the next change is a failover.
	round.Linger(c.grace())
	c.plan.Options = slices.DeleteFunc(slices.Clone(c.plan.Options), func(o Option) bool {
		return o.Primary != old && (!round.Answers.has(o.Primary) || len(lacks(round.Answers[o.Primary], has)) > 0)
	})
	return nil
}

// lacks names those of a primary's settings that a follower does not have.
func lacks(follower *api.Status, settings []string) (names []string) {
	gets := follower.GetUnshared()
	for _, setting := range settings {
		// A replica of 0.2 can't say which it has. One that gives a name alone reports the lack of that setting itself.
		name, _, _ := strings.Cut(setting, "=")
		if gets != nil && !slices.Contains(gets.GetSettings(), setting) && !slices.Contains(gets.GetSettings(), name) {
			names = append(names, name)
		}
	}
	return names
}
