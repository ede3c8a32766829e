package agent

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"cellmend/api"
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

	// unheard says that the primary misses it too. The cohort was last asked at consulted.
	unheard   bool
	consulted time.Time
}

// machine is the evidence about one host that all of its replicas' watches share.
// Hundreds of them queue to ask, so any one's own may be seconds old.
type machine struct {
	// answered and missed are when the host last answered, and failed to. replicaAnswered is when one of its replicas last answered.
	answered, missed, replicaAnswered time.Time
}

func (a *Agent) machine(host string) *machine {
	if a.machines[host] == nil {
		a.machines[host] = new(machine)
	}
	return a.machines[host]
}

func (b *absence) silence() time.Duration {
	if b.silentSince.IsZero() {
		return 0
	}
	return b.missed.Sub(b.silentSince)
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
		r.silentSince = time.Time{}
	}
	return r.consultHost(err)
}

// consultHost asks the host about the process, and returns how long to pause before the next question.
// If the host has never registered, unknown stands for its answer: it is all that is known of the machine.
func (r *replicaWatch) consultHost(unknown error) (pause time.Duration) {
	a := r.shard.agent
	generation, start := r.generation, a.Sched.Now()
	process, err := new(api.Process), cmp.Or(unknown, transport.ErrDown)
	if host, known := a.Directory.Host(r.member().GetHost()); known {
		err = a.Net.Call(repair.HostEndpoint(host.Host), &api.ProcessRequest{Target: r.identity()}, process, a.Timing.Answer())
	} else if api.RefusalOf(err) != nil && !errors.Is(err, transport.ErrSilent) {
		err = transport.ErrDown
	}
	if r.dropped || r.unreachable == nil || generation != r.generation {
		return 0
	}
	now := a.Sched.Now()
	if err != nil {
		process = nil
	}
	if r.process == nil || process.GetProgress() != r.process.GetProgress() || process.GetUptimeMs() < r.process.GetUptimeMs() {
		r.loadMoved = now
	}
	r.process, r.hostError, r.hostHeard = process, err, now
	if r.hostSilent() {
		r.machine.missed = now
		r.silentSince = time.Time{} // the machine or the network is the cause, not the process
	} else if r.machine.answered = now; now.Sub(start) > a.Timing.Turn+a.delay.hold() {
		r.unheard = false // the whole machine is slow, which earns the process the longer wait
	}
	a.Directory.Learn(process.GetPromise().GetRecord())
	r.consultCohort()
	r.shard.judge()
	if pause, r.redial = r.redial, min(r.redial*3/2, a.Timing.Pause); r.stopped() {
		return a.Timing.Pause // nothing will answer until it is started, which ends the pause
	}
	return pause
}

// consultCohort asks the other members about a replica that stays away. They may
// have a newer record than this agent can get, and the primary knows whether it fetches.
func (r *replicaWatch) consultCohort() {
	a, record := r.shard.agent, r.shard.record()
	now := a.Sched.Now()
	away := now.Sub(r.missedSince)
	startable := r.stopped() && r.process.GetLost() == ""
	if r.consulting || record == nil || startable || r.missedSince.IsZero() || away < a.Timing.Pause || now.Sub(r.consulted) < min(away/2, a.Timing.Steady()) {
		return
	}
	r.consulting, r.consulted = true, now
	a.Sched.Go(func() {
		defer func() { r.consulting = false }()
		leave := a.searches.enter()
		round := a.AskWith(glance(), r.shard.name, without(record.GetCohort(), r.member().GetId()), a.Timing.FirstAnswer())
		round.Await(a.Timing.FirstAnswer(), func() bool { return round.Answers[record.GetPrimary()].GetLeading() })
		leave()
		newest := round.Answers.Newest(record)
		a.Directory.Learn(newest)
		if primary := round.Answers[newest.GetPrimary()]; primary.GetLeading() && r.unreachable != nil && !r.dropped {
			r.unheard, r.dataBytes = !fault.Hears(primary, r.member().GetId()), primary.GetDataBytes()
		} else if away >= a.Timing.GiveUp() && r.unreachable != nil {
			r.unheard = true // nobody has vouched for it in all this time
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
			r.ask(0)
		}
	})
}

// stirs gives a silent replica a last chance to answer, on a new connection: TCP is slow to find that a link has healed.
func (r *replicaWatch) stirs() bool {
	a := r.shard.agent
	status, timeout := new(api.Status), min(a.Timing.Turn/4+a.delay.hold(), a.Timing.Answer())
	if a.Net.Call(repair.Endpoint(r.member()).By(transport.Fresh), &api.StatusRequest{Target: r.identity()}, status, timeout) == nil {
		r.hear(status)
	}
	return r.answering()
}

// expectStart forgets what the host said, and looks for the new process at once.
func (r *replicaWatch) expectStart() {
	r.generation++
	r.process, r.silentSince, r.redial = nil, time.Time{}, firstRedial
	r.retry.Broadcast()
}

// hostGone reports whether the replica's machine has been lost, and since when. A store's
// election renews every lease, so the primary's word will do in place of the lease's end.
func (r *replicaWatch) hostGone() (since time.Time, gone bool) {
	if !r.hostSilent() || r.missedSince.IsZero() {
		return since, false
	}
	a := r.shard.agent
	host, _ := a.Directory.Host(r.member().GetHost())
	quiet := []time.Time{r.missedSince, r.machine.answered}
	if host.Alive {
		quiet = append(quiet, r.machine.replicaAnswered)
	}
	since = slices.MaxFunc(quiet, time.Time.Compare).Add(a.Timing.HostGone())
	return since, (!host.Alive || r.unheard) && !r.machine.missed.Before(since) && !repair.Drained(a.holds(), r.member())
}
