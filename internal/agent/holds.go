package agent

import (
	"slices"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
)

// holds looks up the holds in force.
func (a *Agent) holds() repair.Holds {
	return func(kind api.HoldKind, scope string) *api.Hold {
		if h := a.Directory.Hold(kind, scope); h != nil && repair.InForce(h, a.Sched.Wall()) {
			return h
		}
		return nil
	}
}

// noteHold has the shards that a hold concerns judged again. A drain concerns them
// all, since it also says where replacements may go.
func (a *Agent) noteHold(hold *api.Hold) {
	for name, s := range a.shards {
		covers := func(m *api.Member) bool { return repair.Covers(hold, name, m) }
		if hold.GetKind() != api.HoldKind_HOLD_KIND_REPAIRS || slices.ContainsFunc(s.record().GetCohort(), covers) ||
			slices.ContainsFunc(s.replicas, func(r *repairer) bool { return covers(r.member()) }) {
			a.stale[name] = true
		}
	}
	a.refreshed.Broadcast()
}

// knowsOrders reports whether the agent has asked the stores and the shard's hosts for its holds and mode, and been told.
func (s *shardWatch) knowsOrders() bool { return s.agent.orders.Known(s.members()) }

// mayRepair applies holds and modes. replica is the one repaired, or the primary.
func (s *shardWatch) mayRepair(finding *fault.Finding, ordered bool, replica *api.Member) *pause {
	a := s.agent
	if !s.knowsOrders() || finding.Scope != api.Scope_SCOPE_SHARD && !a.Directory.Loaded() {
		return &pause{api.Wait_WAIT_CELL_STORE, "the holds and modes to be read", a.Timing.Turn}
	}
	if hold := repair.Holding(a.holds(), s.name, replica); hold != nil {
		return &pause{api.Wait_WAIT_HELD, "the hold on " + hold.GetScope() + " to end: " + hold.GetReason(), a.Timing.Pause}
	}
	switch mode := s.spec().GetMode(); {
	case ordered:
		return nil
	case mode == api.Mode_MODE_OBSERVE_ONLY, mode == api.Mode_MODE_REPLICAS_ONLY && finding.Scope == api.Scope_SCOPE_SHARD:
		return &pause{api.Wait_WAIT_MODE, "a mode that allows it; the agent would " + wouldDo(finding), a.Timing.ModeRecheck()}
	default:
		return nil
	}
}

// mayRenew reports whether a term change that keeps the primary could run now, unasked. A follower that was excluded may need one to count again.
func (s *shardWatch) mayRenew() bool {
	a, record := s.agent, s.record()
	return s.knowsOrders() && a.globalUp && !shard.ReopenedSince(record.GetTerm(), a.Global.Epoch()) &&
		s.spec().GetMode() == api.Mode_MODE_EVERYTHING && repair.Holding(a.holds(), s.name, shard.Primary(record)) == nil
}

func wouldDo(finding *fault.Finding) string {
	if finding.Scope == api.Scope_SCOPE_SHARD && finding.Remedy != fault.Revive {
		return "run " + string(finding.Remedy)
	}
	return string(finding.Remedy)
}
