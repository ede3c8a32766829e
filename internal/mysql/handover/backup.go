package handover

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/server"
)

// Backup makes a plain data directory from a running replica. It has what that server had committed at one instant.
func (m Mover) Backup(ctx context.Context, from home.Dir, to string) error {
	if err := checkSound(from); err != nil {
		return err
	}
	declared, err := shardSettings(from)
	if err != nil {
		return err
	}
	// The replica's own server runs on, and may need all the memory that is declared.
	m.Settings = append(thoseThatMatter(declared), m.Settings...)
	var during span
	return m.make(ctx, to, move{
		fill: func(data string) (err error) { during, err = clone(ctx, from, data); return err },
		change: func(process *server.Process) error {
			// The guard may have found damage while the clone was made.
			if err := errors.Join(checkSound(from), during.fillHoles(ctx, process.Session)); err != nil {
				return err
			}
			// The server's next start will find the same transactions as this one has, and keep the same.
			prepared, err := process.Prepared(ctx)
			if found, _ := process.BranchesFound(ctx); err != nil || len(prepared) > 0 && len(prepared) < found {
				return cmp.Or(err, errSeveralFormats)
			}
			return m.leaveShard(ctx, process)
		},
	})
}

// clone goes by way of the replica's own directory, since its server may be able to write nowhere else.
func clone(ctx context.Context, from home.Dir, to string) (span, error) {
	cloned := from.Path(home.Run, "backup-"+rand.Text())
	defer os.RemoveAll(cloned)
	during, err := askForClone(ctx, from, cloned)
	if err != nil {
		return during, fmt.Errorf("the replica's server gave no copy, so see `cellmend explain`, and try again: %w", err)
	}
	if os.Rename(cloned, to) == nil {
		return during, nil
	}
	return during, os.CopyFS(to, os.DirFS(cloned))
}

func askForClone(ctx context.Context, from home.Dir, to string) (during span, err error) {
	session, err := server.Connect(from.Path(home.Run))
	if err != nil {
		return during, err
	}
	defer session.Close()
	if during.before, err = session.Executed(ctx); err != nil {
		return during, err
	}
	if err := session.Clone(ctx, to); err != nil {
		return during, err
	}
	during.after, err = session.Executed(ctx)
	return during, err
}

// span has what a server had committed before it was cloned, and afterwards.
type span struct{ before, after binlog.Set }

// fillHoles gives a clone the GTIDs that InnoDB does not record, such as that of a DROP ... IF EXISTS which found nothing.
// A recovery would otherwise run that statement again, and destroy what was created after it.
func (s span) fillHoles(ctx context.Context, clone *server.Session) error {
	recorded, err := clone.Executed(ctx)
	if err != nil {
		return err
	}
	holes, err := s.holes(recorded)
	if err != nil {
		return err
	}
	return clone.CountAsExecuted(ctx, holes)
}

var errNewPrimary = errors.New("the shard changed its primary during the copy, so try again")

// holes returns the GTIDs that a clone lacks, though they come before its instant. A server commits in the log's order,
// and a clone waits for every step of an XA transaction that has begun.
func (s span) holes(recorded binlog.Set) (holes []binlog.GTID, err error) {
	for source := range s.after {
		last := max(recorded.Highest(source), s.before.Highest(source))
		for other := range recorded {
			// GTIDs do not say which of two primaries came first, so the rest of this one's could lie on either side of the instant.
			if other != source && last < s.after.Highest(source) && recorded.Highest(other) > s.before.Highest(other) {
				return nil, errNewPrimary
			}
		}
		next := uint64(1)
		fillUpTo := func(number uint64) {
			for ; next <= number; next++ {
				if gtid := (binlog.GTID{Source: source, Number: next}); s.after.Has(gtid) {
					holes = append(holes, gtid)
				}
			}
		}
		for _, held := range recorded[source] {
			fillUpTo(held.First - 1)
			next = held.Last + 1
		}
		fillUpTo(last)
	}
	return holes, nil
}
