package leader

import (
	"time"

	"cellmend/api"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/health"
	"cellmend/internal/guard/transfer"
)

// meter is a primary's measure of its own work. It times one entry at a
// time, so its cost does not grow with the number of writes in a batch.
type meter struct {
	*Leader
	latency health.Latency
	// timed is the index being timed, which arrived at timedSince. That is zero if none waits.
	timed      uint64
	timedSince time.Time
	// endSince is when the last entry arrived.
	endSince time.Time
	// asked is when an entry or a read last did, and steadySince when the first did after the last gap.
	asked, steadySince time.Time
	// moves counts what has brought the oldest waiting write or read nearer its answer.
	moves uint64
	stall health.Stall
	loss  lossWatch
	// excused is set once the end of an outage has set the clocks back, until a write or a read is next answered.
	excused bool
}

func (m *meter) entryWaits() bool { return m.end > max(m.commit, m.inherited) }

func (m *meter) waiting() bool { return m.entryWaits() || m.round > m.confirmedRound }

func (m *meter) noteWaiting() { m.stall.Note(m.Sched.Now(), m.waiting(), m.moves) }

func (m *meter) moved() {
	m.moves++
	m.noteWaiting()
	m.Flow.Rejudge()
}

// unasked is how long it has had no work from clients. One that waits for a slow commit sends nothing meanwhile, so that time does not count.
func (m *meter) unasked(now time.Time) time.Duration {
	if !m.timedSince.IsZero() {
		return 0
	}
	return now.Sub(env.Latest(m.asked, m.latency.Ended()))
}

func (m *meter) requestArrived(now time.Time) {
	if m.unasked(now) > m.Timing.WriteGap() {
		m.steadySince = now
	}
	m.asked = now
}

func (m *meter) entryArrived() {
	m.endSince = m.Sched.Now()
	m.requestArrived(m.endSince)
	// The term's first entry waits for followers to be attached, which is no slowness.
	if m.timedSince.IsZero() && m.Serving() {
		m.timed, m.timedSince = m.end, m.endSince
	}
	m.stall.Note(m.endSince, m.waiting(), m.moves)
}

func (m *meter) committed() {
	if m.excused = false; !m.timedSince.IsZero() && m.commit >= m.timed {
		took, limit := m.Awake(m.timedSince), m.slowLimit()
		if m.latency.Add(m.Timing, m.Sched.Now(), took, limit); took > limit {
			m.suspectLoss(took)
		}
		m.timed, m.timedSince = m.end, m.endSince
		if !m.entryWaits() {
			m.timedSince = time.Time{}
		}
	}
	m.moved()
	if m.latency.Slow() {
		m.Flow.Judge()
	}
}

// ownDiskMoved takes the new end of what the primary has on disk, while m.durable is still the old one.
func (m *meter) ownDiskMoved(durable uint64) {
	if m.durable < m.timed && durable >= m.timed && !m.timedSince.IsZero() && !m.Links.Running() {
		m.Disk.TimeSync(m.timedSince)
	}
	if m.durable <= max(m.commit, m.inherited) {
		m.moved()
	}
}

// followerMoved takes how much a follower has. That is progress if the oldest
// entry that waits lacks its write quorum, and this follower lacked that entry.
func (m *meter) followerMoved(f *follower, index uint64, have *api.Part) {
	settled := max(m.commit, m.inherited)
	advanced := index > f.index || index == f.index && have.GetOffset() > f.offset
	helps := f.eligible && f.index <= settled && m.quorumReached(acknowledged) <= settled
	f.index, f.offset = index, have.GetOffset()
	if advanced && helps {
		m.moved()
		if have.GetSize()-have.GetOffset() <= transfer.BatchBytes {
			m.stall.Allow(m.Sched.Now(), have.GetSize())
		}
	}
}

func (m *meter) readConfirmed() {
	if !m.entryWaits() {
		m.excused = false
		m.moved()
	}
}

// outageEnded keeps the time for which the primary was cut off from counting as
// its slowness, or as a stall that still stands. It does so once: a follower that is heard
// now and then, and never gets the log, would otherwise hide a stall for good.
func (m *meter) outageEnded() {
	if m.excused && m.waiting() {
		return
	}
	m.excused = m.waiting()
	if m.endSince = m.Sched.Now(); !m.timedSince.IsZero() {
		m.timedSince = m.endSince
	}
	m.moved()
}

// A commit is allowed slowTrips of the best round trips that its quorum has had.
const slowTrips = 3

func (m *meter) slowLimit() time.Duration {
	best := m.quorumRoundTrip(func(f *follower) time.Duration { return m.Peers.Distances.To(f.member.GetId()) })
	return m.Timing.SlowCommit() + slowTrips*best
}

// watchDisk probes the disk of a primary that is idle, or whose commits leave the disk out.
// It returns how soon it is due again.
func (m *meter) watchDisk(now time.Time) time.Duration {
	if left := m.Timing.Look() - now.Sub(m.Disk.Syncs().Ended()); left > m.Timing.Overrun() {
		return left
	}
	m.Sched.Go(func() {
		// A slow probe is repeated at once, until it is shown to be a hiccup or not.
		for again := true; again; {
			again = m.Disk.Probe() > m.Timing.SlowCommit() && m.current() && !m.Disk.Syncs().Slow()
		}
		m.Flow.Judge()
	})
	return m.Timing.Look()
}

func (m *meter) flow() api.Flow {
	now := m.Sched.Now()
	// One long commit is slowness if it is moving, and otherwise a stall in the making.
	waited := m.Waited(m.timedSince)
	if m.Flow.Current() == api.Flow_FLOW_OK && m.Waited(m.stall.Since()) > m.Timing.SlowAfter() {
		waited = min(waited, m.Timing.SlowAfter())
	}
	switch {
	case m.Flow.HasStalled(&m.stall):
		return api.Flow_FLOW_STALLED
	case m.latency.IsSlow(m.Timing, now, waited, m.slowLimit()), m.loss.wait > 0,
		m.Disk.Syncs().IsSlow(m.Timing, now, m.Waited(m.Disk.ProbingSince()), m.Timing.SlowCommit()):
		return api.Flow_FLOW_SLOW
	}
	return api.Flow_FLOW_OK
}
