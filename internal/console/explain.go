package console

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
)

// NextStep says what an operator can do about a fault's wait. SHARD stands for its shard, and SCOPE for that of its hold.
func NextStep(wait api.Wait) string {
	return map[api.Wait]string{
		api.Wait_WAIT_NONE:         "Nothing is needed: an agent is acting on it. `cellmend hold SHARD --reason investigating` stops that.",
		api.Wait_WAIT_CELL_STORE:   "Restore a quorum of the cell's store. No replica of the cell is repaired until then, though failovers go on.",
		api.Wait_WAIT_GLOBAL_STORE: "Restore a quorum of the global store. This then goes on by itself; there is no way around the global lock.",
		api.Wait_WAIT_TURN:         "Nothing is needed: another agent goes first, and is overtaken if it stalls.",
		api.Wait_WAIT_PARKED:       "Bring back the primary, or the network to it and its cohort. The replica is attached as soon as a primary can be confirmed.",
		api.Wait_WAIT_OPEN_TERM:    "A term change is under way or was abandoned. If it lasts, see to the shard's own fault and to the global store.",
		api.Wait_WAIT_HELD:         "End the hold with `cellmend release SCOPE`, once its reason has passed.",
		api.Wait_WAIT_MODE:         "The group's mode forbids this repair. Make it by hand, or change the mode in the fleet file and run `cellmend apply`.",
		api.Wait_WAIT_BUDGET:       "Kills, reseeds or replacements have failed to cure many replicas of this cell, so agents try one at a time. Look for a common cause, and hold the cell if there is one. The budget refills by itself.",
		api.Wait_WAIT_DELAY:        "Nothing is needed: it is acted on when the delay ends, unless it has passed by then.",
		api.Wait_WAIT_BACKOFF:      "See why the last attempts failed: `cellmend history SHARD --failed`.",
		api.Wait_WAIT_REPLICAS:     "Bring back any of the replicas that it waits for. If they are lost for good, `cellmend failover SHARD --accept-data-loss` shows what going on would cost.",
		api.Wait_WAIT_HOST:         "Start the replica's host, or add a host with free ports to its cell.",
		api.Wait_WAIT_OPERATOR:     "No agent can cure this by itself: see to what it waits for.",
	}[wait]
}

// LockOf names the lock that the remedy of a fault of that scope takes.
func LockOf(scope api.Scope) string {
	switch scope {
	case api.Scope_SCOPE_REPLICA:
		return "the replica's lock, in its cell's store"
	case api.Scope_SCOPE_SHARD:
		return "the shard's lock, in the global store"
	default:
		return "none"
	}
}

// rebootedWithPrimary names the followers that have a log and are unproven, if the primary is the only member that does not answer.
func rebootedWithPrimary(inspection *api.Inspection) string {
	var ids, silent []string
	for _, s := range inspection.GetReplicas() {
		switch id := s.GetMember().GetId(); {
		case shard.Member(inspection.GetRecord(), id) == nil:
		case s.GetUnreachable() != "":
			silent = append(silent, id)
		case !s.GetStatus().GetProven() && s.GetStatus().GetPosition().GetIndex() > 0:
			ids = append(ids, id)
		}
	}
	if !slices.Equal(silent, []string{inspection.GetRecord().GetPrimary()}) {
		return ""
	}
	return strings.Join(ids, " and ")
}

// rebootedPrimary reports whether the primary answers, and is neither proven nor known to have lost data.
func rebootedPrimary(inspection *api.Inspection) bool {
	return slices.ContainsFunc(inspection.GetReplicas(), func(s *api.Sighting) bool {
		isPrimary := s.GetMember().GetId() == inspection.GetRecord().GetPrimary()
		return isPrimary && s.GetUnreachable() == "" && shard.StandingOf(s.GetStatus()) == shard.Unproven
	})
}

// explain fills in the names, so that each command that it suggests can be run as it stands.
func explain(f *api.Fault, inspection *api.Inspection, holds repair.Holds, precaution bool) *api.Explanation {
	subject := shard.Primary(inspection.GetRecord())
	for _, s := range inspection.GetReplicas() {
		if s.GetMember().GetId() == f.GetReplica() {
			subject = s.GetMember()
		}
	}
	scope := cmp.Or(repair.Holding(holds, f.GetShard(), subject).GetScope(), f.GetShard())
	named := strings.NewReplacer("SHARD", f.GetShard(), "REPLICA", cmp.Or(subject.GetId(), f.GetShard()), "SCOPE", scope)
	explanation := &api.Explanation{Lock: LockOf(f.GetScope()), Next: named.Replace(NextStep(f.GetWait()))}
	if awaited := inspection.GetAwaited(); len(awaited) > 0 && f.GetScope() == api.Scope_SCOPE_SHARD && f.GetWait() != api.Wait_WAIT_REPLICAS {
		explanation.Next += fmt.Sprintf(" A term change would also wait for %s.", strings.Join(awaited, ", "))
	}
	if ids := rebootedWithPrimary(inspection); ids != "" && f.GetReplica() == "" && f.GetWait() == api.Wait_WAIT_REPLICAS {
		explanation.Next += fmt.Sprintf(" The primary was lost before it could prove %s after a reboot, as when their machines fail together."+
			" Nothing can tell such a disk from an old image of it, so no safe way on is known without the primary.", ids)
	}
	if rebootedPrimary(inspection) && f.GetReplica() == "" && f.GetWait() == api.Wait_WAIT_REPLICAS {
		explanation.Next += " The primary has rebooted, and nothing can tell its disk from an old image of it." +
			" If it is not one, that command keeps every write of its term, since it keeps the longest log."
	}
	ids := shard.ToVouchIn(inspection).Replicas()
	if runs := shard.ToVouchAfterPrecaution(inspection); precaution && runs != nil {
		ids = append(runs.Replicas(), "the global store's members")
	}
	if len(ids) > 0 && f.GetReplica() == "" && f.GetWait() == api.Wait_WAIT_REPLICAS {
		explanation.Next += fmt.Sprintf(" If you know that the disks of %s were not put back, `cellmend vouch` goes on with no loss.", strings.Join(ids, " and "))
	}
	if f.GetScope() == api.Scope_SCOPE_REPORT && f.GetWait() == api.Wait_WAIT_NONE {
		explanation.Next = "No agent acts on it: it is only reported."
	}
	table := fault.Table()
	if i := slices.IndexFunc(table, func(e fault.Entry) bool { return e.Name == f.GetName() }); i >= 0 {
		explanation.Rule, explanation.Remedy, explanation.Advice = table[i].Test, string(table[i].Remedy), named.Replace(table[i].Advice)
		if table[i].Remedy == fault.None {
			explanation.Lock = LockOf(api.Scope_SCOPE_REPORT)
		}
	}
	return explanation
}
