package mysql

import (
	"context"
	"time"

	"cellmend/internal/mysql/replay"
	"cellmend/internal/mysql/stream"
	"cellmend/internal/sched"
)

const (
	// batchBytes is about how much of the log is read or appended at once.
	batchBytes = 1 << 20
	// feedEvery lets entries gather, since each feeding wakes three of the server's threads.
	feedEvery = 5 * time.Millisecond
)

// feed gives a follower's server the entries that have a write quorum, until it hangs up.
// It may begin with some that the server has since committed, which that passes over by their GTIDs.
func (r *run) feed(ctx context.Context, to *stream.Feed) {
	defer r.wake.ring()
	e := r.e
	var after, upTo uint64
	e.get(func() { after = r.reached })
	due := func() bool {
		if !r.promoted {
			upTo, r.fed = e.commit, max(r.fed, e.commit)
		}
		return upTo > after
	}
	for e.await(ctx, due) == nil {
		frames, last, err := r.log.Read(after, upTo, batchBytes)
		if err != nil {
			r.end(err)
			return
		}
		if replay.Send(to, frames, r.carry) != nil {
			return
		}
		if after = max(after, last.Index); len(frames) < batchBytes/2 && !sched.Rest(ctx, feedEvery) {
			return
		}
	}
}
