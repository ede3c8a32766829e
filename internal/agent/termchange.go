package agent

import (
	"cmp"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// cooldownAfter term changes in a streak, each that can wait does.
const cooldownAfter = 3

// obstacle returns why a shard-wide fault may not be acted on now, or nil.
func (s *shardWatch) obstacle(seen *inspection, finding *fault.Finding, again time.Duration) *pause {
	a, c := s.agent, s.courses[finding.Name]
	now, plan := a.Sched.Now(), a.planner(seen).For(finding)
	if blocked := plan.Obstacle(seen.Answers); blocked != nil && finding.Remedy != fault.Revive {
		s.findFarStandIns(seen)
		return &pause{api.Wait_WAIT_REPLICAS, blocked.Error(), again}
	}
	if p := cmp.Or(c.waiting(a, finding, seen.slack()), s.mayRepair(finding, seen.ordered(finding), shard.Primary(seen.Record))); p != nil {
		return p
	}
	if joiner := a.planner(seen).UndoesDrain(plan); joiner != nil {
		return &pause{api.Wait_WAIT_HELD, "a drain to end, since with " + joiner.GetId() + " in its cohort the shard would need a place that is drained", a.Timing.Pause}
	}
	if finding.Remedy == fault.Revive && len(s.revivable(seen)) == 0 {
		return &pause{api.Wait_WAIT_HELD, "the hold on the hung member to end", a.Timing.Pause}
	}
	if health := a.Global.Health(); !health.GetUp() {
		return &pause{api.Wait_WAIT_GLOBAL_STORE, "the global store: " + health.GetProblem(), a.Timing.LongestPoll()}
	}
	if p := until(s.healing.returned.Add(a.Timing.Answer()), now, api.Wait_WAIT_NONE, "a cut that has just healed to prove itself"); p != nil && finding.Name == fault.CutOff {
		return p
	}
	idle, open := seen.OpenIdle()
	if rest := a.Timing.OpenTermGrace() + a.Timing.Pause - idle; open && rest > 0 && repair.Abandoned(seen.Record, s.promised) >= stuckAfter {
		// Each fence starts the cells' grace again, so term changes that keep failing would keep them from their repairs.
		return &pause{api.Wait_WAIT_BACKOFF, "its next attempt, after many terms that were abandoned", rest}
	}
	if over := int(seen.Record.GetStreak()) - cooldownAfter; over >= 0 && !finding.Down {
		if p := until(s.learned.Add(a.Timing.Cooldown(over)), now, api.Wait_WAIT_BACKOFF, "a cooldown, after several term changes in a row"); p != nil {
			return p
		}
	}
	if opening := a.Timing.TermOpening() + seen.DiskAllowance(); finding.Remedy == fault.ChangeCohort && !plan.Elective && seen.TermAge < opening {
		// Only an elective change lets the new cohort catch up before anything is fenced.
		if p := until(s.learned.Add(opening), now, api.Wait_WAIT_NONE, "the new term to open"); p != nil {
			p.length = min(p.length, again)
			return p
		}
	}
	return s.episode.backingOff(c, now)
}

// maySeize reports whether the lock's holder has had its time to fence. Each
// abandoned term doubles that, for every agent alike, so two can't duel.
func (s *shardWatch) maySeize(seen *inspection) bool {
	a := s.agent
	patience := a.Timing.Seize(repair.Abandoned(seen.Record, s.promised)+1) + 2*a.answersWithin(seen.asked, 0) + seen.DiskAllowance() + max(a.delay.changeSlack(), seen.slack())
	if seen.Record == nil {
		patience += a.Timing.Abandoned() // its cells take no turns, and no client waits
	}
	return s.episode.maySeize(a.Sched.Now(), patience)
}

// changeTerm makes one attempt.
func (s *shardWatch) changeTerm(seen *inspection, finding *fault.Finding, plan *repair.Plan) *pause {
	a, c := s.agent, s.courses[finding.Name]
	backoff, elective := a.Timing.Pause, slot{limiter: a.electiveChanges}
	if plan.Elective {
		// It does not queue, since this worker must stay free for a failover.
		if backoff, elective.held = a.Timing.LongestBackoff(), a.electiveChanges.Acquire(0); !elective.held {
			retry := min(a.Sched.Now().Sub(s.episode.since)/4+a.Timing.Turn/10, a.Timing.Pause)
			return &pause{api.Wait_WAIT_TURN, "other term changes to finish", sched.Jitter(a.Sched, retry)}
		}
	}
	attempt := a.attempt(seen)
	attempt.Seize, attempt.HeadStart = !plan.Elective && s.maySeize(seen), s.headStart
	entry := &api.Repair{
		Fault: finding.Name, Scope: finding.Scope, Shard: s.name, Detail: finding.Evidence,
	}
	if !plan.Elective && finding.Down {
		entry.OutageMicros = a.Sched.Now().Sub(s.episode.since).Microseconds()
	}
	if !finding.Down || seen.onSilence() { // what may pass, as a death does not
		attempt.StillWanted = func() bool { return s.stillHas(seen, finding) }
	}
	subjects := []*api.Member{shard.Primary(seen.Record)}
	attempt.Forbidden = func() bool {
		return slices.ContainsFunc(subjects, func(m *api.Member) bool { return s.mayRepair(finding, seen.ordered(finding), m) != nil })
	}
	run := func() error { _, err := a.ChangeTerm(entry, plan, attempt, seen.Answers); return err }
	if finding.Remedy == fault.Revive {
		run = s.reviver(entry, plan, attempt, seen)
		for _, target := range s.revivable(seen) {
			subjects = append(subjects, target.Registration.GetMember())
		}
	}
	done, wait := false, &pause{length: a.Timing.Turn}
	// A hold that arrives before the coroutine starts must wait for it too.
	try := a.begin(entry, subjects...)
	a.Sched.Go(func() {
		defer elective.leave()
		err := run()
		try.end(err)
		s.givenUp = max(s.givenUp, entry.GetToken().GetTerm()) // if it was committed, it is not open
		if done = true; s.episode != nil && s.record() == seen.Record {
			wait = s.episode.tried(a, c, entry, err, backoff)
			if next, _ := plan.Next(seen.Answers); err != nil && entry.GetLock() != "" && !plan.Elective && seen.Record != nil && finding.Remedy != fault.Revive {
				s.noteTried(next.GetPrimary())
			}
			// The fault may be this agent's, so one that keeps failing stands back until the others have had their turns.
			if turns := a.Timing.Abandoned() + a.Timing.Pause; err != nil && entry.GetLock() != "" && c.attempts > 1 {
				if plan.Elective {
					turns = a.Timing.SlowTurn()
				}
				for _, other := range s.courses {
					if other == c || !other.entry.Down {
						other.notBefore = a.Sched.Now().Add(turns)
					}
				}
			}
		}
		s.changed.Broadcast()
	})
	// An elective change may wait long for its target, and must not keep this
	// agent from a failover, which seizes its lock.
	verdict := s.verdict
	sched.Until(a.Sched, &s.changed, sched.Forever, func() bool {
		return done || plan.Elective && verdict != s.verdict && (s.verdict.Pressing() || s.verdict.Outcome > max(verdict.Outcome, fault.Outdated))
	})
	return wait
}

// stillHas inspects the shard again, and reports whether it has a fault as grave as one found before.
func (s *shardWatch) stillHas(seen *inspection, found *fault.Finding) bool {
	seen = s.recheck(seen)
	return !seen.outdated && slices.ContainsFunc(seen.findings, func(f *fault.Finding) bool { return f.Down || f.Entry == found.Entry })
}
