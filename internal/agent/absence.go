package agent

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/agent/reach"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/transport"
)

// absence is the evidence about a replica since it last answered: the agent's own, its host's and its primary's.
type absence struct {
	unreachable error
	// missedSince is when the first answer that did not come was due, and missed when the latest request failed.
	missedSince, missed time.Time
	// silentSince is the same for a silence during which its host and this agent were in touch.
	silentSince time.Time

	// process is the host's answer at hostHeard, or else hostError is why there was none.
	process   *api.Process
	hostError error
	hostHeard time.Time
	// loadMoved is when that answer last showed progress.
	loadMoved time.Time

	starvation starvation

	// started is when this agent last had it started.
	started time.Time

	// unheard says that the primary misses it too. The cohort was last asked at consulted.
	unheard   bool
	consulted time.Time
	// needless counts the replacements that have come and gone meanwhile. After several, the next waits for doubtedUntil.
	needless     int
	doubtedUntil time.Time
	// knocking is set while it is being asked whether it answers at all.
	knocking bool
}

// machine is the evidence about one host that all of its replicas' watches share.
type machine struct {
	*reach.Machine
	// tried is when the question that is open was sent, on behalf of a primary in doubt, or zero.
	tried time.Time
	// reached is when the latest question was sent that its host has answered, and took how long that answer took.
	reached time.Time
	took    time.Duration
	// configured is the host as the agent's configuration has it, or nil.
	configured *api.Host
}

func (a *Agent) machine(host string) *machine {
	if a.machines[host] == nil {
		a.machines[host] = &machine{Machine: reach.New(a.Sched, a.Timing)}
	}
	return a.machines[host]
}

// findHost returns a host as the cell's store lists it, or else as the configuration does, or nil.
func (a *Agent) findHost(name string) *api.Host {
	registered, _ := a.Directory.Host(name)
	return cmp.Or(registered.Host, a.machine(name).configured)
}

// silence is how long the process has kept from answering, not counting its waits for a processor.
// It runs only up to the host's last word, since that may yet excuse the rest.
func (r *replicaWatch) silence() time.Duration {
	if r.silentSince.IsZero() {
		return 0
	}
	end := slices.MinFunc([]time.Time{r.missed, r.hostHeard}, time.Time.Compare)
	if !end.After(r.silentSince) {
		return 0
	}
	t, slack := r.shard.agent.Timing, r.slack()
	own := max(r.starvation.had(end.Sub(r.silentSince), t.Grown(t.Starved(), slack))-slack, 0)
	if own > 0 && !r.process.GetProcessorUse().GetRunnable() {
		own += r.silentSince.Sub(earlier(r.silentSince, r.inherited.silent))
	}
	return own
}

// loadIdle is how long a process that does not listen has read none of its data.
func (r *replicaWatch) loadIdle() time.Duration {
	return r.hostHeard.Sub(earlier(r.loadMoved, r.inherited.silent))
}

func (r *replicaWatch) hostSilent() bool {
	return r != nil && (errors.Is(r.hostError, transport.ErrSilent) || errors.Is(r.hostError, transport.ErrDown))
}

// stopped reports whether the host's last word is that the process is not running.
func (r *replicaWatch) stopped() bool { return r.process != nil && !r.process.GetRunning() }

// miss notes a request whose answer was due at an instant, and asks the host what became of the process.
func (r *replicaWatch) miss(err error, due time.Time) (pause time.Duration) {
	a := r.shard.agent
	r.unreachable, r.missed, r.missedSince = err, a.Sched.Now(), cmp.Or(r.missedSince, due)
	delete(a.reseeding, r)
	if r.silentSince = cmp.Or(r.silentSince, due); !errors.Is(err, transport.ErrSilent) {
		r.silentSince, r.starvation = time.Time{}, starvation{}
	}
	return r.consultHost(err)
}

// consultHost asks the host about the process, and returns how long to pause before the next question.
// If the host has never registered, unknown stands for its answer: it is all that is known of the machine.
func (r *replicaWatch) consultHost(unknown error) (pause time.Duration) {
	a := r.shard.agent
	generation, start := r.generation, a.Sched.Now()
	var process *api.Process
	err := cmp.Or(unknown, transport.ErrDown)
	if host, known := a.Directory.Host(r.member().GetHost()); known {
		if process, err = a.askProcess(repair.HostEndpoint(host.Host), r.shard.name, r.member(), a.Timing.Answer()+a.delay.Slack()); err == nil {
			a.delay.NoteHost(a.Sched.Now().Sub(start))
		}
		if process.GetProcessorUse().GetRunnable() && errors.Is(unknown, transport.ErrSilent) {
			a.delay.NoteReplica(a.Timing.Answer()) // its answer is later still
		}
	} else if api.RefusalOf(err) != nil && !errors.Is(err, transport.ErrSilent) {
		err = transport.ErrDown
	}
	overtaken := errors.Is(err, transport.ErrSilent) && r.hostHeard.After(start) && !r.hostSilent()
	if r.dropped || r.unreachable == nil || generation != r.generation || overtaken {
		return 0
	}
	now := a.Sched.Now()
	r.starvation.note(process)
	if r.process == nil || process.GetProgress() != r.process.GetProgress() || process.GetUptimeMs() < r.process.GetUptimeMs() {
		r.loadMoved = now
	}
	if process.GetRunning() && process.GetProgress() > r.process.GetProgress() && r.process != nil {
		r.ailing.loads(process.GetProgress(), r.hostHeard, now)
		r.inherited = waited{}
	}
	r.process, r.hostError, r.hostHeard = process, err, now
	r.placed = r.placed || r.stopped() && process.GetPromise().GetBootId() == 0
	if r.machine.NoteHost(!r.hostSilent()); r.hostSilent() {
		r.silentSince, r.ailing = time.Time{}, ailing{} // the machine or the network is the cause, not the process
	} else if now.Sub(start) > a.Timing.Turn+a.delay.Hold() {
		r.unheard = false // the whole machine is slow, which earns the process the longer wait
	}
	a.Directory.Learn(process.GetPromise().GetRecord())
	r.consultCohort()
	r.ruleOutLink()
	r.shard.judge()
	if pause, r.redial = r.redial, min(r.redial*3/2, a.Timing.Pause); r.stopped() {
		return a.delay.PollAfter(a.Timing.Pause, r.missedSince) // nothing will answer until it is started, which ends the pause
	}
	return pause + a.delay.Slack()/4
}

// ruleOutLink starts a silence again if the replica gives a small answer, or its host can't be reached that way either.
// One that waits for a processor has its own excuse, and is spared the cost of a new connection.
func (r *replicaWatch) ruleOutLink() {
	if r.knocking || r.silentSince.IsZero() || !r.process.GetRunning() || r.process.GetProcessorUse().GetRunnable() {
		return
	}
	r.knocking = true
	a := r.shard.agent
	a.Sched.Go(func() {
		defer func() { r.knocking = false }()
		since, err := r.silentSince, a.knock(r.shard.name, r.member())
		linkToBlame := err == nil
		if host, known := a.Directory.Host(r.member().GetHost()); known && errors.Is(err, transport.ErrSilent) && r.silentSince.Equal(since) {
			_, err = a.knockAtHost(host.Host, r.shard.name, r.member())
			linkToBlame = errors.Is(err, transport.ErrSilent)
		}
		if linkToBlame {
			r.silentSince = time.Time{}
		}
	})
}

// consultCohort asks the other members about a replica that stays away. They may
// have a newer record than this agent can get, and the primary knows whether it fetches.
func (r *replicaWatch) consultCohort() {
	a, record := r.shard.agent, r.shard.record()
	now := a.Sched.Now()
	away := now.Sub(r.missedSince)
	startable := r.stopped() && r.process.GetLost() == ""
	due := !r.missedSince.IsZero() && away >= a.Timing.Pause && now.Sub(r.consulted) >= min(away/2, a.Timing.LongestPoll())
	if r.consulting || record == nil || startable || !due {
		return
	}
	r.consulting, r.consulted = true, now
	a.Sched.Go(func() {
		defer func() { r.consulting = false }()
		window := a.dials
		if r.hostSilent() {
			window = a.inspector.rollCalls // all of its machine's replicas are missing, and nothing is done about that for seconds
		}
		leave := window.Enter()
		round := a.AskWith(glance(), r.shard.name, repair.Without(record.GetCohort(), r.member().GetId()), a.Timing.FirstAnswer())
		round.Await(a.Timing.FirstAnswer(), func() bool { return round.Answers[record.GetPrimary()].GetLeading() })
		leave()
		newest := round.Answers.Newest(record)
		a.Directory.Learn(newest)
		if primary := round.Answers[newest.GetPrimary()]; primary.GetLeading() && r.unreachable != nil && !r.dropped {
			r.unheard, r.dataBytes = !fault.Hears(primary, r.member().GetId()), primary.GetDataBytes()
		} else if away >= a.Timing.GiveUp() && r.unreachable != nil {
			// Nobody has vouched for it in all this time, unless it is the primary and its followers do.
			seen := &inspection{Shard: fault.Shard{Record: newest, Answers: round.Answers}}
			r.unheard = newest.GetPrimary() != r.member().GetId() || !seen.primaryHeard()
		}
		r.shard.judge()
	})
}

// missedByPrimary asks a replica at once, without waiting for the watch to run out. The replica may be nil.
func (r *replicaWatch) missedByPrimary() {
	if r == nil || r.probing || r.status == nil {
		return
	}
	r.probing, r.unheard = true, true
	a := r.shard.agent
	a.Sched.Go(func() {
		defer func() { r.probing = false }()
		if r.answering() {
			defer a.Sched.After(a.Timing.Turn, r.noteProcessorUse)()
			r.ask(0, a.Timing.Missed())
		}
		if !r.answering() {
			// The watch's request may have seconds left to run, and nothing would look for the replica meanwhile.
			r.watcher++
			a.Sched.Go(r.watch)
		}
	})
}

// noteProcessorUse takes the kernel's counts early in a silence, to compare later ones with.
func (r *replicaWatch) noteProcessorUse() {
	a, heard := r.shard.agent, r.heard
	if host, known := a.Directory.Host(r.member().GetHost()); known {
		if process, err := a.askProcess(repair.HostEndpoint(host.Host), r.shard.name, r.member(), a.Timing.Answer()); err == nil && r.heard.Equal(heard) {
			r.starvation.note(process)
		}
	}
}

// answersAtLast gives a silent replica a last chance to answer, on a new connection: TCP is slow to find that a link has healed.
func (r *replicaWatch) answersAtLast() bool {
	a := r.shard.agent
	status, timeout := new(api.Status), min(a.Timing.Turn/4+a.delay.Hold(), a.Timing.Answer())
	if a.Net.Call(repair.Endpoint(r.member()).By(transport.Fresh), &api.StatusRequest{Target: r.identity()}, status, timeout) == nil {
		r.hear(status)
	}
	return r.answering()
}

// expectStart forgets what the host said, and looks for the new process at once.
func (r *replicaWatch) expectStart() {
	r.generation, r.started = r.generation+1, r.shard.agent.Sched.Now()
	r.ailing.earlierRuns, r.inherited.silent = max(r.ailing.earlierRuns, r.ailing.thisRun), time.Time{}
	r.process, r.silentSince, r.redial, r.starvation = nil, time.Time{}, firstRedial, starvation{}
	r.retry.Broadcast()
}

// quietSince is since when nothing has been heard of a missing replica's machine.
func (r *replicaWatch) quietSince() time.Time {
	quiet := []time.Time{earlier(r.missedSince, r.inherited.away), r.machine.HostAnswered()}
	if host, _ := r.shard.agent.Directory.Host(r.member().GetHost()); host.Alive {
		quiet = append(quiet, r.machine.ReplicaAnswered())
	}
	return slices.MaxFunc(quiet, time.Time.Compare)
}

// hostGone reports whether the replica's machine has been lost, and since when. A store's
// election renews every lease, so the primary's word will do in place of the lease's end.
func (r *replicaWatch) hostGone() (since time.Time, gone bool) {
	if !r.hostSilent() || r.missedSince.IsZero() {
		return since, false
	}
	a := r.shard.agent
	host, _ := a.Directory.Host(r.member().GetHost())
	// One whose answers were late for want of processors may only be shorter now, so its slack is added. It gets no
	// longer than any failing replica does: a replacement needs the rest of the time all the more.
	most := max(a.Timing.GiveUp()-a.Timing.HostGone()-a.Timing.ReplaceAfter(r.dataBytes), 0)
	if errors.Is(r.hostError, transport.ErrDown) && errors.Is(r.unreachable, transport.ErrDown) {
		most = 0 // a process that is only starved keeps its port open
	}
	since = r.quietSince().Add(a.Timing.HostGone() + min(fault.Slack(r.status), most))
	return since, (!host.Alive || r.unheard) && !r.machine.HostMissed().Before(since) && !repair.Drained(a.holds(), r.member())
}

// gone reports whether the replica has lost its machine or its token.
func (r *replicaWatch) gone() bool {
	_, gone := r.hostGone()
	return gone || r.lostToken()
}

func (r *replicaWatch) lostToken() bool {
	return (&fault.Replica{Process: r.process, HostError: r.hostError}).Lost() != ""
}
