package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/stream"
	"cellmend/internal/mysql/txlog"
	"cellmend/internal/sched"
)

// locate returns the index of the server's last transaction, and the earlier ones that it must apply again.
//
// It fills the other holes in the server's GTIDs. InnoDB commits in the log's order, but does not record the GTIDs of some
// statements, such as a DROP TABLE IF EXISTS that found no table. To apply that again could destroy a later table.
func locate(ctx context.Context, session *server.Session, log *txlog.Log, kept Branches) (reached uint64, undone []txlog.Entry, err error) {
	executed, err := session.Executed(ctx)
	if errors.Is(err, binlog.ErrTagged) {
		err = ErrErrant
	}
	if err != nil {
		return 0, nil, err
	}
	history := log.State().History
	reached, known := history.Reach(executed)
	if !known {
		return 0, nil, ErrErrant
	}
	var done []binlog.GTID
	for index := range history.Missing(executed) {
		lost := fmt.Errorf("%w: it has lost the transaction %s", server.ErrDamaged, history.GTIDAt(index))
		entry, err := kept.entryAt(log, index)
		if errors.Is(err, txlog.ErrTrimmed) {
			err = lost
		}
		if err != nil {
			return 0, nil, err
		}
		if index > reached {
			break
		}
		switch again, err := undoneXA(ctx, session, log, entry, reached); {
		case err != nil:
			return 0, nil, err
		case again:
			undone = append(undone, entry)
		case binlog.ChangesRows(entry.Transaction):
			return 0, nil, lost
		default:
			done = append(done, history.GTIDAt(index))
		}
	}
	return reached, undone, session.CountAsExecuted(ctx, done)
}

// undoneXA reports whether a hole is a step of an XA transaction that the server has yet to take. Each session finishes its own
// XA PREPARE, so later transactions may commit first. None of those can depend on it, since it has kept its locks.
func undoneXA(ctx context.Context, session *server.Session, log *txlog.Log, hole txlog.Entry, reached uint64) (bool, error) {
	xid, prepares, err := xaStep(hole.Transaction)
	if xid == "" || !prepares && binlog.ChangesRows(hole.Transaction) {
		return false, err
	}
	var followed bool
	err = log.Each(max(hole.Index, log.State().Start), reached, func(frames []byte) error {
		for entry := range txlog.Entries(frames) {
			later, _, err := xaStep(entry.Transaction)
			if followed = followed || later == xid; err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil || followed {
		return false, err
	}
	prepared, err := session.Prepared(ctx)
	return prepares != slices.Contains(prepared, xid), err
}

func xaStep(transaction []byte) (_ binlog.XID, prepares bool, _ error) {
	contents, err := binlog.Open(transaction)
	if err != nil {
		return "", false, err
	}
	statement, _ := contents.Statement()
	return statement.XID(), contents.Prepares(), nil
}

// applyAgain returns once the server has committed one entry.
func applyAgain(ctx context.Context, process *server.Process, log *txlog.Log, entry txlog.Entry) error {
	contents, err := binlog.Open(entry.Transaction)
	if err != nil {
		return err
	}
	idle := Feeder{Server: process, generated: map[binlog.Table]binlog.Generated{}, cascaded: map[binlog.Table][]int{}}
	if entry.Transaction, contents, err = idle.spareCascades(ctx, entry.Transaction, contents); err != nil {
		return err
	}
	if entry.Transaction, _, err = idle.pin(ctx, entry.Transaction, contents); err != nil {
		return err
	}
	source, err := follow(ctx, process)
	if err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	var feeding sync.WaitGroup
	defer feeding.Wait()
	defer fail(nil)
	feeding.Go(func() {
		source.Serve(ctx, func(ctx context.Context, feed *stream.Feed) {
			if err := hungUp(errors.Join(feed.Send(entry.Transaction, func(int) {}), feed.Flush())); err != nil {
				fail(err)
			}
			<-ctx.Done()
		})
	})
	for gtid := log.State().GTIDAt(entry.Index); sched.Rest(ctx, 10*time.Millisecond); {
		if executed, err := process.Executed(ctx); err != nil || executed.Has(gtid) {
			return err
		}
		channel, err := process.Channel(ctx)
		if channel.Failure != "" {
			err = fmt.Errorf("%w: it has lost the transaction %s, and can't apply it: %s", server.ErrDamaged, gtid, channel.Failure)
		}
		if err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}
