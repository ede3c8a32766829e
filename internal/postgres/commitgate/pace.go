package commitgate

import (
	"context"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

const (
	// The last draw may be as far ahead of the write quorum as that gets in leadTime, and leastLead in any case.
	leadTime, leastLead = 250 * time.Millisecond, 4 << 20
	// Nothing is looked at until the server is stirringLead ahead of the write quorum, nor once it has not been for bulkLasts.
	stirringLead = leastLead / 8
	// The lead is looked at every idlePace, and every busyPace for a leadTime after it has been over half of leastLead.
	idlePace, busyPace = 25 * time.Millisecond, 5 * time.Millisecond
	// longestPause bounds the harm of pausing a backend that another waits for.
	longestPause = 500 * time.Millisecond
	// bulkLasts outlasts the guard's memory of slow commits and probes.
	bulkLasts = 3 * time.Second
)

// keepPace holds bulk writers back to the followers' speed while they leave a draw far ahead of the write quorum, since every
// answer waits for the latest draw. A draw is a record that a client can learn of before any commit (see wal.Drawing).
// The writers' own commits would wait as long. Only the speed of answers depends on this, and never their safety.
func (g *Gate) keepPace(ctx context.Context, writers *server.Writers) {
	defer writers.Resume()
	var measured, busy, paused, stirred time.Time
	var mark, allowed wal.LSN
	for rest := idlePace; (!paused.IsZero() || g.awaitBacklog(ctx, &stirred)) && sched.Rest(ctx, rest); {
		drawn, commit := g.LastDraw(ctx)
		now := time.Now()
		g.noteBulk(now)
		if passed := now.Sub(measured); passed >= leadTime {
			measured, mark, allowed = now, commit, max(leastLead, (commit-mark)/wal.LSN(passed/leadTime))
		}
		if drawn > commit+leastLead/2 {
			busy = now
		}
		if rest = idlePace; now.Sub(busy) < leadTime {
			rest = busyPace
		}
		if drawn <= commit+allowed {
			paused = time.Time{}
			writers.Resume()
			continue
		}
		if now.Sub(paused) > longestPause {
			paused = now
			writers.Ease()
		}
		writers.Pause()
		if commit > mark {
			writers.NoteOutrun()
		}
		// A look at thousands of backends is not to take a whole processor.
		rest = max(rest, 2*time.Since(now))
		// A writer that is paused fills no segment, and so flushes nothing.
		brief, cancel := context.WithTimeout(ctx, busyPace)
		_ = g.bringIn(brief, drawn) // the flush goes on
		cancel()
	}
}

// NoteWrite says that the server has written WAL which its stream may not bring for some time. It does not wait.
func (g *Gate) NoteWrite() {
	if g.backlogged() {
		g.stir()
	}
}

func (g *Gate) backlogged() bool {
	log, _ := g.now()
	return max(g.Written(), log.Received) > log.Commit+stirringLead
}

func (g *Gate) stir() {
	select {
	case g.stirred <- struct{}{}:
	default:
	}
}

// awaitBacklog returns at once if the server has lately been ahead, and else once it is. It reports false if ctx has ended.
func (g *Gate) awaitBacklog(ctx context.Context, last *time.Time) bool {
	if !g.backlogged() {
		if time.Since(*last) < bulkLasts {
			return true
		}
		select {
		case <-g.stirred:
		case <-ctx.Done():
			return false
		}
	}
	*last = time.Now()
	return true
}

func (g *Gate) noteBulk(now time.Time) {
	log, seen := g.now()
	written := log.End
	if seen.draws != nil {
		if end, err := seen.draws.End(); err == nil {
			written = end
		}
	}
	if written > log.Commit+leastLead && g.Serving() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.bulky = now
	}
}

// BulkLoad reports whether the server has lately written far ahead of the write quorum, with or without a draw. It does not wait.
func (g *Gate) BulkLoad() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return time.Since(g.bulky) < bulkLasts
}

// LastDraw returns about where the last draw ends, and how far the write quorum has got.
func (g *Gate) LastDraw(ctx context.Context) (drawn, commit wal.LSN) {
	log, seen := g.now()
	if seen.draws == nil {
		return log.Drawn, log.Commit
	}
	// While the log has a draw that waits, the last is taken to be at the end. A load would run on during a search of its backlog.
	if written, err := seen.draws.End(); err == nil && log.Drawn > log.Commit {
		return written, log.Commit
	}
	if unlogged, err := seen.draws.Glance(ctx, log.End, log.Drawing); err == nil && unlogged > log.End {
		return unlogged, log.Commit
	}
	return log.Drawn, log.Commit
}
