package restore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"cellmend/api"
	"cellmend/internal/postgres/pgbackrest"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

const (
	// spareRoom is what a preparation leaves free for the replicas that serve from its disk. It looks every roomPoll.
	spareRoom, roomPoll = 512 << 20, 250 * time.Millisecond
)

// Replay would clone the template as the backup has it, which may be with the later change.
var errCloneSpoiled = errors.New("during the backup a database was cloned with STRATEGY FILE_COPY, and its template was then changed")

// replayedFile is in the server's log for each segment that it takes.
var replayedFile = regexp.MustCompile(`restored log file "([0-9A-F]{24})"`)

// recovery is one attempt to prepare data, in a home of its own.
type recovery struct {
	opts  Options
	home  *server.Home
	repo  pgbackrest.Repository
	point *api.RestorePoint

	// choose fills in the next four.
	contents pgbackrest.Contents
	cluster  Cluster
	descent  descent
	// backups are those that lead up to the point, oldest first.
	backups []pgbackrest.Backup
	// size is known once a backup has been copied.
	size wal.SegmentSize
}

// instant is the point as a time. The end of the archive is one that no transaction is after.
func (r *recovery) instant() time.Time {
	if r.point.Latest() {
		return time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)
	}
	return time.UnixMicro(r.point.GetUnixMicros()).UTC()
}

func (r *recovery) run(ctx context.Context) (*Result, error) {
	if err := r.choose(ctx); err != nil {
		return nil, err
	}
	if r.opts.TurnFile != "" {
		release, err := pgbackrest.Turn(ctx, r.opts.TurnFile, r.repo.Plan.PerHost, r.repo.Progress)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	watcher.Go(func() {
		for sched.Rest(ctx, roomPoll) {
			if err := r.checkRoom(0); err != nil {
				end(err)
			}
		}
	})
	result, err := r.recover(ctx)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return result, err
}

func (r *recovery) checkRoom(bytes uint64) error { return CheckRoom(r.opts.FreeSpace, r.home, bytes) }

// CheckRoom fails unless a home's disk can take so many more bytes, and still has some to spare.
func CheckRoom(freeSpace func(dir string) (uint64, error), home *server.Home, bytes uint64) error {
	free, err := freeSpace(home.Name())
	if needed := bytes + spareRoom; err == nil && free < needed {
		return fmt.Errorf("the new data needs %d MiB more beside the present data, and the disk has %d MiB free", needed>>20, free>>20)
	}
	return err
}

// choose finds the line of timelines that was the shard's at the point, and the backups on it that had ended by then.
func (r *recovery) choose(ctx context.Context) error {
	contents, err := r.repo.List(ctx)
	if err != nil {
		return err
	}
	oldest := slices.IndexFunc(contents.Backups, pgbackrest.Backup.Sound)
	if r.contents = contents; oldest < 0 {
		return errors.New("the repository has no backup of this shard")
	}
	if err := r.findDescent(ctx); err != nil {
		return err
	}
	for _, b := range contents.Backups {
		if b.Sound() && r.descent.at(b.Stop-1) == b.Timeline && b.Ended.Unix() < r.instant().Unix() {
			r.backups = append(r.backups, b)
		}
	}
	if len(r.backups) > 0 {
		return nil
	}
	return fmt.Errorf("no backup leads up to %s. The oldest one allows a restore to %s or later",
		r.point.Words(), contents.Backups[oldest].Ended.Add(time.Second).UTC().Format(time.RFC3339))
}

func (r *recovery) findDescent(ctx context.Context) (err error) {
	own := r.opts.Replica.Cluster()
	if r.cluster, err = own.within(r.contents); err != nil {
		return err
	}
	withWAL, all, err := r.repo.Timelines(ctx, r.contents)
	if err != nil {
		return err
	}
	history := func(timeline uint32) (string, error) { return r.repo.History(ctx, r.contents, timeline) }
	if r.cluster.Lineage, err = r.cluster.Lineage.withArchived(all, history); err != nil {
		return err
	}
	if r.descent, err = r.cluster.Lineage.descentAt(r.point, withWAL, history); err != nil || len(r.descent) == 0 {
		return err
	}
	// Only a replica's own ledger can tell the line of a region that was given up from one that a later waiver began.
	if last, highest := r.descent.at(math.MaxUint64), slices.Max(withWAL); own.System == 0 && r.point.Latest() && last < highest {
		return fmt.Errorf("the last backup leads to timeline %d, and the archive also has the later timeline %d, which does not go on from that. "+
			"No replica is left that knows which was the shard's: restore the right one by hand, and adopt it", last, highest)
	}
	return nil
}

// recover turns to an older backup if the newer one can't be replayed soundly.
func (r *recovery) recover(ctx context.Context) (result *Result, err error) {
	for _, backup := range slices.Backward(r.backups) {
		result, err = r.recoverFrom(ctx, backup)
		pastGap := r.point.GetStopsAtGap() && errors.Is(err, errGap)
		if !pastGap && !errors.Is(err, errCloneSpoiled) {
			break
		}
	}
	return result, err
}

func (r *recovery) recoverFrom(ctx context.Context, backup pgbackrest.Backup) (*Result, error) {
	if err := errors.Join(r.home.MakeDir(resultDir), r.home.MakeData(resultData), r.checkRoom(backup.Bytes)); err != nil {
		return nil, err
	}
	r.repo.Progress.Begin("copying the backup " + backup.Label)
	if err := r.repo.Restore(ctx, backup.Label); err != nil {
		return nil, err
	}
	control, err := r.home.ReadControl(ctx, resultData)
	if err != nil {
		return nil, err
	}
	r.size = control.SegmentSize
	moment, err := r.findMoment(ctx, backup)
	if err != nil {
		return nil, err
	}
	if err := r.replay(ctx, backup.Start, moment); err != nil {
		return nil, fmt.Errorf("replaying the archive: %w", err)
	}
	return r.makeLog(ctx, moment)
}

// findMoment reads the archive from a backup on, to find where the replay must stop. Given only the time, a server would go on until the next
// commit, and so through all of a later DROP DATABASE but that. See journal/bugs/restore-replays-a-later-drop.md.
func (r *recovery) findMoment(ctx context.Context, backup pgbackrest.Backup) (*wal.Moment, error) {
	r.repo.Progress.Begin("searching the archive for the time")
	moment, clones := &wal.Moment{Instant: r.instant(), Least: backup.Stop}, &wal.Clones{At: backup.Start}
	archived, err := openArchived(ctx, r.repo, r.descent, r.size, backup.Start)
	for err == nil && !moment.Passed {
		var records []byte
		if at := archived.at; at < backup.Stop {
			if records, err = archived.read(ctx, backup.Stop); clones.Read(r.size, records) != 0 {
				return nil, errCloneSpoiled
			}
		} else {
			records, err = archived.read(ctx, math.MaxUint64)
		}
		moment.Read(r.size, records, archived.at-wal.LSN(len(records)))
	}
	switch {
	case errors.Is(err, pgbackrest.ErrAbsent):
		return moment, r.checkReached(ctx, archived, moment, err)
	case err == nil && moment.End < backup.Stop:
		return nil, fmt.Errorf("the backup %s has a transaction from after %s, so a clock has been set back", backup.Label, r.point.Words())
	}
	return moment, err
}

// checkReached is for a search that has come to an absent segment. It fails unless that is just where the point is.
func (r *recovery) checkReached(ctx context.Context, archived *archivedWAL, moment *wal.Moment, absent error) error {
	if moment.End < moment.Least {
		return r.refuseGap(fmt.Errorf("%w within the last backup (%w)", errGap, absent), new(wal.Moment))
	}
	if r.point.GetStopsAtGap() || moment.Transaction.Equal(moment.Instant) {
		return nil
	}
	switch err := archived.checkEnd(ctx, r.contents); {
	case errors.Is(err, errGap):
		return r.refuseGap(err, moment)
	case err != nil || r.point.Latest():
		return err
	}
	return fmt.Errorf("the archive ends before %s (%w)%s", r.point.Words(), absent, lastReached(moment))
}

func (r *recovery) refuseGap(gap error, reached *wal.Moment) error {
	instead := "choose another time"
	if r.point.Latest() {
		instead = "add --stop-at-gap to give up all that came after them"
	}
	return fmt.Errorf("%w. Put the missing files back, or %s%s", gap, instead, lastReached(reached))
}

// lastReached ends a refusal with the latest time that can be restored to instead, if one is known.
func lastReached(moment *wal.Moment) string {
	if moment.Transaction.IsZero() {
		return ""
	}
	return ". The last transaction that can be reached is of " + moment.Transaction.UTC().Format(time.RFC3339Nano)
}

func (r *recovery) replay(ctx context.Context, from wal.LSN, to *wal.Moment) error {
	r.repo.Progress.Begin("replaying the archive")
	pinned := []string{
		"restore_command=" + r.repo.RestoreCommand(), fmt.Sprint("recovery_target_timeline=", r.descent.at(math.MaxUint64)),
		"recovery_target_lsn=" + to.Begin.String(), "recovery_target_inclusive=on", "recovery_target_action=shutdown",
	}
	return r.home.Recover(ctx, resultData, r.opts.Replica.Settings(), pinned, func(line string) {
		if match := replayedFile.FindStringSubmatch(line); match != nil {
			_, at, _ := r.size.ParseName(match[1])
			r.repo.Progress.Reach(int(100 * (min(max(at, from), to.End) - from) / (to.End - from)))
		}
	})
}

// makeLog gives the recovered data a log, from where its next recovery begins to where this one stopped.
func (r *recovery) makeLog(ctx context.Context, to *wal.Moment) (*Result, error) {
	r.repo.Progress.Begin("making the new log")
	start, err := r.home.ReadStart(ctx, resultData)
	if err != nil {
		return nil, err
	}
	if r.descent.at(start.Checkpoint) != start.Timeline || to.End < max(start.Reached, start.Checkpoint+1) {
		return nil, fmt.Errorf("the replay did not stop at %s of the shard's history", to.End)
	}
	archived, err := openArchived(ctx, r.repo, r.descent, r.size, start.Redo)
	if err != nil {
		return nil, err
	}
	log, err := wal.Create(r.home.Path(resultLog), archived.files, start.Redo)
	if err != nil {
		return nil, err
	}
	defer log.Release()
	for archived.at < to.End {
		records, err := archived.read(ctx, to.End)
		if err := errors.Join(err, log.Append(records)); err != nil {
			return nil, err
		}
	}
	result := &Result{Point: r.point.GetUnixMicros(), Cluster: r.cluster, SegmentSize: r.size, End: to.End}
	if result.Branches = r.descent.between(start.Redo, to.End); !to.Transaction.IsZero() {
		result.LastCommit = to.Transaction.UnixMicro()
	}
	if result.Ancestry, err = r.repo.History(ctx, r.contents, result.Branches[0].Timeline); err != nil {
		return nil, err
	}
	return result, r.finish(ctx, log)
}

func (r *recovery) finish(ctx context.Context, log *wal.Log) error {
	err := errors.Join(r.home.RemoveAll(fetchedDir), r.home.RemoveAll(filepath.Join(resultData, "recovery.signal")))
	if err := errors.Join(err, r.opts.Replica.Accept(ctx, filepath.Join(r.opts.Dir, resultData), r.cluster.System, log)); err != nil {
		return err
	}
	return r.home.SyncTree(resultDir)
}
