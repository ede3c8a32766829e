package upkeep

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
)

// A roll keeps its place in its drains, whose reason is rollPrefix and the time that it began.
// One that is in force marks a host that it is at, and one that has ended a host that is done.
const (
	rollPrefix = "roll of "
	rollStamp  = "2006-01-02T15:04:05.000Z"
)

// Rolling says how to roll.
type Rolling struct {
	// Places are the cells and hosts to roll. With none, all are.
	Places []string
	// AtOnce is the most hosts at a time, which are always of one cell.
	AtOnce int
	Resume bool
	// Prepare, unless it is nil, runs for each host once that is drained.
	Prepare func(ctx context.Context, host *api.PlacedHost) error
	// Build, unless it is empty, is the version that each restarted replica must report.
	Build string
}

// Rolled is what a roll has done.
type Rolled struct {
	Hosts     []string `json:"hosts"`
	Restarted int      `json:"restarted"`
	// Left names the hosts that it did not finish.
	Left []string `json:"left"`
}

type roll struct {
	*Job
	Rolling
	Rolled
	reason string
	// touched has the shards with a replica on any host that it has come to. Trouble in any of them stops it.
	touched map[string]bool
}

// Roll restarts every replica. It returns what it has done, even if it fails, and then leaves the hosts that it was at drained.
func (j *Job) Roll(ctx context.Context, how Rolling) (Rolled, error) {
	r := &roll{Job: j, Rolling: how, Rolled: Rolled{Hosts: []string{}, Left: []string{}}, touched: map[string]bool{}}
	fleet, err := j.Client.Placement(ctx)
	if err == nil {
		err = r.begin(fleet)
	}
	for err == nil && len(r.Left) > 0 {
		fleet, err = r.next(ctx, fleet)
	}
	return r.Rolled, err
}

func rollOf(host *api.PlacedHost) string {
	if reason := host.GetLastDrain().GetReason(); strings.HasPrefix(reason, rollPrefix) {
		return reason
	}
	return ""
}

func (r *roll) begin(fleet *api.Placement) error {
	if stale := fleet.GetStaleCells(); len(stale) > 0 {
		return fmt.Errorf("no agent of cell %s has a current view: see `cellmend status`", stale[0])
	}
	in := func(h *api.PlacedHost, place string) bool { return place == h.GetName() || place == h.GetCell() }
	for _, place := range r.Places {
		if !slices.ContainsFunc(fleet.GetHosts(), func(h *api.PlacedHost) bool { return in(h, place) }) {
			return fmt.Errorf("no agent knows a cell or host %q", place)
		}
	}
	var stopped []string
	for _, h := range fleet.GetHosts() {
		if r.reason = max(r.reason, rollOf(h)); rollOf(h) != "" && !h.GetLastDrain().GetReleased() {
			stopped = append(stopped, h.GetName())
		}
	}
	switch {
	case !r.Resume && len(stopped) > 0:
		return fmt.Errorf("another roll is at %s. If it has stopped, go on with --resume, or give it up with `cellmend undrain %[1]s`", stopped[0])
	case !r.Resume:
		r.reason = rollPrefix + time.Now().UTC().Format(rollStamp)
	case r.reason == "":
		return errors.New("there is no roll to resume")
	}
	r.Left = append(r.Left, stopped...)
	for _, h := range fleet.GetHosts() {
		wanted := len(r.Places) == 0 || slices.ContainsFunc(r.Places, func(place string) bool { return in(h, place) })
		if wanted && rollOf(h) != r.reason && !slices.Contains(stopped, h.GetName()) {
			if !h.GetAlive() {
				r.Left = nil
				return fmt.Errorf("%s is down: start it, `cellmend remove %[1]s`, or name the cells and hosts to roll", h.GetName())
			}
			r.Left = append(r.Left, h.GetName())
		}
	}
	return nil
}

// replicaOn is a replica, and the shard that it is of.
type replicaOn struct{ shard, id string }

// touch returns a host's replicas.
func (r *roll) touch(fleet *api.Placement, host string) (replicas []replicaOn, err error) {
	for _, s := range fleet.GetShards() {
		for _, replica := range s.GetReplicas() {
			if replica.GetHost() != host || s.GetRemoved() {
				continue
			}
			if s.GetRestraint() != "" {
				return nil, fmt.Errorf("%s, so no agent would bring %s back after a restart", s.GetRestraint(), replica.GetId())
			}
			r.touched[s.GetName()], replicas = true, append(replicas, replicaOn{s.GetName(), replica.GetId()})
		}
	}
	return replicas, nil
}

// next rolls the first few hosts that are left.
func (r *roll) next(ctx context.Context, fleet *api.Placement) (*api.Placement, error) {
	batch, err := r.take(ctx, fleet)
	if err != nil {
		return nil, err
	}
	for _, h := range batch {
		if err := r.awaitDrain(ctx, h.GetName()); err != nil {
			return nil, err
		}
	}
	if _, err = each(batch, func(h *api.PlacedHost) error { return r.prepare(ctx, h) }); err != nil {
		return nil, err
	}
	if fleet, err = r.Client.Placement(ctx); err != nil {
		return nil, err
	}
	var replicas []replicaOn
	for _, h := range batch {
		own, err := r.touch(fleet, h.GetName())
		if err != nil {
			return nil, err
		}
		replicas = append(replicas, own...)
	}
	// One goes alone, so that a program or a setting that is bad costs only one.
	for _, wave := range [][]replicaOn{replicas[:min(1, len(replicas))], replicas[min(1, len(replicas)):]} {
		restarted, err := each(wave, func(replica replicaOn) error { return r.restart(ctx, replica) })
		if r.Restarted += len(restarted); err != nil {
			return nil, err
		}
	}
	if fleet, err = r.awaitHealth(ctx, r.touched); err != nil {
		return nil, err
	}
	for _, h := range batch {
		// A drain that someone else gave stays.
		if own := !h.GetDrained() || rollOf(h) != "" && !h.GetLastDrain().GetReleased(); own {
			if err := r.drain(ctx, h.GetName(), r.reason, true); err != nil {
				return nil, err
			}
		}
		r.Hosts, r.Left = append(r.Hosts, h.GetName()), slices.DeleteFunc(r.Left, func(name string) bool { return name == h.GetName() })
		r.say("%d of %d: %s is done", len(r.Hosts), len(r.Hosts)+len(r.Left), h.GetName())
	}
	return fleet, nil
}

// take drains the next host, and as many more of its cell as every shard can do without. It returns them as they were before.
func (r *roll) take(ctx context.Context, fleet *api.Placement) (batch []*api.PlacedHost, err error) {
	for _, name := range r.Left {
		host := FindHost(fleet, name)
		if host == nil {
			return nil, fmt.Errorf("no agent gives an account of %s: see `cellmend status`", name)
		}
		if len(batch) == r.AtOnce || len(batch) > 0 && host.GetCell() != batch[0].GetCell() {
			break
		}
		if _, err := r.touch(fleet, name); err != nil {
			return nil, err
		}
		// The trouble that stopped a roll may last until its host is done again.
		if !host.GetDrained() {
			if _, err := r.awaitHealth(ctx, r.touched); err != nil {
				return nil, err
			}
			err := r.drain(ctx, name, r.reason, false)
			if len(batch) > 0 && api.Refused(err, api.Code_CODE_INVALID) {
				break
			}
			if err != nil {
				return nil, err
			}
		}
		r.say("draining %s", name)
		batch = append(batch, host)
	}
	return batch, nil
}

func (r *roll) prepare(ctx context.Context, host *api.PlacedHost) error {
	if r.Prepare == nil {
		return nil
	}
	if err := r.Prepare(ctx, host); err != nil {
		return fmt.Errorf("the command for %s failed: %w", host.GetName(), err)
	}
	return nil
}

// restart returns once the replica's new run serves its part.
func (r *roll) restart(ctx context.Context, replica replicaOn) error {
	var old uint64
	err := r.awaitShard(ctx, replica.shard, func(report *api.ShardReport) error {
		seen := sighting(report, replica.id)
		switch old = seen.GetStatus().GetBootId(); {
		case seen == nil:
			return nil // it has been retired meanwhile
		case seen.GetUnreachable() != "" || old == 0:
			return waitFor("%s to answer: see `cellmend explain %[1]s`", replica.id)
		case !spared(report, replica.id):
			return waitFor("%s to be able to do without %s: see `cellmend explain %[1]s`", replica.shard, replica.id)
		}
		_, err := r.Client.Restart(ctx, seen.GetMember().GetCell(), replica.shard, replica.id, old)
		if api.Refused(err, api.Code_CODE_WRONG_BOOT) || api.Refused(err, api.Code_CODE_STALE_TOKEN) || api.Refused(err, api.Code_CODE_FORBIDDEN_CHANGE) {
			return waitFor("another change to %s to end (%v)", replica.id, err)
		}
		return err
	})
	if err == nil && old != 0 {
		err = r.awaitShard(ctx, replica.shard, func(report *api.ShardReport) error { return r.back(report, replica.id, old) })
	}
	if err != nil {
		return fmt.Errorf("restarting %s: %w", replica.id, err)
	}
	return nil
}

// spared reports whether the shard's primary has a write quorum without a replica, right now.
func spared(report *api.ShardReport, id string) bool {
	record := report.GetInspection().GetRecord()
	follows := func(other string) bool {
		return other != id && slices.ContainsFunc(report.GetConditions(), func(g *api.Glance) bool {
			return g.GetReplica() == other && g.GetCondition() == api.Condition_CONDITION_FOLLOWING
		})
	}
	return record.GetPrimary() != id && report.GetHealth() != api.Health_HEALTH_DOWN && shard.Count(shard.Eligible(record), follows) >= shard.K(record)
}

func (r *roll) back(report *api.ShardReport, id string, old uint64) error {
	status := sighting(report, id).GetStatus()
	if build := api.Build(status.GetBuild()); status != nil && status.GetBootId() != old && r.Build != "" && build != r.Build {
		return fmt.Errorf("it runs version %s, not %s: install that on its host", build, r.Build)
	}
	if failure := status.GetDatabaseError(); failure != "" {
		return waitFor("the database of %s to start (%s)", id, failure)
	}
	if status.GetBootId() == old || !status.GetStreaming() || status.GetStarting() || status.GetBacklogged() || status.GetUnready() != "" {
		return pending{fmt.Sprintf("%s to run and catch up: see `cellmend explain %[1]s`", id), catchingUp(report)}
	}
	for _, open := range report.GetFaults() {
		if f := open.GetFault(); f.GetReplica() == id {
			return pending{fmt.Sprintf("the end of the fault %s of %s (%s)", f.GetName(), id, f.GetEvidence()), catchingUp(report)}
		}
	}
	return nil
}
