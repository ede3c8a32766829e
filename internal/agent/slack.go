package agent

import (
	"cmp"
	"fmt"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
)

// A replica that is short of processors slows its timers, and says by how much. The agent then waits as much longer for it.

// reportedSlack is the most that some replicas have lately said they slowed their timers by.
type reportedSlack struct {
	slack time.Duration
	heard time.Time
}

func (rs *reportedSlack) hear(a *Agent, status *api.Status) {
	if slack := fault.Slack(status); slack > 0 && slack >= rs.now(a) {
		rs.slack, rs.heard = slack, a.Sched.Now()
	}
}

// now keeps a report for as long as the next may take to come.
func (rs *reportedSlack) now(a *Agent) time.Duration {
	if a.Sched.Now().Sub(rs.heard) > a.Timing.SlackLasts()+2*rs.slack {
		return 0
	}
	return rs.slack
}

// slack is how much later than usual the replica's answers may be. Its neighbours speak for it, since it may never have answered.
func (r *replicaWatch) slack() time.Duration { return r.machine.slack.now(r.shard.agent) }

// sharedSlack is slack, but not on one neighbour's word alone. A replica can be starved by a limit of its own.
func (r *replicaWatch) sharedSlack() time.Duration {
	return min(r.slack(), max(fault.Slack(r.status), r.machine.seconded.now(r.shard.agent)))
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

// slack is the most that any replica which answered has slowed its timers by.
func (seen *inspection) slack() (most time.Duration) {
	for _, answer := range seen.Answers {
		most = max(most, fault.Slack(answer))
	}
	return most
}

// hearSlack takes the slack from the replica's latest answer.
func (r *replicaWatch) hearSlack() {
	a := r.shard.agent
	r.machine.slack.hear(a, r.status)
	a.slack.hear(a, r.status)
	if m := r.machine; fault.Slack(r.status) > 0 {
		if m.lastShort != "" && m.lastShort != r.member().GetId() {
			m.seconded = m.slack
		}
		m.lastShort = r.member().GetId()
	}
	if r.shortSince = cmp.Or(r.shortSince, a.Sched.Wall()); fault.Slack(r.status) < a.Timing.Pause {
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
