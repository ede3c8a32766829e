package agent

import (
	"maps"
	"slices"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
	"cellmend/internal/store"
)

// These bound the replacements that one agent has under way for one sick machine, since each copy is work for a machine that is well.
const mostLeaving, mostFleeing = 4, 16

// evacuate replaces the followers of machines that stay sick. Each replacement is requested, as an operator's is, so
// its original serves until it has caught up, and the copy is not wasted if the machine looks better for being emptier.
func (a *Agent) evacuate() {
	for {
		a.Sched.Sleep(a.Timing.Pause)
		for _, m := range a.verdicts.Own() {
			if a.verdicts.SickFor(m.GetHost()) > 0 {
				a.evacuateSome(m)
			}
		}
	}
}

// evacuateSome begins with the followers that the machine keeps from working. Those go at once, even with the global store down.
// The rest go once the drain of its primaries has had time to cure it.
func (a *Agent) evacuateSome(m *api.Machine) {
	var stuck, rest []*repairer
	leaving := 0
	for _, name := range slices.Sorted(maps.Keys(a.shards)) {
		for _, r := range a.shards[name].replicas {
			switch {
			case r.member().GetHost() != m.GetHost() || len(r.shard.before) > 0:
			case a.notReplaced(name, r.member().GetId()) != nil:
				if !r.hasSuccessor() || a.globalUp {
					leaving++
				}
			case !r.mayBeEvacuated():
			case r.heldBack():
				stuck = append(stuck, r)
			case !r.registration.GetPinned():
				rest = append(rest, r)
			}
		}
	}
	if !a.globalUp || a.verdicts.SickFor(m.GetHost()) < a.Timing.Machine().StaysSick() {
		rest = nil
	}
	for i, r := range slices.Concat(stuck, rest) {
		if leaving >= mostFleeing || i >= len(stuck) && leaving >= mostLeaving {
			return
		}
		if r.evacuate(m) {
			leaving++
		}
	}
}

// mayBeEvacuated reports whether the replica is a follower of the cohort that no order keeps, and whose replacements have not all failed.
func (r *repairer) mayBeEvacuated() bool {
	s, id := r.shard, r.member().GetId()
	failed, _ := r.replacements()
	follows := shard.Member(s.record(), id) != nil && s.record().GetPrimary() != id
	// The swap is a term change, so this takes a mode that allows those.
	swap := &fault.Finding{Entry: &fault.Entry{Scope: api.Scope_SCOPE_SHARD, Remedy: fault.Replace}}
	return follows && !r.dropped && failed < maxReplacements && !s.agent.Sched.Now().Before(r.placeAfter) && s.mayRepair(swap, false, r.member()) == nil
}

// heldBack reports whether the replica has been behind, or under a repair, for a third of P1's time.
func (r *repairer) heldBack() bool {
	a := r.shard.agent
	if r.answering() && r.lag.at(r.heard) >= a.Timing.MaxLag() {
		return true
	}
	e := r.episode
	return e != nil && e.attempts > 0 && a.Sched.Now().Sub(e.since) >= a.Timing.MaxLag() &&
		e.finding.Wait != api.Wait_WAIT_OPERATOR && e.finding.Wait != api.Wait_WAIT_PARKED
}

// evacuate places the replica's replacement, and reports whether it did. Only a machine that is well and has slack is worth the copy.
func (r *repairer) evacuate(from *api.Machine) bool {
	a, name, id := r.shard.agent, r.shard.name, r.member().GetId()
	var cost uint32
	if measured := a.verdicts.Millicores(r.member()); measured != nil {
		cost = *measured
	}
	hosts := slices.DeleteFunc(a.placer.spareHosts(r.registration, false), func(h store.HostState) bool {
		m := a.verdicts.Of(h.Host.GetName())
		_, emptiedLately := a.verdicts.Emptied(h.Host.GetName())
		return emptiedLately || !fault.HasRoom(m, cost) || !fault.HasSlack(m)
	})
	if len(hosts) == 0 || !r.mayBeEvacuated() {
		return false
	}
	entry := &api.Repair{Fault: fault.MachineSick, Scope: api.Scope_SCOPE_REPLICA, Shard: name, Replica: id}
	target := repair.Target{Registration: r.registration, Record: r.shard.record(), DataBytes: r.dataBytes}
	target.Overtaken = func() bool { return a.notReplaced(name, id) != nil || !r.mayBeEvacuated() }
	try := a.ledger.begin(entry, r.member())
	err := a.placer.placeAmong(hosts, entry, target, true)
	entry.Detail += ", since " + from.GetHost() + " stays sick: " + from.GetEvidence()
	try.end(err)
	if err != nil {
		r.placeAfter = a.Sched.Now().Add(a.Timing.Watch())
	}
	return err == nil
}
