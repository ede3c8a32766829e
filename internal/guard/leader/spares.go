package leader

import (
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/sched"
)

// A write costs a round trip and a sync on each follower that is told of it at
// once, so only k are. The rest are spares, which take their entries in batches
// with the heartbeat. None of this decides what is acknowledged, only how soon.
const (
	// hedgeAfter is how long a write or a read waits before the spares are asked too.
	hedgeAfter = 25 * time.Millisecond
	// spareLag is about how many indexes a spare may fall behind.
	spareLag = 64
	// eagerFor is how long a follower that was just attached, is catching up, or
	// is being looked at gets each entry and commit index at once.
	eagerFor = 2 * time.Second
)

// Where a primary's own syncs are slow, the disks are likely to be out of
// operations, and syncs that no write needs would make it worse.
const (
	// A write waits hedgeSyncs times its primary's last sync, on top of hedgeAfter.
	hedgeSyncs = 2
	// After a sync of slowSync or more, followers are eager only for eagerIfSlow,
	// and a spare's batches are spareEveryIfSlow apart.
	slowSync         = 5 * time.Millisecond
	eagerIfSlow      = 300 * time.Millisecond
	spareEveryIfSlow = 2 * time.Second
)

// pacing is what a Leader needs to decide how soon each follower is fed.
type pacing struct {
	// spareRest is the engine's. If it is zero, spares go by spareLag.
	spareRest time.Duration
	// hedge turns to the spares if awaited, an index on this disk, gets no write quorum in time. overdue says that it has fired.
	hedge   sched.Timer
	awaited uint64
	overdue bool
	// durable and busySince are as the engine last said, and syncTook is how long its last sync took.
	durable   uint64
	busySince time.Time
	syncTook  time.Duration
	// watched is when an agent last looked, which keeps every follower up to date for a while.
	watched time.Time
	// awaitingCommit counts the held fetches that a new commit index would answer.
	awaitingCommit int
}

func (l *Leader) slow() bool { return l.syncTook >= slowSync }

// eager reports whether a follower is kept up to date at a time, needed or not.
func (l *Leader) eager(f *follower, at time.Time) bool {
	length := eagerFor
	if l.slow() {
		length = eagerIfSlow
	}
	return min(at.Sub(f.eagerSince), at.Sub(l.watched)) < length
}

// hold keeps a fetch until there is something that its follower should be told, beyond a place.
// It reports whether that is only a heartbeat, whatever entries there are.
func (h *heldFetch) hold(at place) (bare bool) {
	l, f, request, deadline := h.Leader, h.from, h.request, h.deadline
	s, index := l.Sched, at.position.Index
	now := s.Now()
	eager := func() bool { return l.eager(f, now) }
	urgent := func() bool {
		readWaits := f.counts && l.round > at.round
		return !l.current() || l.end > index || readWaits || l.exclusions.moved(f, request)
	}
	needed := func() bool { return !l.current() || !f.spare || eager() || l.exclusions.moved(f, request) }

	sched.Until(s, &l.roused, deadline.Sub(now), func() bool { return !l.hush.holds })
	switch f.spare = l.canSpare(f); {
	case needed() || f.backlog:
	case l.spareRest > 0 && f.counts && request.GetUnhurried():
		// Heartbeats slow down with a shortage of processors, which would leave it too stale for its first reader.
		sched.Until(s, &l.roused, min(deadline.Sub(s.Now()), l.DefaultTiming().Heartbeat()), needed)
	case l.spareRest > 0:
		sched.Until(s, &l.roused, min(deadline.Sub(s.Now()), l.spareRest), needed)
	default:
		roused := sched.Until(s, &l.roused, deadline.Sub(s.Now()), func() bool { return needed() || l.end > index+spareLag/2 })
		if !roused && request.GetWaitMs() > 0 && l.slow() && s.Now().Sub(f.fed) < spareEveryIfSlow {
			return true
		}
	}
	uncommitted := at.commit < index
	if !sched.Until(s, &l.news, deadline.Sub(s.Now()), func() bool { return urgent() || uncommitted && eager() }) {
		return false
	}
	// Only an eager follower is sent a commit index on its own.
	l.awaitingCommit++
	sched.Until(s, &l.news, deadline.Sub(s.Now()), func() bool { return urgent() || l.commit > at.commit })
	l.awaitingCommit--
	return false
}

// answered starts a follower's eager time with its stream, whose first fetch does
// not wait, and counts it from when the follower has caught up.
func (l *Leader) answered(f *follower, request *api.FetchRequest, batch *api.Batch) {
	last := batch.GetChunk().GetLast()
	if last != nil {
		f.fed, f.given = l.Sched.Now(), last.GetIndex()
	}
	f.backlog = last != nil && (last.GetIndex() < batch.GetEnd().GetIndex() || batch.GetPart() != nil)
	if request.GetWaitMs() == 0 || f.backlog && f.heard.Sub(f.eagerSince) < eagerFor {
		f.eagerSince = l.Sched.Now()
	}
}

// canSpare reports whether k others, none of them a spare, are no further behind than f.
func (l *Leader) canSpare(f *follower) bool {
	ahead := 0
	for _, other := range l.eligible {
		inQuorum := other != f && other.counts && !other.spare
		if inQuorum && other.acked >= f.acked && other.round >= f.round {
			ahead++
		}
	}
	return !f.counts || ahead >= l.k
}

// rouseSpares has every follower that counts race for the write quorum again.
func (l *Leader) rouseSpares() {
	for _, f := range l.eligible {
		f.spare = f.spare && !f.counts
	}
	l.roused.Broadcast()
}

// FeedAll keeps all followers up to date for a while, since an agent that asks
// may be waiting for one to catch up.
func (l *Leader) FeedAll() {
	l.watched = l.Sched.Now()
	l.roused.Broadcast()
	l.news.Broadcast()
}

// timeSync notes how long the primary's own syncs take.
func (l *Leader) timeSync(state engine.Positions) {
	if state.Durable.Index != l.durable && !l.busySince.IsZero() {
		l.syncTook = l.Sched.Now().Sub(l.busySince)
	}
	if state.Durable.Index != l.durable {
		l.meter.ownDiskMoved(state.Durable.Index)
	}
	if l.durable, l.busySince = state.Durable.Index, state.BusySince; !l.busySince.IsZero() {
		l.LookWithin(l.Timing.FailoverAfter())
	}
}

// watchQuorum times the oldest sync of the primary's that has no write quorum yet.
func (l *Leader) watchQuorum() {
	switch {
	case l.commit >= l.durable:
		l.overdue, l.awaited = false, 0
		l.hedge.Stop()
	case l.commit >= l.awaited:
		l.overdue, l.awaited = false, l.durable
		l.hedge.Set(min(hedgeAfter+hedgeSyncs*l.syncTook, l.Timing.Heartbeat()))
	case l.overdue:
		l.rouseSpares()
	}
}

// hedgeFired turns to the spares.
func (l *Leader) hedgeFired() {
	l.overdue = true
	l.rouseSpares()
	l.synced.Broadcast()
	l.hedge.Set(l.Timing.Heartbeat())
}
