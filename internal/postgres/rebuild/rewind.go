package rebuild

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

// Each try that gets as far as taking data costs the primary a checkpoint and a segment
// of WAL, so the pause after one doubles, for as long as the source stays the same.
const firstPause, longestPause = 250 * time.Millisecond, 16 * time.Second

// means is how a try took its data, or nothing if it failed for a cause that another try need not wait out.
type means string

const byRewind, byBackup means = "pg_rewind", "a base backup"

// Rebuild makes the stopped server's data sound again from the primary's, by
// pg_rewind if that will do. It returns once that is done, or ctx ends.
func (r *Rebuilder) Rebuild(ctx context.Context) {
	var reported, tried string
	var pause time.Duration
	var ended time.Time
	var askedForCopy bool
	for ; ctx.Err() == nil; sched.Rest(ctx, firstPause) {
		var addr string
		if r.opts.Replica.Await(ctx, func(s Snapshot) bool { addr = s.Source; return addr != "" }) != nil {
			return
		}
		if addr != tried {
			tried, pause = addr, 0
		}
		if time.Since(ended) < pause {
			continue
		}
		began := time.Now()
		how, err := r.try(ctx, addr, !askedForCopy)
		if errors.Is(err, errTooLargeToFetch) {
			r.awaitCopy(ctx)
			askedForCopy = true
			continue
		}
		if how != "" {
			r.noteFailure(err)
			ended, pause = time.Now(), min(max(2*pause, firstPause), longestPause)
		}
		if err == nil {
			r.opts.Log.Info("rebuilt the server's data", "by", how, "source", addr, "took", time.Since(began))
			return
		}
		if ctx.Err() == nil && err.Error() != reported {
			reported = err.Error()
			r.opts.Log.Warn("rebuilding the server's data failed", "source", addr, "error", err)
		}
	}
}

// try rebuilds from one address. Data that is damaged is not rewound. With onlySmall, it takes no base backup of a large shard.
func (r *Rebuilder) try(ctx context.Context, addr string, onlySmall bool) (how means, err error) {
	defer r.opts.Replica.HoldLog()()
	// A primary that is frozen or gone may never close the connection.
	ctx, cancel := r.until(ctx, func(s Snapshot) bool { return s.Leading || s.Source != "" && s.Source != addr })
	defer cancel()
	before, data := r.opts.Replica.Snapshot(), r.opts.Data+".new"
	defer r.opts.Home.RemoveAll(data) //nolint:errcheck // the next try removes it too
	source, err := r.OpenSource(ctx, addr)
	if err != nil {
		return "", err
	}
	defer source.Close(ctx)
	_, release := r.holdTemplates(ctx, source.conninfo)
	defer release()
	if how = byBackup; before.Diverged && !r.opts.Replica.FilesSuspect() && r.opts.Home.Vacant(ctx) && r.rewindable(ctx) {
		how, data = byRewind, r.opts.Data
		err = r.rewind(ctx, source, before)
	} else if onlySmall && source.large(ctx) {
		return "", errTooLargeToFetch
	} else {
		err = r.fetch(ctx, source, data)
	}
	if err == nil {
		err = r.prepare(ctx, data, before.System, before.Log)
	}
	if err == nil {
		err = r.opts.Home.SyncTree(data)
	}
	if err != nil {
		return how, err
	}
	barrier, err := source.Conclude(ctx)
	if errors.Is(err, errNoBarrier) {
		return "", err
	}
	if err == nil {
		err = r.checkClones(ctx, data, before.Log, barrier)
	}
	if err != nil {
		return how, err
	}
	return how, r.install(data, before, barrier)
}

// fetch puts a base backup in data.
func (r *Rebuilder) fetch(ctx context.Context, source *Source, data string) error {
	home := r.opts.Home
	if err := home.MakeData(data); err != nil {
		return err
	}
	ctx, cancel := source.whileWorking(ctx)
	defer cancel()
	reader, writer := io.Pipe()
	var extractor errgroup.Group
	extractor.Go(func() error {
		err := Extract(home.Dir, reader, data)
		reader.CloseWithError(err)
		return err
	})
	err := home.Backup(ctx, source.conninfo, io.MultiWriter(writer, arrivals{r.opts.Replica}))
	writer.CloseWithError(err)
	if failed := extractor.Wait(); err != nil || failed != nil {
		return cmp.Or(context.Cause(ctx), err, failed)
	}
	return home.Give(data)
}

// arrivals counts a base backup's bytes as progress.
type arrivals struct{ replica Replica }

func (a arrivals) Write(p []byte) (int, error) {
	a.replica.Advance(uint64(len(p)))
	return len(p), nil
}

func (r *Rebuilder) rewind(ctx context.Context, source *Source, before Snapshot) error {
	// Before version 16, pg_rewind takes the source's timeline from its last checkpoint.
	database, err := source.ask(ctx, "select current_database(); checkpoint")
	if err != nil {
		return err
	}
	if err := r.opts.Overrides.SaveOverrides(ctx, before.System); err != nil {
		return err
	}
	ahead, err := r.unrecordedPages(ctx)
	if err != nil {
		return err
	}
	// An interrupted rewind leaves data that nothing can use.
	if err := r.opts.Replica.MarkLost(); err != nil {
		return err
	}
	program, err := r.opts.Home.Begin(ctx, "pg_rewind", "--target-pgdata", r.opts.Home.Arg(r.opts.Data),
		"--source-server", source.conninfo+server.InDatabase(database[0]), "--no-ensure-shutdown", "--no-sync")
	if err != nil {
		return err
	}
	working, cancel := sched.WhileAdvancing(ctx, r.opts.Timing.Transfer(r.opts.Replica.Snapshot().DataBytes), func() uint64 {
		if program.Worked() {
			r.opts.Replica.Advance(1)
		}
		return r.progress()
	})
	defer cancel()
	if err := program.Wait(working); err != nil {
		return err
	}
	return r.undoUnrecorded(ctx, source, ahead)
}

// install makes data the server's, unless the log was cut since before.
func (r *Rebuilder) install(data string, before Snapshot, barrier wal.LSN) error {
	r.left.Store(nil)
	if data != r.opts.Data {
		if err := r.opts.Replica.MarkLost(); err != nil {
			return err
		}
		if err := r.opts.Home.Replace(data, r.opts.Data); err != nil {
			return err
		}
		if err := r.opts.Replica.ForgetFiles(); err != nil {
			return err
		}
	}
	if err := r.opts.Overrides.ForgetOverrides(); err != nil {
		return err
	}
	return errors.Join(r.opts.Replica.MarkSound(before, barrier), r.unchanged(before))
}
