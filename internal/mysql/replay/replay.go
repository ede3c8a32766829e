package replay

import (
	"context"
	"errors"
	"fmt"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/compare"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/stream"
	"cellmend/internal/mysql/txlog"
)

// ErrErrant means that a server has committed a transaction that its log does not have.
var ErrErrant = fmt.Errorf("%w: it has committed a transaction that is not in the log", server.ErrDamaged)

// Attach returns the index of the server's last transaction, and the source that it now tries to fetch from. The caller must Serve that.
func Attach(ctx context.Context, process *server.Process, log *txlog.Log, kept Branches) (reached uint64, source *stream.Source, err error) {
	reached, undone, err := locate(ctx, process.Session, log, kept)
	if err == nil {
		err = process.RemoveStraySchemas(ctx)
	}
	for i := 0; err == nil && i < len(undone); i++ {
		err = applyAgain(ctx, process, undone[i])
	}
	if err == nil {
		source, err = follow(ctx, process)
	}
	return reached, source, err
}

func follow(ctx context.Context, process *server.Process) (*stream.Source, error) {
	format, err := process.Format(ctx)
	if err = errors.Join(err, process.Unfollow(ctx)); err != nil {
		return nil, err
	}
	source, err := stream.NewSource(format)
	if err != nil {
		return nil, err
	}
	if err := process.Follow(ctx, source.Addr(), source.Password); err != nil {
		source.Close()
		return nil, err
	}
	return source, nil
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
func (s Stretch) each(feed *stream.Feed, log *txlog.Log, send txlog.Visitor) error {
	return log.Each(s.After, s.UpTo, func(batch txlog.Batch) error {
		err := batch.Transactions(func(index uint64, t *binlog.Transaction) error {
			if s.Except.Has(t.GTID) {
				return nil
			}
			return send(index, t)
		})
		if err != nil {
			return err
		}
		return hungUp(feed.Flush())
	})
}

// Send gives a stretch of the log to a reader. Of a claim that gets only the GTID, since its rows are no change to the users' data.
func Send(feed *stream.Feed, log *txlog.Log, stretch Stretch) error {
	return stretch.each(feed, log, func(_ uint64, t *binlog.Transaction) error {
		if _, found := compare.ClaimIn(t.Contents); found {
			t = t.Emptied()
		}
		return hungUp(feed.Send(labelFunction(t).WithExplicitDefaultsFirst(), func(int) {}))
	})
}
