package plan

import (
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
)

const askTimeout = 2 * time.Second

// findLost names the members that can never run, in shards that have had no record yet. A
// bootstrap needs every member, and agents change no cohort before it, so only a new spec ends that wait.
func (a *applier) findLost(state State) (lost []string) {
	recorded, silent := map[string]bool{}, map[string]bool{}
	for _, record := range state.Records {
		recorded[record.GetShard()] = true
	}
	var queue []*api.Spec
	for _, spec := range state.Specs {
		if !recorded[spec.GetShard()] {
			queue = append(queue, spec)
		}
	}
	inParallel(a.sched, queue, func(spec *api.Spec) {
		found := a.lostMembers(spec, silent)
		lost = append(lost, found...)
	})
	return lost
}

// lostMembers asks the hosts, but for the silent, to which it adds. It names none unless a member
// vouches that there has been no record, since a store that went backward may have forgotten one.
func (a *applier) lostMembers(spec *api.Spec, silent map[string]bool) (lost []string) {
	vouched := false
	for _, m := range spec.GetCohort() {
		switch process, err := a.askHost(shard.Identity(a.cfg.Fleet, spec.GetShard(), m), silent); {
		case api.Refused(err, api.Code_CODE_NOT_FOUND), process.GetLost() != "":
			lost = append(lost, m.GetId())
		case err != nil:
		case shard.OtherFleet(spec.GetOriginId(), shard.FleetID(process.GetPromise().GetRecord())):
			lost = append(lost, m.GetId())
		case process.GetPromise().GetRecord() != nil:
			return nil
		default:
			vouched = true
		}
	}
	if !vouched {
		return nil
	}
	return lost
}
