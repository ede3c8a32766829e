package repair

import (
	"fmt"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/version"
)

// objection asks a serving primary's engine whether the move that an operator has ordered would lose anything that is not in its log.
// The engine says what, and what to do about it. A fault of the primary's, and `failover`, move it without asking.
//
// An engine must see to it that nothing of that kind comes to be between its answer and the fence, unless the operator has given it up.
func (c *termChange) objection(planned *api.Record) error {
	if !c.mayObject(planned) || !c.plan.canWait(c.seen) {
		return nil
	}
	old := shard.Primary(c.plan.Record)
	id := old.GetId()
	// The engines of 0.3 did not see to that. The planner refuses them too, but only if they have answered it.
	if err := version.Check(id, c.seen[id]); err != nil {
		return &Blocked{Loses: true, Why: err.Error()}
	}
	patience := c.Timing.Objections()
	round := c.AskWith(&api.StatusRequest{Unshared: true}, c.plan.Shard, []*api.Member{old}, patience)
	if !round.Await(patience, func() bool { return round.Answers.has(id) }) {
		return &Blocked{Loses: true, Why: id + " must say what a move would leave behind, and does not answer"}
	}
	if loss := round.Answers[id].GetUnshared().GetLoss(); loss != "" {
		return &Blocked{Loses: true, Why: fmt.Sprintf("%s stays the primary, since %s", id, loss)}
	}
	// It has judged by the declaration that it has, whose consent a newer one may end.
	has, latest := round.Answers[id].GetDeclared(), c.Directory.Spec(c.plan.Shard).DeclarationFor(id)
	if has.GetReliedOn() && has.GetRevision() < latest.GetRevision() {
		return &Blocked{Loses: true, Why: id + " has yet to take its group's latest declaration, which says what a move may lose: try again"}
	}
	return nil
}

// mayObject reports whether an operator has ordered a move of a primary whose engine keeps something beside its log.
func (c *termChange) mayObject(planned *api.Record) bool {
	id := c.plan.Record.GetPrimary()
	return c.plan.ordered && planned.GetPrimary() != id && c.seen[id].GetUnshared() != nil
}
