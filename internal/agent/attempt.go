package agent

import (
	"fmt"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
)

// attempt is a repair under way.
type attempt struct {
	agent *Agent
	entry *api.Repair
	// subjects are the replicas whose holds wait for it: the one repaired, or the primary and any that are restarted.
	subjects []*api.Member
	start    time.Time
}

// record runs an operator's repair from its beginning to its end.
func (a *Agent) record(entry *api.Repair, run func() error) error {
	try := a.begin(entry)
	err := run()
	try.end(err)
	return err
}

// begin starts a repair. A new hold waits for it, unless an operator asked for it.
func (a *Agent) begin(entry *api.Repair, subjects ...*api.Member) *attempt {
	a.stamp(entry)
	try := &attempt{a, entry, subjects, a.Sched.Now()}
	a.running = append(a.running, try)
	return try
}

// letGo notes the time so far, and says that the agent will change nothing more, so no hold need wait.
func (t *attempt) letGo() {
	a := t.agent
	t.entry.Micros = a.Sched.Now().Sub(t.start).Microseconds()
	if a.acted != nil && t.entry.GetLock() != "" && t.entry.GetBy() == "" && slices.Contains(a.running, t) {
		a.acted(t.entry)
	}
	a.running = slices.DeleteFunc(a.running, func(r *attempt) bool { return r == t })
	a.finished.Broadcast()
}

// end writes the repair into the history, if it got a lock or an operator asked for it.
func (t *attempt) end(err error) {
	a, entry := t.agent, t.entry
	if err != nil {
		entry.Error = err.Error()
	} else if entry.GetLock() != "" {
		a.succeeded = a.Sched.Now()
	}
	t.letGo()
	if entry.GetLock() != "" || entry.GetBy() != "" {
		a.publish(entry)
	}
}

// stamp says that an entry of the history is this agent's, and begins now.
func (a *Agent) stamp(entry *api.Repair) {
	a.entries++
	entry.Id = fmt.Sprintf("%s-%d", a.idPrefix, a.entries)
	entry.Agent, entry.Cell, entry.StartedUnixNs = a.self.GetName(), a.self.GetCell(), a.Sched.Wall().UnixNano()
}

func (a *Agent) publish(entry *api.Repair) {
	a.Cell.Log(entry)
	if a.observe != nil {
		a.observe(entry)
	}
}

// Obey takes a hold, and returns once no automatic repair runs in its scope and the cell's hosts that answer have a copy.
// For a drain it waits for the term changes under way, which may have chosen a primary there already.
func (a *Agent) Obey(hold *api.Hold) {
	a.Directory.LearnHold(hold)
	a.awaitRepairs(hold)
	a.orders.Flush()
}

func (a *Agent) awaitRepairs(hold *api.Hold) {
	if !repair.InForce(hold, a.Sched.Wall()) {
		return
	}
	inForce := repair.IndexHolds(hold)
	if hold.GetKind() == api.HoldKind_HOLD_KIND_PRIMARIES {
		earlier := slices.DeleteFunc(slices.Clone(a.running), func(r *attempt) bool {
			name := r.entry.GetShard()
			record, spec, registered := a.Directory.Record(name), a.Directory.Spec(name), a.Directory.Replicas(name)
			members := repair.Union(record.GetCohort(), spec.GetCohort(), repair.Members(registered))
			drained := func(m *api.Member) bool { return repair.Drained(inForce, m) }
			return r.entry.GetScope() != api.Scope_SCOPE_SHARD || !slices.ContainsFunc(members, drained)
		})
		sched.Until(a.Sched, &a.finished, sched.Forever, func() bool {
			return !slices.ContainsFunc(earlier, func(r *attempt) bool { return slices.Contains(a.running, r) })
		})
		return
	}
	sched.Until(a.Sched, &a.finished, sched.Forever, func() bool {
		return !slices.ContainsFunc(a.running, func(r *attempt) bool {
			return slices.ContainsFunc(r.subjects, func(m *api.Member) bool { return repair.Holding(inForce, r.entry.GetShard(), m) != nil })
		})
	})
}
