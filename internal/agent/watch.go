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

const (
	// heartbeat is how long a replica holds a request when nothing changes.
	heartbeat = 2 * time.Second
	// answerWithin is how much longer than that an answer may take.
	answerWithin = time.Second
	// A replica that is down is asked again at intervals that grow between these.
	firstRedial, lastRedial = 4 * time.Millisecond, time.Second
)

// replicaWatch is what the agent knows of one replica of its cell.
type replicaWatch struct {
	shard        *shardWatch
	registration *api.Registration
	// watched is when this agent began to watch it.
	watched time.Time
	dropped bool

	// status is the latest answer, heard at heard. It is stale if unreachable is set.
	status      *api.Status
	heard       time.Time
	unreachable error
	// upSince is when its database was first heard to run, in its latest run.
	upSince time.Time
	// silence counts only time during which this agent was running.
	silence time.Duration
	// process is the host's answer since the replica stopped answering, or nil.
	process    *api.Process
	hostSilent bool
	// generation rises when a repair makes a question to the host out of date.
	generation int
	redial     time.Duration
	retry      sched.Signal
	// The replica has had yet to apply lagIndex since lagSince.
	lagIndex uint64
	lagSince time.Time

	// episode is set while a worker runs.
	episode *episode
	// copying is the reseed that this agent began, until it has ended.
	copying *wholeCopy
	changed sched.Signal
}

func (r *replicaWatch) member() *api.Member { return r.registration.GetMember() }

func (r *replicaWatch) answering() bool { return r != nil && r.status != nil && r.unreachable == nil }

// watchOnly starts and stops watchers so that they match the registered replicas.
func (s *shardWatch) watchOnly(registered []*api.Registration) {
	watches := make([]*replicaWatch, len(registered))
	for i, reg := range registered {
		r := s.replica(reg.GetMember().GetId())
		if r == nil || !r.member().EqualVT(reg.GetMember()) {
			r = &replicaWatch{shard: s, watched: s.agent.Sched.Now(), redial: firstRedial}
			s.agent.Sched.Go(r.watch)
		}
		r.registration, watches[i] = reg, r
	}
	for _, r := range s.replicas {
		if r.dropped = !slices.Contains(watches, r); r.dropped {
			delete(s.agent.reseeding, r)
			r.changed.Broadcast()
		}
	}
	s.replicas = watches
}

// watch keeps one request outstanding, which the replica answers when it changes.
func (r *replicaWatch) watch() {
	a := r.shard.agent
	target := shard.Identity(a.Fleet, r.shard.name, r.member())
	for connected := false; !r.dropped; {
		var pause time.Duration
		if connected {
			connected, pause = r.ask(target, heartbeat)
		} else {
			leave := a.searches.enter()
			connected, pause = r.search(target)
			leave()
		}
		if pause > 0 {
			a.Sched.Wait(&r.retry, pause)
		}
	}
}

// search looks for a replica that gave no answer last time. While its host says
// that it is not running, only the host is asked, which takes no new connection.
func (r *replicaWatch) search(target *api.Identity) (connected bool, pause time.Duration) {
	if r.stopped() {
		generation := r.generation
		process, err := r.askHost(target)
		if err == nil && !process.GetRunning() {
			return false, r.hearHost(generation, process, nil)
		}
		r.process = nil
	}
	if r.dropped {
		return false, 0
	}
	return r.ask(target, 0)
}

// ask makes one request, which the replica may hold for wait. It returns whether
// an answer came, and how long to pause before the next.
func (r *replicaWatch) ask(target *api.Identity, wait time.Duration) (connected bool, pause time.Duration) {
	a := r.shard.agent
	request := &api.StatusRequest{Target: target}
	if wait > 0 {
		request.BootId, request.Version, request.WaitMs = r.status.GetBootId(), r.status.GetVersion(), uint32(wait.Milliseconds())
	}
	status, start := new(api.Status), a.Sched.Now()
	err := a.Net.Call(repair.Endpoint(r.member()), request, status, wait+answerWithin)
	overdue, silent := a.Sched.Now().Sub(start)-wait, errors.Is(err, transport.ErrSilent)
	if !silent && overdue >= 0 {
		a.delay.note(overdue)
	}
	switch {
	case r.dropped:
	case err == nil:
		r.hear(status)
	case silent && overdue > answerWithin*3/2:
		r.silence = 0 // the timeout came late, so it was this agent that paused
	default:
		pause = r.miss(err, overdue, target)
	}
	return err == nil, pause
}

// askNow gets a status outside the watch, and reports whether one came.
func (r *replicaWatch) askNow() bool {
	round := r.shard.agent.Ask(r.shard.name, []*api.Member{r.member()}, answerWithin)
	round.Linger(answerWithin)
	status := round.Answers[r.member().GetId()]
	if status != nil {
		r.hear(status)
	}
	return status != nil
}

// hear takes an answer from the replica, which may be older than one already heard.
func (r *replicaWatch) hear(status *api.Status) {
	a := r.shard.agent
	if r.dropped || status.GetBootId() == r.status.GetBootId() && status.GetVersion() < r.status.GetVersion() {
		return
	}
	if status.GetContact() != r.status.GetContact() || status.GetBootId() != r.status.GetBootId() {
		r.shard.stirred = a.Sched.Now()
	}
	if status.GetBootId() != r.status.GetBootId() || r.status.GetStarting() {
		r.upSince = a.Sched.Now()
	}
	r.status, r.heard = status, a.Sched.Now()
	r.unreachable, r.silence, r.process, r.hostSilent, r.redial = nil, 0, nil, false, firstRedial
	if status.GetAppliedIndex() >= r.lagIndex || !status.GetStreaming() {
		r.lagIndex, r.lagSince = status.GetSourceIndex(), r.heard
	}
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
	r.shard.judge()
}

// miss notes a request that failed, and asks the host what became of the process.
func (r *replicaWatch) miss(err error, overdue time.Duration, target *api.Identity) (pause time.Duration) {
	r.unreachable = err
	delete(r.shard.agent.reseeding, r)
	if errors.Is(err, transport.ErrSilent) {
		r.silence += max(overdue, 0) + r.redial
	} else {
		r.silence = 0
	}
	generation := r.generation
	process, hostErr := r.askHost(target)
	if errors.Is(hostErr, errNoHost) {
		hostErr = err // the replica's own silence is all that is known of its machine
	}
	return r.hearHost(generation, process, hostErr)
}

var errNoHost = errors.New("its host has never registered")

func (r *replicaWatch) askHost(target *api.Identity) (*api.Process, error) {
	a := r.shard.agent
	host, known := a.Directory.Host(r.member().GetHost())
	if !known {
		return nil, errNoHost
	}
	process := new(api.Process)
	if err := a.Net.Call(repair.HostEndpoint(host.Host), &api.ProcessRequest{Target: target}, process, answerWithin); err != nil {
		return nil, err
	}
	return process, nil
}

// hearHost takes the outcome of a question to the host, unless it is out of date.
func (r *replicaWatch) hearHost(generation int, process *api.Process, err error) (pause time.Duration) {
	if r.dropped || r.unreachable == nil || generation != r.generation {
		return 0
	}
	r.process, r.hostSilent = process, errors.Is(err, transport.ErrSilent) || errors.Is(err, transport.ErrDown)
	r.shard.agent.Directory.Learn(process.GetPromise().GetRecord())
	r.shard.judge()
	if pause, r.redial = r.redial, min(r.redial*3/2, lastRedial); r.stopped() {
		return lastRedial // nothing will answer until it is started, which ends the pause
	}
	return pause
}

// stopped reports whether the host's last word is that the process is not running.
func (r *replicaWatch) stopped() bool { return r.process != nil && !r.process.GetRunning() }

// expectStart forgets what the host said, and looks for the new process at once.
func (r *replicaWatch) expectStart() {
	r.generation++
	r.process, r.silence, r.redial = nil, 0, firstRedial
	r.retry.Broadcast()
}

// hostGone reports whether the replica's machine has been lost, and since when.
func (r *replicaWatch) hostGone() (since time.Time, gone bool) {
	if !r.hostSilent {
		return since, false
	}
	a := r.shard.agent
	host, known := a.Directory.Host(r.member().GetHost())
	if !known {
		host.Since = r.watched
	}
	return host.Since, !host.Alive && !repair.Drained(a.holds(), r.member())
}

// observed gathers what classification needs.
func (r *replicaWatch) observed() *fault.Replica {
	o := &fault.Replica{
		Registration: r.registration, Record: r.shard.record(),
		Unreachable: r.unreachable, Silence: r.silence, Process: r.process,
		OriginalAnswers: r.shard.replica(r.registration.GetReplaces()).answering(),
		Stuck:           r.episode.stuck(), Up: r.heard.Sub(r.upSince),
	}
	if r.answering() {
		o.Status, o.Lag = r.status, r.heard.Sub(r.lagSince)
	}
	_, o.HostGone = r.hostGone()
	for _, other := range r.shard.replicas {
		if _, gone := other.hostGone(); other.registration.GetReplaces() == r.member().GetId() && !gone {
			o.Replaced = true
		}
	}
	return o
}
