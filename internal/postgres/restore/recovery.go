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
	"cellmend/internal/postgres/integrity"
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
	// breaks are those of the shard's record.
	breaks []*api.Break
	past   past

	// life is the part of the shard's life in which the point may be.
	life history
	// open fills in the next three, and choose the two after them.
	contents pgbackrest.Contents
	cluster  Cluster
	// timelines are those of which the archive has WAL, in order.
	timelines []uint32
	descent   descent
	// backups are those that lead up to the point, oldest first.
	backups []pgbackrest.Backup
	// size is known once a backup has been copied.
	size wal.SegmentSize
	// absent is the segment at which the search ended, if it ran out of them.
	absent string
}

// instant is the point as a time. The end of the archive is one that no transaction is after.
func (r *recovery) instant() time.Time {
	if r.point.Latest() {
		return time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)
	}
	return time.UnixMicro(r.point.GetUnixMicros()).UTC()
}

func (r *recovery) run(ctx context.Context) (*Result, error) {
	if err := r.open(ctx); err != nil {
		return nil, err
	}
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

// open reads what the repository has, and what it knows of the shard.
func (r *recovery) open(ctx context.Context) (err error) {
	if r.contents, err = r.repo.List(ctx); err != nil {
		return err
	}
	oldest := slices.IndexFunc(r.contents.Backups, pgbackrest.Backup.Sound)
	if oldest < 0 {
		return errors.New("the repository has no backup of this shard")
	}
	if earliest := r.contents.Backups[oldest].Ended.Add(time.Second); r.instant().Before(earliest) {
		return fmt.Errorf("no backup leads up to %s. The oldest one allows a restore to %s or later", r.point.Words(), earliest.UTC().Format(time.RFC3339))
	}
	if r.cluster, err = r.opts.Replica.Cluster().within(r.contents); err != nil {
		return err
	}
	var all []uint32
	if r.timelines, all, err = r.repo.Timelines(ctx, r.contents); err != nil {
		return err
	}
	r.cluster.Lineage, err = r.cluster.Lineage.withArchived(all, r.historyFiles(ctx))
	r.life = r.cluster.Lineage.whole()
	return err
}

func (r *recovery) historyFiles(ctx context.Context) func(uint32) (string, error) {
	return func(timeline uint32) (string, error) { return r.repo.History(ctx, r.contents, timeline) }
}

// choose finds the line of timelines that was the shard's at the point, and the backups on it that had ended by then.
func (r *recovery) choose(ctx context.Context) (err error) {
	if r.descent, err = r.cluster.Lineage.descentAt(r.point, r.life, r.timelines, r.historyFiles(ctx)); err != nil {
		return err
	}
	if r.descent == nil {
		return fmt.Errorf("the archive has nothing that the shard wrote after its last restore before %s: "+
			"mend the archive, or give a time before that", r.point.Words())
	}
	// Only a replica's own ledger can tell the line of a region that was given up from one that a later waiver began.
	empty := r.opts.Replica.Cluster().System == 0
	if last, highest := r.descent.at(math.MaxUint64), slices.Max(r.timelines); empty && r.point.Latest() && last < highest {
		return fmt.Errorf("the last backup leads to timeline %d, and the archive also has the later timeline %d, which does not go on from that. "+
			"No replica is left that knows which was the shard's: restore the right one by hand, and adopt it", last, highest)
	}
	r.backups = slices.DeleteFunc(slices.Clone(r.contents.Backups), func(b pgbackrest.Backup) bool {
		return !b.Sound() || r.descent.at(b.Stop-1) != b.Timeline || b.Ended.Unix() >= r.instant().Unix()
	})
	if len(r.backups) == 0 {
		return fmt.Errorf("no backup leads up to %s in the history that the shard had then", r.point.Words())
	}
	return nil
}

// recover turns to the history that a break ended, if the point proves to be in that.
func (r *recovery) recover(ctx context.Context) (*Result, error) {
	result, err := r.recoverChosen(ctx)
	earlier, found := errors.AsType[*beforeBreak](err)
	if !found {
		return result, err
	}
	r.life = earlier.life
	if err = r.choose(ctx); err == nil {
		result, err = r.recover(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("%w. As for those writes, %w", earlier, err)
	}
	return result, nil
}

// recoverChosen turns to an older backup if the newer one can't be replayed soundly.
func (r *recovery) recoverChosen(ctx context.Context) (result *Result, err error) {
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
	if r.point.Latest() {
		result.ArchiveEnd = archiveEnd{r.absent, r.timelines}
	}
	if result.Branches = r.descent.between(start.Redo, to.End); !to.Transaction.IsZero() {
		result.LastCommit = to.Transaction.UnixMicro()
	}
	if result.Ancestry, err = r.repo.History(ctx, r.contents, result.Branches[0].Timeline); err != nil {
		return nil, err
	}
	if r.opts.ReadsLogins && r.opts.Replica.Cluster().System != 0 {
		result.Logins = r.readLogins(ctx, log, to)
	}
	return result, r.finish(ctx, log)
}

func (r *recovery) finish(ctx context.Context, log *wal.Log) error {
	err := errors.Join(r.home.RemoveAll(fetchedDir), r.home.RemoveAll(filepath.Join(resultData, "recovery.signal")))
	if err := errors.Join(err, r.opts.Replica.Accept(ctx, filepath.Join(r.opts.Dir, resultData), r.cluster.System, log)); err != nil {
		return err
	}
	r.repo.Progress.Begin("reading the pages")
	if err := integrity.Describe(ctx, r.home, resultData, log, func() { r.repo.Progress.Reach(0) }); err != nil {
		return err
	}
	return r.home.SyncTree(resultDir)
}
