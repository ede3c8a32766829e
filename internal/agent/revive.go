package agent

import (
	"errors"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// farMember is a member in another cell that does not answer while its shard is
// down. Its own agents go first in restarting it, but they may be gone too.
type farMember struct {
	since, asked time.Time
	// probed is when it was last sent a question of its own in this silence.
	probed time.Time
	// host and process are set while the host's last answer is that the process runs.
	host    *api.Host
	process *api.Process
	starvation
}

// askFarHosts keeps track of the other cells' silent members, and asks their hosts about those that stay so.
func (s *shardWatch) askFarHosts(seen *inspection) {
	a, e := s.agent, s.episode
	now := a.Sched.Now()
	for _, m := range seen.Record.GetCohort() {
		far := e.far[m.GetId()]
		switch {
		case m.GetCell() == a.self.GetCell() || seen.Answers[m.GetId()] != nil:
			delete(e.far, m.GetId())
		case far == nil || seen.refusedBy(m.GetId()): // a closed port is an answer, so its silence starts again
			e.far[m.GetId()] = &farMember{since: now}
		case now.Sub(far.since) >= a.Timing.HostGone() && now.Sub(far.asked) >= a.Timing.FarHostPoll():
			far.asked = now
			a.Sched.Go(func() {
				host, err := a.Global.Host(m.GetCell(), m.GetHost())
				var process *api.Process
				if err == nil {
					process, _ = a.knockAtHost(host, s.name, m) // it is asked again
				}
				far.host, far.process = host, process
				far.note(process)
				s.changed.Broadcast()
			})
		case now.Sub(far.since) >= a.Timing.HostGone()/2 && now.Sub(far.probed) >= a.Timing.FarHostPoll():
			far.probed = now
			a.Sched.Go(func() { s.probeFar(m, far) })
		}
	}
}

// probeFar starts a member's silence again if it answers. An inspection ends once it has enough answers, so a far one may miss them all.
func (s *shardWatch) probeFar(m *api.Member, far *farMember) {
	a := s.agent
	if err := a.knock(s.name, m); err == nil || errors.Is(err, transport.ErrDown) {
		*far = farMember{since: a.Sched.Now()}
	}
}

// A replica is called hung if its host answers and it does not, so the network must treat the two questions alike. A link that
// drops large packets may carry a host's answer on an old connection, and neither a status nor the handshake of a new one.

// knock finds out whether a replica answers at all. It asks for less than a host gives, on a new connection.
func (a *Agent) knock(name string, m *api.Member) error {
	request := &api.LocateRequest{Target: shard.Identity(a.Fleet, name, m)}
	return a.Net.Call(repair.Endpoint(m).By(transport.Fresh), request, new(api.Location), a.Timing.FirstAnswer())
}

// knockAtHost asks a replica's host about its process, also on a new connection.
func (a *Agent) knockAtHost(host *api.Host, name string, m *api.Member) (*api.Process, error) {
	return a.askProcess(repair.HostEndpoint(host).By(transport.Fresh), name, m, a.Timing.FirstAnswer())
}

// hungHere lists this cell's members that gave no answer, and whose processes run but do not advance.
func (s *shardWatch) hungHere(seen *fault.Shard) (hung []repair.Target) {
	for _, r := range s.replicas {
		if id := r.member().GetId(); seen.Answers[id] == nil && shard.Member(seen.Record, id) != nil {
			if observed := r.observed(); observed.Hung(s.agent.Timing) != "" {
				hung = append(hung, r.target(observed))
			}
		}
	}
	return hung
}

// hungFar lists those of other cells.
func (s *shardWatch) hungFar(seen *inspection) (hung []repair.Target) {
	for _, m := range seen.Record.GetCohort() {
		if id := m.GetId(); seen.Answers[id] == nil && s.episode != nil && s.episode.far[id] != nil && !seen.refusedBy(id) {
			far := s.episode.far[id]
			silence := far.had(far.asked.Sub(far.since), s.agent.Timing.Starved())
			observed := &fault.Replica{Record: seen.Record, Process: far.process, Silence: silence, Unreachable: transport.ErrSilent}
			if observed.Hung(s.agent.Timing) != "" {
				promise := far.process.GetPromise()
				hung = append(hung, repair.Target{
					Registration: &api.Registration{Shard: s.name, Member: m}, Host: far.host,
					Promised: promise.GetToken(), BootID: promise.GetBootId(),
				})
			}
		}
	}
	return hung
}

// refusedBy reports whether a replica's port was closed, as it is while the replica loads its data.
func (seen *inspection) refusedBy(id string) bool {
	return errors.Is(seen.errors[id], transport.ErrDown)
}

// revivable lists the hung members that no hold protects.
func (s *shardWatch) revivable(seen *inspection) []repair.Target {
	held := func(t repair.Target) bool { return slices.Contains(seen.Held, t.Registration.GetMember().GetId()) }
	return slices.DeleteFunc(append(s.hungHere(&seen.Shard), s.hungFar(seen)...), held)
}

// reviver returns the work of restarting the hung members, as they are seen now.
func (s *shardWatch) reviver(entry *api.Repair, plan *repair.Plan, try repair.Attempt, seen *inspection) func() error {
	hung, far := s.revivable(seen), s.episode.far
	entry.Replica = hung[0].Registration.GetMember().GetId()
	return func() error {
		err := s.agent.Revive(entry, plan, try, seen.Answers, hung)
		if entry.GetLock() == "" {
			return err
		}
		for _, target := range hung {
			id := target.Registration.GetMember().GetId()
			if delete(far, id); s.replica(id) != nil {
				s.replica(id).expectStart()
			}
		}
		return err
	}
}
