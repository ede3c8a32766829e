package rebuild

import (
	"context"
	"errors"
	"fmt"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

// A base backup takes everything from the primary, and begins again if it is interrupted. A whole copy comes from the nearest follower,
// resumes, and keeps the blocks that are still right. So large data that can't be rewound asks the cell's agents for a reseed first.

var errTooLargeToFetch = errors.New("a whole copy would do better than a base backup")

// large asks in a session of its own, so that a question which hangs costs the rebuild nothing but time.
func (s *Source) large(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, s.r.opts.Timing.Transfer(0))
	defer cancel()
	conn, err := s.connect(ctx, "")
	if err != nil {
		return false
	}
	defer conn.Close(ctx)
	query := fmt.Sprint("select sum(pg_database_size(oid)) > ", timing.CheapCopy, " from pg_database")
	row, err := server.Row(ctx, conn, server.Briefly+query)
	return err == nil && row[0] == "t"
}

// copyWish is what passes between a rebuild and the guard's whole copies.
type copyWish struct {
	wanted, arriving bool
	// since is when either last changed.
	since time.Time
}

// WantsCopy reports whether the rebuild waits for a whole copy.
func (r *Rebuilder) WantsCopy() bool { return r.changeWish(func(*copyWish) {}).wanted }

// NoteCopy says that a whole copy has begun to arrive, or has ended.
func (r *Rebuilder) NoteCopy(arriving bool) {
	r.changeWish(func(w *copyWish) { w.arriving, w.since = arriving, time.Now() })
}

func (r *Rebuilder) changeWish(change func(*copyWish)) copyWish {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.wish)
	return r.wish
}

// awaitCopy returns once no whole copy has been arriving for a while, as under a hold or with no agent. One that is put in place ends ctx.
func (r *Rebuilder) awaitCopy(ctx context.Context) {
	want := func(wanted bool) {
		r.changeWish(func(w *copyWish) { w.wanted, w.since = wanted, time.Now() })
		r.opts.Replica.Announce()
	}
	want(true)
	defer want(false)
	for sched.Rest(ctx, pollEvery) {
		if w := r.changeWish(func(*copyWish) {}); !w.arriving && time.Since(w.since) >= r.opts.Timing.Transfer(0) {
			return
		}
	}
}
