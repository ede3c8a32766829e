package agent

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/cpu"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// starvation is what a host has said, during one silence of a process, of its wait for a processor.
// Killing a starved process only adds work, and load follows a primary to wherever it is moved.
type starvation struct {
	first, latest *api.ProcessorUse
}

func (st *starvation) note(process *api.Process) {
	use := process.GetProcessorUse()
	if st.latest = use; st.first == nil || use == nil {
		st.first = use
	}
}

// had returns the part of a silence that was the process's own doing. All of one that has lasted past a limit is.
func (st *starvation) had(silence, limit time.Duration) time.Duration {
	if silence >= limit {
		return silence
	}
	return countsOf(st.latest).Had(silence, countsOf(st.first))
}

func countsOf(use *api.ProcessorUse) cpu.Counts {
	return cpu.Counts{Ran: time.Duration(use.GetRanNanos()), Waited: time.Duration(use.GetWaitedNanos()), Runnable: use.GetRunnable()}
}

// askProcess asks a replica's host about its process.
func (a *Agent) askProcess(host transport.Endpoint, name string, m *api.Member, timeout time.Duration) (*api.Process, error) {
	request, process := &api.ProcessRequest{Target: shard.Identity(a.Fleet, name, m)}, new(api.Process)
	sent := a.Sched.Now()
	if err := a.Net.Call(host, request, process, timeout); err != nil {
		return nil, err
	}
	if on := a.machine(host.Name); sent.After(on.reached) {
		on.reached, on.took = sent, a.Sched.Now().Sub(sent)
	}
	return process, nil
}

// primaryHost is what the host of a silent primary, in any cell, has said of it.
type primaryHost struct {
	starvation
	// record names the primary, and since is when its host was first asked.
	record *api.Record
	since  time.Time
	// asking is set while the question sent at asked is open. heard is when the last one ended.
	asking       bool
	asked, heard time.Time
}

// saysSilent reports whether a replica of this cell finds the primary silent.
func (s *shardWatch) saysSilent() bool {
	return slices.ContainsFunc(s.replicas, func(r *repairer) bool { return r.status.GetContact() == api.Contact_CONTACT_SILENT })
}

// askPrimaryHost asks in the background, so that the answer is there by the time that it is needed.
func (s *shardWatch) askPrimaryHost() *primaryHost {
	a, record := s.agent, s.record()
	now, primary := a.Sched.Now(), shard.Primary(record)
	p := s.primaryHost
	if p == nil || p.record != record || !p.asking && now.Sub(p.heard) > a.Timing.Watch() {
		p = &primaryHost{record: record, since: now}
		s.primaryHost = p
	}
	host := a.findHost(primary.GetHost())
	if host == nil || p.asking || now.Sub(p.heard) < a.Timing.Turn/2 {
		return p
	}
	p.asking, p.asked = true, now
	a.Sched.Go(func() {
		process, _ := a.askProcess(repair.HostEndpoint(host), s.name, primary, a.Timing.FirstAnswer()) // a host that is silent excuses nothing
		p.note(process)
		p.asking, p.heard = false, a.Sched.Now()
		s.changed.Broadcast()
	})
	return p
}

// awaitStarvedPrimary holds up the failover of a primary that is silent only because it waits for a processor.
// Its host is waited for little longer than its answer should take, since it has often failed with the primary.
func (s *shardWatch) awaitStarvedPrimary(seen *inspection) *pause {
	if !seen.onSilence() || seen.Answers[seen.Record.GetPrimary()] != nil {
		return nil
	}
	a, p := s.agent, s.askPrimaryHost()
	primary, asked := shard.Primary(seen.Record), p.asked
	on, least := a.machine(primary.GetHost()), a.Timing.Turn/4
	if !on.tried.IsZero() && on.tried.Before(asked) {
		asked = on.tried
	}
	if s.hostAlive(primary.GetHost()) {
		least = max(least, 2*on.took)
	}
	due := asked.Add(a.inspector.answersWithin([]*api.Member{primary}, least) + max(a.delay.Slack(), seen.Slack()))
	sched.Until(a.Sched, &s.changed, due.Sub(a.Sched.Now()), func() bool { return !p.asking })
	if s.mayBeRobbed(p) {
		return &pause{api.Wait_WAIT_DELAY, "the primary, whose machine's processors are being taken", a.Timing.Turn}
	}
	// A process that had questions to answer would not sleep. One that is awake is given the time to get through them.
	awake := p.first.GetRunnable() || p.latest.GetRunnable()
	// It is given the longer the shorter its followers are, since they would then do no better.
	limit := a.Timing.Grown(a.Timing.PrimaryStarved(), seen.Slack())
	if !awake || p.had(a.Sched.Now().Sub(p.since), limit) >= a.Timing.Stagger() {
		return nil
	}
	return &pause{api.Wait_WAIT_DELAY, "the primary, which is waiting for a processor", a.Timing.Turn}
}

// mayBeRobbed reports whether a hypervisor may be all that keeps the primary silent. That holds up its packets too, so it need
// not be waiting for a processor. Its host must have answered during the silence, and must not find it stopped.
func (s *shardWatch) mayBeRobbed(p *primaryHost) bool {
	a, host := s.agent, shard.Primary(p.record).GetHost()
	return fault.Stolen(a.verdicts.Of(host)) && s.hostAlive(host) && !p.latest.GetStopped() && a.Sched.Now().Sub(p.since) < a.Timing.Watch()
}

// hostAlive reports whether the primary's host has answered during its silence. An agent whose turn comes late last asked it when the doubt began.
func (s *shardWatch) hostAlive(host string) bool {
	a := s.agent
	on, now := a.machine(host), a.Sched.Now()
	return now.Sub(on.reached) < a.Timing.Pause || now.Sub(s.doubted) < a.Timing.PrimaryStarved() && on.reached.Add(on.took).After(s.doubted)
}
