package agent

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/agent/pace"
	"cellmend/internal/agent/ticket"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

// repairer decides what one replica needs, from the evidence that its watch has gathered, and carries that out.
// The watch knows nothing of it: it has the shard judged again after each piece of news.
type repairer struct {
	*replicaWatch

	// episode is set while a worker runs.
	episode  *episode
	retries  retries
	handover handover
	// worked is set once the replica has been seen to work, and harmed lists the harmful remedies that it has had since it last did.
	worked bool
	harmed []fault.Remedy
	// copying is the reseed that this agent began, until it has ended.
	copying *wholeCopy
	// ticket is a reseed's, in its host's queue.
	ticket *ticket.Ticket

	// token is the highest that the replica is known to have, and rivals counts other agents' since it last worked.
	token  *api.Token
	rivals int
	// ready is since when a remedy has been due, and looked when the replica was last asked about before a takeover.
	ready, looked time.Time

	// No replacement is placed before placeAfter, for the reason in placeWait.
	placeAfter    time.Time
	placeWait     pause
	placeFailures int
}

// observed gathers what classification needs.
func (r *repairer) observed() *fault.Replica {
	record := r.shard.record()
	original := r.shard.replica(r.registration.GetReplaces())
	o := &fault.Replica{
		Registration: r.registration, Record: record, DataBytes: r.dataBytes, Declaration: r.shard.spec().DeclarationFor(r.member().GetId()),
		Unreachable: r.unreachable, Silence: r.silence(),
		Unheard: r.unheard && !r.status.GetReseeding(), // one that is taking a copy does not fetch
		Process: r.process, HostError: r.hostError, LoadIdle: r.loadIdle(),
		Joining: slices.ContainsFunc(joining(record, r.shard.spec()), r.is),
		Stuck:   r.episode.stuck(), Up: r.heard.Sub(r.upSince),
	}
	if original != nil && original.answering() {
		_, failing := original.failingSince()
		o.OriginalWell = !failing
	}
	if r.answering() {
		o.Status, o.Lag = r.status, r.lag.at(r.heard)
	}
	if since := r.ailingSince(); !since.IsZero() {
		o.GivenUp = r.shard.agent.Sched.Now().Sub(earlier(since, r.inherited.failing)) >= r.giveUpAfter()
	}
	_, o.HostGone = r.hostGone()
	_, hopeful := r.replacements()
	o.Replaced = hopeful > 0 || r.redundant()
	o.Succeeded = o.Replaced && (r.lost() || r.redundant() || r.hasSuccessor())
	return o
}

// classify returns the replica's fault. One whose shard has neither a spec nor
// a record is still being placed, and has none unless it ran and has stopped.
func (r *repairer) classify() (*fault.Replica, *fault.Finding) {
	observed := r.observed()
	if r.dropped || observed.Record == nil && r.shard.spec() == nil && observed.Process.GetPromise().GetBootId() == 0 {
		return observed, nil
	}
	return observed, r.shard.agent.faults.OfReplica(observed)
}

// judge starts or wakes the replica's worker if it has a fault.
func (r *repairer) judge() {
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
	r.handOver()
}

// cured notes that the replica works, whether or not it has been seen to for long.
func (r *repairer) cured() {
	a := r.shard.agent
	r.retries.see(a.Sched.Now())
	r.retries.forget(a.Sched.Now(), a.Timing.Relapse())
	if len(r.retries) == 0 {
		r.retries = nil
	}
	r.worked, r.rivals, r.inherited = true, 0, waited{}
	r.creditRemedies()
	if original := r.shard.replica(r.registration.GetReplaces()); original != nil {
		original.creditRemedies()
	}
}

// work repairs the replica until it has no fault.
func (r *repairer) work() {
	a, e := r.shard.agent, r.episode
	var place pace.Permit
	defer place.Leave()
	for {
		observed, finding := r.classify()
		r.followCopy(observed, finding)
		if finding == nil {
			r.ticket.Leave()
			r.episode, r.ready, r.ticket = nil, time.Time{}, nil
			r.judge()
			return
		}
		r.see(observed, finding)
		r.handOver()
		if behind := finding.Behind; behind != nil && behind.Replaceable && r.beforeReplacing(observed, behind) == nil {
			finding = behind
		}
		remedy, wait := r.choose(observed, finding)
		if wait != nil {
			r.ready = time.Time{}
		} else if wait = r.awaitTurn(remedy); wait == nil {
			if through := a.admissionOfRemedy(remedy, observed); through != nil && !e.takeAtOnce(&place, through) {
				if len(r.shard.before) > 0 {
					r.lookAgain() // the first agent may have got to it meanwhile
				}
				continue
			}
			wait = r.repair(observed, finding, remedy)
		}
		place.Leave()
		if queued := remedy == fault.Reseed && r.ticket.Waiting(); !queued && r.copying == nil {
			r.ticket.Leave()
		}
		if e.pause = *wait; wait.length > 0 {
			a.Sched.Wait(&r.changed, wait.length)
		}
	}
}

// see carries the episode, and the retries of each fault, on to a new finding.
func (r *repairer) see(observed *fault.Replica, finding *fault.Finding) {
	a, e := r.shard.agent, r.episode
	now := a.Sched.Now()
	afterReport := e.followsReport(finding, now, a.Timing.Cured())
	if afterReport && (!e.finding.Interim || e.attempts == 0) {
		*e = *newEpisode(a.Sched)
	}
	if afterReport {
		for _, c := range r.retries {
			c.notBefore = time.Time{} // its next fault may have a new cause, which must not wait
		}
	}
	works := observed.Working() && !observed.Status.GetReseeding() && observed.Status.GetUnready() == ""
	if works && finding.Scope == api.Scope_SCOPE_REPORT && finding.Name != r.reported() {
		r.cured()
	}
	if finding.Wait == api.Wait_WAIT_PARKED && observed.Status.GetDatabaseError() == "" && observed.Status.GetUnusable() == "" {
		r.creditRemedies() // it has come through them, and lacks only a primary
	}
	if r.retries == nil {
		r.retries = retries{}
	}
	r.retries.see(now, finding.WithBehind()...)
	e.see(finding, now)
}

// reported names the episode's last finding.
func (r *repairer) reported() string {
	if r.episode.finding == nil {
		return ""
	}
	return r.episode.finding.Name
}

// openTerm applies rule 1 to a replica whose promised term has no record.
func (r *repairer) openTerm(observed *fault.Replica, remedy fault.Remedy, now time.Time) *pause {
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

func (r *repairer) target(observed *fault.Replica) repair.Target {
	host, _ := r.shard.agent.Directory.Host(r.member().GetHost())
	return repair.Target{
		Registration: r.registration, Host: host.Host, Record: observed.Record, Promised: observed.Promised(),
		BootID: cmp.Or(observed.Status.GetBootId(), observed.Process.GetPromise().GetBootId()),

		PromisedTerm: func() uint64 { return r.observed().Promised().GetTerm() }, News: &r.changed,
	}
}

// repair makes one attempt at a remedy.
func (r *repairer) repair(observed *fault.Replica, finding *fault.Finding, remedy fault.Remedy) *pause {
	a, e, c := r.shard.agent, r.episode, r.retries[finding.Name]
	entry := &api.Repair{Fault: finding.Name, Scope: finding.Scope, Shard: r.shard.name, Replica: r.member().GetId(), Detail: finding.Evidence}
	if remedy != finding.Remedy {
		entry.Detail += "; earlier remedies failed, so this one is to " + string(remedy)
	}
	target, token := r.target(observed), r.token
	target.Seize, target.Stand = r.maySeize(remedy), r.stands(remedy)
	ordered := r.ordered(observed, finding, remedy)
	target.Overtaken = func() bool { return r.token != token || r.shard.mayRepair(finding, ordered, r.member()) != nil }
	try := a.ledger.begin(entry, r.member())
	wait, err := r.apply(remedy, try, target)
	if r.copying != nil && r.copying.attempt == try {
		try.letGo()
		c.reseeds++
	} else {
		try.end(err)
	}
	if wait == nil {
		return e.tried(a, c, entry, err, a.Timing.LongestBackoff())
	}
	if remedy != finding.Remedy && remedy != fault.Replace && !r.ticket.Waiting() {
		c.attempts++ // this rung has to wait, and the others must not
	}
	return wait
}

// apply carries out a remedy, or returns what it has to wait for.
func (r *repairer) apply(remedy fault.Remedy, try *attempt, target repair.Target) (*pause, error) {
	a, entry := r.shard.agent, try.entry
	switch remedy {
	case fault.Mend:
		return nil, r.mend(try, target, nil)
	case fault.Reseed:
		return r.reseed(try, target)
	case fault.Start:
		return nil, r.start(entry, target, false)
	case fault.Restart:
		return r.withinBudget(remedy, entry, func() error {
			if !r.answering() && r.answersAtLast() {
				return repair.ErrOvertaken
			}
			return r.start(entry, target, true)
		})
	case fault.SetAside:
		defer r.expectStart()
		return nil, a.SetAside(entry, target)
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

func (r *repairer) mend(try *attempt, target repair.Target, reseedFrom *api.Member) error {
	a := r.shard.agent
	status, err := a.Mend(try.entry, target, reseedFrom)
	switch {
	case err == nil:
		if reseedFrom != nil {
			r.copying = &wholeCopy{attempt: try, bootBefore: target.BootID, boot: status.GetBootId(), began: a.Sched.Now()}
			r.copying.furthestBefore = r.episode.copied.furthest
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

// start has the host start the replica, after killing it if asked.
func (r *repairer) start(entry *api.Repair, target repair.Target, kill bool) error {
	a := r.shard.agent
	began := a.Sched.Now()
	err := a.Start(entry, target, kill)
	if err == nil && !r.heard.After(began) {
		r.ailing.begin(a.Sched.Now()) // its wait in the host's queue is not held against it
	}
	r.expectStart()
	r.redial = min(max(r.redial, a.Sched.Now().Sub(began)/2), a.Timing.Stagger()) // its boot is as slow as its start was
	return err
}

// admissionOfRemedy returns what lets a replica's remedy in. It is nil for a start, which waits at its host, unless
// the shard is new: those can be a hundred thousand at once, and each that waits at a host costs requests.
func (a *Agent) admissionOfRemedy(remedy fault.Remedy, observed *fault.Replica) *pace.Admission {
	switch {
	case remedy == fault.Replace || remedy == fault.Retire:
		return a.placements // a lost machine's would keep every mend waiting, those of its replacements too
	case remedy != fault.Start:
		return a.mends
	case observed.Record == nil:
		return a.firstStarts
	}
	return nil
}
