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
	// host and process are set while the host's last answer is that the process runs.
	host    *api.Host
	process *api.Process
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
		case now.Sub(far.since) >= a.Timing.HostGone() && now.Sub(far.asked) >= a.Timing.Leisure():
			far.asked = now
			a.Sched.Go(func() {
				host, err := a.Global.Host(m.GetCell(), m.GetHost())
				request, process := &api.ProcessRequest{Target: shard.Identity(a.Fleet, s.name, m)}, new(api.Process)
				if err != nil || a.Net.Call(repair.HostEndpoint(host), request, process, a.Timing.FirstAnswer()) != nil {
					process = nil
				}
				far.host, far.process = host, process
				s.changed.Broadcast()
			})
		}
	}
}

// hung lists the members that did not answer an inspection, and whose processes run but do not advance.
func (s *shardWatch) hung(seen *inspection) (hung []repair.Target) {
	a := s.agent
	for _, m := range seen.Record.GetCohort() {
		if seen.Answers[m.GetId()] != nil {
			continue
		}
		if r := s.replica(m.GetId()); r != nil {
			if observed := r.observed(); observed.Hung(a.Timing) != "" {
				hung = append(hung, r.target(observed))
			}
		} else if s.episode != nil && s.episode.far[m.GetId()] != nil && !seen.refusedBy(m.GetId()) {
			far := s.episode.far[m.GetId()]
			observed := &fault.Replica{Record: seen.Record, Process: far.process, Silence: far.asked.Sub(far.since), Unreachable: transport.ErrSilent}
			if observed.Hung(a.Timing) != "" {
				promise := far.process.GetPromise()
				hung = append(hung, repair.Target{
					Registration: &api.Registration{Shard: s.name, Member: m}, Host: far.host, Promised: promise.GetToken(), BootID: promise.GetBootId(),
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
	return slices.DeleteFunc(s.hung(seen), func(t repair.Target) bool { return slices.Contains(seen.Held, t.Registration.GetMember().GetId()) })
}

// reviver returns the work of restarting the hung members, as they are seen now.
func (s *shardWatch) reviver(entry *api.Repair, wish repair.Wish, seen *inspection) func() error {
	hung, far := s.revivable(seen), s.episode.far
	entry.Replica = hung[0].Registration.GetMember().GetId()
	return func() error {
		err := s.agent.Revive(entry, wish, seen.Answers, hung)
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
