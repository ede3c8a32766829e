package repair

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
)

// grace is the longest that a drain of a primary's host or cell gives its transactions, or zero.
func (holds Holds) grace(primary *api.Member) time.Duration {
	if holds == nil {
		return 0
	}
	const drain = api.HoldKind_HOLD_KIND_PRIMARIES
	return time.Duration(max(holds(drain, primary.GetHost()).GetGraceMs(), holds(drain, primary.GetCell()).GetGraceMs())) * time.Millisecond
}

// quiesce has the primary that an elective change moves hold new transactions, and returns once the open ones have ended.
// It changes no promise and no log, so the fence is as safe without it.
func (c *termChange) quiesce(entry *api.Repair, planned *api.Record) error {
	if planned.GetPrimary() == c.plan.Record.GetPrimary() {
		return nil
	}
	return c.endTransactions(entry, planned)
}

func (c *termChange) endTransactions(entry *api.Repair, planned *api.Record) error {
	old := shard.Primary(c.plan.Record)
	if !c.seen[old.GetId()].GetQuiesces() {
		return nil
	}
	defer c.watch.lap("transactions")
	request := &api.QuiesceRequest{
		Target: shard.Identity(c.Fleet, c.plan.Shard, old), Term: c.token.GetTerm(),
		GraceMs: uint32(cmp.Or(c.plan.Grace, c.Timing.Grace()).Milliseconds()), WaitMs: uint32(c.Timing.Turn.Milliseconds()),
	}
	for began := c.Sched.Now(); ; {
		var open api.Transactions
		if err := c.callUnder(c.lock, Endpoint(old), request, &open, c.Timing.Turn+c.Timing.Change()); err != nil {
			return fmt.Errorf("%s did not let its transactions end, so it stays the primary: %w", old.GetId(), err)
		}
		if c.forbidden() {
			return ErrOvertaken
		}
		if c.Sched.Now().Sub(began) >= c.Timing.Turn && !c.stillReady(planned) {
			return errors.New("a replica that the change depends on failed while transactions ended, so the primary stays")
		}
		if !open.GetQuiet() {
			continue
		}
		c.pause.stop(c.Sched.Now().Add(-time.Duration(open.GetHeldMicros()) * time.Microsecond))
		if ended := open.GetEnded(); len(ended) > 0 {
			entry.Detail = strings.TrimPrefix(entry.Detail+"; ended the transaction of "+strings.Join(ended, ", and of "), "; ")
		}
		return nil
	}
}

// stillReady asks the replicas whether those that a record needs are as they were when they had caught up.
func (c *termChange) stillReady(planned *api.Record) bool {
	round := c.Ask(c.plan.Shard, c.plan.Involved(), c.Timing.Change())
	return round.Await(c.Timing.Change(), func() bool {
		return c.plan.complete(planned, func(id string) bool {
			a := round.Answers[id]
			if id == planned.GetPrimary() && a.GetStarting() {
				return false
			}
			return a != nil && a.GetBootId() == c.seen[id].GetBootId() && (id == c.plan.Record.GetPrimary() || ready(a))
		})
	})
}

// release lets transactions go on at once. It does not yield.
func (c *termChange) release() {
	old := shard.Primary(c.plan.Record)
	request := &api.QuiesceRequest{Target: shard.Identity(c.Fleet, c.plan.Shard, old), Term: c.token.GetTerm(), Release: true}
	c.Sched.Go(func() {
		_ = c.Net.Call(Endpoint(old), request, new(api.Transactions), c.Timing.Answer()) // the hold also lapses by itself
	})
}
