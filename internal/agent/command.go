package agent

import (
	"fmt"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
)

func (a *Agent) known(name string) error {
	if a.Directory.Record(name) == nil && a.Directory.Spec(name) == nil {
		return api.Refuse(api.Code_CODE_NOT_FOUND, "there is no shard %q; `cellmend status` lists the fleet", name)
	}
	return nil
}

// mayChangeTerm refuses at once an operator's term change that could only wait.
func (a *Agent) mayChangeTerm(name string) error {
	if err := a.known(name); err != nil {
		return err
	}
	if health := a.Global.Health(); !health.GetUp() {
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "this needs the global lock, and the global store is down (%s); nothing was changed", health.GetProblem())
	}
	if a.Directory.Record(name) == nil {
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "shard %s has no primary yet; `cellmend explain %[1]s` says what it waits for", name)
	}
	return nil
}

// command runs a term change that an operator asked for.
func (a *Agent) command(seen *inspection, plan *repair.Plan, by string) (*api.Repair, error) {
	entry := &api.Repair{Fault: plan.Cause, Scope: api.Scope_SCOPE_SHARD, Shard: seen.name, By: by}
	if plan.Waiver != nil {
		entry.Detail = fmt.Sprintf("waived the answers of %v for term %s", plan.Waiver.Replicas, shard.FormatTerm(plan.Waiver.Term))
	}
	return entry, a.ledger.record(entry, func() error {
		record, err := a.ChangeTerm(entry, plan, a.attempt(seen), seen.Answers)
		if err == nil && !slices.ContainsFunc(plan.Options, func(o repair.Option) bool { return o.Primary == record.GetPrimary() && !o.Fallback }) {
			return fmt.Errorf("the target failed after the fence, so %s leads instead", record.GetPrimary())
		}
		return err
	})
}

// Switchover moves a shard's primary to a replica, or to the best other one if
// to is empty. No write fails, and nothing is fenced until the target has caught up.
// Open transactions get a grace, or the default for zero.
func (a *Agent) Switchover(name, to, by string, grace time.Duration) (*api.Repair, error) {
	if !a.electiveChanges.Acquire(a.Timing.Repair) {
		return nil, api.Refuse(api.Code_CODE_BUSY, "%d elective term changes are under way already; try again later", maxElectiveChanges)
	}
	defer a.electiveChanges.Release()
	if err := a.mayChangeTerm(name); err != nil {
		return nil, err
	}
	seen := a.inspector.inspectAll(name, a.Timing.Answer())
	switch primary := seen.Record.GetPrimary(); {
	case to == primary:
		return nil, api.Refuse(api.Code_CODE_INVALID, "%s is the primary of %s already", to, name)
	case to != "" && shard.Member(seen.Record, to) == nil:
		return nil, api.Refuse(api.Code_CODE_NOT_FOUND, "%q is not in the cohort of %s; `cellmend status %[2]s` lists it", to, name)
	case !seen.Answers[primary].GetLeading():
		return nil, api.Refuse(api.Code_CODE_UNAVAILABLE, "the primary of %s is not leading, so this would be a failover; see `cellmend explain %[1]s`", name)
	}
	plan := a.planner(seen).Switchover(to)
	if grace > 0 {
		plan.Grace = grace
	}
	return a.command(seen, plan, by)
}

// Failover deposes a shard's primary now, whatever the evidence, holds and mode.
// It loses no write unless it is given a waiver.
func (a *Agent) Failover(name, by string, waiver *repair.Waiver) (*api.Repair, error) {
	if err := a.mayChangeTerm(name); err != nil {
		return nil, err
	}
	if waiver == nil {
		seen := a.inspector.inspectAll(name, a.Timing.Answer())
		return a.command(seen, a.planner(seen).Failover(), by)
	}
	registered, _ := a.Global.Registered(name) // of a cell whose store is down, only those that were shown are known
	seen := a.inspector.inspectAll(name, a.Timing.Answer(), repair.Union(repair.Members(registered), waiver.Shown)...)
	if term := seen.Record.GetTerm(); waiver.Term != term {
		return nil, api.Refuse(api.Code_CODE_INVALID, "the waiver is for term %s, and %s is at term %s now; look again", shard.FormatTerm(waiver.Term), name, shard.FormatTerm(term))
	}
	// A replica that has come back with its data since the operator looked need not be given up.
	needed := *waiver
	if needed.Replicas = slices.DeleteFunc(slices.Clone(waiver.Replicas), repair.Answers(seen.Answers).Intact); len(needed.Replicas) == 0 {
		return a.command(seen, a.planner(seen).Failover(), by)
	}
	seen.Registered = slices.Concat(seen.Registered, registered)
	plan, err := a.planner(seen).Waive(&needed, seen.asked)
	if err != nil {
		return nil, err
	}
	return a.command(seen, plan, by)
}

// Replace starts a new replica in place of one in this agent's cell. The swap
// and the old one's retirement follow by themselves once it has caught up.
func (a *Agent) Replace(id, by string) (*api.Repair, error) {
	for _, name := range a.Directory.Shards() {
		if slices.ContainsFunc(a.Directory.Replicas(name), func(r *api.Registration) bool { return r.GetMember().GetId() == id }) {
			return a.Move(name, id, "", false, by)
		}
	}
	return nil, api.Refuse(api.Code_CODE_NOT_FOUND, "cell %s has no replica %q", a.self.GetCell(), id)
}

func (a *Agent) notReplaced(name, id string) error {
	for _, r := range a.Directory.Replicas(name) {
		watch := a.shards[name].replica(r.GetMember().GetId())
		if r.GetReplaces() == id && (watch == nil || !watch.lost()) {
			return api.Refuse(api.Code_CODE_BUSY, "%s is being replaced by %s already", id, r.GetMember().GetId())
		}
	}
	return nil
}

// Inspect asks a shard's replicas how they are.
func (a *Agent) Inspect(name string) (*api.Inspection, error) {
	if err := a.known(name); err != nil {
		return nil, err
	}
	seen := a.inspector.inspectAll(name, a.Timing.Announce())
	report := &api.Inspection{Record: seen.Record, Spec: seen.Spec}
	for _, m := range seen.asked {
		sighting := &api.Sighting{Shard: name, Member: m, Status: seen.Answers[m.GetId()]}
		if sighting.Status == nil {
			sighting.Unreachable = "no answer"
			if err := seen.errors[m.GetId()]; err != nil {
				sighting.Unreachable = err.Error()
			}
		}
		report.Replicas = append(report.Replicas, sighting)
	}
	plan := a.planner(seen).Elect()
	if len(seen.findings) > 0 {
		plan = a.planner(seen).For(seen.findings[0])
		report.Fault = a.describe(seen.name, seen.findings[0])
	}
	if len(seen.findings) == 0 && len(seen.Answers) == len(seen.asked) && seen.Serving() {
		return report, nil
	}
	if blocked := a.Blocker(plan, seen.Answers, a.inspector.answersWithin(seen.asked, a.Timing.Announce())); blocked != nil {
		report.Awaited = blocked.Awaited
		if report.Fault != nil {
			report.Fault.Wait, report.Fault.WaitsFor = api.Wait_WAIT_REPLICAS, blocked.Error()
		}
	}
	return report, nil
}

// describe reports a shard-wide fault, with its age and wait if this agent is at work on it.
func (a *Agent) describe(name string, finding *fault.Finding) *api.Fault {
	e := newEpisode(a.Sched)
	if s := a.shards[name]; s != nil && s.episode != nil {
		*e = *s.episode
	}
	return e.describe(a, finding, name, "")
}
