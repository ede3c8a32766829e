package upkeep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
)

// recoveryTime is how long a shard with some databases that fail, and some that run, is expected to come back by itself.
const recoveryTime = 30 * time.Second

// Trial tries a group's new declaration on one replica, as plan.Tester asks.
type Trial struct {
	job *Job
	ctx context.Context //nolint:containedctx // the plan's code is deterministic, and has none to pass
}

// NewTrial returns a Trial that ends with ctx.
func (j *Job) NewTrial(ctx context.Context) *Trial { return &Trial{j, ctx} }

// Choose implements plan.Tester.
func (t *Trial) Choose(shards []string, earlier string) (shard, replica string, err error) {
	began := time.Now()
	_, err = t.job.awaitFleet(t.ctx, func(fleet *api.Placement) error {
		var wait error
		var down []string
		candidates := slices.DeleteFunc(slices.Clone(fleet.GetShards()), func(s *api.PlacedShard) bool {
			return !slices.Contains(shards, s.GetName()) || s.GetPrimary() == ""
		})
		sortForTrial(candidates, earlier)
		for _, s := range candidates {
			if t.stopped(s) {
				down = append(down, s.GetName())
				continue
			}
			id, why := t.spare(s, earlier)
			if why == nil {
				shard, replica = s.GetName(), id
				return nil
			}
			wait = cmp.Or(wait, why)
		}
		for i := 0; wait == nil && i < len(down); i++ {
			wait = t.awaitRecovery(down[i], time.Since(began) > recoveryTime)
		}
		return wait
	})
	return shard, replica, err
}

// sortForTrial puts first the shard of an earlier trial's replica. Next come those whose data relies on their present declaration,
// since only their followers can object to a change that it would suffer from. Last come those that are not settled.
func sortForTrial(shards []*api.PlacedShard, earlier string) {
	rank := func(s *api.PlacedShard) int {
		switch {
		case slices.ContainsFunc(s.GetReplicas(), func(r *api.PlacedReplica) bool { return r.GetId() == earlier }):
			return 0
		case slices.ContainsFunc(s.GetReplicas(), func(r *api.PlacedReplica) bool { return r.GetDeclared().GetReliedOn() }):
			return 1
		case !unsettled(s):
			return 2
		}
		return 3
	}
	slices.SortStableFunc(shards, func(a, b *api.PlacedShard) int { return cmp.Compare(rank(a), rank(b)) })
}

func (t *Trial) stopped(s *api.PlacedShard) bool {
	if s.GetHealth() != api.Health_HEALTH_DOWN {
		return false
	}
	report, err := t.job.Client.Shard(t.ctx, s.GetName())
	return err != nil || stopped(report)
}

// awaitRecovery returns pending for a shard that is down, unless its databases fail: new settings may be the only cure for that.
// If some of them run, the shard first gets time to recover by those.
func (t *Trial) awaitRecovery(shard string, overdue bool) error {
	report, err := t.job.Client.Shard(t.ctx, shard)
	if err != nil {
		return waitFor("a report on %s (%v)", shard, err)
	}
	var fails, runs bool
	for _, seen := range report.GetInspection().GetReplicas() {
		if status := seen.GetStatus(); status.GetDatabaseError() != "" || status.GetUnusable() != "" {
			fails = true
		} else if status != nil {
			runs = true
		}
	}
	if fails && (!runs || overdue) {
		return nil
	}
	return waitFor("%s to take writes again, so that the new settings can be tried: see `cellmend explain %[1]s`", shard)
}

// spare returns a follower that the shard can do without, or else pending.
func (t *Trial) spare(s *api.PlacedShard, earlier string) (string, error) {
	if s.GetRestraint() != "" {
		return "", waitFor("a replica to try the new settings on, but %s", s.GetRestraint())
	}
	report, err := t.job.Client.Shard(t.ctx, s.GetName())
	if err != nil {
		return "", waitFor("a report on %s (%v)", s.GetName(), err)
	}
	ids := []string{earlier}
	for _, r := range s.GetReplicas() {
		ids = append(ids, r.GetId())
	}
	for _, id := range ids {
		if seen := sighting(report, id); seen.GetStatus().GetDeclared() != nil && restartable(report, id, false) == nil {
			return id, nil
		}
	}
	return "", waitFor("a follower that its shard can do without, and whose program takes declared settings: see `cellmend explain %s`", s.GetName())
}

// Test implements plan.Tester.
func (t *Trial) Test(shard, id string, revision uint64) error {
	t.job.say("trying the new settings on %s", id)
	checked := func(report *api.ShardReport) error {
		status := sighting(report, id).GetStatus()
		switch has := status.GetDeclared(); {
		case has.GetRevision() > revision:
			return errors.New("another apply has changed them meanwhile")
		case has.GetRevision() < revision || len(has.GetDrift()) > 0 || !has.GetChecked() && status.GetDatabaseError() == "":
			return waitFor("%s to take the new settings: see `cellmend explain %[1]s`", id)
		case len(has.GetObjections()) > 0:
			return errors.New(strings.Join(has.GetObjections(), "; "))
		}
		return nil
	}
	if err := t.job.awaitShard(t.ctx, shard, checked); err != nil {
		return err
	}
	// A server may come to restart at any time, so the settings must be fit for that even if a reload has taken them.
	if err := t.restart(shard, id); err != nil {
		return err
	}
	return t.job.awaitShard(t.ctx, shard, checked)
}

// AwaitUndone implements plan.Tester.
func (t *Trial) AwaitUndone(shard, id string, revision uint64) error {
	t.job.say("undoing them on %s", id)
	var has *api.Declared
	err := t.job.awaitShard(t.ctx, shard, func(report *api.ShardReport) error {
		if has = sighting(report, id).GetStatus().GetDeclared(); has.GetRevision() < revision || !has.GetChecked() {
			return waitFor("%s to run with its old settings: see `cellmend explain %[1]s`", id)
		}
		return nil
	})
	if err != nil || len(has.GetAwaitsRestart()) == 0 {
		return err
	}
	// The trial's restart put these in force, and a promotion would make a raised limit the whole shard's for good.
	if err := t.restart(shard, id); err != nil {
		return fmt.Errorf("%w. Its files are put back, but it runs with the tried %s until `cellmend roll`", err, strings.Join(has.GetAwaitsRestart(), ", "))
	}
	return nil
}

func (t *Trial) restart(shard, id string) error {
	restarter := &roll{Job: t.job, judged: []string{fault.DeclarationRefused}, followersOnly: true}
	_, err := restarter.restart(t.ctx, replicaOn{shard: shard, id: id}, "")
	return err
}

// Spread says how far the declarations have got among the replicas.
type Spread struct {
	// Later counts the replicas that are held or do not answer, and that take theirs afterwards.
	Later int
	// LaterShards names the shards whose primaries are among those.
	LaterShards []string
	// AwaitRestart counts those with a setting that needs a restart, and Settings names those settings.
	AwaitRestart int
	Settings     []string
}

// AwaitDeclared returns once each replica that agents may change is as its shard's spec declares, or has said why it can't be.
func (j *Job) AwaitDeclared(ctx context.Context, specs map[string]*api.Spec) (spread Spread, err error) {
	_, err = j.awaitFleet(ctx, func(fleet *api.Placement) (err error) {
		spread, err = spreadOf(fleet, specs)
		return err
	})
	return spread, err
}

// spreadOf judges one look at the fleet. It returns pending while there is a replica to wait for.
func spreadOf(fleet *api.Placement, specs map[string]*api.Spec) (spread Spread, err error) {
	var behind []string
	for _, s := range fleet.GetShards() {
		wanted := specs[s.GetName()].GetDeclaration()
		for _, r := range s.GetReplicas() {
			has := r.GetDeclared()
			switch taken := has.GetRevision() >= wanted.GetRevision() && has.GetChecked() && len(has.GetDrift()) == 0; {
			case wanted == nil || r.GetReplaced():
			case !taken && takesLater(s, r):
				if spread.Later++; r.GetId() == s.GetPrimary() {
					spread.LaterShards = append(spread.LaterShards, s.GetName())
				}
			case !taken:
				behind = append(behind, r.GetId())
			case len(has.GetObjections()) > 0:
				return spread, fmt.Errorf("%s is not as declared: %s", r.GetId(), strings.Join(has.GetObjections(), "; "))
			case len(has.GetAwaitsRestart()) > 0:
				spread.AwaitRestart++
				spread.Settings = slices.Compact(slices.Sorted(slices.Values(append(spread.Settings, has.GetAwaitsRestart()...))))
			}
		}
	}
	if len(behind) > 0 {
		return spread, pending{fmt.Sprintf("%d replicas to take their settings: see `cellmend explain %s`", len(behind), behind[0]), ^uint64(len(behind))}
	}
	return spread, nil
}

// takesLater reports whether a replica is not to be waited for. A primary that serves clients is, even if no agent has word of it just now.
func takesLater(s *api.PlacedShard, r *api.PlacedReplica) bool {
	serves := r.GetId() == s.GetPrimary() && s.GetHealth() == api.Health_HEALTH_DEGRADED
	return s.GetRestraint() != "" && !r.GetUnrestrained() || !r.GetAnswers() && !serves
}
