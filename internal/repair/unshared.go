package repair

import (
	"fmt"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/shard"
)

// checkUnshared refuses an operator's move of a serving primary that would leave behind what its log does not carry.
// A fault of the primary's, and `failover`, move it all the same.
func (c *termChange) checkUnshared(planned *api.Record) error {
	old, next := c.plan.Record.GetPrimary(), planned.GetPrimary()
	if !c.plan.canWait(c.seen) || !c.plan.ordered || next == old {
		return nil
	}
	// A primary of 0.2 can't say what it has, but its followers' catalogs show its unlogged tables.
	asked, knows := []*api.Member{shard.Primary(c.plan.Record), shard.Primary(planned)}, c.seen[old].GetUnshared() != nil
	if !knows {
		asked = slices.DeleteFunc(slices.Clone(c.plan.Record.GetCohort()), func(m *api.Member) bool { return c.seen[m.GetId()].GetUnshared() == nil })
	}
	if len(asked) == 0 {
		return nil
	}
	patience := c.Timing.Steady()
	round := c.AskWith(&api.StatusRequest{Unshared: true}, c.plan.Shard, asked, patience)
	round.Linger(patience)
	if knows && (!round.Answers.has(old) || !round.Answers.has(next)) {
		return &Blocked{Why: fmt.Sprintf("%s and %s must say what a move would leave behind, and one does not answer", old, next)}
	}
	for _, m := range asked {
		if loss := round.Answers[m.GetId()].GetUnshared().GetLoss(); loss != "" && (!knows || m.GetId() == old) {
			return &Blocked{Why: fmt.Sprintf("%s stays the primary, since %s", old, loss)}
		}
	}
	has, gets := round.Answers[old].GetUnshared(), round.Answers[next].GetUnshared()
	var lacking []string
	for _, setting := range has.GetSettings() {
		// A replica of 0.2 can't say which it has. One that gives a name alone reports the lack of that setting itself.
		name, _, _ := strings.Cut(setting, "=")
		if gets != nil && !slices.Contains(gets.GetSettings(), setting) && !slices.Contains(gets.GetSettings(), name) {
			lacking = append(lacking, name)
		}
	}
	if len(lacking) > 0 {
		return &Blocked{Why: fmt.Sprintf("%s stays the primary, since ALTER SYSTEM has set %s there, and not likewise on %s: "+
			"run it on every replica, or list the name in the setting cellmend.expendable", old, strings.Join(lacking, ", "), next)}
	}
	return nil
}
