package agent

import (
	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
)

// holds lists the holds in force.
func (a *Agent) holds() []*api.Hold { return repair.InForce(a.Directory.Holds(), a.Sched.Wall()) }

// mayRepair applies holds and modes. replica is the one repaired, or the primary.
func (s *shardWatch) mayRepair(finding *fault.Finding, ordered bool, replica *api.Member) *pause {
	a := s.agent
	if hold := repair.Holding(a.holds(), s.name, replica); hold != nil {
		return &pause{api.Wait_WAIT_HELD, "the hold on " + hold.GetScope() + " to end: " + hold.GetReason(), a.Timing.Pause}
	}
	switch mode := s.spec().GetMode(); {
	case ordered:
		return nil
	case mode == api.Mode_MODE_OBSERVE_ONLY, mode == api.Mode_MODE_REPLICAS_ONLY && finding.Scope == api.Scope_SCOPE_SHARD:
		return &pause{api.Wait_WAIT_MODE, "a mode that allows it; the agent would " + wouldDo(finding), a.Timing.Leisure()}
	default:
		return nil
	}
}

func wouldDo(finding *fault.Finding) string {
	if finding.Scope == api.Scope_SCOPE_SHARD && finding.Remedy != fault.Revive {
		return "run " + string(finding.Remedy)
	}
	return string(finding.Remedy)
}
