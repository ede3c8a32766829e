package repair

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
)

// ErrCopyNeedless ends a term change that another could finish sooner. It is no fault of the member that was to lead.
var ErrCopyNeedless = errors.New("the next term need not wait for this copy")

// The shard takes no writes while step 3 copies, so a copy that lasts is done without where some record needs none.

// awaitCopies waits for a round, unless a late answer to the fence or another primary may spare the shard
// the rest of it. It fails if a member that step 0 missed would, since only a later term can fence that.
func (c *termChange) awaitCopies(round *Round, fenced Answers, next *api.Record, until shard.Position, over func() bool) (spared bool, err error) {
	known, atOnce, start := len(fenced), c.plan.allowsAtOnce(fenced), c.Sched.Now()
	// The wait doubles with each pass and each abandoned term, so that a member which comes and goes can't stop every copy.
	patience := timing.Backoff(c.Timing.Watch(), c.pass-1+Abandoned(c.plan.Record, c.seen.Promised()), time.Hour)
	missed, asked := new(Round), start
	for !round.Await(c.Timing.Turn/5, over) && round.pending > 0 {
		slow := c.Sched.Now().Sub(start) >= c.Timing.RoundTrip
		if slow && c.shunned != nil && position(c.shunned) == until {
			// Nothing need be copied from it or to it, so it does no harm.
			fenced[c.plan.Record.GetPrimary()], c.shunned = c.shunned, nil
		}
		if len(fenced) > known && c.plan.allowsAtOnce(fenced) && (slow || !atOnce) {
			return true, nil
		}
		if c.Sched.Now().Sub(start) < patience {
			continue
		}
		if o := c.plan.readyInstead(fenced, round.Answers.has); o != nil && o.Primary != next.GetPrimary() {
			c.plan.Options = slices.Concat([]Option{*o}, c.plan.Options)
			return true, nil
		}
		if len(round.Errors) > 0 {
			return true, nil // a copy that failed may work now, and be the quicker. The others go on where they are
		}
		if back := c.relief(fenced, round.Answers, missed.Answers, until); back != "" {
			return false, fmt.Errorf("%s is back with the whole log, so %w", back, ErrCopyNeedless)
		}
		if c.Sched.Now().Sub(asked) >= patience {
			unseen := slices.DeleteFunc(c.plan.Involved(), func(m *api.Member) bool { return c.seen.has(m.GetId()) })
			missed, asked = c.Ask(c.plan.Shard, unseen, c.Timing.FirstAnswer()), c.Sched.Now()
		}
	}
	return false, nil
}

// relief names a member that is back with the whole log, if with such members no more need be copied to those that lag.
func (c *termChange) relief(fenced, synced, back Answers, until shard.Position) (name string) {
	whole := func(id string) bool { return back.Intact(id) && !position(back[id]).Before(until) }
	all := Answers{}
	for _, m := range c.plan.Involved() {
		if id := m.GetId(); whole(id) {
			name, all[id] = id, back[id]
		} else if fenced.has(id) {
			all[id] = fenced[id]
		}
	}
	if name == "" || c.plan.readyInstead(all, func(id string) bool { return synced.has(id) || whole(id) }) == nil {
		return ""
	}
	return name
}

// readyInstead returns an option whose write quorum has the log already, and whose primary is as fit as the one
// that the answers would choose, or nil. It may be one that was worth no fence, since the
// shard takes no writes meanwhile. An operator's waiver and a change that can wait keep to their choice.
func (p *Plan) readyInstead(answers Answers, hasLog func(id string) bool) *Option {
	chosen := p.pick(answers)
	if chosen == nil || p.Elective || p.Waiver != nil || p.Record == nil {
		return nil
	}
	rest := *p
	rest.Options = slices.DeleteFunc(slices.Clone(p.Options), func(o Option) bool {
		fit := o.unfitness <= chosen.unfitness && len(answers[o.Primary].GetSlots()) >= len(answers[chosen.Primary].GetSlots())
		counts := func(id string) bool { return hasLog(id) && !slices.Contains(o.Apart, id) }
		return !fit || o.Team != chosen.Team || o.WholeCopy || !p.complete(o.record(), counts)
	})
	if len(rest.Options) == 0 || chosen.Team != p.Options[0].Team {
		return nil
	}
	return rest.pick(answers)
}
