package staleness

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// retryAfter is the pause before a member that gave no answer is asked again.
const retryAfter = 50 * time.Millisecond

// Ask returns what a member's history says of an index. It yields.
type Ask func(member *api.Member, applied uint64) (time.Duration, error)

// Survey is one member's history, and its questions to the others.
type Survey struct {
	History
	s   sched.Scheduler
	own string
	ask Ask
	// asking has the members to which a question is under way, so that a silent one has only one.
	asking  map[string]bool
	changed sched.Signal
}

// NewSurvey returns the survey of the member with that id.
func NewSurvey(s sched.Scheduler, own string, ask Ask) *Survey {
	return &Survey{s: s, own: own, ask: ask, asking: map[string]bool{}}
}

// round is one call of Confirm.
type round struct {
	applied uint64
	// answers are by the members' ids.
	answers map[string]time.Duration
	over    bool
}

// Confirm yields until it is sure that everything which was committed bound before the call is at or below applied.
//
// Beside this member, one other must say so, since either's clock may have stood still. And k of those that say so must
// be followers that can be in a write quorum. A paused primary that has been replaced can mislead the members that still
// follow it, but every term change has fenced one of any k such followers. Under `reads: lease` this member trusts its own clock.
func (v *Survey) Confirm(record *api.Record, applied uint64, bound, timeout time.Duration) error {
	own := v.Staleness(applied, v.s.Now())
	if own > bound {
		return tooStale(own)
	}
	if shard.ReadsOnLease(record) {
		return nil
	}
	r := &round{applied: applied, answers: map[string]time.Duration{}}
	others := slices.DeleteFunc(slices.Clone(record.GetCohort()), func(m *api.Member) bool { return m.GetId() == v.own })
	for _, m := range others {
		v.s.Go(func() { v.keepAsking(r, m) })
	}
	agrees := func(id string) bool {
		staleness, answered := r.answers[id]
		return id == v.own || answered && staleness <= bound
	}
	confirmed := func() bool {
		return shard.Count(others, agrees) > 0 && shard.Count(shard.Eligible(record), agrees) >= shard.K(record)
	}
	sched.Until(v.s, &v.changed, timeout, func() bool { return confirmed() || len(r.answers) == len(others) })
	r.over = true
	v.changed.Broadcast()
	if confirmed() {
		return nil
	}
	for _, m := range others {
		if staleness := r.answers[m.GetId()]; staleness > bound {
			return fmt.Errorf("as %s sees it, %w", m.GetId(), tooStale(staleness))
		}
	}
	return errors.New("too few other members answer for this standby to tell how old its rows are")
}

func (v *Survey) keepAsking(r *round, m *api.Member) {
	id := m.GetId()
	for {
		sched.Until(v.s, &v.changed, sched.Forever, func() bool { return r.over || !v.asking[id] })
		if r.over {
			return
		}
		v.asking[id] = true
		staleness, err := v.ask(m, r.applied)
		if err == nil {
			r.answers[id] = staleness
		} else {
			v.s.Sleep(retryAfter)
		}
		delete(v.asking, id)
		if v.changed.Broadcast(); err == nil {
			return
		}
	}
}

func tooStale(staleness time.Duration) error {
	if staleness == Unknown {
		return errors.New("this standby has not yet been seen to have its primary's rows")
	}
	return fmt.Errorf("this standby's rows may be %v old", staleness.Round(time.Second/10))
}
