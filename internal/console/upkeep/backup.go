package upkeep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"cellmend/api"
	"cellmend/internal/shard"
)

// shardsAtOnce is how many shards a backup or a restore looks after at a time. Each host paces the work itself.
const shardsAtOnce = 32

// ShardsOf returns the shard of a name, or else the shards of the group.
func (j *Job) ShardsOf(ctx context.Context, name string) (shards []string, err error) {
	fleet, err := j.Client.Placement(ctx)
	if err != nil {
		return nil, err
	}
	if s := FindShard(fleet, name); s != nil && !s.GetRemoved() {
		return []string{name}, nil
	}
	for _, s := range fleet.GetShards() {
		if strings.EqualFold(s.GetGroup(), name) && !s.GetRemoved() {
			shards = append(shards, s.GetName())
		}
	}
	if len(shards) == 0 {
		return nil, fmt.Errorf("no shard or group is named %q: `cellmend status --shards` lists both", name)
	}
	return shards, nil
}

// eachShard does some work for every shard, whatever becomes of the others', and returns the results in the same order.
func eachShard[T any](shards []string, do func(name string) (T, error)) ([]T, error) {
	return someAtOnce(shardsAtOnce, shards, do)
}

// someAtOnce is eachShard, with so many at a time.
func someAtOnce[T any](limit int, shards []string, do func(name string) (T, error)) ([]T, error) {
	var running errgroup.Group
	running.SetLimit(limit)
	results, failures := make([]T, len(shards)), make([]string, len(shards))
	for i, name := range shards {
		running.Go(func() (err error) {
			if results[i], err = do(name); err != nil {
				failures[i] = failureOf(name, err)
			}
			return err
		})
	}
	if running.Wait() == nil {
		return results, nil
	}
	const few = 8
	if failures = slices.DeleteFunc(failures, func(text string) bool { return text == "" }); len(failures) > few {
		failures = append(failures[:few], fmt.Sprintf("%d more shards failed", len(failures)-few))
	}
	return results, errors.New(strings.Join(failures, ". "))
}

func failureOf(name string, err error) string {
	return name + ": " + strings.ReplaceAll(err.Error(), "\n", "; ")
}

// follower tells of replicas' work as it goes from step to step, and counts its progress for a wait.
type follower struct {
	job   *Job
	last  map[string]*api.BackupWork
	moves uint64
}

func (j *Job) follower() *follower { return &follower{job: j, last: map[string]*api.BackupWork{}} }

func (f *follower) wait(replica string, work *api.BackupWork) pending {
	last := f.last[replica]
	step, _, _ := strings.Cut(work.GetStep(), ",")
	if !strings.HasPrefix(last.GetStep(), step) {
		f.job.say("%s is %s", replica, step)
	}
	if f.last[replica] = work; !work.EqualVT(last) {
		f.moves++
	}
	wait := pending{replica + ", which is " + work.GetStep(), f.moves}
	if work.GetPercent() > 0 {
		wait.reason += fmt.Sprintf(" (%d%%)", work.GetPercent())
	}
	return wait
}

// final reports whether asking again can't help.
func final(err error) bool {
	return api.Refused(err, api.Code_CODE_INVALID) || api.Refused(err, api.Code_CODE_DENIED)
}

// askPrimary repeats a request until its answer passes a test. It follows the shard through failovers.
// A request for a backup fails all the same if a primary that it reached was deposed for its damaged files.
func (j *Job) askPrimary(ctx context.Context, name string, request *api.BackupRequest, done func(*api.BackupReport) bool) error {
	var primary *api.Member
	var firstTerm, lastTerm uint64
	work, first := j.follower(), request.GetId() != 0
	err := j.await(ctx, func() error {
		if primary == nil {
			report, err := j.Client.Shard(ctx, name)
			if primary = shard.Primary(report.GetInspection().GetRecord()); err != nil || primary == nil {
				return waitFor("a primary of %s: see `cellmend explain %[1]s`", name)
			}
			lastTerm = report.GetInspection().GetRecord().GetTerm()
			firstTerm = cmp.Or(firstTerm, lastTerm)
		}
		id := primary.GetId()
		report, err := j.Client.Backup(ctx, name, primary, request, first)
		switch first = false; {
		case final(err):
			return err
		case err != nil:
			primary = nil
			return waitFor("the primary of %s (%v)", name, err)
		case done(report):
			return nil
		case report.GetFailure() != "":
			return errors.New(report.GetFailure())
		case report.GetWork() == nil:
			return waitFor("%s to begin", id)
		}
		return work.wait(id, report.GetWork())
	})
	if err != nil || request.GetId() == 0 || lastTerm == firstTerm {
		return err
	}
	history, _ := j.Client.History(ctx, &api.HistoryRequest{About: name, NewTermsOnly: true}) // the backup is sound either way
	return deposedForDamage(history, firstTerm)
}

// deposedForDamage returns an error if the primary of a term, or of a later one, was replaced because its files are damaged.
func deposedForDamage(history *api.History, term uint64) error {
	for _, change := range history.GetRepairs() {
		if change.GetToken().GetTerm() > term && change.GetFault() == "primary-unusable" && strings.Contains(change.GetDetail(), "damaged") {
			return fmt.Errorf("%s gave no backup, and was deposed: %s. Its successor has taken one", change.GetOldPrimary(), change.GetDetail())
		}
	}
	return nil
}

// TakeBackups returns once each shard has a backup that began after the call, or has failed. A shard that failed has none in the result.
func (j *Job) TakeBackups(ctx context.Context, shards []string, full bool) ([][]*api.Backup, error) {
	request := &api.BackupRequest{Id: rand.Uint64() | 1, Full: full}
	return eachShard(shards, func(name string) (taken []*api.Backup, err error) {
		err = j.askPrimary(ctx, name, request, func(report *api.BackupReport) bool {
			taken = slices.DeleteFunc(report.GetBackups(), func(b *api.Backup) bool { return b.GetRequest() != request.GetId() || b.GetDamaged() })
			return len(taken) > 0
		})
		return taken, err
	})
}

// ListBackups returns each shard's, oldest first.
func (j *Job) ListBackups(ctx context.Context, shards []string) ([][]*api.Backup, error) {
	return eachShard(shards, func(name string) (all []*api.Backup, err error) {
		err = j.askPrimary(ctx, name, new(api.BackupRequest), func(report *api.BackupReport) bool {
			all = report.GetBackups()
			return report.GetListed()
		})
		return all, err
	})
}
