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
	if c.seen[old].GetUnshared() == nil {
		return nil
	}
	patience := c.Timing.Steady()
	round := c.AskWith(&api.StatusRequest{Unshared: true}, c.plan.Shard, c.seen.of(c.plan.Involved()), patience)
	if !round.Await(patience, func() bool { return round.Answers.has(old) && round.Answers.has(next) }) {
		return &Blocked{Loses: true, Why: fmt.Sprintf("%s and %s must say what a move would leave behind, and one does not answer", old, next)}
	}
	if loss := round.Answers[old].GetUnshared().GetLoss(); loss != "" {
		return &Blocked{Loses: true, Why: fmt.Sprintf("%s stays the primary, since %s", old, loss)}
	}
	has := round.Answers[old].GetUnshared().GetSettings()
	if len(has) == 0 {
		return nil
	}
	if lacking := lacks(round.Answers[next], has); round.Answers[next].GetUnshared() == nil {
		return &Blocked{Loses: true, Why: fmt.Sprintf("%s stays the primary, since ALTER SYSTEM has set %s there, and %s is too old to say whether it has that too: "+
			"upgrade it with `cellmend roll` of its host, or list the name in the setting cellmend.expendable", old, strings.Join(lacking, ", "), next)}
	} else if len(lacking) > 0 {
		return &Blocked{Loses: true, Why: fmt.Sprintf("%s stays the primary, since ALTER SYSTEM has set %s there, and not likewise on %s: "+
			"run it on every replica, or list the name in the setting cellmend.expendable", old, strings.Join(lacking, ", "), next)}
	}
	// If the planned successor fails after the fence, the old primary goes on rather than one that lacks them. If that has failed too, the next change is a failover.
	round.Linger(c.grace())
	c.plan.Options = slices.DeleteFunc(slices.Clone(c.plan.Options), func(o Option) bool {
		return o.Primary != old && (!round.Answers.has(o.Primary) || len(lacks(round.Answers[o.Primary], has)) > 0)
	})
	return nil
}

// lacks names those of a primary's settings that a follower is not known to have.
func lacks(follower *api.Status, settings []string) (names []string) {
	gets := follower.GetUnshared()
	for _, setting := range settings {
		// A replica of 0.2 can't say which it has, and takes none over. One that gives a name alone reports the lack of that setting itself.
		name, _, _ := strings.Cut(setting, "=")
		if !slices.Contains(gets.GetSettings(), setting) && !slices.Contains(gets.GetSettings(), name) {
			names = append(names, name)
		}
	}
	return names
}
