package agent

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/agent/pace"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/store"
)

const (
	// freeAttempts at one fault are made without a pause.
	freeAttempts = 3
	// stuckAfter attempts, an episode is shown as stuck.
	stuckAfter = 8
)

// pause is why a fault is not being repaired now, and for how long at most
// before it is judged again. Any new observation cuts it short.
type pause struct {
	wait   api.Wait
	reason string
	length time.Duration
}

// until pauses up to an instant, and is nil once that has passed.
func until(at, now time.Time, wait api.Wait, reason string) *pause {
	if !now.Before(at) {
		return nil
	}
	return &pause{wait, reason, at.Sub(now)}
}

// retryState is how far the remedies for one fault have got. Each fault has its own,
// so a remedy that succeeds leaves the next one no back-off to wait out.
type retryState struct {
	entry *fault.Entry
	// since is when the fault was first seen, and seen when last. present is when it last appeared, or zero while it is absent.
	since, seen, present time.Time
	attempts             int
	notBefore            time.Time
	// reseeds counts the attempts that began a whole copy. A fault that relapses may do so in a new episode each time.
	reseeds int
	// refused is when an attempt at an operator's move was last refused before its lock, if the latest was.
	refused time.Time
	// excusedUntil is the end of a wait that outlasts its reason.
	excusedUntil time.Time
}

// retries holds the state of each fault that is present, or may return.
type retries map[string]*retryState

// see notes the faults that are present now.
func (cs retries) see(now time.Time, findings ...*fault.Finding) {
	cs.seeSome(now, findings, func(*retryState) bool { return false })
}

// seeSome is see, for a look that may have missed some.
func (cs retries) seeSome(now time.Time, findings []*fault.Finding, missed func(*retryState) bool) {
	for _, c := range cs {
		if !missed(c) && !slices.ContainsFunc(findings, func(f *fault.Finding) bool { return f.Entry == c.entry }) {
			c.present = time.Time{}
		}
	}
	cs.add(now, findings...)
}

// add notes faults that are present, and says nothing of the rest.
func (cs retries) add(now time.Time, findings ...*fault.Finding) {
	for _, f := range findings {
		if cs[f.Name] == nil {
			cs[f.Name] = &retryState{entry: f.Entry, since: now}
		}
		c := cs[f.Name]
		if c.seen = now; c.present.IsZero() {
			c.present = now
		}
	}
}

// inTurn puts last the findings whose moves have been refused, so that one which waits long does not keep out the rest.
func (cs retries) inTurn(findings []*fault.Finding) []*fault.Finding {
	return slices.SortedStableFunc(slices.Values(findings), func(x, y *fault.Finding) int { return cs[x.Name].refused.Compare(cs[y.Name].refused) })
}

// forget drops the retries of faults that have been cured. One that relapses must first have stayed away for a time.
func (cs retries) forget(now time.Time, relapse time.Duration) {
	maps.DeleteFunc(cs, func(_ string, c *retryState) bool {
		return c.present.IsZero() && (!c.entry.Relapses || now.Sub(c.seen) > relapse)
	})
}

// waiting is the pause for a fault that may yet be a passing state, or has no remedy. The slack is that of the replicas concerned.
func (c *retryState) waiting(a *Agent, finding *fault.Finding, patience, slack time.Duration) *pause {
	const reason = "a moment, in case it passes"
	now, excused := a.Sched.Now(), patience > finding.Patience
	if patience > 0 {
		patience += max(a.delay.ChangeSlack(), slack)
	}
	if p := until(c.present.Add(patience), now, api.Wait_WAIT_NONE, reason); p != nil {
		// A cause ends a moment before the fault that it explained. If the wait ended with it, a primary would be moved just as it recovered.
		if excused {
			c.excusedUntil = now.Add(min(p.length, a.Timing.Watch()))
		}
		return p
	}
	if p := until(c.excusedUntil, now, api.Wait_WAIT_NONE, reason); p != nil {
		return p
	}
	if finding.Remedy == fault.None {
		return &pause{finding.Wait, finding.Evidence, a.Timing.Pause}
	}
	return nil
}

// episode is an unbroken time during which a replica or a shard has some fault.
type episode struct {
	since     time.Time
	sinceWall time.Time
	// finding is the fault now, if one is known, and named since when it has had that name.
	finding *fault.Finding
	named   time.Time
	pause   pause
	// turnCame is when this agent last stopped waiting for those ahead of it.
	turnCame time.Time
	// locked is since when the lock has been found taken, with no progress by its holder.
	locked time.Time

	// failed is when a term change last did so after it had got the lock.
	failed time.Time
	// blocked is set if the last attempt found too few answers, as it may after a reopening.
	blocked bool

	// waits accounts for a shard's episode up to noted. changing is set if the last inspection found a term change under way.
	waits    repair.Waits
	noted    time.Time
	changing bool

	// applied is how far the primary had applied its log at the last inspection that it answered.
	applied uint64
	// answered is the most replicas that have answered one of a shard's inspections.
	answered int
	// far holds the silent members of other cells, for a shard that is down.
	far map[string]*farMember
	// farStandIns are the replacements in other cells, as their stores listed them at farListed.
	farStandIns []*api.Registration
	farListed   time.Time

	// witnesses are asked about a replica that seems yet to join its cohort.
	witnesses witnesses
	// reseeds counts the attempts that began a whole copy.
	attempts, reseeds int
	copied            copyHeadway
	lastError         error
}

func newEpisode(s sched.Scheduler) *episode { return &episode{since: s.Now(), sinceWall: s.Wall()} }

func (e *episode) see(finding *fault.Finding, now time.Time) {
	if finding != nil && (e.finding == nil || e.finding.Entry != finding.Entry) {
		e.named = now
	}
	e.finding = finding
}

// takeAtOnce takes a permit, and reports whether it did so without waiting. Meanwhile the episode shows why it waits.
func (e *episode) takeAtOnce(place *pace.Permit, through *pace.Admission) bool {
	e.pause = pause{wait: api.Wait_WAIT_TURN, reason: "other repairs to finish"}
	defer func() { e.pause = pause{} }()
	return place.TakeAtOnce(through)
}

func (e *episode) stuck() bool { return e != nil && e.attempts >= stuckAfter }

// followsReport reports whether a finding ends a report that has stood for a time.
func (e *episode) followsReport(finding *fault.Finding, now time.Time, stood time.Duration) bool {
	was := e.finding
	return was != nil && was.Entry != finding.Entry && was.Scope == api.Scope_SCOPE_REPORT && now.Sub(e.named) > stood
}

func (e *episode) backingOff(c *retryState, now time.Time) *pause {
	reason := "its next attempt"
	if e.lastError != nil && now.Before(c.notBefore) {
		reason += ", after: " + e.lastError.Error()
	}
	return until(c.notBefore, now, api.Wait_WAIT_BACKOFF, reason)
}

// maySeize reports whether the lock has been left long enough to a holder that shows no progress.
func (e *episode) maySeize(now time.Time, patience time.Duration) bool {
	return !e.locked.IsZero() && now.Sub(e.locked) >= patience
}

// tried takes the outcome of an attempt. One that got no lock changed nothing, and does not count.
func (e *episode) tried(a *Agent, c *retryState, entry *api.Repair, err error, limit time.Duration) *pause {
	blocked, isBlocked := errors.AsType[*repair.Blocked](err)
	if c.refused = (time.Time{}); isBlocked && blocked.Loses {
		c.refused = a.Sched.Now()
	}
	if e.blocked = isBlocked; entry.GetLock() != "" {
		e.lastError, e.locked = err, time.Time{}
		e.count(a, c, limit)
		return &pause{}
	}
	switch {
	case isBlocked:
		return &pause{api.Wait_WAIT_REPLICAS, blocked.Error(), a.Timing.Turn}
	case errors.Is(err, store.ErrSuperseded), errors.Is(err, repair.ErrOvertaken):
		return &pause{}
	case errors.Is(err, store.ErrLocked) && e.locked.IsZero():
		e.locked = a.Sched.Now()
	}
	retry := a.Timing.Turn
	if !errors.Is(err, store.ErrLocked) {
		retry = sched.Jitter(a.Sched, retry/4) // the store's health is asked first, and may be back at once
	}
	e.lastError, c.notBefore = err, a.Sched.Now().Add(retry)
	return &pause{api.Wait_WAIT_TURN, fmt.Sprint("the lock: ", err), retry}
}

// count notes an attempt, by this agent or another, and sets the pause before the next.
func (e *episode) count(a *Agent, c *retryState, limit time.Duration) {
	e.attempts++
	if c.attempts++; c.attempts >= freeAttempts {
		c.notBefore = a.Sched.Now().Add(min(sched.Jitter(a.Sched, a.Timing.Retry(c.attempts-freeAttempts)), limit))
	}
	if c.entry.Relapses && c.entry.Ladder != nil {
		rest := a.Timing.Trial() // only time shows whether the remedy worked
		if c.attempts > freeAttempts && c.entry.RemedyAfter(c.attempts) == c.entry.Remedy {
			// The whole ladder has failed twice. Each restart takes the replica from its shard, whose failover may need it.
			rest = a.Timing.GiveUp()
		}
		c.notBefore = a.Sched.Now().Add(rest)
	}
}

// report describes the episode to an operator, or returns nil while there is nothing to say.
// One that is stuck is shown in its passing states too, or no alert on it would hold.
func (e *episode) report(a *Agent, shardName, replica string) *api.Fault {
	if e == nil || e.finding == nil || a.Sched.Now().Sub(e.named) < e.finding.Patience && !e.stuck() {
		return nil
	}
	return e.describe(a, e.finding, shardName, replica)
}

// began dates the episode by the wall clock as it is now, so that a step of that changes no age. Otherwise the date stays the same.
func (e *episode) began(s sched.Scheduler) time.Time {
	const step = time.Second
	if byNow := s.Wall().Round(0).Add(-s.Now().Sub(e.since)); byNow.Sub(e.sinceWall).Abs() > step {
		e.sinceWall = byNow
	}
	return e.sinceWall
}

func (e *episode) describe(a *Agent, finding *fault.Finding, shardName, replica string) *api.Fault {
	return &api.Fault{
		Name: finding.Name, Scope: finding.Scope, Shard: shardName, Replica: replica,
		Evidence: finding.Evidence, SinceUnixMs: e.began(a.Sched).UnixMilli(),
		Wait: e.pause.wait, WaitsFor: e.pause.reason,
		Attempts: uint32(e.attempts), Stuck: e.stuck(),
		Agent: a.self.GetName(), Cell: a.self.GetCell(),
	}
}
