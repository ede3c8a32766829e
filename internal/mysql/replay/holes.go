package replay

import (
	"cmp"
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
func locate(ctx context.Context, session *server.Session, log *txlog.Log, kept Branches) (reached uint64, undone []*binlog.Transaction, err error) {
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
		t, err := kept.transactionAt(log, index)
		if errors.Is(err, txlog.ErrTrimmed) {
			err = lost
		}
		if err != nil {
			return 0, nil, err
		}
		if index > reached {
			break
		}
		again, err := undoneXA(ctx, session, log, index, t, reached)
		switch changesRows := t.ChangesRows(); {
		case err != nil || t.Err() != nil:
			return 0, nil, cmp.Or(err, t.Err())
		case again:
			undone = append(undone, t)
		case changesRows:
			return 0, nil, lost
		default:
			done = append(done, t.GTID)
		}
	}
	return reached, undone, session.CountAsExecuted(ctx, done)
}

// undoneXA reports whether a hole is a step of an XA transaction that the server has yet to take. Each session finishes its own
// XA PREPARE, so later transactions may commit first. None of those can depend on it, since it has kept its locks.
func undoneXA(ctx context.Context, session *server.Session, log *txlog.Log, index uint64, hole *binlog.Transaction, reached uint64) (bool, error) {
	xid, prepares := xaStep(hole)
	if xid == "" || !prepares && hole.ChangesRows() {
		return false, nil
	}
	var followed bool
	err := log.Transactions(max(index, log.State().Start), reached, func(_ uint64, t *binlog.Transaction) error {
		later, _ := xaStep(t)
		followed = followed || later == xid
		return nil
	})
	if err != nil || followed {
		return false, err
	}
	prepared, err := session.Prepared(ctx)
	return prepares != slices.Contains(prepared, xid), err
}

// xaStep returns the XID of a step of an XA transaction, or "" for any other.
func xaStep(t *binlog.Transaction) (xid binlog.XID, prepares bool) {
	statement, _ := t.Statement()
	xid = statement.XID()
	return xid, xid != "" && t.Prepares()
}

// applyAgain returns once the server has committed one transaction.
func applyAgain(ctx context.Context, process *server.Process, t *binlog.Transaction) error {
	idle := Feeder{Server: process, generated: map[binlog.Table]binlog.Generated{}, cascaded: map[binlog.Table][]int{}}
	t, err := idle.spareCascades(ctx, t)
	if err != nil {
		return err
	}
	if t, _, err = idle.pin(ctx, t); err != nil {
		return err
	}
	source, err := follow(ctx, process)
	if err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	var sending sync.Mutex
	var feeding sync.WaitGroup
	defer feeding.Wait()
	defer fail(nil)
	feeding.Go(func() {
		source.Serve(ctx, func(ctx context.Context, feed *stream.Feed) {
			sending.Lock()
			if err := hungUp(errors.Join(feed.Send(t, func(int) {}), feed.Flush())); err != nil {
				fail(err)
			}
			sending.Unlock()
			<-ctx.Done()
		})
	})
	for gtid := t.GTID; sched.Rest(ctx, 10*time.Millisecond); {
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
