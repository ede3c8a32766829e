package postgres

import (
	"context"
	"sync/atomic"
	"time"

	"cellmend/internal/cpu"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

const (
	// barrenRest keeps each page of a bulk load from waking the guard.
	barrenRest = 5 * time.Millisecond
	// On a busy machine the early read pauses for earlyRest, once the server has synced quickInARow commits within slowSync each.
	earlyRest, quickInARow, slowSync = 500 * time.Millisecond, 2, 10 * time.Millisecond
)

// earlyPace decides when commits are worth reading early. That hides the server's sync behind the followers', but costs the guard a
// wake-up for each commit, so a busy machine does it only now and then. It never stops, since the guard times the server's syncs by it,
// and learns from it that a bulk load has begun. While those syncs are slow it does not even pause, so all of them are timed and hidden.
type earlyPace struct {
	// quick counts the quick syncs in a row since the last pause.
	quick atomic.Int64
}

// noteSync takes the time from a commit's early read to its arrival in the stream, which is 0 if the stream came first.
func (p *earlyPace) noteSync(took time.Duration) {
	if p.quick.Add(1); took >= slowSync {
		p.quick.Store(0)
	}
}

// pause follows each early read. ample reports whether the machine has idle time.
func (p *earlyPace) pause(ctx context.Context, ample func(time.Time) bool) {
	if now := time.Now(); p.quick.Load() >= quickInARow && !ample(now) {
		sched.Rest(ctx, sched.BeatAfter(now, earlyRest).Sub(now))
		p.quick.Store(0)
	}
}

// readEarly runs until ctx ends. Only the speed of commits depends on it.
func (in *intake) readEarly(ctx context.Context, timeline uint32) {
	e := in.e
	tail, err := wal.OpenTail(e.serverWAL(timeline))
	if err != nil {
		e.opts.Log.Warn("commits will be slower, since pg_wal can't be watched", "error", err)
		return
	}
	defer tail.Close()
	context.AfterFunc(ctx, tail.Interrupt)
	for spare := cpu.NewSpare(); tail.Wait() == nil; {
		_ = e.checkSync(in.takeEarly(tail)) // the stream brings the same records, and reports what is wrong
		if tail.Barren(in.log.End()) {
			sched.Rest(ctx, barrenRest)
		} else {
			in.pace.pause(ctx, spare.Ample)
		}
	}
}
