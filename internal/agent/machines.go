package agent

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/agent/verdict"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// machinesParent is the agent, as package verdict sees it.
type machinesParent struct{ *Agent }

func (a machinesParent) Hosts() (hosts []*api.Host) {
	for _, h := range a.Directory.Hosts() {
		if !h.Host.GetRemoved() {
			hosts = append(hosts, h.Host)
		}
	}
	return hosts
}

func (a machinesParent) Agents() []*api.Agent { return a.Directory.Agents() }

func (a machinesParent) Answers() iter.Seq2[string, *api.Status] {
	return func(yield func(string, *api.Status) bool) {
		for _, s := range a.shards {
			for _, r := range s.replicas {
				if r.answering() && !yield(r.member().GetHost(), r.status) {
					return
				}
			}
		}
	}
}

func (a machinesParent) Changed(m *api.Machine) {
	a.log.Info("a machine has a new verdict", "host", m.GetHost(), "state", api.Word(m.GetState()),
		"draining", m.GetDraining(), "crowded_by", m.GetCrowdedBy(), "evidence", m.GetEvidence())
	for name, s := range a.shards {
		if (m.GetDraining() || m.GetCrowdedBy() != "" || s.episode != nil) && shard.Primary(s.record()).GetHost() == m.GetHost() {
			a.stale[name] = true
		}
	}
	a.refreshed.Broadcast()
}

func (a machinesParent) Drained(d verdict.Drain) {
	if firstOf(d.Host, a.cellAgents())[0] != a.self {
		return // each of the cell's agents has seen it, and one entry is enough
	}
	entry := &api.Repair{
		Fault: fault.MachineDrained, Scope: api.Scope_SCOPE_REPORT, Replica: d.Host,
		Detail: fmt.Sprintf("%d of %d primaries left it, since it was sick: %s", d.Before-d.Left, d.Before, d.Evidence),
	}
	a.ledger.stamp(entry)
	took := a.Sched.Now().Sub(d.Began)
	entry.StartedUnixNs, entry.Micros = entry.GetStartedUnixNs()-took.Nanoseconds(), took.Microseconds()
	a.ledger.publish(entry)
}

func (a machinesParent) TimeSyncs(host, exceptShard string) (syncs []time.Duration) {
	const enough = 7
	var asked []*repairer
	for _, name := range slices.Sorted(maps.Keys(a.shards)) {
		for _, r := range a.shards[name].replicas {
			if len(asked) < enough && name != exceptShard && r.member().GetHost() == host && r.answering() {
				asked = append(asked, r)
			}
		}
	}
	sched.Each(a.Sched, asked, func(r *repairer) {
		request, status := &api.StatusRequest{Target: r.identity(), WaitMs: 1, TimeSync: true}, new(api.Status)
		if a.Net.Call(repair.Endpoint(r.member()), request, status, a.Timing.FirstAnswer()) == nil {
			syncs = append(syncs, time.Duration(status.GetVitals().GetSyncMicros())*time.Microsecond)
		}
	})
	return syncs
}

// electiveDestination names the host to which a plan would move the primary of a shard that serves, or returns "".
func (seen *inspection) electiveDestination(finding *fault.Finding, plan *repair.Plan) string {
	if finding.Down || !seen.Serving() {
		return ""
	}
	next, _ := plan.Next(seen.Answers)
	if next.GetPrimary() == seen.Record.GetPrimary() {
		return ""
	}
	return shard.Primary(next).GetHost()
}

// slack is how much later than usual the replica's answers may be.
func (r *replicaWatch) slack() time.Duration {
	return r.shard.agent.verdicts.Slack(r.member().GetHost())
}

// slack is the most of the shard's replicas in this cell that answer.
func (s *shardWatch) slack() (most time.Duration) {
	for _, r := range s.replicas {
		if r.answering() {
			most = max(most, fault.Slack(r.status))
		}
	}
	return most
}

// hearSlack takes the slack from the replica's latest answer.
func (r *replicaWatch) hearSlack() {
	a, slack := r.shard.agent, fault.Slack(r.status)
	a.verdicts.HearSlack(r.member(), slack)
	if r.shortSince = cmp.Or(r.shortSince, a.Sched.Wall()); slack < a.Timing.Pause {
		r.shortSince = time.Time{}
	}
}

// shortageReport keeps a shard from being called healthy while the slowed timers would be late to show that it is not. It may be nil.
func (r *replicaWatch) shortageReport() *api.Fault {
	if r.shortSince.IsZero() || !r.answering() {
		return nil
	}
	a := r.shard.agent
	return &api.Fault{
		Name: fault.ShortOfProcessors, Scope: api.Scope_SCOPE_REPORT, Shard: r.shard.name, Replica: r.member().GetId(),
		Evidence:    fmt.Sprintf("its waits for a processor have added %v to its timers", fault.Slack(r.status).Round(a.Timing.Turn)),
		SinceUnixMs: r.shortSince.UnixMilli(), Wait: api.Wait_WAIT_OPERATOR, WaitsFor: "processors on " + r.member().GetHost(),
		Agent: a.self.GetName(), Cell: a.self.GetCell(),
	}
}
