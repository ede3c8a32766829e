package agent

import (
	"slices"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/shard"
)

// giveLeave adds to a request the leave to exclude followers that are away, if a term change could run now.
//
// A shortage never ends an exclusion, since the shard may need it to fail over. It only spares the followers that it could make look away.
func (r *replicaWatch) giveLeave(request *api.StatusRequest) {
	a, record := r.shard.agent, r.shard.record()
	if !r.shard.mayRenew() {
		return
	}
	strained := func(m *api.Member) bool { return fault.Strained(a.verdicts.Of(m.GetHost())) }
	late := a.delay.ChangeSlack()
	if request.MayBench = late == 0 && !slices.ContainsFunc(record.GetCohort(), strained); request.GetMayBench() {
		return
	}
	// The leave must last until the next request, which the shortage delays.
	lasts := a.Timing.Guard(0).ExclusionLeave() + a.delay.Routine(a.Timing.Watch()) + late + r.slack()
	request.KeepBenchMs = uint32(lasts.Milliseconds())
	for _, m := range record.GetCohort() {
		// A host goes ahead of its replicas, so one that does not answer its own cell's agents is more than slow.
		silent := a.verdicts.Of(m.GetHost()).GetState() == api.MachineState_MACHINE_SILENT
		if silent || late == 0 && !strained(m) && !strained(shard.Primary(record)) {
			request.MayBenchOnly = append(request.MayBenchOnly, m.GetId())
		}
	}
}
