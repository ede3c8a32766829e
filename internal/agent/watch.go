package agent

import (
	"errors"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// firstRedial is how soon a replica that is down is asked again. The interval grows from there.
const firstRedial = 4 * time.Millisecond

// replicaWatch gathers the evidence about one replica of the agent's cell, from the replica, its host and its cohort. It repairs nothing.
type replicaWatch struct {
	shard        *shardWatch
	registration *api.Registration
	machine      *machine
	dropped      bool

	// status is the latest answer, heard at heard. It is stale if the replica is unreachable.
	status *api.Status
	heard  time.Time
	// upSince is when its database was first heard to run, in its latest run.
	upSince time.Time
	// shortSince is the wall time since which it has been gravely short of processors, or zero.
	shortSince time.Time
	// dataBytes is the size of its data, on its own word or its primary's.
	dataBytes uint64
	absence
	// generation rises when a repair makes a question to the host out of date.
	generation int
	// watcher numbers the coroutine that keeps a request outstanding. Raising it ends that coroutine.
	watcher int
	redial  time.Duration
	retry   sched.Signal
	// probing and consulting are set while a question outside the watch is open, to it and to its cohort.
	probing, consulting bool
	lag                 lag
	growth              growth
	// revoking is set while it is being told of its exclusions, and revokedFor is the last run that has been.
	revoking   bool
	revokedFor uint64

	ailing ailing
	// inherited are the waits that an earlier agent had begun.
	inherited waited
	// placed is set if it was seen before its first start.
	placed bool
	// changed wakes the repairer's worker.
	changed sched.Signal
}

func (r *replicaWatch) member() *api.Member { return r.registration.GetMember() }

// is reports whether a member is this replica, at whichever address.
func (r *replicaWatch) is(m *api.Member) bool {
	return m.GetId() == r.member().GetId() && m.GetHost() == r.member().GetHost()
}

func (r *replicaWatch) answering() bool { return r != nil && r.status != nil && r.unreachable == nil }

func (r *replicaWatch) identity() *api.Identity {
	return shard.Identity(r.shard.agent.Fleet, r.shard.name, r.member())
}

// watch keeps one request outstanding, which the replica answers when it changes.
func (r *replicaWatch) watch() {
	a := r.shard.agent
	watcher, connected, pause := r.watcher, false, time.Duration(0)
	current := func() bool { return !r.dropped && r.watcher == watcher }
	search := func() (asked bool) {
		if asked = current(); asked {
			connected, pause = r.search()
		}
		return asked
	}
	for current() {
		switch {
		case connected && r.shard.settling() > 0:
			a.Sched.Sleep(r.shard.settling())
		case connected:
			connected, pause = r.ask(a.delay.Routine(a.Timing.Watch()), 0)
		case r.hostSilent():
			r.machine.Search(pause, r.consultCohort, func() bool {
				// A question to a machine that had no power is lost without a word, and must not keep this one replica waiting.
				defer r.machine.OnReturn(func() { r.consultHost(nil) })()
				return search()
			})
		default:
			if pause > 0 {
				a.delay.Rest(&r.retry, pause)
			}
			search()
		}
	}
}

// search looks for a replica that gave no answer last time. If its host has said that it is
// not running, or has only just come back, the host is asked first, which takes no new connection.
func (r *replicaWatch) search() (connected bool, pause time.Duration) {
	a := r.shard.agent
	if r.stopped() || r.hostSilent() && !r.machine.HostSilent() {
		if pause := r.consultHost(nil); r.stopped() {
			return false, pause
		}
	}
	switch {
	case r.hostSilent() && r.machine.Silent():
		a.Sched.Go(func() { r.consultHost(nil) }) // this is the machine's only search, so its host is tried at the same time
	case a.Sched.Now().Sub(r.started) < a.Timing.Answer():
		// Its host has paced it already.
	default:
		defer a.dials.Enter()()
	}
	if r.dropped {
		return false, 0
	}
	return r.ask(0, 0)
}

// ask makes one request, which the replica may hold for wait. It returns whether
// an answer came, and how long to pause before the next. The replica is known to have been silent for quiet already.
func (r *replicaWatch) ask(wait, quiet time.Duration) (connected bool, pause time.Duration) {
	a := r.shard.agent
	request := &api.StatusRequest{Target: r.identity(), FailoverAfterMs: uint32(fault.FailoverAfter(a.Timing, r.shard.spec()).Milliseconds())}
	r.giveLeave(request)
	request.CellStore = a.Cell.Identity()
	if wait > 0 {
		request.BootId, request.Version, request.WaitMs = r.status.GetBootId(), r.status.GetVersion(), uint32(wait.Milliseconds())
	} else {
		request.Heard = r.marks(nil)
	}
	status, start, generation, watcher := new(api.Status), a.Sched.Now(), r.generation, r.watcher
	timeout := a.Timing.Answer()
	if quiet == 0 && !r.hostSilent() { // otherwise its machine may be down, and a long wait would be late to find it back
		timeout += r.slack()
	}
	err := a.Net.Call(repair.Endpoint(r.member()), request, status, wait+timeout-quiet)
	overdue, silent := a.Sched.Now().Sub(start)-wait, errors.Is(err, transport.ErrSilent)
	if err == nil && overdue >= 0 {
		a.delay.NoteReplica(overdue)
	}
	switch {
	case r.dropped:
	case err == nil:
		r.hear(status)
	case watcher != r.watcher:
	case silent && overdue+quiet > timeout*3/2:
		r.silentSince, r.missedSince = time.Time{}, time.Time{} // the timeout came late, so it was this agent that paused
	case silent && (generation != r.generation || r.answering() && r.heard.After(start.Add(wait))):
		// The request was for a run that has been killed, or a later one has been answered.
	default:
		pause = r.miss(err, a.Sched.Now().Add(-max(overdue, 0)-quiet))
	}
	return err == nil, pause
}

// marks adds how far the replica was last heard to have got, which shows it whether it has been reverted to a snapshot since.
func (r *replicaWatch) marks(to []*api.Mark) []*api.Mark {
	if r.status == nil {
		return to
	}
	return append(to, &api.Mark{Replica: r.member().GetId(), BootId: r.status.GetBootId(), Token: r.status.GetToken(), Position: r.status.GetPosition()})
}

// askNow gets a status outside the watch, and reports whether one came.
func (r *replicaWatch) askNow(timeout time.Duration) bool {
	round := r.shard.agent.Ask(r.shard.name, []*api.Member{r.member()}, timeout)
	round.Linger(timeout)
	status := round.Answers[r.member().GetId()]
	if status != nil {
		r.hear(status)
	}
	return status != nil
}

// hear takes an answer from the replica, which may be older than one already heard.
func (r *replicaWatch) hear(status *api.Status) {
	a, was := r.shard.agent, r.status
	if r.dropped || status.GetBootId() == was.GetBootId() && status.GetVersion() < was.GetVersion() {
		return
	}
	if status.GetContact() != was.GetContact() || status.GetBootId() != was.GetBootId() || status.GetFlow() != was.GetFlow() {
		r.shard.evidenceAt = a.Sched.Now()
	}
	if status.GetBootId() != was.GetBootId() || was.GetStarting() {
		r.upSince = a.Sched.Now()
	}
	r.status, r.heard, r.dataBytes = status, a.Sched.Now(), status.GetDataBytes()
	r.absence, r.redial, r.inherited = absence{}, firstRedial, waited{failing: r.inherited.failing}
	r.machine.NoteReplica()
	a.checkLevel(r.member().GetId(), status)
	r.hearSlack()
	r.lag.note(status, r.heard)
	r.growth.note(status, r.heard)
	r.ailing.hear(status, r.heard)
	if status.GetReseeding() {
		a.reseeding[r] = true
	} else {
		delete(a.reseeding, r)
	}
	if record, known := status.GetRecord(), r.shard.record(); record.GetTerm() > known.GetTerm() {
		a.Directory.Learn(record)
	} else if record.EqualVT(known) {
		status.Record = known // one copy, in place of one for each replica
	}
	for _, f := range was.GetFollowers() {
		if id := f.GetMember().GetId(); status.GetLeading() && fault.Hears(was, id) && !fault.Hears(status, id) {
			a.peers.tellQuiet(r.shard.name, f.GetMember())
		}
	}
	if was.GetContact() == api.Contact_CONTACT_SILENT && status.GetContact() == api.Contact_CONTACT_OK {
		r.shard.primaryHost = nil // the primary has answered, so its next silence is a new one
	}
	if status.GetPrimaryDoubted() && !was.GetPrimaryDoubted() {
		r.shard.forewarn()
	}
	r.tendRevocation()
	r.shard.judge()
}

// standsIn reports whether the replica was made to take another's place, and is not yet a member.
func (r *replicaWatch) standsIn() bool {
	return r.registration.GetReplaces() != "" && shard.Member(r.shard.record(), r.member().GetId()) == nil
}

// awaitsPlace reports whether the replica stands in for one that still has its place. A registration names the original for good.
func (r *replicaWatch) awaitsPlace() bool {
	original, record := r.registration.GetReplaces(), r.shard.record()
	return r.standsIn() && (r.shard.replica(original) != nil || shard.Member(record, original) != nil || slices.Contains(record.GetWaived(), original))
}

// observes reports whether the replica, which may be nil, is an observer that no waiver has made a member.
func (r *replicaWatch) observes() bool {
	return r != nil && shard.Observer(r.shard.record(), r.registration) && shard.Member(r.shard.record(), r.member().GetId()) == nil
}

// diskAllowance is how much longer a change may take on the replica's disk.
func (r *replicaWatch) diskAllowance() time.Duration {
	return r.shard.agent.Timing.ForDisk(time.Duration(r.status.GetVitals().GetSyncMicros()) * time.Microsecond)
}
