package restore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"cellmend/api"
	"cellmend/internal/postgres/pgbackrest"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

const (
	// fetchedDir holds the archive's files while they are read.
	fetchedDir = "fetched"
	// spareRoom is what a preparation leaves free for the replicas that serve from its disk. It looks every roomPoll.
	spareRoom, roomPoll = 512 << 20, 250 * time.Millisecond
	// unreached is how a server says that the archive ended before its target.
	unreached = "recovery ended before configured recovery target was reached"
)

// replayedFile is in the server's log for each segment that it takes.
var replayedFile = regexp.MustCompile(`restored log file "([0-9A-F]{24})"`)

// recovery is one attempt to prepare data, in a home of its own.
type recovery struct {
	opts  Options
	home  *server.Home
	repo  pgbackrest.Repository
	point *api.RestorePoint

	// choose fills in the rest.
	contents pgbackrest.Contents
	cluster  Cluster
	descent  descent
	backup   pgbackrest.Backup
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
	release, err := pgbackrest.Turn(ctx, r.opts.TurnFile, r.repo.Plan.PerHost, r.repo.Progress)
	if err != nil {
		return nil, err
	}
	defer release()
	if err := r.checkRoom(r.backup.Bytes); err != nil {
		return nil, err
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

func (r *recovery) checkRoom(bytes uint64) error {
	free, err := r.opts.FreeSpace(r.home.Name())
	if needed := bytes + spareRoom; err == nil && free < needed {
		return fmt.Errorf("the restored data needs %d MiB more beside the present data, and the disk has %d MiB free", needed>>20, free>>20)
	}
	return err
}

// choose finds the line of timelines that was the shard's at the point, and the last backup on it that had ended by then.
func (r *recovery) choose(ctx context.Context) error {
	contents, err := r.repo.List(ctx)
	if err != nil {
		return err
	}
	if r.contents = contents; len(contents.Backups) == 0 {
		return errors.New("the repository has no backup of this shard")
	}
	if r.cluster, err = r.opts.Replica.Cluster().within(contents); err != nil {
		return err
	}
	timelines, highest, err := r.repo.Timelines(ctx, contents)
	if err != nil {
		return err
	}
	r.cluster.Lineage.Archived = highest
	history := func(timeline uint32) (string, error) { return r.repo.History(ctx, contents, timeline) }
	if r.descent, err = r.cluster.Lineage.descentAt(r.point, timelines, history); err != nil {
		return err
	}
	for _, b := range slices.Backward(contents.Backups) {
		if !b.Damaged && r.descent.at(b.Stop-1) == b.Timeline && b.Ended.Unix() < r.instant().Unix() {
			r.backup = b
			return nil
		}
	}
	return fmt.Errorf("no backup leads up to %s. The oldest one allows a restore to %s or later",
		r.point.Words(), contents.Backups[0].Ended.Add(time.Second).UTC().Format(time.RFC3339))
}

func (r *recovery) recover(ctx context.Context) (*Result, error) {
	r.repo.Progress.Begin("copying the backup " + r.backup.Label)
	if err := r.repo.Restore(ctx, r.backup.Label); err != nil {
		return nil, err
	}
	// An archive that ends early is no error yet, since its last transaction has yet to be found.
	if err := r.replay(ctx); err != nil && !strings.Contains(err.Error(), unreached) {
		return nil, fmt.Errorf("replaying the archive: %w", err)
	}
	r.repo.Progress.Begin("making the new log")
	return r.makeLog(ctx)
}

func (r *recovery) replay(ctx context.Context) error {
	r.repo.Progress.Begin("replaying the archive")
	pinned := []string{
		"restore_command=" + r.repo.RestoreCommand(), fmt.Sprint("recovery_target_timeline=", r.descent.at(math.MaxUint64)),
		"recovery_target_time=" + r.instant().Format("2006-01-02 15:04:05.000000+00"), "recovery_target_inclusive=on",
		"recovery_target_action=shutdown",
	}
	return r.home.Recover(ctx, resultData, r.opts.Replica.Settings(), pinned, func(line string) {
		if match := replayedFile.FindStringSubmatch(line); match != nil {
			r.repo.Progress.Begin("replaying the archive, at " + match[1])
		}
	})
}

// makeLog gives the recovered data a log, from where its next recovery begins to where this one stopped.
func (r *recovery) makeLog(ctx context.Context) (*Result, error) {
	control, err := r.home.ReadControl(ctx, resultData)
	start, unread := r.home.ReadStart(ctx, resultData)
	if err := errors.Join(err, unread); err != nil {
		return nil, err
	}
	archived := &archivedWAL{recovery: r, files: wal.Files{Dir: r.home.Path(fetchedDir), Size: control.SegmentSize}}
	archived.next = control.SegmentSize.Floor(start.Redo)
	if err := archived.fetch(ctx); err != nil {
		return nil, err
	}
	log, err := wal.Create(r.home.Path(resultLog), archived.files, start.Redo)
	if err != nil {
		return nil, err
	}
	defer log.Release()
	last, err := archived.copyTo(ctx, log)
	if errors.Is(err, pgbackrest.ErrAbsent) {
		err = r.judgeEnd(err, last)
	}
	if err != nil {
		return nil, err
	}
	end := log.End()
	strayed := r.descent.at(start.Checkpoint) != start.Timeline || start.Reached > 0 && r.descent.at(start.Reached-1) > start.ReachedTimeline
	if strayed || end < max(start.Reached, start.Checkpoint+1, r.backup.Stop) {
		return nil, fmt.Errorf("the archive's WAL ends at %s, and does not account for the recovered data", end)
	}
	result := &Result{
		Point: r.point.GetUnixMicros(), Cluster: r.cluster, SegmentSize: control.SegmentSize, Branches: r.descent.between(start.Redo, end), End: end,
	}
	if !last.IsZero() {
		result.LastCommit = last.UnixMicro()
	}
	if result.Ancestry, err = r.repo.History(ctx, r.contents, result.Branches[0].Timeline); err != nil {
		return nil, err
	}
	return result, r.finish(ctx, log)
}

// judgeEnd says whether the point is reached by an archive that ends after a transaction of that time.
func (r *recovery) judgeEnd(absent error, last time.Time) error {
	if r.point.Latest() {
		return nil
	}
	err := fmt.Errorf("the archive ends before %s (%w)", r.point.Words(), absent)
	if !last.IsZero() {
		err = fmt.Errorf("%w. Its last transaction is of %s, so choose a time before that", err, last.UTC().Format(time.RFC3339Nano))
	}
	return err
}

func (r *recovery) finish(ctx context.Context, log *wal.Log) error {
	err := errors.Join(r.home.RemoveAll(fetchedDir), r.home.RemoveAll(filepath.Join(resultData, "recovery.signal")))
	if err := errors.Join(err, r.opts.Replica.Accept(ctx, filepath.Join(homeDir, resultData), r.cluster.System, log)); err != nil {
		return err
	}
	return r.home.SyncTree(resultDir)
}

// archivedWAL reads the archive along a recovery's line of timelines.
type archivedWAL struct {
	*recovery
	files wal.Files
	// next is the first segment that has not been fetched.
	next wal.LSN
}

// fetch adds the next segment to the files. A segment is archived under the timeline in which it ends.
func (a *archivedWAL) fetch(ctx context.Context) error {
	start := a.next
	a.next += wal.LSN(a.files.Size)
	a.repo.Progress.Reach(0)
	name := wal.Files{Size: a.files.Size, Timeline: a.descent.at(a.next - 1)}.Name(start)
	return a.repo.Fetch(ctx, name, filepath.Join(fetchedDir, a.files.Name(start)))
}

// copyTo continues a log up to the point, or until the archive ends. It returns the time of the last transaction that it copied, or zero.
func (a *archivedWAL) copyTo(ctx context.Context, log *wal.Log) (last time.Time, err error) {
	size := a.files.Size
	for {
		at := log.End()
		records, err := a.files.Records(at, a.next, 1<<20)
		if errors.Is(err, wal.ErrInvalid) {
			if err = a.fetchRest(ctx, at, err); err == nil {
				continue
			}
		}
		if err != nil {
			return last, err
		}
		stop, ended := size.UpTo(records, at, a.instant())
		if !ended.IsZero() {
			last = ended
		}
		if err := log.Append(records[:stop-at]); err != nil || stop < at+wal.LSN(len(records)) {
			return last, err
		}
		for used := size.Floor(at); used < size.Floor(stop); used += wal.LSN(size) {
			_ = a.home.Remove(filepath.Join(fetchedDir, a.files.Name(used))) // the whole folder goes in the end
		}
	}
}

// fetchRest gets more of a record that could not be read, unless the files have all of it, and so are damaged.
func (a *archivedWAL) fetchRest(ctx context.Context, at wal.LSN, unread error) error {
	head, err := a.files.Read(at, min(at+2*wal.PageSize, a.next))
	if err != nil {
		return err
	}
	if a.files.Size.Reach(head, at) <= a.next {
		return fmt.Errorf("the archive is damaged: %w", unread)
	}
	return a.fetch(ctx)
}
