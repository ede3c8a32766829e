package handover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"cellmend/internal/disk"
	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/pages"
	"cellmend/internal/mysql/replay"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/stream"
	"cellmend/internal/mysql/txlog"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

func checkSound(from home.Dir) error {
	if !exists(from.Path(home.Current)) {
		return errors.New("the replica has no data")
	}
	damage, err := from.Damage()
	if err == nil && damage != "" {
		err = fmt.Errorf("use another replica, since %s", damage)
	}
	return err
}

// LogEnd is that of a stopped replica. The owner is as in txlog.Options.
func LogEnd(from home.Dir, owner string) (shard.Position, error) {
	if err := checkSound(from); err != nil {
		return shard.Position{}, err
	}
	log, err := txlog.Open(from.Path(home.CurrentLog), txlog.Options{Owner: owner})
	if err != nil {
		return shard.Position{}, err
	}
	defer log.Close()
	return log.State().End, nil
}

// Release makes a plain data directory from a stopped replica, with its whole log applied. The owner is as in txlog.Options.
func (m Mover) Release(ctx context.Context, from home.Dir, owner, to string) error {
	if err := checkSound(from); err != nil {
		return err
	}
	turns := sched.NewReal()
	defer turns.Stop()
	note := func(name string) home.Note {
		return home.Note{Sched: turns, Disk: disk.NewOS(turns), Path: from.Path(name)}
	}
	if err := pages.CheckStopped(ctx, from.Path(home.CurrentData), note(home.Marks), pages.Booted()); err != nil {
		return fmt.Errorf("use another replica, since %w", err)
	}
	log, err := txlog.Open(from.Path(home.CurrentLog), txlog.Options{Owner: owner})
	if err != nil {
		return err
	}
	defer log.Close()
	kept, err := replay.LoadBranches(note(home.CurrentBranches), log)
	if err != nil {
		return fmt.Errorf("use another replica, since %w", err)
	}
	declared, err := shardSettings(from)
	if err != nil {
		return err
	}
	// The rest of the log must be applied as the shard would have applied it.
	m.Settings = slices.Concat(declared, m.Settings)
	return m.make(ctx, to, move{
		fill: func(data string) error { return server.CopyStopped(ctx, from.Path(home.CurrentData), data) },
		change: func(process *server.Process) error {
			if err := applyAll(ctx, process, log, kept); err != nil {
				return err
			}
			prepared, err := process.Prepared(ctx)
			if err != nil || slices.ContainsFunc(prepared, func(xid binlog.XID) bool { return xid.FormatID() != prepared[0].FormatID() }) {
				return cmp.Or(err, errSeveralFormats)
			}
			return m.leaveShard(ctx, process)
		},
	})
}

// applyAll returns once the server has committed every transaction of the log.
func applyAll(ctx context.Context, process *server.Process, log *txlog.Log, kept replay.Branches) error {
	lost, err := kept.Lost(ctx, process, log, false, func() {})
	if err == nil && len(lost) > 0 {
		err = process.Forget(ctx, lost)
	}
	if err != nil {
		return err
	}
	reached, source, err := replay.Attach(ctx, process, log, kept)
	if err != nil {
		return err
	}
	history := log.State().History
	ctx, fail := context.WithCancelCause(ctx)
	var feeding sync.WaitGroup
	defer feeding.Wait()
	defer fail(nil)
	feeding.Go(func() {
		source.Serve(ctx, func(ctx context.Context, feed *stream.Feed) {
			feeder := replay.Feeder{Server: process, Log: log, Feed: feed, Moved: func(int) {}}
			if err := feeder.Send(ctx, replay.Stretch{After: reached, UpTo: history.End.Index}); err != nil {
				fail(err)
			}
			<-ctx.Done()
		})
	})
	for sched.Rest(ctx, 20*time.Millisecond) {
		executed, err := process.Executed(ctx)
		if reached, _ := history.Reach(executed); err != nil || history.PastMarkers(reached) == history.End.Index {
			return err
		}
		if channel, err := process.Channel(ctx); err != nil || channel.Failure != "" {
			return errors.Join(fmt.Errorf("the log can't be applied: %s", channel.Failure), err)
		}
	}
	return context.Cause(ctx)
}
