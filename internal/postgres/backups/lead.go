package backups

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"cellmend/api"
	"cellmend/internal/backupplan"
	"cellmend/internal/postgres/pgbackrest"
	"cellmend/internal/sched"
)

const (
	// A primary looks every servingPoll whether it serves, while it waits for that or has work. It gives the work up after servingPatience.
	servingPoll, servingPatience = 200 * time.Millisecond, 5 * time.Second
	// settleTime lets a new primary's clients go first.
	settleTime = time.Second
	// A failed attempt is repeated after firstRetry, and then less often. No rest is longer than longestRest, since the clock may be set.
	firstRetry, longestRest = 5 * time.Second, 15 * time.Minute
)

// lead takes backups until ctx ends.
func (k *Keeper) lead(ctx context.Context, t *term) {
	k.locked(func() { k.term = t })
	defer k.status.Store(nil)
	defer k.locked(func() { k.term = nil })
	for rest, retry := settleTime, firstRetry; k.rest(ctx, rest); {
		plan, err := backupplan.In(k.opts.Replica.Settings())
		if rest = longestRest; plan == nil {
			if k.status.Store(nil); err != nil {
				k.opts.Log.Error("no backups are taken", "error", err)
			}
			continue
		}
		if !k.opts.Replica.Snapshot().Serving {
			rest = servingPoll
			continue
		}
		r := &round{Keeper: k, term: t, plan: plan}
		next := plan.Due(time.Now()).Add(plan.Every)
		switch err := k.whileServing(ctx, r.run); {
		case ctx.Err() != nil || errors.Is(err, errNotServing):
			rest = 0
		case r.conclude(err):
			rest = 0
		case err != nil:
			rest, retry = retry, min(2*retry, longestRest, max(plan.Every, firstRetry))
		default:
			rest, retry = min(time.Until(next), longestRest), firstRetry
		}
	}
}

// rest reports whether the term goes on.
func (k *Keeper) rest(ctx context.Context, length time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-k.stirred:
	case <-time.After(length):
	}
	return ctx.Err() == nil
}

// whileServing ends the work if the primary is cut off, since it may then have a successor that it does not know of.
func (k *Keeper) whileServing(ctx context.Context, work func(context.Context) error) error {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	watcher.Go(func() {
		for served := time.Now(); sched.Rest(ctx, servingPoll); {
			if k.opts.Replica.Snapshot().Serving {
				served = time.Now()
			} else if time.Since(served) > servingPatience {
				end(errNotServing)
			}
		}
	})
	return work(ctx)
}

// round reads the repository, and takes one backup if any is due or asked for.
type round struct {
	*Keeper
	term *term
	plan *backupplan.Shard
	// request is the one that it serves, or nil.
	request *request
}

func (r *round) repository() pgbackrest.Repository {
	return pgbackrest.Repository{Home: r.opts.Home, Plan: r.plan, Data: r.opts.Data, Progress: &r.progress}
}

func (r *round) run(ctx context.Context) error {
	r.progress.Begin("reading the repository")
	defer r.progress.Begin("")
	contents, err := r.list(ctx)
	if r.locked(func() { r.request = r.term.waiting() }); err != nil {
		return err
	}
	now := r.opts.Replica.Snapshot()
	switch {
	case contents.System == 0 && now.Repository == r.plan.RepositoryID():
		err = errMissing // a new one in its place would leave a gap in the old one's WAL
	case contents.System == 0:
		err = r.repository().Create(ctx)
	case contents.System == now.System:
	case slices.Contains(now.FormerSystems, contents.System) || slices.Contains(contents.Former, now.System):
		// The shard has been upgraded or has gone back, or a site that had missed its upgrade has been promoted.
		contents, err = pgbackrest.Contents{}, r.repository().Upgrade(ctx)
	default:
		err = errForeign
	}
	if err != nil {
		return err
	}
	r.opts.Replica.NoteRepository(r.plan.RepositoryID())
	last, lastFull := newest(contents.Backups, now.Took)
	// A backup that is due is taken even if the archive can't be listed.
	gap, err := r.findGap(ctx, contents, last, now)
	if r.request == nil && !gap && !last.Began.Before(r.plan.Due(time.Now())) {
		return err
	}
	if archives, err := r.opts.Replica.Archives(ctx); err != nil {
		return err
	} else if !archives {
		return errNoArchive
	}
	full := lastFull.Began.Before(r.plan.FullDue(time.Now()))
	if r.request != nil {
		full, now.Notes[requestNote] = full || r.request.full, strconv.FormatUint(r.request.id, 16)
	}
	return r.take(ctx, full, now.Notes)
}

// newest returns the last good backup, and the last good full one. Either is zero if there is none.
func newest(backups []pgbackrest.Backup, counts func(pgbackrest.Backup) bool) (last, lastFull pgbackrest.Backup) {
	for _, b := range backups {
		if !b.Sound() || !counts(b) {
			continue
		}
		if last = b; b.Full {
			lastFull = b
		}
	}
	return last, lastFull
}

// findGap reports whether the archive lacks a segment from after the last backup's start, so that no backup leads up to the present.
// That is so once archiving has been off for a while, or has gone to another repository.
func (r *round) findGap(ctx context.Context, contents pgbackrest.Contents, last pgbackrest.Backup, now Snapshot) (bool, error) {
	if last.Label == "" {
		return false, nil
	}
	wanted := now.Archived(last.Start)
	if len(wanted) == 0 {
		return false, nil
	}
	archived, err := r.repository().Segments(ctx, contents, wanted[0])
	if err != nil {
		return false, err
	}
	var beforeGap string
	for _, name := range wanted {
		if _, found := slices.BinarySearch(archived, name); !found {
			r.opts.Log.Warn("the archive lacks a segment from after the last backup, so another is due", "segment", name)
			beforeGap = last.Label
			break
		}
	}
	r.locked(func() { r.term.beforeGap = beforeGap })
	r.report()
	return beforeGap != "", nil
}

func (r *round) list(ctx context.Context) (pgbackrest.Contents, error) {
	contents, err := r.repository().List(ctx)
	if err != nil {
		return contents, err
	}
	own := contents
	if contents.System != r.opts.Replica.Snapshot().System {
		own = pgbackrest.Contents{}
	}
	r.locked(func() { r.term.contents, r.term.listed = own, true })
	r.report()
	return contents, nil
}

// conclude notes how the round ended, and reports whether another request waits.
func (r *round) conclude(failure error) (more bool) {
	if failure != nil {
		r.opts.Log.Warn("a backup failed", "error", failure)
		failure = fmt.Errorf("%.1000s", failure.Error())
	}
	r.locked(func() {
		if r.term.failure = failure; r.request != nil {
			r.request.failure = failure
		}
		more = r.term.waiting() != nil
	})
	r.report()
	return more
}

func (r *round) report() {
	status := &api.Backups{EveryMs: uint64(r.plan.Every.Milliseconds())}
	var backups []pgbackrest.Backup
	var beforeGap string
	r.locked(func() {
		backups, beforeGap, status.Failure = r.term.contents.Backups, r.term.beforeGap, words(r.term.failure)
	})
	if last, _ := newest(backups, r.opts.Replica.Snapshot().Took); last.Label != "" && last.Label != beforeGap {
		status.LastGoodUnixMs = last.Began.UnixMilli()
	}
	if i := slices.IndexFunc(backups, pgbackrest.Backup.Sound); i >= 0 {
		status.EarliestUnixMs = backups[i].Ended.Add(time.Second).UnixMilli()
	}
	r.status.Store(status)
}
