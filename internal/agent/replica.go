package agent

import (
	"cmp"
	"errors"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

// classify returns the replica's fault. One whose shard has neither a spec nor
// a record is still being placed, and has none unless it ran and has stopped.
func (r *replicaWatch) classify() (*fault.Replica, *fault.Finding) {
	observed := r.observed()
	if r.dropped || observed.Record == nil && r.shard.spec() == nil && observed.Process.GetPromise().GetBootId() == 0 {
		return observed, nil
	}
	return observed, r.shard.agent.faults.OfReplica(observed)
}

// judge starts or wakes the replica's worker if it has a fault.
func (r *replicaWatch) judge() {
	observed, finding := r.classify()
	r.noteToken(observed.Promised())
	switch a := r.shard.agent; {
	case r.episode != nil:
		r.changed.Broadcast()
	case finding != nil:
		r.episode = newEpisode(a.Sched)
		a.Sched.Go(r.work)
	case observed.Working():
		r.cured()
	}
}

// cured notes that the replica works, whether or not it has been seen to for long.
func (r *replicaWatch) cured() {
	a := r.shard.agent
	r.courses.see(a.Sched.Now())
	r.courses.forget(a.Sched.Now(), a.Timing.Relapse())
	if len(r.courses) == 0 {
		r.courses = nil
	}
	r.worked, r.rivals = true, 0
	r.vindicate()
	if original := r.shard.replica(r.registration.GetReplaces()); original != nil {
		original.vindicate()
	}
}

// work repairs the replica until it has no fault.
func (r *replicaWatch) work() {
	a, e := r.shard.agent, r.episode
	place := slot{limiter: a.replicaRepairs}
	defer place.leave()
	for {
		observed, finding := r.classify()
		r.followCopy(observed, finding)
		if finding == nil {
			r.episode, r.ready = nil, time.Time{}
			r.judge()
			return
		}
		r.see(observed, finding)
		if behind := finding.Behind; behind != nil && behind.Replaceable && r.beforeReplacing(observed, behind) == nil {
			finding = behind
		}
		remedy, wait := r.choose(observed, finding)
		if wait != nil {
			r.ready = time.Time{}
		} else if wait = r.awaitTurn(remedy); wait == nil {
			if !place.takeAtOnce(e, r.admission(remedy)) {
				if len(r.shard.before) > 0 {
					r.lookAgain() // the first agent may have got to it meanwhile
				}
				continue
			}
			wait = r.repair(observed, finding, remedy)
			r.awaitBoot()
		}
		place.leave()
		if e.pause = *wait; wait.length > 0 {
			a.Sched.Wait(&r.changed, wait.length)
		}
	}
}

// see carries the episode, and the course of each fault, on to a new finding.
func (r *replicaWatch) see(observed *fault.Replica, finding *fault.Finding) {
	a, e := r.shard.agent, r.episode
	now := a.Sched.Now()
	afterReport := e.followsReport(finding, now, a.Timing.Cured())
	if afterReport && (!e.finding.Interim || e.attempts == 0) {
		*e = *newEpisode(a.Sched)
	}
	if afterReport {
		for _, c := range r.courses {
			c.notBefore = time.Time{} // its next fault may have a new cause, which must not wait
		}
	}
	if finding.Scope == api.Scope_SCOPE_REPORT && observed.Working() && !observed.Status.GetReseeding() && observed.Status.GetUnready() == "" && finding.Name != r.reported() {
		r.cured()
	}
	if r.courses == nil {
		r.courses = courses{}
	}
	r.courses.see(now, finding.WithBehind()...)
	e.see(finding, now)
}

// reported names the episode's last finding.
func (r *replicaWatch) reported() string {
	if r.episode.finding == nil {
		return ""
	}
	return r.episode.finding.Name
}

// choose returns the remedy that is due, or why there is none now.
func (r *replicaWatch) choose(observed *fault.Replica, finding *fault.Finding) (fault.Remedy, *pause) {
	a, c := r.shard.agent, r.courses[finding.Name]
	now := a.Sched.Now()
	if p := c.waiting(a, finding, r.slack()); p != nil {
		return fault.None, p
	}
	if p := until(c.present.Add(r.diskAllowance()), now, api.Wait_WAIT_NONE, "its slow disk"); p != nil && finding.Name == fault.Unannounced {
		return fault.None, p // the announcement may be on its way to the disk, and a higher token would start that again
	}
	remedy := finding.RemedyAfter(c.attempts)
	if remedy != finding.Remedy && (observed.Open() || observed.Record.GetPrimary() == r.member().GetId()) {
		remedy = finding.Remedy // the cell tier may do no more to it
	}
	delay := r.beforeReplacing(observed, finding)
	if delay == nil {
		remedy = fault.Replace
	}
	if p := cmp.Or(r.shard.mayRepair(finding, r.ordered(observed, finding, remedy), r.member()), r.openTerm(observed, remedy, now)); p != nil {
		return fault.None, p
	}
	switch health := a.Cell.Health(); {
	case a.stale[r.shard.name]: // such as by the replacement that has just been placed
		return fault.None, &pause{api.Wait_WAIT_TURN, "this agent to take in a change to the shard", a.Timing.Turn}
	case !health.GetUp() && !r.stands(remedy):
		return fault.None, &pause{api.Wait_WAIT_CELL_STORE, "cell " + a.self.GetCell() + "'s store: " + health.GetProblem(), a.Timing.Pause}
	case remedy == fault.Replace:
		return remedy, delay
	}
	wait := r.episode.backingOff(c, now)
	if wait != nil && delay.length > 0 {
		wait.length = min(wait.length, delay.length)
	}
	return remedy, wait
}

// openTerm applies rule 1 to a replica whose promised term has no record.
func (r *replicaWatch) openTerm(observed *fault.Replica, remedy fault.Remedy, now time.Time) *pause {
	const reason = "the term change that fenced it"
	t := r.shard.agent.Timing
	switch {
	case !observed.Open() || remedy == fault.Start || remedy == fault.Replace:
		return nil
	case remedy != fault.Mend:
		return &pause{api.Wait_WAIT_OPEN_TERM, reason, t.Pause}
	case observed.Promised().GetSeq() > 0:
		return nil
	}
	progressed := r.heard.Add(-time.Duration(r.status.GetOpenIdleMs()) * time.Millisecond)
	if p := until(progressed.Add(t.OpenTermGrace()+r.diskAllowance()), now, api.Wait_WAIT_OPEN_TERM, reason); p != nil || now.Sub(r.heard) < t.Turn {
		return p
	}
	// Progress is not pushed, so the grace has passed only if a fresh answer says so.
	if r.askNow(t.Answer()) {
		return &pause{api.Wait_WAIT_OPEN_TERM, reason, 0}
	}
	return &pause{api.Wait_WAIT_OPEN_TERM, reason, t.Turn}
}

func (r *replicaWatch) target(observed *fault.Replica) repair.Target {
	host, _ := r.shard.agent.Directory.Host(r.member().GetHost())
	return repair.Target{
		Registration: r.registration, Host: host.Host, Record: observed.Record, Promised: observed.Promised(),
		BootID: cmp.Or(observed.Status.GetBootId(), observed.Process.GetPromise().GetBootId()),

		PromisedTerm: func() uint64 { return r.observed().Promised().GetTerm() }, News: &r.changed,
	}
}

// repair makes one attempt at a remedy.
func (r *replicaWatch) repair(observed *fault.Replica, finding *fault.Finding, remedy fault.Remedy) *pause {
	a, e, c := r.shard.agent, r.episode, r.courses[finding.Name]
	entry := &api.Repair{Fault: finding.Name, Scope: finding.Scope, Shard: r.shard.name, Replica: r.member().GetId(), Detail: finding.Evidence}
	if remedy != finding.Remedy {
		entry.Detail += "; earlier remedies failed, so this one is to " + string(remedy)
	}
	target, token := r.target(observed), r.token
	target.Seize, target.Stand = r.maySeize(remedy), r.stands(remedy)
	ordered := r.ordered(observed, finding, remedy)
	target.Overtaken = func() bool { return r.token != token || r.shard.mayRepair(finding, ordered, r.member()) != nil }
	try := a.begin(entry, r.member())
	wait, err := r.apply(remedy, try, target)
	if r.copying != nil && r.copying.attempt == try {
		try.letGo()
	} else {
		try.end(err)
	}
	if wait == nil {
		return e.tried(a, c, entry, err, a.Timing.LongestBackoff())
	}
	if remedy != finding.Remedy && remedy != fault.Replace {
		c.attempts++ // this rung has to wait, and the others must not
	}
	return wait
}

// apply carries out a remedy, or returns what it has to wait for.
func (r *replicaWatch) apply(remedy fault.Remedy, try *attempt, target repair.Target) (*pause, error) {
	a, entry := r.shard.agent, try.entry
	switch remedy {
	case fault.Mend:
		return nil, r.mend(try, target, nil)
	case fault.Reseed:
		return r.reseed(try, target)
	case fault.Start:
		return nil, r.start(entry, target, false)
	case fault.Restart:
		return r.cautiously(remedy, entry, func() error {
			if !r.answering() && r.stirs() {
				return repair.ErrOvertaken
			}
			return r.start(entry, target, true)
		})
	case fault.Retire:
		err := a.Retire(entry, target)
		if err == nil {
			sched.Until(a.Sched, &r.changed, a.Timing.Answer(), func() bool { return r.dropped })
		}
		return nil, err
	default:
		return r.replace(entry, target)
	}
}

func (r *replicaWatch) mend(try *attempt, target repair.Target, reseedFrom *api.Member) error {
	a := r.shard.agent
	status, err := a.Mend(try.entry, target, reseedFrom)
	switch {
	case err == nil:
		if reseedFrom != nil {
			r.copying = &wholeCopy{attempt: try, bootBefore: target.BootID, boot: status.GetBootId(), began: a.Sched.Now()}
			r.episode.reseeds++
		}
		r.hear(status)
	case api.Refused(err, api.Code_CODE_WRONG_BOOT):
		r.askNow(a.Timing.Answer()) // a machine that rebooted closed no connection, so the watch is still waiting
	case errors.Is(err, transport.ErrDown) && r.answering():
		r.miss(err, a.Sched.Now()) // nor did one that lost power
	}
	return err
}
