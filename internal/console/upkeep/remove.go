package upkeep

import (
	"context"
	"fmt"
	"slices"

	"cellmend/api"
)

// removalReason marks the drain of a host that is being removed.
const removalReason = "being removed"

// refuseUnstarted keeps a host that has a replica of a shard with no cohort yet. That replica may be adopting data, and the shard waits for it.
func refuseUnstarted(fleet *api.Placement, host string) error {
	for _, s := range fleet.GetShards() {
		onHost := slices.ContainsFunc(s.GetReplicas(), func(r *api.PlacedReplica) bool { return r.GetHost() == host })
		if onHost && !s.GetRemoved() && !slices.ContainsFunc(s.GetReplicas(), (*api.PlacedReplica).GetMember) {
			return fmt.Errorf("%s has a replica of %s, which is not known to have started: see `cellmend explain %[2]s`", host, s.GetName())
		}
	}
	return nil
}

// RemoveHost replaces a host's replicas elsewhere, waits for it to be stopped, and has its cell forget it.
func (j *Job) RemoveHost(ctx context.Context, fleet *api.Placement, host *api.PlacedHost) ([]Move, error) {
	return j.removeHost(ctx, fleet, host, nil)
}

// RetireHost is RemoveHost, but ends the host's key, which stops it. With atOnce the caller has done that already,
// and the host is treated as lost.
func (j *Job) RetireHost(ctx context.Context, fleet *api.Placement, host *api.PlacedHost, atOnce bool) (moved []Move, err error) {
	if !atOnce {
		return j.removeHost(ctx, fleet, host, func() error { return j.Client.RetireHost(ctx, host.GetCell(), host.GetName(), false) })
	}
	if fleet, err = j.awaitStop(ctx, host); err != nil {
		return nil, err
	}
	lost := host.CloneVT()
	lost.Alive = false
	return j.removeHost(ctx, fleet, lost, func() error { return nil })
}

// Reserve drains a host that is about to be lost, and does not wait for its primaries to leave. Drains are checked and stored
// in one step, so of two hosts that a shard needs one of, only the first can be reserved.
func (j *Job) Reserve(ctx context.Context, host *api.PlacedHost) error {
	if !host.GetAlive() || host.GetDrained() {
		return nil
	}
	return j.drain(ctx, host, &api.HoldRequest{Reason: removalReason, MachinesStay: true})
}

func (j *Job) awaitStop(ctx context.Context, host *api.PlacedHost) (*api.Placement, error) {
	return j.awaitFleet(ctx, func(fleet *api.Placement) error {
		if FindHost(fleet, host.GetName()).GetAlive() {
			return waitFor("%s to be stopped", host.GetName())
		}
		return listsCellOf(fleet, host)
	})
}

// listsCellOf is pending while a placement leaves a host's cell out, since it then says nothing of the host.
func listsCellOf(fleet *api.Placement, host *api.PlacedHost) error {
	if slices.Contains(fleet.GetStaleCells(), host.GetCell()) {
		return waitFor("an agent of cell %s to have a current view: see `cellmend status`", host.GetCell())
	}
	return nil
}

// removeHost calls dismiss, if that is given, once the host is empty. Otherwise it asks the operator to stop the host.
func (j *Job) removeHost(ctx context.Context, fleet *api.Placement, host *api.PlacedHost, dismiss func() error) (moved []Move, err error) {
	name := host.GetName()
	if host.GetAlive() {
		if err := refuseUnstarted(fleet, name); err != nil {
			return nil, err
		}
		if err := j.Reserve(ctx, host); err != nil {
			return nil, err
		}
		if err := j.awaitDrain(ctx, name); err != nil {
			return nil, err
		}
		if fleet, err = j.awaitFleet(ctx, func(fleet *api.Placement) error { return listsCellOf(fleet, host) }); err != nil {
			return nil, err
		}
	}
	moveOff := func(fleet *api.Placement, chosen func(*api.PlacedReplica) bool) error {
		var moves []Move
		for _, s := range fleet.GetShards() {
			for _, r := range s.GetReplicas() {
				move := Move{Shard: s.GetName(), Replica: r.GetId(), From: name}
				if r.GetHost() == name && !s.GetRemoved() && chosen(r) && !slices.Contains(moved, move) {
					moves = append(moves, move)
				}
			}
		}
		done, err := j.moveReplicas(ctx, fleet, moves)
		moved = append(moved, done...)
		return err
	}
	moved = []Move{}
	if err := moveOff(fleet, func(r *api.PlacedReplica) bool { return r.GetMember() || r.GetAnswers() || host.GetDrained() }); err != nil {
		return moved, err
	}
	onceUnneeded := func(order func() error) error {
		return j.await(ctx, func() error {
			err := order()
			if !api.Refused(err, api.Code_CODE_BUSY) {
				return err
			}
			// Only agents can tell which lost replicas outside the cohort are still wanted: observers, and those that were waived.
			fleet, _ := j.Client.Placement(ctx) // with no report, the next try decides
			if err := listsCellOf(fleet, host); err != nil {
				return err
			}
			if err := moveOff(fleet, (*api.PlacedReplica).GetAwaitsReplacement); err != nil {
				return err
			}
			return waitFor("this to change: %v", err)
		})
	}
	if dismiss != nil {
		err = onceUnneeded(dismiss)
	} else if host.GetAlive() {
		j.say("%s is empty. Stop it now: systemctl disable --now cellmend-host@%[1]s", name)
	}
	if err == nil {
		_, err = j.awaitStop(ctx, host)
	}
	if err == nil {
		err = onceUnneeded(func() error { return j.Client.RemoveHost(ctx, host.GetCell(), name) })
	}
	if err == nil && drainedItself(host) {
		_, err = j.Client.Hold(ctx, &api.HoldRequest{Kind: api.HoldKind_HOLD_KIND_PRIMARIES, Scope: name, Reason: "removed", Release: true})
	}
	return moved, err
}

// RemoveShard ends a shard, and waits until its replicas have been retired. It returns those that are out of reach,
// held, on a host that is down or in a cell with no agent. They can't form a write quorum, and are retired later.
func (j *Job) RemoveShard(ctx context.Context, s *api.PlacedShard, lost bool) (left []string, err error) {
	if !s.GetRemoved() {
		if s.GetRestraint() != "" && !lost {
			return nil, fmt.Errorf("%s, so no agent would retire the replicas of %s. Nothing was changed", s.GetRestraint(), s.GetName())
		}
		if _, err := j.Client.RemoveShard(ctx, s.GetName(), lost); err != nil {
			return nil, err
		}
	}
	_, err = j.awaitFleet(ctx, func(fleet *api.Placement) error {
		left = nil
		now := FindShard(fleet, s.GetName())
		for _, r := range now.GetReplicas() {
			if FindHost(fleet, r.GetHost()).GetAlive() && now.GetRestraint() == "" {
				return waitFor("%s to be retired: see `cellmend faults`", r.GetId())
			}
			left = append(left, r.GetId())
		}
		// No agent may be there to list a replica of a stale cell.
		for _, r := range s.GetReplicas() {
			if !FindHost(fleet, r.GetHost()).GetAlive() && !slices.Contains(left, r.GetId()) {
				left = append(left, r.GetId())
			}
		}
		return nil
	})
	return left, err
}

// FindShard returns nil if there is none of that name.
func FindShard(fleet *api.Placement, name string) *api.PlacedShard {
	if i := slices.IndexFunc(fleet.GetShards(), func(s *api.PlacedShard) bool { return s.GetName() == name }); i >= 0 {
		return fleet.GetShards()[i]
	}
	return nil
}
