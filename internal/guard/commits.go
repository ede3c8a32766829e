package guard

import (
	"time"

	"cellmend/api"
)

// commitWatch is a primary's measure of its own work. It times one entry at a
// time, so its cost does not grow with the number of writes in a batch.
type commitWatch struct {
	latency latency
	// timed is the index being timed, which arrived at timedSince. That is zero if none waits.
	timed      uint64
	timedSince time.Time
	// endSince is when the last entry arrived.
	endSince time.Time
	// moves counts what has brought the oldest waiting write or read nearer its answer.
	moves uint64
	stall stall
	loss  lossWatch
	// excused is set once the end of an outage has set the clocks back, until a write or a read is next answered.
	excused bool
}

func (l *leadership) entryWaits() bool { return l.end > max(l.commit, l.inherited) }

func (l *leadership) waiting() bool { return l.entryWaits() || l.round > l.confirmedRound }

func (l *leadership) noteWaiting() { l.commits.stall.note(l.g.s.Now(), l.waiting(), l.commits.moves) }

func (l *leadership) moved() {
	l.commits.moves++
	l.noteWaiting()
	l.g.rejudgeFlow()
}

func (l *leadership) entryArrived() {
	c := &l.commits
	c.endSince = l.g.s.Now()
	// The term's first entry waits for followers to be attached, which is no slowness.
	if c.timedSince.IsZero() && l.serving() {
		c.timed, c.timedSince = l.end, c.endSince
	}
	c.stall.note(c.endSince, l.waiting(), c.moves)
}

func (l *leadership) committed() {
	c := &l.commits
	if c.excused = false; !c.timedSince.IsZero() && l.commit >= c.timed {
		took, limit := l.g.awake(c.timedSince), l.slowLimit()
		if c.latency.add(l.g.t, l.g.s.Now(), took, limit); took > limit {
			l.suspectLoss(took)
		}
		c.timed, c.timedSince = l.end, c.endSince
		if !l.entryWaits() {
			c.timedSince = time.Time{}
		}
	}
	l.moved()
	if c.latency.slow {
		l.g.judgeFlow()
	}
}

// ownDiskMoved comes before l.durable takes the new index.
func (l *leadership) ownDiskMoved(durable uint64) {
	c := &l.commits
	if l.durable < c.timed && durable >= c.timed && !c.timedSince.IsZero() && l.g.survey == nil {
		l.g.timeSync(c.timedSince)
	}
	if l.durable <= max(l.commit, l.inherited) {
		l.moved()
	}
}

// followerMoved takes how much a follower has. That is progress if the oldest
// entry that waits lacks its write quorum, and this follower lacked that entry.
func (l *leadership) followerMoved(f *follower, index uint64, have *api.Part) {
	settled := max(l.commit, l.inherited)
	advanced := index > f.index || index == f.index && have.GetOffset() > f.offset
	helps := f.eligible && f.index <= settled && l.quorumReached(acknowledged) <= settled
	f.index, f.offset = index, have.GetOffset()
	if advanced && helps {
		l.moved()
		if have.GetSize()-have.GetOffset() <= batchBytes {
			l.commits.stall.allow(l.g.s.Now(), have.GetSize())
		}
	}
}

func (l *leadership) readConfirmed() {
	if !l.entryWaits() {
		l.commits.excused = false
		l.moved()
	}
}

// outageEnded keeps the time for which the primary was cut off from counting as
// its slowness, or as a stall that still stands. It does so once: a follower that is heard
// now and then, and never gets the log, would otherwise hide a stall for good.
func (l *leadership) outageEnded() {
	c := &l.commits
	if c.excused && l.waiting() {
		return
	}
	c.excused = l.waiting()
	if c.endSince = l.g.s.Now(); !c.timedSince.IsZero() {
		c.timedSince = c.endSince
	}
	l.moved()
}

// A commit is allowed slowTrips of the best round trips that its quorum has had.
const slowTrips = 3

func (l *leadership) slowLimit() time.Duration {
	return l.g.t.SlowCommit() + slowTrips*l.quorumRoundTrip(func(f *follower) time.Duration { return l.g.distances.to(f.member.GetId()) })
}

// watchDisk probes the disk of a primary that is idle, or whose commits leave the disk out.
// It returns how soon it is due again.
func (l *leadership) watchDisk(now time.Time) time.Duration {
	g := l.g
	if left := g.t.Look() - now.Sub(g.health.syncs.ended); left > g.t.Overrun() {
		return left
	}
	g.s.Go(func() {
		// A slow probe is repeated at once, until it is shown to be a hiccup or not.
		for again := true; again; {
			again = g.probeDisk() > l.g.t.SlowCommit() && l.current() && !g.health.syncs.slow
		}
		g.judgeFlow()
	})
	return g.t.Look()
}

func (l *leadership) flow() api.Flow {
	g, c, now := l.g, &l.commits, l.g.s.Now()
	// One long commit is slowness if it is moving, and otherwise a stall in the making.
	waited := g.waited(c.timedSince)
	if g.health.flow == api.Flow_FLOW_OK && g.waited(c.stall.since) > l.g.t.SlowAfter() {
		waited = min(waited, l.g.t.SlowAfter())
	}
	switch {
	case g.hasStalled(&c.stall):
		return api.Flow_FLOW_STALLED
	case c.latency.isSlow(g.t, now, waited, l.slowLimit()), c.loss.wait > 0,
		g.health.syncs.isSlow(g.t, now, g.waited(g.health.probingSince), l.g.t.SlowCommit()):
		return api.Flow_FLOW_SLOW
	}
	return api.Flow_FLOW_OK
}
