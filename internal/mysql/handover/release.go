package handover

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"cellmend/internal/disk"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/pages"
	"cellmend/internal/mysql/replay"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/stream"
	"cellmend/internal/mysql/txlog"
	"cellmend/internal/sched"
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

// Release makes a plain data directory from a stopped replica, with its whole log applied. The owner is as in txlog.Options.
func (m Mover) Release(ctx context.Context, from home.Dir, owner, to string) error {
	if err := checkSound(from); err != nil {
		return err
	}
	turns := sched.NewReal()
	defer turns.Stop()
	marks := home.Note{Sched: turns, Disk: disk.NewOS(turns), Path: from.Path(home.Marks)}
	if _, err := pages.Open(ctx, from.Path(home.CurrentData), marks); err != nil {
		return fmt.Errorf("use another replica, since %w", err)
	}
	log, err := txlog.Open(from.Path(home.CurrentLog), txlog.Options{Owner: owner})
	if err != nil {
		return err
	}
	defer log.Close()
	return m.make(ctx, to, move{
		fill: func(data string) error { return server.CopyStopped(ctx, from.Path(home.CurrentData), data) },
		change: func(process *server.Process) error {
			if err := applyAll(ctx, process, log); err != nil {
				return err
			}
			return process.LeaveShard(ctx)
		},
	})
}

// applyAll returns once the server has committed every transaction of the log.
func applyAll(ctx context.Context, process *server.Process, log *txlog.Log) error {
	reached, source, err := replay.Attach(ctx, process, log)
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
