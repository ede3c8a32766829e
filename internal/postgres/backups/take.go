package backups

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"cellmend/internal/postgres/pgbackrest"
	"cellmend/internal/postgres/restore"
)

// attemptNote tells a backup from those of any other primary that writes to the repository.
const attemptNote = "cellmend-attempt-1"

// take takes a backup, approves it if the files were sound, and then deletes what is no longer kept.
func (r *round) take(ctx context.Context, full bool, notes map[string]string) error {
	// Until that checkpoint has ended, the control file names the old timeline, and pgBackRest would fail the backup.
	r.progress.Begin("waiting for the checkpoint that follows its promotion")
	select {
	case <-r.term.checkpointed:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	release, err := pgbackrest.Turn(ctx, r.opts.TurnFile, r.plan.PerHost, &r.progress)
	if err != nil {
		return err
	}
	defer release()
	if err := r.verifyFiles(ctx); err != nil {
		return err
	}
	repo := r.repository()
	before, err := repo.List(ctx) // the turn may have taken hours
	if err != nil {
		return err
	}
	// No backup is to build on one that is not sound.
	full = !r.deleteUnsound(ctx, before.Backups) || full
	attempt := strconv.FormatUint(rand.Uint64(), 16)
	notes[attemptNote] = attempt
	if err := r.copyFiles(ctx, full, notes); err != nil {
		return err
	}
	contents, err := repo.List(ctx)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(contents.Backups, func(b pgbackrest.Backup) bool { return b.Notes[attemptNote] == attempt })
	if i < 0 {
		return errors.New("the repository does not list the backup that has just been taken")
	}
	taken := &contents.Backups[i]
	if err := r.check(ctx, *taken); err != nil {
		r.deleteUnsound(ctx, contents.Backups)
		return err
	}
	if err := repo.Approve(ctx, taken.Label); err != nil {
		return err
	}
	taken.Damaged, taken.Unchecked = false, false
	r.opts.Log.Info("the backup is whole")
	unexpired := r.expire(ctx, contents)
	_, err = r.list(ctx)
	return errors.Join(unexpired, err)
}

func (r *round) copyFiles(ctx context.Context, full bool, notes map[string]string) error {
	r.progress.Begin("copying the files")
	r.opts.Log.Info("a backup begins", "full", full)
	err := r.repository().Backup(ctx, full, notes)
	if errors.Is(err, pgbackrest.ErrNeedsFull) {
		return r.copyFiles(ctx, true, notes)
	}
	return err
}

const damageRemedy = "switch over, and replace this replica"

// check returns nil only if a backup that has just ended is of sound files. pgBackRest would copy a short file or a zeroed page, and pass over a lost one.
func (r *round) check(ctx context.Context, b pgbackrest.Backup) error {
	if b.Damaged {
		files, err := r.repository().BadFiles(ctx, b.Label)
		if err != nil {
			return err
		} else if len(files) > 0 {
			return fmt.Errorf("the backup found pages whose checksums are wrong: %s. They are in %s", damageRemedy, strings.Join(files, ", "))
		}
	}
	r.progress.Begin("checking the backup's WAL")
	if err := restore.CheckBackup(ctx, r.repository(), r.opts.Replica.Snapshot().SegmentSize, b); err != nil {
		return fmt.Errorf("the backup could not be restored, so it must be taken again: %w", err)
	}
	if err := r.verifyFiles(ctx); err != nil {
		return err
	}
	r.progress.Begin("checking the pages")
	damage, err := r.opts.Replica.VerifyPages(ctx, b.Start, func() { r.progress.Reach(0) })
	if err != nil {
		return fmt.Errorf("checking the pages: %w", err)
	}
	return refusal(damage)
}

func (r *round) verifyFiles(ctx context.Context) error {
	r.progress.Begin("checking the files")
	damage := r.opts.Replica.VerifyFiles(ctx)
	if ctx.Err() != nil {
		return context.Cause(ctx) // a look that was cut short shows nothing
	}
	return refusal(damage)
}

func refusal(damage error) error {
	if damage == nil {
		return nil
	}
	return fmt.Errorf("the primary's files are damaged, so they give no backup: %s (%w)", damageRemedy, damage)
}

// deleteUnsound deletes the backups that are not sound, unless a sound one builds on them. It reports whether all of those have gone.
// pgBackRest keeps a repository's only full backup.
func (r *round) deleteUnsound(ctx context.Context, backups []pgbackrest.Backup) (gone bool) {
	gone = true
	var needed bool
	own := r.opts.Replica.Snapshot().Timeline
	for _, b := range slices.Backward(backups) {
		// A later primary may be about to approve its own.
		if needed = needed || b.Sound() || b.Timeline > own; !needed {
			if err := r.repository().Delete(ctx, b.Label); err != nil {
				r.opts.Log.Warn("a backup that does not count has yet to be deleted", "backup", b.Label, "error", err)
				gone = false
			}
		}
		needed = needed && !b.Full
	}
	return gone
}

func (r *round) expire(ctx context.Context, contents pgbackrest.Contents) error {
	r.progress.Begin("deleting what is no longer kept")
	repo, now := r.repository(), r.opts.Replica.Snapshot()
	timelines, _, err := repo.Timelines(ctx, contents)
	if err != nil {
		return err
	}
	// A region that has been given up still serves, and must leave the promoted site its backups.
	if slices.ContainsFunc(timelines, func(timeline uint32) bool { return timeline > now.Timeline }) {
		r.opts.Log.Warn("no backup is expired, since a later primary has written to the repository")
		return nil
	}
	if err := repo.Expire(ctx, contents, oldestKept(r.plan, contents.Backups, now, time.Now())); err != nil {
		return err
	}
	r.deleteUnsound(ctx, contents.Backups)
	return nil
}
