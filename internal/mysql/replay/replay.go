package replay

import (
	"context"
	"errors"
	"fmt"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/stream"
	"cellmend/internal/mysql/txlog"
)

// ErrErrant means that a server has committed a transaction that its log does not have.
var ErrErrant = fmt.Errorf("%w: it has committed a transaction that is not in the log", server.ErrDamaged)

// Attach returns the index of the server's last transaction, and the source that it now tries to fetch from. The caller must Serve that.
func Attach(ctx context.Context, process *server.Process, log *txlog.Log) (reached uint64, source *stream.Source, err error) {
	if reached, err = locate(ctx, process.Session, log); err != nil {
		return 0, nil, err
	}
	format, err := process.Format(ctx)
	if err = errors.Join(err, process.RemoveStraySchemas(ctx), process.Unfollow(ctx)); err != nil {
		return 0, nil, err
	}
	if source, err = stream.NewSource(format); err != nil {
		return 0, nil, err
	}
	if err := process.Follow(ctx, source.Addr(), source.Password); err != nil {
		source.Close()
		return 0, nil, err
	}
	return reached, source, nil
}

// locate also fills the holes in the server's GTIDs. InnoDB commits in the log's order, but does not record the GTIDs of some
// statements, such as a DROP TABLE IF EXISTS that found no table. To apply that again could destroy a later table.
func locate(ctx context.Context, session *server.Session, log *txlog.Log) (reached uint64, err error) {
	executed, err := session.Executed(ctx)
	if errors.Is(err, binlog.ErrTagged) {
		err = ErrErrant
	}
	if err != nil {
		return 0, err
	}
	history := log.State().History
	reached, known := history.Reach(executed)
	if !known {
		return 0, ErrErrant
	}
	var holes []binlog.GTID
	for index := range history.Missing(executed) {
		_, entry, err := log.Read(index-1, index, 0)
		if errors.Is(err, txlog.ErrTrimmed) || index < reached && binlog.ChangesRows(entry.Transaction) {
			return 0, fmt.Errorf("%w: it has lost the transaction %s", server.ErrDamaged, history.GTIDAt(index))
		}
		if err != nil {
			return 0, err
		}
		if index > reached {
			break
		}
		holes = append(holes, history.GTIDAt(index))
	}
	return reached, session.CountAsExecuted(ctx, holes)
}

// ErrHungUp means that the server has stopped fetching.
var ErrHungUp = errors.New("the server has hung up")

// Stretch is the transactions after one index and up to another, except for some.
type Stretch struct {
	After, UpTo uint64
	Except      binlog.Set
}

func hungUp(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", ErrHungUp, err)
	}
	return nil
}

// each calls send for the stretch's transactions, and flushes the feed after each batch.
func (s Stretch) each(feed *stream.Feed, log *txlog.Log, send func(gtid binlog.GTID, transaction []byte) error) error {
	history := log.State().History
	return log.Each(s.After, s.UpTo, func(frames []byte) error {
		for entry := range txlog.Entries(frames) {
			if gtid := history.GTIDAt(entry.Index); len(entry.Transaction) > 0 && !s.Except.Has(gtid) {
				if err := send(gtid, entry.Transaction); err != nil {
					return err
				}
			}
		}
		return hungUp(feed.Flush())
	})
}

// Send gives a stretch of the log to a reader.
func Send(feed *stream.Feed, log *txlog.Log, stretch Stretch) error {
	return stretch.each(feed, log, func(_ binlog.GTID, transaction []byte) error { return hungUp(feed.Send(transaction, func(int) {})) })
}
