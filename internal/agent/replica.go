package agent

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/store"
)

const (
	// openTermGrace leaves a replica to a term change that is making progress.
	openTermGrace = 2 * time.Second
	// replaceAfter is how long after its lease ran out a host may still return.
	replaceAfter = 12 * time.Second
	// Reseeds have limits of their own, so they never hold up a quick repair.
	maxReseedsPerHost, maxReseeds = 4, 16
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
func (r *replicaWatch) judge() *fault.Replica {
	observed, finding := r.classify()
	if r.episode != nil {
		r.changed.Broadcast()
	} else if finding != nil {
		r.episode = newEpisode(r.shard.agent.Sched)
		r.shard.agent.Sched.Go(r.work)
	}
	return observed
}

// work repairs the replica until it has no fault.
func (r *replicaWatch) work() {
	s, e := r.shard.agent.Sched, r.episode
	place := seat{limiter: r.shard.agent.replicaRepairs}
	defer place.leave()
	for {
		observed, finding := r.classify()
		r.followCopy(observed, finding)
		if finding == nil {
			r.episode = nil
			return
		}
		afterReport := e.followsReport(finding, s.Now())
		if afterReport && (!e.finding.Interim || e.attempts == 0) {
			*e = *newEpisode(s)
		}
		if afterReport || finding.Name == fault.Recovering && observed.Working() {
			e.streak, e.notBefore = 0, time.Time{} // its next fault may be a new one, which must not wait
		}
		e.see(finding, s.Now())
		wait := r.obstacle(observed, finding)
		if wait == nil {
			if !place.takeAtOnce(e) {
				continue
			}
			wait = r.repair(observed, finding)
		}
		place.leave()
		if e.pause = *wait; wait.length > 0 {
			s.Wait(&r.changed, wait.length)
		}
	}
}

// obstacle returns why the fault may not be repaired now, or nil.
func (r *replicaWatch) obstacle(observed *fault.Replica, finding *fault.Finding) *pause {
	a, e := r.shard.agent, r.episode
	now := a.Sched.Now()
	if p := cmp.Or(e.ripening(now), r.shard.mayRepair(finding, r.member()), r.openTerm(observed, finding, now)); p != nil {
		return p
	}
	if a.stale[r.shard.name] { // such as by the replacement that has just been placed
		return &pause{api.Wait_WAIT_TURN, "this agent to take in a change to the shard", lockRetry}
	}
	if health := a.Cell.Health(); !health.GetUp() {
		return &pause{api.Wait_WAIT_CELL_STORE, "cell " + a.self.GetCell() + "'s store: " + health.GetProblem(), time.Second}
	}
	if finding.Remedy == fault.Replace {
		gone, _ := r.hostGone()
		delay := cmp.Or(time.Duration(r.shard.spec().GetReplaceAfterMs())*time.Millisecond, replaceAfter)
		if p := until(gone.Add(delay), now, api.Wait_WAIT_DELAY, "its host to return, before it is replaced"); p != nil {
			return p
		}
	}
	return cmp.Or(until(e.since.Add(time.Duration(r.shard.rank)*takeOverAfter), now, api.Wait_WAIT_TURN, "the agent that goes first"), e.backingOff(now))
}

// openTerm applies rule 1 to a replica whose promised term has no record.
func (r *replicaWatch) openTerm(observed *fault.Replica, finding *fault.Finding, now time.Time) *pause {
	const reason = "the term change that fenced it"
	switch {
	case !observed.Open() || finding.Remedy == fault.Start || finding.Remedy == fault.Replace:
		return nil
	case finding.Remedy != fault.Mend:
		return &pause{api.Wait_WAIT_OPEN_TERM, reason, time.Second}
	case observed.Promised().GetSeq() > 0:
		return nil
	}
	progressed := r.heard.Add(-time.Duration(r.status.GetOpenIdleMs()) * time.Millisecond)
	if p := until(progressed.Add(openTermGrace), now, api.Wait_WAIT_OPEN_TERM, reason); p != nil || now.Sub(r.heard) < lockRetry {
		return p
	}
	// Progress is not pushed, so the grace has passed only if a fresh answer says so.
	if r.askNow() {
		return &pause{api.Wait_WAIT_OPEN_TERM, reason, 0}
	}
	return &pause{api.Wait_WAIT_OPEN_TERM, reason, lockRetry}
}

func (r *replicaWatch) target(observed *fault.Replica) repair.Target {
	host, _ := r.shard.agent.Directory.Host(r.member().GetHost())
	return repair.Target{
		Registration: r.registration, Host: host.Host, Record: observed.Record, Promised: observed.Promised(),
		BootID: cmp.Or(observed.Status.GetBootId(), observed.Process.GetPromise().GetBootId()),
	}
}

// repair makes one attempt at the fault's remedy.
func (r *replicaWatch) repair(observed *fault.Replica, finding *fault.Finding) *pause {
	a, e := r.shard.agent, r.episode
	entry := &api.Repair{Fault: finding.Name, Scope: finding.Scope, Shard: r.shard.name, Replica: r.member().GetId(), Detail: finding.Evidence}
	remedy := finding.Remedy
	if remedy == fault.Mend && e.streak == stuckAfter && !observed.Open() && observed.Record.GetPrimary() != r.member().GetId() {
		remedy, entry.Detail = fault.Restart, "restarted, since mending it keeps failing"
	}
	try := a.begin(entry, r.member())
	wait, err := r.apply(remedy, try, r.target(observed))
	if r.copying != nil && r.copying.attempt == try {
		try.letGo()
	} else {
		try.end(err)
	}
	if wait != nil && remedy != finding.Remedy {
		e.streak++ // the escalation has to wait, and mending must not
	}
	return cmp.Or(wait, e.tried(a.Sched, entry, err, maxBackoff))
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
		defer r.expectStart()
		return nil, a.Start(entry, target, false)
	case fault.Restart:
		return a.withinBudget(entry, func() error {
			defer r.expectStart()
			return a.Start(entry, target, true)
		})
	case fault.Retire:
		err := a.Retire(entry, target)
		if err == nil {
			sched.Until(a.Sched, &r.changed, answerWithin, func() bool { return r.dropped })
		}
		return nil, err
	default:
		err := a.replace(entry, target, false)
		if errors.Is(err, errNoSpareHost) {
			return &pause{api.Wait_WAIT_OPERATOR, err.Error(), time.Second}, nil
		}
		return nil, err
	}
}

func (r *replicaWatch) mend(try *attempt, target repair.Target, reseedFrom *api.Member) error {
	status, err := r.shard.agent.Mend(try.entry, target, reseedFrom)
	if err == nil {
		if reseedFrom != nil {
			r.copying = &wholeCopy{attempt: try, bootBefore: target.BootID, boot: status.GetBootId(), began: r.shard.agent.Sched.Now()}
			r.episode.reseeds++
		}
		r.hear(status)
	} else if api.Refused(err, api.Code_CODE_WRONG_BOOT) {
		r.askNow() // a machine that rebooted closed no connection, so the watch is still waiting
	}
	return err
}

var errNoSpareHost = errors.New("a live host in the cell that has no replica of this shard, and is neither drained nor held")

// replace places a replica's replacement on the emptiest host that may take it.
func (a *Agent) replace(entry *api.Repair, target repair.Target, requested bool) error {
	name, holds := target.Registration.GetShard(), a.holds()
	taken := repair.Members(a.Directory.Replicas(name))
	hosts := slices.DeleteFunc(slices.Clone(a.Directory.Hosts()), func(h store.HostState) bool {
		place := &api.Member{Id: h.Host.GetName(), Host: h.Host.GetName(), Cell: h.Host.GetCell()}
		return !h.Alive || repair.Drained(holds, place) || !requested && repair.Holding(holds, name, place) != nil ||
			slices.ContainsFunc(taken, func(m *api.Member) bool { return m.GetHost() == place.GetHost() })
	})
	if len(hosts) == 0 {
		return errNoSpareHost
	}
	load := func(h store.HostState) int { return h.Replicas + a.placing[h.Host.GetName()] }
	host := slices.MinFunc(hosts, func(x, y store.HostState) int {
		return cmp.Or(cmp.Compare(load(x), load(y)), shard.CompareRank(name, x.Host.GetName(), y.Host.GetName()))
	}).Host
	a.placing[host.GetName()]++
	defer func() { a.placing[host.GetName()]-- }()
	return a.Place(entry, target, host, requested)
}
