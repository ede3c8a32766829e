package plan

import (
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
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
	sched.Each(a.sched, make([]struct{}, min(len(queue), placeWorkers)), func(struct{}) {
		for len(queue) > 0 {
			spec := queue[0]
			queue = queue[1:]
			found := a.lostMembers(spec, silent)
			lost = append(lost, found...)
		}
	})
	return lost
}

// lostMembers asks the hosts, but for the silent, to which it adds. It names none unless a member
// vouches that there has been no record, since a store that went backward may have forgotten one.
func (a *applier) lostMembers(spec *api.Spec, silent map[string]bool) (lost []string) {
	vouched := false
	for _, m := range spec.GetCohort() {
		host, _, err := a.cfg.Host(m.GetHost())
		if err != nil || silent[m.GetHost()] {
			continue
		}
		process, request := new(api.Process), &api.ProcessRequest{Target: shard.Identity(a.cfg.Fleet, spec.GetShard(), m)}
		switch err := a.net.Call(transport.Endpoint{Name: host.Name, Addr: host.Addr}, request, process, askTimeout); {
		case api.Refused(err, api.Code_CODE_NOT_FOUND), process.GetLost() != "":
			lost = append(lost, m.GetId())
		case err != nil:
			silent[m.GetHost()] = true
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
