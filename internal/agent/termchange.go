package agent

import (
	"errors"
	"slices"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// maySeize reports whether the lock's holder has had its time to fence. Each
// abandoned term doubles that, for every agent alike, so two can't duel.
func (s *shardWatch) maySeize(seen *inspection) bool {
	a := s.agent
	patience := a.Timing.Seize(repair.Abandoned(seen.Record, s.promised)+1) + 2*a.inspector.answersWithin(seen.asked, 0)
	patience += seen.DiskAllowance() + max(a.delay.ChangeSlack(), seen.Slack())
	if seen.Record == nil {
		patience += a.Timing.BootstrapStalled() // its cells take no turns, and no client waits
	}
	return s.episode.maySeize(a.Sched.Now(), patience)
}

// changeTerm makes one attempt.
func (s *shardWatch) changeTerm(seen *inspection, finding *fault.Finding, plan *repair.Plan) *pause {
	a, c := s.agent, s.retries[finding.Name]
	backoff := a.Timing.Pause
	if plan.Elective {
		// It does not queue, since this worker must stay free for a failover.
		if backoff = a.Timing.LongestBackoff(); !a.electiveChanges.Acquire(0) {
			retry := min(a.Sched.Now().Sub(s.episode.since)/4+a.Timing.Turn/10, a.Timing.Pause)
			return &pause{api.Wait_WAIT_TURN, "other term changes to finish", sched.Jitter(a.Sched, retry)}
		}
	}
	s.episode.noteWait(a.Sched.Now(), s.episode.cause())
	attempt := a.attempt(seen)
	attempt.Seize, attempt.HeadStart = !plan.Elective && s.maySeize(seen), s.headStart
	entry := &api.Repair{
		Fault: finding.Name, Scope: finding.Scope, Shard: s.name, Detail: finding.Evidence,
	}
	if !plan.Elective && finding.Down {
		entry.OutageMicros = a.Sched.Now().Sub(s.episode.since).Microseconds()
	}
	if !finding.Down || seen.onSilence() || finding.Name == fault.DatabaseDown { // what may pass, as a death does not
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
	try := a.ledger.begin(entry, subjects...)
	refund := func() {}
	if host := seen.electiveDestination(finding, plan); host != "" {
		refund = a.verdicts.Spend(host)
	}
	a.Sched.Go(func() {
		if plan.Elective {
			defer a.electiveChanges.Release()
		}
		err := run()
		if err != nil {
			refund()
		}
		try.end(err)
		s.givenUp = max(s.givenUp, entry.GetToken().GetTerm()) // if it was committed, it is not open
		if done = true; s.episode != nil && s.record() == seen.Record {
			s.episode.noteWait(a.Sched.Now(), causeOfFailure(entry, err))
			wait = s.episode.tried(a, c, entry, err, backoff)
			if err != nil && entry.GetLock() != "" && !errors.Is(err, repair.ErrCopyNeedless) {
				s.noteFailure(seen, finding, plan, c)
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

// noteFailure takes in an attempt that got the lock and then failed.
func (s *shardWatch) noteFailure(seen *inspection, finding *fault.Finding, plan *repair.Plan, retry *retryState) {
	a := s.agent
	s.episode.failed = a.Sched.Now()
	if next, _ := plan.Next(seen.Answers); !plan.Elective && seen.Record != nil && finding.Remedy != fault.Revive {
		s.noteTried(next.GetPrimary())
	}
	if retry.attempts <= 1 {
		return
	}
	// The fault may be this agent's, so one that keeps failing stands back until the others have had their turns.
	turns := a.Timing.Abandoned() + a.Timing.Pause
	if plan.Elective {
		turns = a.Timing.SlowTurn()
	}
	for _, other := range s.retries {
		if other == retry || !other.entry.Down {
			other.notBefore = a.Sched.Now().Add(turns)
		}
	}
}

// stillHas inspects the shard again, and reports whether it has a fault as grave as one found before.
func (s *shardWatch) stillHas(seen *inspection, found *fault.Finding) bool {
	seen = s.recheck(seen)
	return !seen.outdated && slices.ContainsFunc(seen.findings, func(f *fault.Finding) bool { return f.Down || f.Entry == found.Entry })
}
