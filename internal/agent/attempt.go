package agent

import (
	"fmt"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
)

// ledger keeps account of an agent's repairs: those under way, and the history of those that have ended.
type ledger struct {
	agent *Agent
	// observe, acted and timed are those of the agent's Options.
	observe, acted, timed func(*api.Repair)
	// running holds the repairs under way, oldest first.
	running  []*attempt
	finished sched.Signal
	// succeeded is when a repair last did.
	succeeded time.Time
	// An entry's id is idPrefix and the count of entries so far.
	idPrefix string
	entries  uint64
}

// attempt is a repair under way.
type attempt struct {
	ledger *ledger
	entry  *api.Repair
	// subjects are the replicas whose holds wait for it: the one repaired, or the primary and any that are restarted.
	subjects []*api.Member
	start    time.Time
}

// record runs an operator's repair from its beginning to its end.
func (l *ledger) record(entry *api.Repair, run func() error) error {
	try := l.begin(entry)
	err := run()
	try.end(err)
	return err
}

// begin starts a repair. A new hold waits for it, unless an operator asked for it.
func (l *ledger) begin(entry *api.Repair, subjects ...*api.Member) *attempt {
	l.stamp(entry)
	try := &attempt{l, entry, subjects, l.agent.Sched.Now()}
	l.running = append(l.running, try)
	return try
}

// letGo notes the time so far, and says that the agent will change nothing more, so no hold need wait.
func (t *attempt) letGo() {
	l := t.ledger
	t.entry.Micros = l.agent.Sched.Now().Sub(t.start).Microseconds()
	if l.acted != nil && t.entry.GetLock() != "" && t.entry.GetBy() == "" && slices.Contains(l.running, t) {
		l.acted(t.entry)
	}
	l.running = slices.DeleteFunc(l.running, func(r *attempt) bool { return r == t })
	l.finished.Broadcast()
}

// end writes the repair into the history, if it got a lock or an operator asked for it.
func (t *attempt) end(err error) {
	l, entry := t.ledger, t.entry
	if err != nil {
		entry.Error = err.Error()
	} else if entry.GetLock() != "" {
		l.succeeded = l.agent.Sched.Now()
	}
	t.letGo()
	if entry.GetLock() != "" || entry.GetBy() != "" {
		l.publish(entry)
	}
	if entry.GetPause() == api.Pause_PAUSE_OPEN {
		l.agent.Sched.Go(func() { l.endPause(entry) })
	}
}

// longestOpening is how long the agent that began a term waits for its first write. After that, only a reader of the history asks.
const longestOpening = 24 * time.Hour

// endPause waits until the primary of a term change takes writes, and then records the entry again with its pause timed.
func (l *ledger) endPause(open *api.Repair) {
	entry := l.agent.TimePause(open, longestOpening)
	if entry == nil {
		return
	}
	l.agent.Cell.Log(entry)
	if l.timed != nil {
		l.timed(entry)
	}
}

// stamp says that an entry of the history is this agent's, and begins now.
func (l *ledger) stamp(entry *api.Repair) {
	a := l.agent
	l.entries++
	entry.Id = fmt.Sprintf("%s-%d", l.idPrefix, l.entries)
	entry.Agent, entry.Cell, entry.StartedUnixNs = a.self.GetName(), a.self.GetCell(), a.Sched.Wall().UnixNano()
}

func (l *ledger) publish(entry *api.Repair) {
	a := l.agent
	a.Cell.Log(entry)
	if l.observe != nil {
		l.observe(entry)
	}
}

// Obey takes a hold, and returns once no automatic repair runs in its scope and the cell's hosts that answer have a copy.
// For a drain it waits for the term changes under way, which may have chosen a primary there already.
func (a *Agent) Obey(hold *api.Hold) {
	a.Directory.LearnHold(hold)
	a.ledger.awaitRepairs(hold)
	a.orders.Flush()
}

func (l *ledger) awaitRepairs(hold *api.Hold) {
	a := l.agent
	if !repair.InForce(hold, a.Sched.Wall()) {
		return
	}
	inForce := repair.IndexHolds(hold)
	if hold.GetKind() == api.HoldKind_HOLD_KIND_PRIMARIES {
		earlier := slices.DeleteFunc(slices.Clone(l.running), func(r *attempt) bool {
			name := r.entry.GetShard()
			record, spec, registered := a.Directory.Record(name), a.Directory.Spec(name), a.Directory.Replicas(name)
			members := repair.Union(record.GetCohort(), spec.GetCohort(), repair.Members(registered))
			drained := func(m *api.Member) bool { return repair.Drained(inForce, m) }
			return r.entry.GetScope() != api.Scope_SCOPE_SHARD || !slices.ContainsFunc(members, drained)
		})
		sched.Until(a.Sched, &l.finished, sched.Forever, func() bool {
			return !slices.ContainsFunc(earlier, func(r *attempt) bool { return slices.Contains(l.running, r) })
		})
		return
	}
	sched.Until(a.Sched, &l.finished, sched.Forever, func() bool {
		return !slices.ContainsFunc(l.running, func(r *attempt) bool {
			return slices.ContainsFunc(r.subjects, func(m *api.Member) bool { return repair.Holding(inForce, r.entry.GetShard(), m) != nil })
		})
	})
}
