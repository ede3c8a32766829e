package mysql

import (
	"context"
	"errors"
	"time"

	"cellmend/internal/mysql/replay"
	"cellmend/internal/mysql/stream"
	"cellmend/internal/sched"
)

// feedEvery lets entries gather, since each feeding wakes three of the server's threads.
const feedEvery = 5 * time.Millisecond

// feed gives a follower's server the entries that have a write quorum, until it hangs up.
// It may begin with some that the server has since committed, which that passes over by their GTIDs.
func (r *run) feed(ctx context.Context, to *stream.Feed) {
	defer r.wake.ring()
	e := r.e
	var after, upTo uint64
	e.get(func() { after = max(r.reached, e.files.flushed) })
	due := func() bool {
		if !r.promoted {
			upTo, r.fed = e.commit, max(r.fed, e.commit)
		}
		return upTo > after
	}
	for e.await(ctx, due) == nil {
		err := replay.Send(to, r.log, after, upTo, r.carry)
		if err != nil && !errors.Is(err, replay.ErrHungUp) {
			r.end(err)
		}
		if after = upTo; err != nil || !sched.Rest(ctx, feedEvery) {
			return
		}
	}
}
