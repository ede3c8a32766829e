package drill

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"cellmend/internal/lab"
	"cellmend/internal/lab/history"
)

const (
	// harmless is the longest pause, and twice the longest delay, that must cause no
	// failover, in a group that does not choose its own.
	harmless = time.Second
	// resend is the least time that Linux takes to send a dropped packet again.
	resend = 200 * time.Millisecond
)

// disrupts reports whether the fault is bad enough for a shard's repairs and outages to be timed.
func (k *strike) disrupts(shard string) bool {
	limit := harmless
	if chosen := k.roster.groups[shard].FailoverAfter; chosen != nil {
		limit = chosen.D()
	}
	switch k.fault.Action {
	case lab.Freeze, lab.FreezeNode, lab.Partition:
		return cmp.Or(k.flap, k.lasts, limit) >= limit || k.flap > 0 && k.fault.Action == lab.Partition
	case lab.DiskSlow, lab.Delay:
		return k.fault.Delay >= limit/2
	}
	return k.action.cause != "" || k.action.is(moves)
}

// harms reports whether the fault is a reason to depose a primary that it hits, whatever
// the state of the others. A wrong setting is put right in place, and slowness is relative.
func (k *strike) harms(shard string) bool {
	return k.disrupts(shard) && !slices.Contains([]lab.Action{lab.Set, lab.DiskSlow, lab.Bandwidth}, k.fault.Action)
}

// slows is what the fault adds to a write that meets it.
func (k *strike) slows() time.Duration {
	switch a := k.fault.Action; {
	case a == lab.DiskSlow, a == lab.Delay && k.fault.OneWay:
		return k.fault.Delay
	case a == lab.Delay:
		return 2 * k.fault.Delay
	case a == lab.Loss, a == lab.Bandwidth:
		return resend
	}
	return 0
}

// reopens reports whether the global store is reopened after the fault, or by the command.
func (k *strike) reopens() bool {
	i := slices.Index(k.args, "store")
	return k.action.is(rewinds) && k.hitsGlobalStore() || i >= 0 && slices.Contains(k.args[i:], "reopen")
}

// hinders names the agents that the fault can keep from acting, and their cells.
func (k *strike) hinders() []string {
	if len(k.args) > 0 {
		return nil
	}
	names := map[string]bool{}
	for _, agent := range k.roster.byKind[lab.Agent] {
		if slices.ContainsFunc(k.parts, func(p lab.Process) bool {
			store := p.Kind == lab.GlobalStore || p.Kind == lab.CellStore && p.Cell == agent.Cell
			return store || p.Name == agent.Name
		}) {
			names[agent.Name], names[agent.Cell] = true, true
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// announce records the fault, which comes before it takes effect.
func (k *strike) announce(lasts bool, probes int) {
	event := &history.Fault{
		ID: k.id, Action: k.action.name, Label: k.label, Target: k.describe(), Lasts: lasts, Probes: probes,
		Heals: k.action.is(heals), Slows: k.slows(), Hinders: k.hinders(), Rewinds: k.reopens(),
	}
	shards, replicas := map[string]bool{}, k.replicas()
	if k.outside {
		event.Heals = false // it ends at a time that the drill does not know
		if k.Machine == 0 {
			replicas = filter(k.parts, isReplica) // their own machines may not live to record it
		}
	}
	for _, p := range replicas {
		shards[p.Shard] = true
		k.noteEffects(event, p)
	}
	if k.action.is(moves) && k.performs() {
		event.Harmed = k.ordered()
	}
	// A fault with no part here is left to the machines that it has one on.
	if event.Shards = slices.Sorted(maps.Keys(shards)); probes > 0 || len(shards) > 0 || k.performs() {
		k.history.Add(history.Event{Fault: event})
	}
}

func (k *strike) noteEffects(event *history.Fault, replica lab.Process) {
	if k.harms(replica.Shard) {
		event.Harmed = append(event.Harmed, replica.Name)
	}
	if k.action.is(forgets) {
		event.Forgets = append(event.Forgets, replica.Name)
	}
	switch {
	case event.Slows > 0 && k.action.is(splits):
		for _, mate := range k.mates(replica) {
			if k.standing.separates(replica.Name, mate) {
				event.SlowLinks = append(event.SlowLinks, [2]string{replica.Name, mate})
			}
		}
	case event.Slows > 0:
		event.SlowDisks = append(event.SlowDisks, replica.Name)
	}
}

// mates names the replicas of a target's shard: those at the start, and its cohort now.
func (k *strike) mates(replica lab.Process) []string {
	names := namesOf(k.roster.byShard[replica.Shard])
	for _, member := range k.before[replica.Name].GetRecord().GetCohort() {
		names[member.GetId()] = true
	}
	return slices.Sorted(maps.Keys(names))
}

// ordered lists the replicas that an operator's order may take the lead from.
func (k *strike) ordered() (names []string) {
	for _, p := range filter(k.parts, isReplica) {
		if k.action.is(stands) || k.target.kind == kindShard {
			names = append(names, p.Name)
		} else {
			names = append(names, k.mates(p)...)
		}
	}
	return names
}
