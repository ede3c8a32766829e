package upkeep

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"cellmend/api"
	"cellmend/internal/shard"
)

// Balancing says what to even out, besides the primaries.
type Balancing struct {
	Replicas bool
	// Spare hosts neither get nor lose replicas.
	Spare  []string
	DryRun bool
}

// Balance is what was moved, or would be.
type Balance struct {
	Replicas  []Move `json:"replicas"`
	Primaries []Move `json:"primaries"`
	// Skipped names the shards that were not healthy, or were held.
	Skipped []string `json:"skipped"`
}

// Rebalance returns what it has done, even if it fails.
func (j *Job) Rebalance(ctx context.Context, b Balancing) (Balance, error) {
	done := Balance{[]Move{}, []Move{}, []string{}}
	fleet, err := j.Client.Placement(ctx)
	if err != nil {
		return done, err
	}
	for _, name := range b.Spare {
		if FindHost(fleet, name) == nil {
			return done, fmt.Errorf("no agent knows a host %q, and nothing was changed", name)
		}
	}
	if b.Replicas && b.DryRun {
		done.Replicas = append(done.Replicas, planReplicas(fleet, b.Spare)...)
	} else if b.Replicas {
		for moves := planReplicas(fleet, b.Spare); len(moves) > 0; moves = planReplicas(fleet, b.Spare) {
			moved, err := j.moveReplicas(ctx, fleet, moves)
			if done.Replicas = append(done.Replicas, moved...); err != nil {
				return done, err
			}
			if fleet, err = j.awaitHealth(ctx, shardsOf(moved)); err != nil {
				return done, err
			}
		}
	}
	for _, s := range fleet.GetShards() {
		if !movable(s) && !s.GetRemoved() {
			done.Skipped = append(done.Skipped, s.GetName())
		}
	}
	moves := planPrimaries(fleet)
	if b.DryRun {
		done.Primaries = append(done.Primaries, moves...)
		return done, nil
	}
	var count atomic.Int64
	done.Primaries, err = each(moves, func(m Move) error {
		err := j.await(ctx, func() error {
			_, err := j.Client.Switchover(ctx, m.Shard, m.Replica)
			if api.Refused(err, api.Code_CODE_BUSY) {
				return waitFor("a turn (%v)", err)
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("switching %s over to %s: %w", m.Shard, m.Replica, err)
		}
		j.say("%d of %d: %s leads, on %s", count.Add(1), len(moves), m.Replica, m.To)
		return nil
	})
	if err == nil {
		_, err = j.awaitHealth(ctx, shardsOf(moves))
	}
	return done, err
}

func shardsOf(moves []Move) map[string]bool {
	shards := map[string]bool{}
	for _, m := range moves {
		shards[m.Shard] = true
	}
	return shards
}

// awaitHealth returns the fleet once the named shards are all healthy.
func (j *Job) awaitHealth(ctx context.Context, shards map[string]bool) (*api.Placement, error) {
	return j.awaitFleet(ctx, func(fleet *api.Placement) error {
		ill := slices.DeleteFunc(slices.Clone(fleet.GetShards()), func(s *api.PlacedShard) bool {
			return !shards[s.GetName()] || s.GetHealth() == api.Health_HEALTH_HEALTHY || s.GetRemoved()
		})
		if len(ill) == 0 {
			return nil
		}
		return pending{fmt.Sprintf("%d shards to be healthy: see `cellmend explain %s`", len(ill), ill[0].GetName()), ^uint64(len(ill))}
	})
}

func (j *Job) moveReplicas(ctx context.Context, fleet *api.Placement, moves []Move) ([]Move, error) {
	var count atomic.Int64
	return each(moves, func(m Move) error {
		// A replacement that is under way already, as after an interruption, does as well.
		_, err := j.Client.Move(ctx, FindHost(fleet, m.From).GetCell(), m.Shard, m.Replica, m.To)
		if err == nil || api.Refused(err, api.Code_CODE_BUSY) {
			err = j.awaitShard(ctx, m.Shard, func(report *api.ShardReport) error { return replaced(report, m.Replica) })
		}
		if err != nil {
			return fmt.Errorf("moving %s off %s: %w", m.Replica, m.From, err)
		}
		j.say("%d of %d: %s has left %s", count.Add(1), len(moves), m.Replica, m.From)
		return nil
	})
}

// replaced returns pending until a replica is out of its cohort, and has been retired if its host is there to do that.
func replaced(report *api.ShardReport, id string) error {
	old := sighting(report, id)
	if shard.Member(report.GetInspection().GetRecord(), id) == nil && (old == nil || old.GetUnreachable() != "") {
		return nil
	}
	return pending{fmt.Sprintf("the replacement of %s: see `cellmend status %s`", id, report.GetShard()), catchingUp(report)}
}
