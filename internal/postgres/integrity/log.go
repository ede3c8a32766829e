package integrity

import (
	"context"
	"errors"

	"cellmend/internal/postgres/wal"
)

// readBytes is about how much of the log is read at once.
const readBytes = 1 << 20

// unchanged returns an error if what was read of a snapshot's log can't be trusted.
func (c *Checker) unchanged(s Snapshot) error {
	if c.opts.Replica.Snapshot().Rewrites != s.Rewrites {
		return wal.ErrRewritten
	}
	return nil
}

func (s Snapshot) records(from wal.LSN, want int) ([]byte, error) {
	switch {
	case s.Tail == nil:
		return s.Log.Records(from, s.End, want)
	case from < s.TailFrom:
		return s.Log.Records(from, s.TailFrom, want)
	}
	return s.Tail.Records(from, s.End, want)
}

// readLog passes use the records from one boundary to another, in runs, for as long as it asks for more.
func (c *Checker) readLog(ctx context.Context, s Snapshot, from, to wal.LSN, use func(records []byte, at wal.LSN) (more bool)) error {
	for more := true; more && from < to; {
		records, err := s.records(from, int(min(to-from, readBytes)))
		if err := errors.Join(err, c.unchanged(s), ctx.Err()); err != nil {
			return err
		}
		more = use(records, from)
		from += wal.LSN(len(records))
	}
	return nil
}

// wholeLog returns a snapshot whose log has every record that the server has acted on.
func (c *Checker) wholeLog(ctx context.Context) (Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	err := c.opts.Replica.Drain(ctx)
	return c.opts.Replica.Snapshot(), err
}
