package upkeep

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"cellmend/api"
)

// removalReason marks the drain of a host that is being removed.
const removalReason = "being removed"

// RemoveHost replaces a host's replicas elsewhere, waits for it to be stopped, and has its cell forget it.
func (j *Job) RemoveHost(ctx context.Context, fleet *api.Placement, host *api.PlacedHost) (moved []Move, err error) {
	name := host.GetName()
	if host.GetAlive() {
		if !host.GetDrained() {
			if err := j.drain(ctx, name, removalReason, false); err != nil {
				return nil, err
			}
		}
		if err := j.awaitDrain(ctx, name); err != nil {
			return nil, err
		}
		if fleet, err = j.Client.Placement(ctx); err != nil {
			return nil, err
		}
	}
	var moves []Move
	for _, s := range fleet.GetShards() {
		for _, r := range s.GetReplicas() {
			// Agents replace a lost observer by themselves, and retire whatever else is outside the cohort.
			if r.GetHost() == name && !s.GetRemoved() && (r.GetMember() || r.GetAnswers() || host.GetDrained()) {
				moves = append(moves, Move{Shard: s.GetName(), Replica: r.GetId(), From: name})
			}
		}
	}
	if moved, err = j.moveReplicas(ctx, fleet, moves); err != nil {
		return moved, err
	}
	if host.GetAlive() {
		j.say("%s is empty. Stop it now: systemctl disable --now cellmend-host@%[1]s", name)
	}
	_, err = j.awaitFleet(ctx, func(fleet *api.Placement) error {
		if FindHost(fleet, name).GetAlive() {
			return waitFor("%s to be stopped", name)
		}
		return nil
	})
	if err == nil {
		err = j.await(ctx, func() error {
			err := j.Client.RemoveHost(ctx, host.GetCell(), name)
			if api.Refused(err, api.Code_CODE_BUSY) {
				return waitFor("this to change: %v", err)
			}
			return err
		})
	}
	if err == nil && (host.GetAlive() || host.GetLastDrain() != nil) {
		err = j.drain(ctx, name, "removed", true)
	}
	return moved, err
}

// RemoveShard ends a shard, and waits until its replicas have been retired, apart from those whose hosts are down.
func (j *Job) RemoveShard(ctx context.Context, s *api.PlacedShard) error {
	if !s.GetRemoved() {
		if s.GetRestraint() != "" {
			return fmt.Errorf("%s, so no agent would retire the replicas of %s. Nothing was changed", s.GetRestraint(), s.GetName())
		}
		overview, err := j.Client.Overview(ctx, false)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(overview.GetBuilds(), func(b *api.BuildLine) bool { return b.GetBuild() == api.Build("") && b.GetAgents() > 0 }) {
			return errors.New("an agent of version 0.1 would take a removed shard for one that is down: upgrade the agents first. Nothing was changed")
		}
		if _, err := j.Client.RemoveShard(ctx, s.GetName()); err != nil {
			return err
		}
	}
	_, err := j.awaitFleet(ctx, func(fleet *api.Placement) error {
		for _, r := range FindShard(fleet, s.GetName()).GetReplicas() {
			if FindHost(fleet, r.GetHost()).GetAlive() {
				return waitFor("%s to be retired: see `cellmend faults`", r.GetId())
			}
		}
		return nil
	})
	return err
}

// FindShard returns nil if there is none of that name.
func FindShard(fleet *api.Placement, name string) *api.PlacedShard {
	if i := slices.IndexFunc(fleet.GetShards(), func(s *api.PlacedShard) bool { return s.GetName() == name }); i >= 0 {
		return fleet.GetShards()[i]
	}
	return nil
}
