package rebuild

import (
	"context"
	"fmt"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// A server makes a new relation's files, and may fill them, before the WAL that says so is on disk. A primary that dies then is left with
// stray files that its successor lacks, and whose numbers that gives out again. Replay would keep their pages. So before any server
// replays the record that makes a relation, its data has nothing under that number, however the data came by it.
// Each such record is either in the log when the server starts, or is fed to it later.

// clearStopped makes way for all the creations that a stopped server may replay by itself. What an earlier
// replay made of them goes too, since nothing tells it from a stray file, and the log has all of it.
func (r *Rebuilder) clearStopped(created *wal.Creations) error {
	var relations []server.NewRelation
	for _, c := range created.Found {
		if c.Origin.IsRelation() {
			relations = append(relations, server.NewRelation{File: c.Origin, Unlogged: c.Unlogged})
		}
	}
	created.Found = nil
	return r.makeWay(relations)
}

// clearRunning makes way for the creations before to, and returns how far a server that has been fed up to at may be fed.
func (r *Rebuilder) clearRunning(ctx context.Context, created *wal.Creations, at, to wal.LSN) (wal.LSN, error) {
	var relations []server.NewRelation
	left := created.Found
	for ; len(left) > 0 && left[0].At < to; left = left[1:] {
		c := left[0]
		if stray, err := r.meetsStray(c, at); err != nil {
			return 0, err
		} else if !stray {
			continue
		}
		// Until replay has made the clone, its directory may be another database's, or lack a stray file of the template's.
		if c.Cloned != 0 {
			if c.At > at {
				to = c.At
				break
			}
			if err := r.opts.Replica.Await(ctx, func(s Snapshot) bool { return s.Server.Reported >= c.Cloned }); err != nil {
				return 0, err
			}
		}
		relations = append(relations, server.NewRelation{File: c.File, Unlogged: c.Unlogged})
	}
	if err := r.makeWay(relations); err != nil {
		return 0, err
	}
	created.Found = left
	return to, nil
}

// meetsStray reports whether a creation has a file in its way. If the log has lost its end and taken that again, the server
// may have replayed the record from its own WAL. The file is then the new relation's own.
func (r *Rebuilder) meetsStray(c wal.Creation, fed wal.LSN) (bool, error) {
	if c.At < fed || !r.has(c.File) && !r.has(c.Origin) {
		return false, nil
	}
	known, err := r.opts.Replica.Snapshot().Log.Size.ChangesAfter(r.serverWAL(), c.At)
	return !known, err
}

func (r *Rebuilder) has(file wal.File) bool {
	return file.IsRelation() && r.opts.Home.HasAnyFork(r.opts.Data, file)
}

func (r *Rebuilder) makeWay(relations []server.NewRelation) error {
	if err := r.opts.Home.MakeWay(r.opts.Data, relations, func() { r.opts.Replica.Advance(1) }); err != nil {
		return fmt.Errorf("emptying the files that are in the way of a new relation's: %w", err)
	}
	return nil
}
