package drill

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"cellmend/api"
	"cellmend/internal/lab"
	"cellmend/internal/shard"
)

const (
	// askTimeout is how long the drill waits for a replica that may be frozen.
	askTimeout = 500 * time.Millisecond
	// maxParallel bounds the replicas or shards that are worked on at once.
	maxParallel = 128
)

// each calls f on every item, many at once.
func each[T any](items []T, f func(int, T)) { eachUpTo(maxParallel, items, f) }

func eachUpTo[T any](limit int, items []T, f func(int, T)) {
	var group errgroup.Group
	group.SetLimit(limit)
	for i, item := range items {
		group.Go(func() error { f(i, item); return nil })
	}
	_ = group.Wait() // f returns no error
}

// ask returns a replica's status, or nil if it does not answer.
func (r *run) ask(ctx context.Context, replica lab.Process) *api.Status {
	return r.await(ctx, replica, nil, 0)
}

// await is ask, but waits a while for the status to differ from last.
func (r *run) await(ctx context.Context, replica lab.Process, last *api.Status, wait time.Duration) *api.Status {
	ctx, cancel := context.WithTimeout(ctx, wait+askTimeout+r.surveyPause())
	defer cancel()
	status, _ := r.probe.Await(ctx, replica, last, wait) // nil says all that a caller needs
	return status
}

// view is a shard as its replicas describe it, asked directly.
type view struct {
	// record is the newest that any of them has.
	record   *api.Record
	replicas map[string]lab.Process
	statuses map[string]*api.Status
}

// survey asks the replicas that a shard began with, and any that they speak of.
func (r *run) survey(ctx context.Context, name string) view {
	v := view{replicas: map[string]lab.Process{}, statuses: map[string]*api.Status{}}
	var mu sync.Mutex
	for next := r.roster.byShard[name]; len(next) > 0; {
		for _, p := range next {
			v.replicas[p.Name] = p
		}
		each(next, func(_ int, p lab.Process) {
			if status := r.ask(ctx, p); status != nil {
				mu.Lock()
				defer mu.Unlock()
				v.statuses[p.Name], v.record = status, shard.Newer(v.record, status.GetRecord())
			}
		})
		members := slices.Clone(v.record.GetCohort())
		if v.record == nil {
			members = r.reportedCohort(ctx, name) // every replica that it began with may have been replaced
		}
		for _, follower := range v.primary().GetFollowers() {
			members = append(members, follower.GetMember())
		}
		next = nil
		for _, m := range members {
			if _, asked := v.replicas[m.GetId()]; !asked {
				v.replicas[m.GetId()], next = processOf(name, m), append(next, processOf(name, m))
			}
		}
	}
	return v
}

// reportedCohort is an agent's word, which only says where to ask. It is none if no agent answers.
func (r *run) reportedCohort(ctx context.Context, name string) []*api.Member {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	report, _ := r.operator.Shard(ctx, name)
	return report.GetInspection().GetRecord().GetCohort()
}

func (v view) primary() *api.Status { return v.statuses[v.record.GetPrimary()] }

func (v view) healthy(id string) bool {
	status := v.statuses[id]
	return lab.Healthy(status) && status.GetDisk() == api.Disk_DISK_OK && status.GetToken().GetTerm() == v.record.GetTerm()
}

// whole reports whether every member of the cohort is healthy.
func (v view) whole() bool {
	return v.record != nil && shard.Count(v.record.GetCohort(), v.healthy) == len(v.record.GetCohort())
}

// intact reports whether every member of the cohort answers, and is known to have forgotten nothing.
func (v view) intact() bool {
	return v.record != nil && shard.Count(v.record.GetCohort(), func(id string) bool { return v.statuses[id].GetProven() }) == len(v.record.GetCohort())
}

// hasDataBesides reports whether another member has data that its log can be replayed on. One that is being rebuilt has only the log.
func (v view) hasDataBesides(replica string) bool {
	return shard.Count(v.record.GetCohort(), func(id string) bool { return id != replica && v.statuses[id].GetUnready() == "" }) > 0
}

// serving lists the primary, if it serves, and then its healthy followers.
func (v view) serving() (members []*api.Member) {
	if !v.primary().GetServing() {
		return nil
	}
	members = append(members, shard.Primary(v.record))
	for _, id := range slices.Sorted(maps.Keys(v.statuses)) {
		if id != v.record.GetPrimary() && v.healthy(id) {
			members = append(members, memberOf(v.replicas[id]))
		}
	}
	return members
}

// open reports whether any replica has promised a term that has no record.
func (v view) open() bool {
	for _, status := range v.statuses {
		if status.GetToken().GetTerm() > v.record.GetTerm() {
			return true
		}
	}
	return false
}

// confirmable is rule 2, for a replica that can reach only some of the others.
func (v view) confirmable(replica string, reaches func(id string) bool) bool {
	agrees := func(id string) bool {
		status := v.statuses[id]
		return status != nil && status.GetToken().GetTerm() <= v.record.GetTerm() && reaches(id)
	}
	if !v.primary().GetLeading() || v.statuses[replica].GetToken().GetTerm() > v.record.GetTerm() {
		return false
	}
	cohort := v.record.GetCohort()
	lost := shard.Count(cohort, func(id string) bool { return v.statuses[id].GetLostData() })
	return shard.HasQuorum(v.record, func(id string) bool { return agrees(id) && v.statuses[id].GetProven() }) ||
		shard.Count(cohort, agrees) == len(cohort) && lost <= shard.K(v.record)
}

// settingsRight reports whether all that needs no primary is as a follower's should be.
func settingsRight(status *api.Status) bool {
	s := status.GetSettings()
	return s.GetFetch() && s.GetApply() && s.GetAck() && s.GetReadOnly() && len(s.GetDrifted()) == 0
}

// leadsRight is the same for a primary.
func leadsRight(status *api.Status) bool {
	s := status.GetSettings()
	return !s.GetReadOnly() && s.GetSource() == "" && len(s.GetDrifted()) == 0
}

// named reports whether a replica's own record has it as the primary.
func named(status *api.Status) bool {
	return status != nil && status.GetRecord().GetPrimary() == status.GetIdentity().GetReplica()
}
