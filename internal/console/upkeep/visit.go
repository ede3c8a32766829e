package upkeep

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"cellmend/api"
)

// visit is a roll's work at one host.
type visit struct {
	// host has the drain that the roll last saw or gave.
	host *api.PlacedHost
	// replicas are those that the host had when the roll came to it.
	replicas []replicaOn
	// tried is the replica that was restarted before the drain, if that need not be restarted again.
	tried string
	// harmed means that the command for the host has failed.
	harmed bool
}

func (v *visit) name() string { return v.host.GetName() }

// replicaOn is a replica on a host.
type replicaOn struct {
	shard, id string
	leads     bool
}

// replicasOn lists a host's replicas. Those of shards in trouble come first, so that a roll which
// has broken one replica, and is run again, tries that one again before it breaks another.
func replicasOn(fleet *api.Placement, host string) ([]replicaOn, error) {
	var troubled, healthy []replicaOn
	for _, s := range fleet.GetShards() {
		for _, r := range s.GetReplicas() {
			switch replica := (replicaOn{s.GetName(), r.GetId(), r.GetId() == s.GetPrimary()}); {
			case r.GetHost() != host || s.GetRemoved():
			case s.GetRestraint() != "":
				return nil, restrained(s.GetRestraint(), r.GetId())
			case s.GetHealth() == api.Health_HEALTH_HEALTHY:
				healthy = append(healthy, replica)
			default:
				troubled = append(troubled, replica)
			}
		}
	}
	return append(troubled, healthy...), nil
}

func restrained(restraint, id string) error {
	return fmt.Errorf("%s, so no agent would bring %s back after a restart", restraint, id)
}

// sparable returns pending unless a host runs, and each of its shards can do without it.
func (r *roll) sparable(ctx context.Context, fleet *api.Placement, host *api.PlacedHost, replicas []replicaOn) error {
	if !host.GetAlive() {
		return waitFor("%s, which is down", host.GetName())
	}
	for _, replica := range replicas {
		if FindShard(fleet, replica.shard).GetHealth() == api.Health_HEALTH_HEALTHY {
			break // so are all that follow
		}
		report, err := r.Client.Shard(ctx, replica.shard)
		if err != nil {
			return waitFor("a report on %s (%v)", replica.shard, err)
		}
		if err := restartable(report, replica.id, replica.leads); err != nil {
			return err
		}
	}
	return nil
}

// note ends the roll's drain of a host, if there is one, and leaves a mark. A drain that someone else has given stays.
func (r *roll) note(ctx context.Context, v *visit, reached stage) error {
	for !drainedItself(v.host) || markOf(v.host).roll != "" {
		err := r.drain(ctx, v.host, &api.HoldRequest{Reason: r.name + string(reached), Release: true})
		if r.Resumable = r.Resumable || err == nil; !api.Refused(err, api.Code_CODE_STALE_TOKEN) {
			return err
		}
		fleet, err := r.Client.Placement(ctx)
		if err == nil {
			err = r.checkAlone(fleet)
		}
		if err != nil {
			return err
		}
		if host := FindHost(fleet, v.name()); host != nil {
			v.host = host
		} else {
			return fmt.Errorf("no agent gives an account of %s: see `cellmend status`", v.name())
		}
	}
	return nil
}

// enter marks a host, tries a restart there, and drains it. The trial comes first since a primary's
// database may restart as it steps down, so a drain would try a bad setting on all of them at once.
// If it is patient, it outlasts a refusal of the drain: an agent may have yet to see that the last replica is back.
func (r *roll) enter(ctx context.Context, v *visit, patient bool) error {
	if !v.host.GetDrained() && slices.ContainsFunc(v.replicas, func(replica replicaOn) bool { return replica.leads }) {
		if err := r.note(ctx, v, hostBegun); err != nil {
			return err
		}
		if err := r.try(ctx, v); err != nil {
			return err
		}
	}
	if drainedItself(v.host) {
		r.say("%s is drained already", v.name())
		return nil
	}
	if v.host.GetDrained() {
		return r.note(ctx, v, hostBegun)
	}
	r.say("draining %s", v.name())
	err := r.await(ctx, func() error {
		err := r.drain(ctx, v.host, &api.HoldRequest{Reason: r.name, MachinesStay: r.Prepare == nil})
		if patient && api.Refused(err, api.Code_CODE_INVALID) {
			return waitFor("the drain of %s to be safe (%v)", v.name(), err)
		}
		return err
	})
	if api.Refused(err, api.Code_CODE_STALE_TOKEN) {
		fleet, _ := r.Client.Placement(ctx) // with no report, the refusal stands
		if host := FindHost(fleet, v.name()); drainedItself(host) && markOf(host).roll == "" {
			v.host = host
			return nil
		}
	}
	r.Resumable = r.Resumable || err == nil
	return err
}

// try restarts one of a host's followers, or else moves one primary away and restarts that.
func (r *roll) try(ctx context.Context, v *visit) error {
	trial := v.replicas[max(0, slices.IndexFunc(v.replicas, func(replica replicaOn) bool { return !replica.leads }))]
	if trial.leads {
		if err := r.switchOver(ctx, trial.shard, ""); err != nil {
			return fmt.Errorf("switching %s over: %w", trial.shard, err)
		}
	}
	if r.Prepare != nil {
		_, err := r.restart(ctx, trial, "") // the new program has yet to be installed
		return err
	}
	done, err := r.restart(ctx, trial, r.Build)
	if done && err == nil {
		v.tried = trial.id
		r.Restarted++
	}
	return err
}

// restartHosts waits for some hosts' drains, runs the operator's command for each, and restarts their replicas.
func (r *roll) restartHosts(ctx context.Context, batch []*visit) error {
	for _, v := range batch {
		if err := r.awaitDrain(ctx, v.name()); err != nil {
			return err
		}
	}
	stillDrained := func(fleet *api.Placement) error {
		for _, v := range batch {
			if host := FindHost(fleet, v.name()); host != nil && !host.GetDrained() {
				return fmt.Errorf("%s has undrained %s meanwhile", host.GetLastDrain().GetBy(), v.name())
			}
		}
		return nil
	}
	fleet, err := r.look(ctx, stillDrained)
	if err == nil && r.Prepare != nil {
		if err = r.awaitSpare(ctx, batch, stillDrained); err != nil {
			return err
		}
		if _, err = each(batch, func(v *visit) error { return r.prepare(ctx, v) }); err == nil {
			fleet, err = r.look(ctx, stillDrained)
		}
	}
	if err != nil {
		return err
	}
	waves, err := wavesOf(fleet, batch)
	for _, wave := range waves {
		var restarted []replicaOn
		restarted, err = each(wave, func(replica replicaOn) error { _, err := r.restart(ctx, replica, r.Build); return err })
		if r.Restarted += len(restarted); err != nil {
			break
		}
	}
	if err == nil {
		_, err = r.look(ctx, func(*api.Placement) error { return nil })
	}
	return err
}

// awaitSpare returns once some hosts could be switched off, as the operator's command may do. Their drains said so, but may be from long ago.
func (r *roll) awaitSpare(ctx context.Context, batch []*visit, test func(*api.Placement) error) error {
	_, err := r.look(ctx, func(fleet *api.Placement) error {
		if err := test(fleet); err != nil {
			return err
		}
		for _, v := range batch {
			if isOff(fleet, v.name()) {
				continue // the command may be what brings it back
			}
			if err := r.Client.CheckDrain(ctx, v.name()); err != nil {
				return waitFor("the fleet to be able to do without %s (%v)", v.name(), err)
			}
		}
		return nil
	})
	return err
}

// isOff reports whether neither a host nor any of its replicas answers.
func isOff(fleet *api.Placement, host string) bool {
	answers := func(r *api.PlacedReplica) bool { return r.GetHost() == host && r.GetAnswers() }
	return !FindHost(fleet, host).GetAlive() && !slices.ContainsFunc(fleet.GetShards(), func(s *api.PlacedShard) bool { return slices.ContainsFunc(s.GetReplicas(), answers) })
}

// wavesOf orders the restarts on some hosts. No wave has two replicas of one shard, since each restart counts on the shard's others.
// On a host that has had no trial one replica goes alone, so that a program or a setting that is bad costs only one.
func wavesOf(fleet *api.Placement, batch []*visit) ([][]replicaOn, error) {
	var waves [][]replicaOn
	byTurn, turns := map[int][]replicaOn{}, map[string]int{}
	for _, v := range batch {
		replicas, err := replicasOn(fleet, v.name())
		if err != nil {
			return nil, err
		}
		for i, replica := range replicas {
			if v.tried == "" && i == 0 {
				waves = append(waves, []replicaOn{replica})
			} else if replica.id != v.tried {
				byTurn[turns[replica.shard]] = append(byTurn[turns[replica.shard]], replica)
				turns[replica.shard]++
			}
		}
	}
	for _, turn := range slices.Sorted(maps.Keys(byTurn)) {
		waves = append(waves, byTurn[turn])
	}
	return waves, nil
}

func (r *roll) prepare(ctx context.Context, v *visit) error {
	if err := r.Prepare(ctx, v.host); err != nil {
		v.harmed = true
		return fmt.Errorf("the command for %s failed: %w", v.name(), err)
	}
	return nil
}

// retreat ends the drains of a roll that has stopped, except where it may have left something broken.
func (r *roll) retreat(ctx context.Context, batch []*visit) (err error) {
	fleet, _ := r.Client.Placement(ctx) // with no report, as after an interrupt, every drain stays
	for _, v := range batch {
		replicas, _ := replicasOn(fleet, v.name())
		broken := slices.ContainsFunc(replicas, func(replica replicaOn) bool { return r.restarted.failed(replica.id) })
		if FindHost(fleet, v.name()).GetAlive() && drainedItself(v.host) && !v.harmed && !broken {
			err = errors.Join(err, r.note(ctx, v, hostBegun))
		}
	}
	return err
}
