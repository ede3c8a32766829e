package pages

import (
	"math"
	"path/filepath"
	"slices"
	"time"

	"cellmend/internal/mysql/redo"
)

// findDeleted finds a table's file that has gone, though the server has neither dropped it nor moved it. The server works on
// through a file that it has open, and would find that out only at its next start. Every file must have passed. The caller holds mu.
func (k *Keeper) findDeleted() error {
	// The server logs a deletion before it makes it. But one reading may meet a block of the log that is half written.
	const readings = 3
	for read := 0; k.server.PID != 0; read++ {
		i := slices.IndexFunc(k.gone, k.unexplained)
		var moving bool
		if k.watch.consult(func(since *news) { moving = since.partial || len(since.renamed) > 0 }); i < 0 || moving {
			break
		}
		if read == readings {
			return damage(k.gone[i], "has been deleted")
		}
		if err := k.scanAhead(k.noteDropped); err != nil {
			return err
		}
		if time.Since(k.lastGap) < time.Minute {
			for _, name := range k.gone {
				k.dropped[k.Marks[name].Space] = true
			}
		}
	}
	return nil
}

func (k *Keeper) unexplained(name string) bool {
	m, marked := k.Marks[name]
	if !marked || filepath.Ext(name) != ".ibd" || k.dropped[m.Space] {
		return false
	}
	for _, seen := range k.passed {
		if seen.space == m.Space {
			return false
		}
	}
	return true
}

func (k *Keeper) noteDropped(r redo.Record) {
	if r.Effect == redo.Deleted {
		k.dropped[r.Space] = true
	}
}

// scanAhead visits the records of the redo log that have not been followed yet. The caller holds mu.
func (k *Keeper) scanAhead(visit func(redo.Record)) error {
	log, err := redo.Open(k.data)
	if err != nil {
		return err
	}
	defer log.Close()
	progress, err := log.Scan(k.Followed, math.MaxUint64, visit)
	if err == nil && progress.Gap {
		k.noteGap()
	}
	return err
}
