package commitgate

import (
	"context"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

const (
	// The server may be as far ahead of its write quorum as that gets in leadTime and leadTrips round trips, and leastLead in any case.
	leadTime, leadTrips, leastLead = 250 * time.Millisecond, 4, 256 << 10
	// firstLead is allowed before that speed is known.
	firstLead = 1 << 20
	// leadGrowth bounds how much further ahead it may be after one pause than before.
	leadGrowth = 4
	// Nothing is looked at while the server is under stirringLead ahead.
	stirringLead = firstLead / 2
	// The lead is looked at every busyPace while it nears its limit, every pausedPace while nothing writes, and at least every idlePace.
	busyPace, pausedPace, idlePace = 500 * time.Microsecond, 5 * time.Millisecond, 25 * time.Millisecond
	// After each longestPause, a writer is eased for each easeCost that the write quorum has taken meanwhile.
	longestPause, easeCost = 500 * time.Millisecond, 512 << 10
	// One is eased every leastEasing however little that is.
	leastEasing = 2 * time.Second
	// A lead of bulkLead is reported as a bulk load, for bulkLasts, which outlasts the guard's memory of slow commits and probes.
	bulkLead, bulkLasts = 4 << 20, 3 * time.Second
)

// pacer holds bulk writers back to the followers' speed. Every other session's commit waits for the lead that they have, and so does
// every read if they draw (see wal.Drawing). Their own commits would wait as long. Only the speed of answers depends on this, and never their safety.
type pacer struct {
	*Gate
	writers *server.Writers
	// allowed is the lead at which writers are paused. They go on at three quarters of it.
	allowed wal.LSN
	// fitted is the lead that the last pause alone would have allowed. One quick spell may be only a link's burst.
	fitted float64
	paused bool
	// resumed is when they last went on, eased when some were last let go for a moment, and advanced when the write quorum last moved.
	resumed, eased, advanced progress
}

// progress is where the write quorum was at some time.
type progress struct {
	at     time.Time
	commit wal.LSN
}

// keepPace runs until ctx ends.
func (g *Gate) keepPace(ctx context.Context, writers *server.Writers) {
	defer writers.Resume()
	p := &pacer{Gate: g, writers: writers}
	for calm := (time.Time{}); ; calm = time.Now() {
		select {
		case <-g.stirred:
		case <-ctx.Done():
			return
		}
		log, _ := g.now()
		if p.advanced = (progress{time.Now(), log.Commit}); time.Since(calm) > bulkLasts {
			p.allowed, p.fitted = firstLead, firstLead // the link may have changed
		}
		p.resumed = p.advanced
		p.followLoad(ctx)
	}
}

// followLoad returns once the server is no longer ahead.
func (p *pacer) followLoad(ctx context.Context) {
	rest, before := busyPace, p.Written()
	// Writers that have just been let go are watched, since the server tells of their WAL only once its buffers are full.
	for p.paused || p.backlogged() || rest < idlePace && p.BulkLoad() {
		log, _ := p.now()
		written, began, wasPaused := max(p.Written(), log.End), time.Now(), p.paused
		switch p.look(ctx, log, written); {
		case p.paused:
			// A look at thousands of backends is not to take a whole processor.
			if rest = max(busyPace, time.Since(began)); written == before {
				rest = max(pausedPace, 2*rest)
			}
		case wasPaused:
			rest = busyPace
		default:
			// The next look comes before half of the room is used up.
			room := log.Commit + p.allowed - min(written, log.Commit+p.allowed)
			fills := float64(rest) * float64(room) / float64(max(written-min(before, written), 1)) / 2
			rest = max(time.Duration(min(fills, float64(min(2*rest, idlePace)))), busyPace)
		}
		if before = written; !sched.Rest(ctx, rest) {
			return
		}
	}
}

func (p *pacer) look(ctx context.Context, log Log, written wal.LSN) {
	now, lead, limit := progress{time.Now(), log.Commit}, written-log.Commit, p.allowed
	if log.Commit > p.advanced.commit {
		p.advanced = now
	}
	if p.paused {
		limit -= limit / 4
	}
	// With no write quorum, every commit waits whatever the lead. Only reads, which wait for draws, then gain by a pause.
	helps := now.at.Sub(p.advanced.at) < ConfirmTimeout || log.Drawn > log.Commit
	switch {
	case lead > limit && helps:
		p.pause(ctx, now, written)
	case p.paused:
		p.resume(ctx, now)
	}
	if (lead > bulkLead || p.writers.Paused() > 0) && p.Serving() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.bulky = now.at
	}
}

func (p *pacer) pause(ctx context.Context, now progress, written wal.LSN) {
	switch taken := now.commit - p.eased.commit; {
	case !p.paused:
		p.paused, p.eased = true, now
	case now.at.Sub(p.eased.at) < longestPause:
	case now.at.Sub(p.advanced.at) > 2*longestPause:
		p.eased = now
		p.writers.Ease(p.writers.Paused())
	case taken >= easeCost || now.at.Sub(p.eased.at) > leastEasing:
		p.eased = now
		p.writers.Ease(max(int(taken/easeCost), 1))
	}
	p.writers.Pause()
	// A writer that is paused fills no segment, and so flushes nothing.
	brief, cancel := context.WithTimeout(ctx, busyPace)
	defer cancel()
	_ = p.bringIn(brief, written) // the flush goes on
}

// resume lets the writers go on, with a lead that fits the write quorum's speed since they last did.
func (p *pacer) resume(ctx context.Context, now progress) {
	distance, _ := sched.Ask(ctx, p.opts.Sched, p.opts.Quorum.Distance)
	fits := float64(now.commit-p.resumed.commit) * float64(leadTime+leadTrips*distance) / float64(now.at.Sub(p.resumed.at))
	p.allowed, p.fitted = wal.LSN(max(min(fits, p.fitted, leadGrowth*float64(p.allowed)), leastLead)), fits
	p.paused, p.resumed = false, now
	p.writers.Resume()
}

// NoteWrite says that the server has written WAL which its stream may not bring for some time. It does not wait.
func (g *Gate) NoteWrite() {
	if g.backlogged() {
		sched.Nudge(g.stirred)
	}
}

func (g *Gate) backlogged() bool {
	log, _ := g.now()
	return max(g.Written(), log.Received) > log.Commit+stirringLead
}

// BulkLoad reports whether the server has lately been far ahead of the write quorum, or has been kept from that. It does not wait.
func (g *Gate) BulkLoad() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return time.Since(g.bulky) < bulkLasts
}
