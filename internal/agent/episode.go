package agent

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/store"
)

const (
	// freeAttempts are made without a pause: one fault often takes several
	// remedies in a row, such as a start and then a mend.
	freeAttempts = 3
	firstBackoff = 50 * time.Millisecond
	maxBackoff   = 10 * time.Second
	// stuckAfter attempts, a fault is shown as stuck, and its remedy escalates.
	stuckAfter = 8
	// lockRetry is the pause after finding a lock taken.
	lockRetry = 100 * time.Millisecond
)

// pause is why a fault is not being repaired now, and for how long at most
// before it is judged again. Any new observation cuts it short.
type pause struct {
	wait   api.Wait
	reason string
	length time.Duration
}

// episode is an unbroken time during which a replica or a shard has some fault.
type episode struct {
	since     time.Time
	sinceWall time.Time
	// finding is the fault now, if one is known, and named since when it has had that name.
	finding *fault.Finding
	named   time.Time
	pause   pause

	// reseeds counts the attempts that began a whole copy, and streak those since
	// the replica last worked or had a standing report, which set the back-off and the escalation.
	attempts, reseeds, streak int
	notBefore                 time.Time
	lastError                 error
}

func newEpisode(s sched.Scheduler) *episode { return &episode{since: s.Now(), sinceWall: s.Wall()} }

func (e *episode) see(finding *fault.Finding, now time.Time) {
	if finding != nil && (e.finding == nil || e.finding.Entry != finding.Entry) {
		e.named = now
	}
	e.finding = finding
}

func (e *episode) stuck() bool { return e != nil && e.attempts >= stuckAfter }

// followsReport reports whether a finding ends a standing report.
func (e *episode) followsReport(finding *fault.Finding, now time.Time) bool {
	was := e.finding
	return was != nil && was.Entry != finding.Entry && was.Scope == api.Scope_SCOPE_REPORT && now.Sub(e.named) > maxBackoff
}

// until pauses up to an instant, and is nil once that has passed.
func until(at, now time.Time, wait api.Wait, reason string) *pause {
	if !now.Before(at) {
		return nil
	}
	return &pause{wait, reason, at.Sub(now)}
}

// ripening is the pause for a fault that may yet be a passing state, or has no remedy.
func (e *episode) ripening(now time.Time) *pause {
	if p := until(e.named.Add(e.finding.Patience), now, api.Wait_WAIT_NONE, "a moment, in case it passes"); p != nil {
		return p
	}
	if e.finding.Remedy == fault.None {
		return &pause{e.finding.Wait, e.finding.Evidence, time.Second}
	}
	return nil
}

func (e *episode) backingOff(now time.Time) *pause {
	if !now.Before(e.notBefore) {
		return nil
	}
	reason := "its next attempt"
	if e.lastError != nil {
		reason += ", after: " + e.lastError.Error()
	}
	return until(e.notBefore, now, api.Wait_WAIT_BACKOFF, reason)
}

// tried counts an attempt, and sets the pause before the next one. An attempt
// that got no lock changed nothing, and does not count.
func (e *episode) tried(s sched.Scheduler, entry *api.Repair, err error, limit time.Duration) *pause {
	if entry.GetLock() == "" {
		e.notBefore, e.lastError = s.Now(), err
		switch blocked, ok := errors.AsType[*repair.Blocked](err); {
		case ok:
			return &pause{api.Wait_WAIT_REPLICAS, blocked.Error(), lockRetry}
		case errors.Is(err, store.ErrSuperseded):
			return &pause{}
		}
		e.notBefore = e.notBefore.Add(sched.Jitter(s, lockRetry))
		return &pause{api.Wait_WAIT_TURN, fmt.Sprint("the lock: ", err), lockRetry}
	}
	e.attempts++
	e.streak++
	e.lastError = err
	if over := e.streak - freeAttempts; over >= 0 {
		e.notBefore = s.Now().Add(min(sched.Jitter(s, firstBackoff<<min(over, 10)), limit))
	}
	return &pause{}
}

// report describes the episode to an operator, or returns nil while there is nothing to say.
// One that is stuck is shown in its passing states too, or no alert on it would hold.
func (e *episode) report(a *Agent, shardName, replica string) *api.Fault {
	if e == nil || e.finding == nil || a.Sched.Now().Sub(e.named) < e.finding.Patience && !e.stuck() {
		return nil
	}
	return &api.Fault{
		Name: e.finding.Name, Scope: e.finding.Scope, Shard: shardName, Replica: replica,
		Evidence: e.finding.Evidence, SinceUnixMs: e.sinceWall.UnixMilli(),
		Wait: e.pause.wait, WaitsFor: e.pause.reason,
		Attempts: uint32(e.attempts), Stuck: e.stuck(),
		Agent: a.self.GetName(), Cell: a.self.GetCell(),
	}
}

// attempt is a repair under way.
type attempt struct {
	agent *Agent
	entry *api.Repair
	// subject is the replica repaired, or the primary.
	subject *api.Member
	start   time.Time
}

// record runs an operator's repair from its beginning to its end.
func (a *Agent) record(entry *api.Repair, run func() error) error {
	try := a.begin(entry, nil)
	err := run()
	try.end(err)
	return err
}

// begin starts a repair. A new hold waits for it, unless an operator asked for it.
func (a *Agent) begin(entry *api.Repair, subject *api.Member) *attempt {
	a.entries++
	entry.Id = fmt.Sprintf("%s-%d", a.idPrefix, a.entries)
	entry.Agent, entry.Cell, entry.StartedUnixNs = a.self.GetName(), a.self.GetCell(), a.Sched.Wall().UnixNano()
	try := &attempt{a, entry, subject, a.Sched.Now()}
	if entry.GetBy() == "" {
		a.running = append(a.running, try)
	}
	return try
}

// letGo notes the time so far, and says that the agent will change nothing more, so no hold need wait.
func (t *attempt) letGo() {
	a := t.agent
	t.entry.Micros = a.Sched.Now().Sub(t.start).Microseconds()
	if a.acted != nil && t.entry.GetLock() != "" && slices.Contains(a.running, t) {
		a.acted(t.entry)
	}
	a.running = slices.DeleteFunc(a.running, func(r *attempt) bool { return r == t })
	a.finished.Broadcast()
}

// end writes the repair into the history, if it got a lock or an operator asked for it.
func (t *attempt) end(err error) {
	a, entry := t.agent, t.entry
	if err != nil {
		entry.Error = err.Error()
	}
	t.letGo()
	if entry.GetLock() != "" || entry.GetBy() != "" {
		a.Cell.Log(entry)
		if a.observe != nil {
			a.observe(entry)
		}
	}
}

// Obey takes a hold, and returns once no automatic repair runs in its scope.
func (a *Agent) Obey(hold *api.Hold) {
	a.Directory.LearnHold(hold)
	inForce := repair.InForce([]*api.Hold{hold}, a.Sched.Wall())
	sched.Until(a.Sched, &a.finished, sched.Forever, func() bool {
		return !slices.ContainsFunc(a.running, func(r *attempt) bool { return repair.Holding(inForce, r.entry.GetShard(), r.subject) != nil })
	})
}
