package upkeep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
)

// restart is one replica's restart.
type restart struct {
	replicaOn
	// old is the run that was ended, and faults are those that it had, which the next run may have too.
	old    uint64
	faults []string
	// ended is when the old run was known to be over.
	ended time.Time
	// build, unless it is empty, is the version that the next run must report.
	build  string
	failed bool
}

// restarts holds the latest restart of each replica. It is safe for concurrent use.
type restarts struct {
	mu   sync.Mutex
	byID map[string]restart
}

func (rs *restarts) put(r restart) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.byID == nil {
		rs.byID = map[string]restart{}
	}
	rs.byID[r.id] = r
}

func (rs *restarts) all() map[string]restart {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return maps.Clone(rs.byID)
}

func (rs *restarts) failed(id string) bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return rs.byID[id].failed
}

// restart returns once the replica's new run plays its part. It is not done if the replica has been retired meanwhile.
func (r *roll) restart(ctx context.Context, replica replicaOn, build string) (done bool, err error) {
	run := restart{replicaOn: replica, build: build}
	err = r.awaitShard(ctx, replica.shard, func(report *api.ShardReport) error {
		seen := sighting(report, replica.id)
		if seen == nil {
			if cells := report.GetUnreachedCells(); len(cells) > 0 {
				return waitFor("an agent of cell %s to answer", cells[0])
			}
			return nil
		}
		if r.followersOnly && report.GetInspection().GetRecord().GetPrimary() == replica.id {
			return errors.New("it has become the primary meanwhile")
		}
		if err := restartable(report, replica.id, false); err != nil {
			return err
		}
		run.old, run.faults = seen.GetStatus().GetBootId(), append(faultsOf(report, replica.id), r.judged...)
		_, err := r.Client.Restart(ctx, seen.GetMember().GetCell(), replica.shard, replica.id, run.old)
		if api.Refused(err, api.Code_CODE_WRONG_BOOT) || api.Refused(err, api.Code_CODE_STALE_TOKEN) || api.Refused(err, api.Code_CODE_FORBIDDEN_CHANGE) {
			return waitFor("another change to %s to end (%v)", replica.id, err)
		}
		done, run.ended = true, time.Now()
		return err
	})
	if done {
		if err == nil {
			err = r.awaitBack(ctx, run)
		}
		run.failed = err != nil
		r.restarted.put(run)
	}
	if err != nil {
		return done, fmt.Errorf("restarting %s: %w", replica.id, err)
	}
	return done, nil
}

// awaitBack does not wait out its patience for a database that keeps saying why it can't start.
func (r *roll) awaitBack(ctx context.Context, run restart) error {
	const failsFor = 5 * time.Second
	var firstFailed time.Time
	return r.await(ctx, func() error {
		report, status, err := r.lookAt(ctx, run)
		if err != nil {
			return err
		}
		if status.GetDatabaseError() != "" {
			if firstFailed = cmp.Or(firstFailed, time.Now()); time.Since(firstFailed) > failsFor {
				return fmt.Errorf("its database does not start: %s", status.GetDatabaseError())
			}
		}
		return run.back(report, status)
	})
}

// lookAt returns a report on a restarted replica's shard, and the status of its next run, if the report has that.
func (r *roll) lookAt(ctx context.Context, run restart) (*api.ShardReport, *api.Status, error) {
	since := time.Since(run.ended)
	report, err := r.Client.Shard(ctx, run.shard)
	if err != nil {
		return nil, nil, waitFor("a report on %s (%v)", run.shard, err)
	}
	return report, run.next(sighting(report, run.id), since), nil
}

// next returns a sighting's status unless that may be of the ended run, or of one before it, which an agent can still remember.
// since is how long after the end the sighting was asked for.
func (r restart) next(seen *api.Sighting, since time.Duration) *api.Status {
	if seen.GetStatus().GetBootId() == r.old || time.Duration(seen.GetAgeMs())*time.Millisecond > since {
		return nil
	}
	return seen.GetStatus()
}

// faultsOf names a replica's faults that no agent can repair, and so that a restart does not end.
func faultsOf(report *api.ShardReport, id string) (names []string) {
	for _, open := range report.GetFaults() {
		if f := open.GetFault(); f.GetReplica() == id && f.GetScope() == api.Scope_SCOPE_REPORT {
			names = append(names, f.GetName())
		}
	}
	return names
}

// restartable returns pending unless a replica answers, and its shard has a write quorum without it right now.
// For one that leads, and is to step down first, that is a quorum under some other member.
func restartable(report *api.ShardReport, id string, stepsDown bool) error {
	record, seen := report.GetInspection().GetRecord(), sighting(report, id)
	for _, hold := range report.GetHolds() {
		if hold.GetKind() == api.HoldKind_HOLD_KIND_REPAIRS && repair.Covers(hold, report.GetShard(), seen.GetMember()) {
			return restrained("there is a hold on "+hold.GetScope(), id)
		}
	}
	if seen.GetUnreachable() != "" || seen.GetStatus() == nil {
		return waitFor("%s to answer: see `cellmend explain %[1]s`", id)
	}
	works := func(other string) bool {
		return other != id && slices.ContainsFunc(report.GetConditions(), func(g *api.Glance) bool {
			return g.GetReplica() == other && (g.GetCondition() == api.Condition_CONDITION_FOLLOWING || g.GetCondition() == api.Condition_CONDITION_SERVING)
		})
	}
	couldLead := func(m *api.Member) bool {
		led := &api.Record{Primary: m.GetId(), Cohort: record.GetCohort(), Policy: record.GetPolicy()}
		return (stepsDown || m.GetId() == record.GetPrimary()) && shard.HasQuorum(led, works)
	}
	if stopped(report) || !slices.ContainsFunc(record.GetCohort(), couldLead) {
		return waitFor("%s to be able to do without %s: see `cellmend explain %[1]s`", report.GetShard(), id)
	}
	return nil
}

// stopped reports whether a shard has no working primary. One that is down only for new clients, or for want
// of room, has one, and a roll or new settings may be its cure.
func stopped(report *api.ShardReport) bool {
	return report.GetHealth() == api.Health_HEALTH_DOWN && !slices.ContainsFunc(report.GetConditions(), func(g *api.Glance) bool {
		status := sighting(report, g.GetReplica()).GetStatus()
		return g.GetCondition() == api.Condition_CONDITION_SERVING && cmp.Or(status.GetShutOut(), status.GetOutOfRoom()) != ""
	})
}

// back returns pending until the replica's next run plays its part, with no fault that the last did not have.
func (r restart) back(report *api.ShardReport, status *api.Status) error {
	if build := status.GetBuild(); status != nil && r.build != "" && build != r.build {
		return fmt.Errorf("it runs version %s, not %s: install that on its host", build, r.build)
	}
	if failure := status.GetDatabaseError(); failure != "" {
		return waitFor("the database of %s to start (%s)", r.id, failure)
	}
	if !status.GetStreaming() && !status.GetServing() || status.GetStarting() || status.GetBacklogged() || status.GetUnready() != "" {
		return pending{fmt.Sprintf("%s to run and catch up: see `cellmend explain %[1]s`", r.id), catchingUp(report)}
	}
	for _, open := range report.GetFaults() {
		if f := open.GetFault(); f.GetReplica() == r.id && !slices.Contains(r.faults, f.GetName()) {
			return pending{fmt.Sprintf("the end of the fault %s of %s (%s)", f.GetName(), r.id, f.GetEvidence()), catchingUp(report)}
		}
	}
	return nil
}

// allBack returns pending while any replica that the roll has restarted is in trouble. A shard's other troubles are not the roll's.
func (r *roll) allBack(ctx context.Context, fleet *api.Placement) error {
	restarted := r.restarted.all()
	for _, s := range fleet.GetShards() {
		for _, replica := range s.GetReplicas() {
			run, ours := restarted[replica.GetId()]
			if !ours || s.GetHealth() == api.Health_HEALTH_HEALTHY || s.GetRemoved() {
				continue
			}
			report, status, err := r.lookAt(ctx, run)
			if err != nil {
				return err
			}
			if err := run.back(report, status); err != nil {
				return err
			}
		}
	}
	return nil
}
