package repair

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// announce is step 6. It waits only for the primary: cell agents finish the rest.
func (c *termChange) announce(next *api.Record) error {
	defer c.watch.lap("announce")
	tell := func(m *api.Member) (*api.Status, error) {
		status, err := c.send(m, &api.MendRequest{Change: c.change(m, next), PausedMicros: uint64(c.pause.length(c.Sched.Now()).Microseconds())})
		if err == nil && m.GetId() == next.GetPrimary() {
			c.pause.hearPrimary(c.Sched.Now(), status)
		}
		return status, err
	}
	round := c.round(c.seen.of(c.plan.Involved()), tell)
	// In a busy agent the primary can answer before the other requests have had their turn, and none is sent once the change has ended.
	defer round.awaitSent()
	id := next.GetPrimary()
	round.Await(c.stepDeadline(), func() bool { return round.Answers.has(id) || round.Errors[id] != nil })
	var patience time.Duration
	if api.Refused(round.Errors[id], api.Code_CODE_STALE_TOKEN) {
		patience = c.stepDeadline() // its cell has taken the announcement over, and may only just have begun
	}
	if !round.Answers.has(id) && !c.awaitPromotion(shard.Member(next, id), patience) {
		return fmt.Errorf("term %s is committed, but %s has not taken the announcement, which is left to its cell: %w",
			shard.FormatTerm(next.GetTerm()), id, errors.Join(round.Errors[id], transport.ErrSilent))
	}
	// A follower that asked the primary before its promotion has parked, and its cell may be unable to attach it.
	parked := slices.DeleteFunc(round.Answers.of(c.plan.Involved()), func(m *api.Member) bool {
		return round.Answers[m.GetId()].GetUnconfirmed() == ""
	})
	c.round(parked, tell).Linger(c.grace())
	c.attachNeglected(next, round, tell)
	return nil
}

// attachNeglected repeats the announcement to the followers that their cells could have attached in the last term, and did not.
// One lost packet can park such a follower, and only another term change would then try again.
func (c *termChange) attachNeglected(next *api.Record, told *Round, tell func(*api.Member) (*api.Status, error)) {
	left := slices.DeleteFunc(c.seen.of(shard.Eligible(next)), func(m *api.Member) bool { return !c.seen[m.GetId()].GetConfirmable() })
	for end := c.Sched.Now().Add(c.stepDeadline()); len(left) > 0; told = c.round(left, tell) {
		told.Await(end.Sub(c.Sched.Now()), func() bool { return len(told.Answers.of(left)) == len(left) })
		left = slices.DeleteFunc(told.Answers.of(left), func(m *api.Member) bool { return told.Answers[m.GetId()].GetUnconfirmed() == "" })
		if len(left) == 0 || end.Sub(c.Sched.Now()) < c.grace() {
			return
		}
		c.Sched.Sleep(c.Timing.Turn)
	}
}

// awaitPromotion watches a new primary for a time, and for as long as its database gets on with a recovery. It reports
// whether that then leads. It only asks, since the replica's own cell may have taken the announcement over.
func (c *termChange) awaitPromotion(primary *api.Member, patience time.Duration) bool {
	recovered, deadline := c.seen[primary.GetId()].GetRecovered(), c.Sched.Now().Add(patience)
	for ; ; c.Sched.Sleep(c.grace() / 10) {
		status, err := c.sendWithin(0, primary, &api.StatusRequest{Target: shard.Identity(c.Fleet, c.plan.Shard, primary)})
		switch now := c.Sched.Now(); {
		case err != nil || status.GetToken().GetTerm() != c.token.GetTerm():
			return false
		case status.GetLeading() && !status.GetChanging(): // it says that it leads from the start of its promotion
			c.pause.hearPrimary(now, status)
			return true
		case status.GetRecovered() != recovered:
			recovered, deadline = status.GetRecovered(), now.Add(c.stepDeadline())
		case !now.Before(deadline):
			return false
		}
	}
}
