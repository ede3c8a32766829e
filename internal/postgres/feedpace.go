package postgres

import (
	"context"
	"time"

	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

const (
	// feedEvery batches a standby's WAL. No commit waits for it, but its syncs
	// share a disk with the log's, which commits do wait for.
	feedEvery = 50 * time.Millisecond
	// feedBurst is how many pieces may come sooner than that after a calm, or to a new WAL receiver.
	feedBurst = 10
	// A piece costs the server and the guard more than the few commits in it. So a standby that nobody waits for is fed only every
	// leisurelyFeedEvery, for as long as that leaves it under leisurelyBytes behind, which a promotion replays in about a millisecond.
	leisurelyFeedEvery, leisurelyBytes = 500 * time.Millisecond, 128 << 10
	// hurryLasts is how long it is fed promptly after any sign that someone waits for its replay.
	hurryLasts = 4 * time.Second
)

// feedPace decides when a standby's server gets its next piece of WAL. The engine's mu guards it.
type feedPace struct {
	// booked is until when the pieces so far would have lasted at one for each feedEvery, and fed when the last was sent.
	// Only those that left nothing to send count.
	booked, fed time.Time
	hurried     time.Time
	// awaited is the end of the latest records with a commit that waits to be replayed.
	awaited wal.LSN
	// withholding says that WAL is being left for the next leisurely piece.
	withholding bool
}

func (p *feedPace) caughtUp() {
	p.fed = time.Now()
	// Pieces that did not wait for their turn must not delay those that come long after them.
	p.booked = p.fed.Add(min(max(p.booked.Sub(p.fed), 0), feedBurst*feedEvery) + feedEvery)
}

// feedPacer is the engine as it paces the feed. It is also the engine.LeisurelyApplier.
type feedPacer struct{ e *Engine }

// Hurry implements engine.LeisurelyApplier.
func (f feedPacer) Hurry() { f.e.set(func() { f.e.server.feed.hurried = time.Now() }) }

// leisurely reports whether the server is only a little behind, and nobody waits for its replay. The caller holds mu.
func (f feedPacer) leisurely() bool {
	e, s := f.e, &f.e.server
	if e.leading || !s.Up || e.news.catalog != 0 || e.replayLimit >= s.sent+leisurelyBytes {
		return false
	}
	return time.Since(s.feed.hurried) > hurryLasts && !s.process.HasClients()
}

// Unhurried implements engine.LeisurelyApplier.
func (f feedPacer) Unhurried() (unhurried bool) {
	f.e.get(func() { unhurried = f.leisurely() })
	return unhurried
}

// inspect takes a follower's new records, which begin at the boundary at, and hurries for a commit that waits to be replayed.
func (f feedPacer) inspect(size wal.SegmentSize, records []byte, at wal.LSN) {
	if size.AwaitsReplay(records, at) {
		f.e.set(func() { f.e.server.feed.hurried, f.e.server.feed.awaited = time.Now(), at+wal.LSN(len(records)) })
	}
}

// rest waits until the next piece is due. Neither a promotion nor a commit with remote_apply waits for that.
func (f feedPacer) rest(ctx context.Context) {
	e := f.e
	var pace feedPace
	e.get(func() {
		e.server.feed.withholding = f.leisurely()
		pace = e.server.feed
	})
	until := func(due time.Time, done func() bool) {
		if time.Until(due) > 0 {
			ctx, cancel := context.WithDeadline(ctx, due)
			defer cancel()
			_ = e.await(ctx, done) // either way the wait is over
		}
	}
	if pace.withholding {
		until(sched.BeatAfter(pace.fed, leisurelyFeedEvery), func() bool { return !f.leisurely() })
		e.get(func() { e.server.feed.withholding = false })
	}
	until(pace.booked.Add(-feedBurst*feedEvery), func() bool { return e.leading || e.server.sent < e.server.feed.awaited })
}
