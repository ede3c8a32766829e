package repair

import (
	"errors"
	"maps"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
)

// fence is step 2. It returns the answers that count; later ones join them.
func (c *termChange) fence(planned *api.Record, keep bool) (Answers, error) {
	defer c.watch.lap("fence")
	c.pause.stop(c.watch.last)
	old, wanted := c.plan.Record.GetPrimary(), c.plan.pick(c.seen)
	shun, stays := c.plan.shuns(c.seen, planned.GetPrimary()), c.plan.Elective && planned.GetPrimary() == old
	round := c.round(c.seen.of(c.plan.Involved()), func(m *api.Member) (*api.Status, error) {
		status, err := c.send(m, &api.FenceRequest{
			Change: c.change(m, c.plan.Record), Keep: keep && m.GetId() == old, Successor: m.GetId() == planned.GetPrimary(),
			Peers: c.seen.of(c.plan.Involved()),
		})
		if err != nil {
			return nil, err
		}
		c.lease.hear(c.Sched.Now(), status, m.GetId() == old)
		switch id := m.GetId(); {
		case shun && id == old:
			c.shunned = status
		default:
			if stays && id == old && status.GetDisk() == api.Disk_DISK_STALLED {
				status.Disk = api.Disk_DISK_OK // it has just made the token durable, so its disk is only slow
			}
			c.plan.Waiver.hear(status)
			return status, nil
		}
		return nil, errors.New("fenced, but not counted")
	})

	c.plan.fenced = true
	began := c.Sched.Now()
	// Under a waiver no answer can stand in for another, so each is waited for.
	open := func(id string) bool { return !round.Answers.has(id) && round.Errors[id] == nil }
	round.Await(c.stepDeadline(), func() bool {
		return c.plan.allows(round.Answers) && (c.plan.Waiver == nil || shard.Count(c.seen.Fenceable().of(c.plan.Involved()), open) == 0)
	})
	enough := c.plan.allows(round.Answers) || c.countShunned(round.Answers)
	if enough {
		c.awaitWanted(round, planned, wanted)
		if (keep || planned.GetPrimary() == old) && c.seen[old].GetLeading() {
			c.awaitKept(round, began)
		}
	}
	if err := c.superseded(round.Answers); err != nil {
		return nil, err
	}
	if !c.plan.Waiver.keptBy(round.Answers) {
		return nil, errors.Join(c.failure("fence", round), c.plan.Waiver.shortfall(round.Answers, c.seen))
	}
	if !enough {
		return nil, c.failure("fence", round)
	}
	c.pause.see(c.Sched.Now(), c.plan.Record, round.Answers)
	return round.Answers, nil
}

// countShunned is for when replicas have dropped out, and the rest are too few. It adds the old primary's answer if that
// makes them enough, and reports whether it did. A primary that they may be unable to copy from stays out.
func (c *termChange) countShunned(fenced Answers) bool {
	if c.shunned == nil || c.plan.Suspect {
		return false
	}
	old, with := c.plan.Record.GetPrimary(), maps.Clone(fenced)
	with[old] = c.shunned
	if o := c.plan.pick(with); o == nil || o.Primary == old || severed(c.plan.Record, c.seen, old, o.Primary) {
		return false
	}
	fenced[old], c.shunned = c.shunned, nil
	return true
}

// awaitWanted is called once a fence has enough answers. It waits a little longer for the answers that would allow the planned option.
func (c *termChange) awaitWanted(fence *Round, planned *api.Record, wanted *Option) {
	old, patience := c.plan.Record.GetPrimary(), c.slowestOfNewCohort(planned)
	if c.plan.Elective {
		patience = max(patience, c.Timing.Answer()+c.Allowance)
	}
	fence.Await(c.grace()+patience, func() bool {
		o := c.plan.pick(fence.Answers)
		asPlanned := o != nil && o.Primary == wanted.Primary && o.Team == wanted.Team && !o.WholeCopy
		// A planned change takes the old primary's whole log with it.
		return asPlanned && (!c.plan.Elective || fence.Answers.has(old) || fence.Errors[old] != nil)
	})
	if !c.plan.Elective && !wanted.Fallback {
		// A record that was worth no fence would leave the fault as it is.
		fence.Await(c.slowestOf(planned), func() bool { o := c.plan.pick(fence.Answers); return o != nil && !o.Fallback })
	}
}

// awaitKept waits for the fence of a primary that may stay, for as long as it answers questions and its disk is only slow.
func (c *termChange) awaitKept(fence *Round, began time.Time) {
	old := shard.Primary(c.plan.Record)
	heard := func() bool { return fence.Answers.has(old.GetId()) || fence.Errors[old.GetId()] != nil }
	for !heard() && c.Sched.Now().Sub(began) < c.stepDeadline() {
		question := c.Ask(c.plan.Shard, []*api.Member{old}, c.Timing.RoundTrip)
		if question.Linger(c.Timing.RoundTrip); !question.Answers.Fenceable().has(old.GetId()) {
			return
		}
		fence.Await(c.grace(), heard)
	}
}

// slowestOfNewCohort is how much longer the members of a new cohort may take to answer a fence, for their distance and their disks.
func (c *termChange) slowestOfNewCohort(planned *api.Record) time.Duration {
	sameMembers := slices.EqualFunc(planned.GetCohort(), c.plan.Record.GetCohort(), (*api.Member).EqualVT)
	if sameMembers && planned.GetGeneration() == c.plan.Record.GetGeneration() {
		return 0
	}
	return c.slowestOf(planned)
}

func (c *termChange) slowestOf(planned *api.Record) (allowance time.Duration) {
	for _, m := range planned.GetCohort() {
		sync := time.Duration(c.seen[m.GetId()].GetVitals().GetSyncMicros()) * time.Microsecond
		allowance = max(allowance, c.Timing.Answer()+c.Timing.ForDisk(sync))
	}
	return allowance
}
