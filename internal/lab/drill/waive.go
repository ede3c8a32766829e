package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"cellmend/internal/lab/check"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// strandedAfter is how long a shard must have had no safe choice before its operator acts.
const strandedAfter = 5 * time.Second

// standByToWaive plays the operator of each shard in which the fault may have cost a member its token. If
// another member then loses its witness, the answers may never cover the record. Such a shard
// must wait, name what it waits for, and recover with a waiver. The waiver excuses no lost write.
func (k *strike) standByToWaive() {
	if !k.action.is(forgets) {
		return
	}
	for _, p := range k.replicas() {
		k.forgotten.Store(p.Name, true)
		k.probing.Go(func() { k.awaitStranding(k.patience, p.Shard, p.Name, k.before[p.Name].GetBootId()) })
	}
}

// awaitStranding watches a shard until a replica has left its cohort, or is back in a new run.
func (r *run) awaitStranding(ctx context.Context, name, replica string, bootID uint64) {
	var stranded time.Time
	for sched.Rest(ctx, time.Second+r.surveyPause()) {
		v := r.survey(ctx, name)
		if back := v.statuses[replica]; back != nil && back.GetBootId() != bootID || v.record != nil && shard.Member(v.record, replica) == nil {
			return
		}
		if v.primary().GetServing() && r.timeline.Err() != nil {
			return // no fault is left that could strand it
		}
		gone := r.strandedBy(v)
		if stranded = cmp.Or(stranded, time.Now()); len(gone) == 0 {
			stranded = time.Time{}
			continue
		}
		// Each of the gone has a watcher, and the first acts for all.
		if waited := time.Since(stranded); waited >= strandedAfter && gone[0] == replica {
			if err := r.waive(ctx, name, gone); err != nil && waited > check.RepairLimit {
				r.problem("%s had no safe choice without %v, and no waiver brought it back: %v", name, gone, err)
				return
			}
		}
	}
}

// strandedBy lists the members that are gone for good, if all the others answer and no safe term change can do without them.
func (r *run) strandedBy(v view) (gone []string) {
	for _, m := range v.record.GetCohort() {
		if v.statuses[m.GetId()] != nil {
			continue
		}
		if _, harmed := r.forgotten.Load(m.GetId()); !harmed {
			return nil
		}
		gone = append(gone, m.GetId())
	}
	if v.record == nil || v.primary().GetLeading() || shard.Covered(v.record, func(id string) shard.Standing { return shard.StandingAmong(v.record, v.statuses, id) }) {
		return nil
	}
	return gone
}

// waive follows the runbook, if the shard names just the members that are gone.
func (r *run) waive(ctx context.Context, name string, gone []string) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	report, err := r.operator.Shard(ctx, name)
	seen := report.GetInspection()
	if awaited := seen.GetAwaited(); err != nil || !slices.Equal(awaited, gone) {
		return errors.Join(err, fmt.Errorf("it said that it waits for %v", awaited))
	}
	r.Progress(fmt.Sprintf("%s waits for %v, which will never return, so the operator waives that", name, gone))
	_, err = r.operator.Failover(ctx, name, shard.WaiverOf(seen))
	return err
}
