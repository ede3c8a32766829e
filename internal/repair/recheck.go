package repair

import (
	"errors"
	"fmt"
	"maps"

	"cellmend/api"
	"cellmend/internal/shard"
)

// recheck is step 4. A replica that fails it stops counting, and the change goes
// on only if the rest would have been enough for steps 2 and 3.
func (c *termChange) recheck(next *api.Record, fenced, synced Answers) (Answers, error) {
	defer c.watch.lap("recheck")
	// A replica that the others have heard to be further on has been reverted, and answers under a new boot id (rule 3).
	heard := map[string][]*api.Mark{}
	if c.Marks != nil {
		for _, mark := range c.Marks() {
			heard[mark.GetReplica()] = append(heard[mark.GetReplica()], mark)
		}
	}
	for _, m := range fenced.of(c.plan.Involved()) {
		for _, mark := range fenced[m.GetId()].GetHeard() {
			heard[mark.GetReplica()] = append(heard[mark.GetReplica()], mark)
		}
	}
	round := c.round(fenced.of(c.plan.Involved()), func(m *api.Member) (*api.Status, error) {
		status, err := c.send(m, &api.StatusRequest{Target: shard.Identity(c.Fleet, c.plan.Shard, m), Heard: heard[m.GetId()]})
		before := fenced[m.GetId()]
		switch {
		case err != nil:
			return nil, err
		case status.GetBootId() != before.GetBootId():
			return nil, errors.New("it restarted after the fence")
		case status.GetToken().GetTerm() != c.token.GetTerm():
			return nil, fmt.Errorf("it is promised to %s", shard.FormatToken(status.GetToken()))
		case synced.has(m.GetId()) && position(status) != position(synced[m.GetId()]):
			return nil, fmt.Errorf("its log moved to %v after the sync", position(status))
		}
		// The cover is judged on what it said at the fence, but these marks may be the first to show that its disk is old.
		if status.GetWentBack() {
			before = before.CloneVT()
			before.WentBack = true
		}
		return before, nil
	})
	stillSynced := func(id string) bool { return synced.has(id) && round.Answers.has(id) }
	if !round.Await(c.stepDeadline(), func() bool { return c.plan.covered(round.Answers) && c.plan.complete(next, stillSynced) }) {
		return nil, c.failure("recheck", round)
	}
	kept := maps.Clone(synced)
	maps.DeleteFunc(kept, func(id string, _ *api.Status) bool { return !stillSynced(id) })
	return kept, nil
}
