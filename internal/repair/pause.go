package repair

import (
	"cmp"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/shard"
)

// pauseClock finds out when a term change's shard stopped taking writes. It goes by the replicas' own accounts, so it takes
// in the detection, and whatever came before this agent knew of the fault. The pause ends only when the new primary takes
// writes, which may be long after the term change: see opening.go.
type pauseClock struct {
	// planned means that a write quorum was serving, so that only this change stops writes.
	planned bool
	// unopened means that the last term's primary has taken no writes, so that the pause began before that term.
	unopened bool
	// since is when writes stopped, and failed when the last primary did. Each is zero if no replica could say.
	since, failed time.Time
	// announced is when the new primary was given its record.
	announced time.Time
}

// begin takes step 0's answers.
func (p *pauseClock) begin(now time.Time, record *api.Record, answers Answers) {
	var paused time.Duration
	paused, p.unopened = answers.unopenedFor(record)
	serves := func(id string) bool { return answers.has(id) && answers[id].GetHaltedMicros() == 0 }
	p.planned = !p.unopened && fault.Outage(answers[record.GetPrimary()]) == "" && shard.HasQuorum(record, serves)
	switch p.see(now, record, answers); {
	case !p.unopened:
		p.since = p.failed
	case paused > 0:
		p.since = now.Add(-paused)
	}
}

// see takes answers that have just been given. Those to the fence can only move back a start that was known before it.
// A follower that was cut off may date the last primary's failure before a pause that an announcement has dated.
func (p *pauseClock) see(now time.Time, record *api.Record, answers Answers) {
	halted := answers.haltedFor(record)
	if at := now.Add(-halted); !p.planned && halted > 0 && (p.failed.IsZero() || at.Before(p.failed)) {
		if p.failed = at; !p.unopened && at.Before(p.since) {
			p.since = at
		}
	}
}

// stop notes that the change itself has kept writes out since an instant.
func (p *pauseClock) stop(at time.Time) {
	if p.planned && p.since.IsZero() {
		p.since = at
	}
}

// length is how long writes have been paused, or 0 if that is not known.
func (p *pauseClock) length(now time.Time) time.Duration {
	if p.since.IsZero() {
		return 0
	}
	return now.Sub(p.since)
}

// hearPrimary takes an answer that the new primary has just given with its record.
func (p *pauseClock) hearPrimary(now time.Time, status *api.Status) {
	if p.announced.IsZero() {
		p.announced = now.Add(-time.Duration(status.GetVitals().GetRecordAgeMicros()) * time.Microsecond)
	}
}

// notePause writes the pause so far into the entry of a change that has been announced, with the waits that came before the attempt.
func (c *termChange) notePause(entry *api.Repair) {
	p := &c.pause
	switch {
	case c.plan.Record == nil:
		return
	case p.since.IsZero() || p.announced.IsZero():
		entry.Pause = api.Pause_PAUSE_UNTIMED
	default:
		entry.Pause, entry.AnnouncedMicros = api.Pause_PAUSE_OPEN, p.announced.Sub(p.since).Microseconds()
	}
	if p.planned {
		entry.Steps = servingFor(entry.GetSteps(), p.since.Sub(c.began))
		return
	}
	waits, unseen := c.Waits, StepDetection
	if entry.GetBy() != "" && len(waits) == 0 {
		unseen = StepOperator
	}
	if !p.since.IsZero() {
		before := c.began.Sub(p.since)
		sinceFailure := min(max(c.began.Sub(cmp.Or(p.failed, c.began)), 0), before)
		waits = slices.Concat(Waits{{StepEarlierTerm, before - sinceFailure}}, waits.last(sinceFailure, unseen))
	}
	entry.Steps = append(waits.steps(), entry.GetSteps()...)
}

// servingFor marks the steps that fill an attempt's first part as no part of its pause. It splits the one in which the pause began.
func servingFor(steps []*api.Step, first time.Duration) []*api.Step {
	left := first.Microseconds()
	for i, step := range steps {
		if left <= int64(i) { // each step before it was rounded down
			break
		}
		if step.GetMicros() > left {
			step.Micros -= left
			return slices.Insert(steps, i, &api.Step{Name: step.GetName(), Micros: left, Serving: true})
		}
		step.Serving, left = true, left-step.GetMicros()
	}
	return steps
}

// unopenedFor reports whether none of the replicas in a record's term has heard its primary take writes.
// The shard has then taken none for as long as the term's announcement told them, or 0 if it told none.
func (a Answers) unopenedFor(record *api.Record) (paused time.Duration, unopened bool) {
	for _, answer := range a { // the outcome is the same in any order
		if answer.GetRecord().GetTerm() != record.GetTerm() {
			continue
		}
		if !answer.GetUnopened() {
			return 0, false
		}
		paused, unopened = max(paused, time.Duration(answer.GetUnopenedMicros())*time.Microsecond), true
	}
	return paused, unopened
}

// haltedFor is how long the shard has taken no writes, or 0 if that is not known. A follower may have been
// cut off while others served, so only those with the longest log count, and of those the last to hear from the primary.
func (a Answers) haltedFor(record *api.Record) time.Duration {
	followers := a.without(record.GetPrimary())
	var (
		longest shard.Position
		least   uint64
	)
	for _, answer := range followers {
		if longest.Before(position(answer)) {
			longest = position(answer)
		}
	}
	for _, answer := range followers {
		if halted := answer.GetHaltedMicros(); position(answer) == longest && halted > 0 && (least == 0 || halted < least) {
			least = halted
		}
	}
	return time.Duration(max(least, a[record.GetPrimary()].GetHaltedMicros())) * time.Microsecond
}
