package console

import (
	"slices"

	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/store"
	"cellmend/internal/timing"
)

// addRegistered completes a report with the replicas that only their cell's store knows of, as when that cell's agents are down.
// It also shows the record to each that lacks it, since a replica prepares a restore by the record's breaks.
func (c *Console) addRegistered(report *api.ShardReport) {
	registered, err := c.Global.Registered(report.GetShard())
	report.UnlistedCells = store.UnlistedCells(err)
	seen := report.GetInspection()
	known := len(seen.GetReplicas())
	for _, m := range repair.Members(registered) {
		if !slices.ContainsFunc(seen.GetReplicas(), func(s *api.Sighting) bool { return s.GetMember().GetId() == m.GetId() }) {
			seen.Replicas = append(seen.Replicas, &api.Sighting{Shard: report.GetShard(), Member: m})
		}
	}
	behind := slices.DeleteFunc(shard.Answering(seen.GetReplicas()), func(s *api.Sighting) bool {
		return s.GetStatus().GetRecord().GetTerm() >= seen.GetRecord().GetTerm()
	})
	sched.Each(c.Sched, slices.Concat(behind, seen.GetReplicas()[known:]), func(s *api.Sighting) {
		status := new(api.Status)
		question := &api.StatusRequest{Target: shard.Identity(c.Config.Fleet, report.GetShard(), s.GetMember()), Record: seen.GetRecord()}
		if err := c.Net.Call(repair.Endpoint(s.GetMember()), question, status, timing.Default().FirstAnswer()); err != nil {
			s.Unreachable = err.Error()
		} else {
			s.Status = status
		}
	})
}
