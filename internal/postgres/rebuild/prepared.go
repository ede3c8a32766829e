package rebuild

import (
	"context"
	"errors"

	"cellmend/internal/postgres/wal"
)

// dropRemadePrepared removes the files of prepared transactions that would stop or mislead a replay from a checkpoint,
// and that this replay makes again. A copy, a rewind or an unfinished checkpoint leaves them.
func (r *Rebuilder) dropRemadePrepared(ctx context.Context, v Snapshot, from wal.Checkpoint) error {
	files, err := r.opts.Home.PreparedFiles(r.opts.Data)
	if err != nil {
		return err
	}
	for _, file := range files {
		// PostgreSQL 17 and 18 fail to remove those with later IDs, and then take replay's record of each for one that they have.
		remade := int32(file.ID-from.NextTransaction) >= 0
		if !remade && file.Torn {
			if remade, err = r.prepares(ctx, v, from.Redo, file.ID); err != nil {
				return err
			}
		}
		if remade {
			if err := r.opts.Home.DropPrepared(file); err != nil {
				return err
			}
		}
	}
	return nil
}

// prepares reports whether a transaction is prepared in the log that is to be replayed from a boundary.
func (r *Rebuilder) prepares(ctx context.Context, v Snapshot, at wal.LSN, id uint32) (found bool, err error) {
	for at < v.End && !found {
		records, err := v.Log.Records(at, v.End, readBytes)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return false, err
		}
		found = v.Log.Size.Prepares(records, at, id)
		at += wal.LSN(len(records))
		r.opts.Replica.Advance(1)
	}
	return found, nil
}
