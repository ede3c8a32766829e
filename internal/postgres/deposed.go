package postgres

import (
	"context"
	"time"

	"cellmend/internal/cpu"
)

// A former primary's server waits for fatePatience, and again while the machine is swamped, up to about swampedFatePatience.
const fatePatience, swampedFatePatience = 400 * time.Millisecond, 2 * time.Second

// deposal is where a replica's log ended when it stopped leading, and in which term. It is zero for any other replica.
type deposal struct{ term, end uint64 }

func (v view) deposal() deposal { return deposal{v.Eras[len(v.Eras)-1].Term, uint64(v.end)} }

// awaitFate holds back the start of a former primary's server, until the replica leads or follows again. Its log's tail is usually about
// to be cut. That kills a server which has started, and takes a rewind if its replay has put the tail on disk.
// The wait is short, since after the loss of a whole shard the server may be needed to lead. See journal/quick-starts.md.
func (r runner) awaitFate(ctx context.Context) error {
	e := r.e
	decided := func() bool { return e.leading || e.ledger.Data != sound || e.server.deposal != e.view().deposal() }
	for began, swamped := time.Now(), cpu.Swamped(); ; {
		moment, cancel := context.WithTimeout(ctx, fatePatience)
		undecided := e.await(moment, decided) != nil
		if cancel(); !undecided || ctx.Err() != nil || time.Since(began) > swampedFatePatience || !swamped() {
			return ctx.Err()
		}
	}
}
