package upkeep

import (
	"context"
	"fmt"

	"cellmend/api"
)

// partHot gives each hot replica that shares a process one to itself, and returns those that it has restarted for that.
func (j *Job) partHot(ctx context.Context, fleet *api.Placement, dryRun bool) (parted []string, err error) {
	parted = []string{}
	for _, s := range fleet.GetShards() {
		for _, r := range s.GetReplicas() {
			if !r.GetOutgrown() || !r.GetMember() || !movable(s) {
				continue
			}
			if !dryRun {
				if err := j.part(ctx, s.GetName(), r.GetId()); err != nil {
					return parted, fmt.Errorf("giving %s a process to itself: %w", r.GetId(), err)
				}
				j.say("%s has a process to itself", r.GetId())
			}
			parted = append(parted, r.GetId())
		}
	}
	return parted, nil
}

// part restarts a replica. A primary steps down for that and then leads again, since its successor may share a process too.
func (j *Job) part(ctx context.Context, name, id string) error {
	var leads bool
	err := j.awaitShard(ctx, name, func(report *api.ShardReport) error {
		leads = report.GetInspection().GetRecord().GetPrimary() == id
		return restartable(report, id, leads)
	})
	if err == nil && leads {
		err = j.switchOver(ctx, name, "")
	}
	if err == nil {
		_, err = (&roll{Job: j, followersOnly: true}).restart(ctx, replicaOn{shard: name, id: id}, "")
	}
	if err == nil && leads {
		err = j.switchOver(ctx, name, id)
	}
	if err == nil {
		_, err = j.awaitHealth(ctx, map[string]bool{name: true})
	}
	return err
}
