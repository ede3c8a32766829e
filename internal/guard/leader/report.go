package leader

import (
	"slices"
	"time"

	"cellmend/api"
)

// These methods say how the term is going. None of them yields.

// Describe fills in what a primary's status says of it, apart from the indexes.
func (l *Leader) Describe(status *api.Status) {
	status.Leading, status.Serving, status.CutOff, status.Contact = true, l.Serving(), l.cutOff, api.Contact_CONTACT_OK
	status.Restartable = status.GetRestartable() && l.LogWhole()
	status.Followers, status.Stranded = l.Followers(false), l.exclusions.stranded()
	if l.Serving() && status.GetOutOfRoom() == "" {
		status.ShutOut = l.DB.Seen.KeptOut(l.term)
	}
}

// LogWhole reports whether the log has every entry that it has had in this term. Otherwise a new entry would take an old one's position.
func (l *Leader) LogWhole() bool { return !l.shortened }

// SpokeSince reports whether a request has come from a follower after an instant.
func (l *Leader) SpokeSince(id string, since time.Time) bool {
	return slices.ContainsFunc(l.followers, func(f *follower) bool { return f.member.GetId() == id && f.spoke.After(since) })
}

// Followers lists those whose next fetch is not overdue.
func (l *Leader) Followers(withIndexes bool) []*api.Follower {
	var list []*api.Follower
	for _, f := range l.followers {
		if !f.listed {
			continue
		}
		entry := &api.Follower{Member: f.member}
		if withIndexes {
			entry.Index = f.index
		}
		list = append(list, entry)
	}
	return list
}

// RoundTrip is that of the write quorum, or zero if too few followers have told theirs.
func (l *Leader) RoundTrip() time.Duration {
	return l.quorumRoundTrip(func(f *follower) time.Duration { return f.roundTrip })
}

// Distance is that of engine.Gate.
func (l *Leader) Distance() time.Duration { return l.floor.RoundTrip() }

// QuietRoundTrip is what the write quorum's links took with no load on them, if that alone would make commits slow, or else zero.
func (l *Leader) QuietRoundTrip() time.Duration { return l.hush.found }

// BatchBytes is about the size of the largest recent batch.
func (l *Leader) BatchBytes() int { return l.batchBytes }

// PortClosed reports whether any follower can't connect to this primary's database port.
func (l *Leader) PortClosed() bool {
	return slices.ContainsFunc(l.followers, func(f *follower) bool { return f.portClosed })
}

// MeasureFlow is the present verdict on its commits.
func (l *Leader) MeasureFlow() api.Flow { return l.meter.flow() }

// BusySince reports whether a write or a read waits, or a commit has ended since an instant.
func (l *Leader) BusySince(instant time.Time) bool {
	return l.meter.waiting() || l.meter.latency.Ended().After(instant)
}

// CommitTime is how long a commit takes now.
func (l *Leader) CommitTime() time.Duration {
	return max(l.meter.latency.Steadily(l.Timing), l.meter.loss.wait, l.Waited(l.meter.timedSince))
}

// NoteRequests is that of engine.RequestWatcher.
func (l *Leader) NoteRequests() { l.meter.requestArrived(l.Sched.Now()) }

// Idle reports whether it lacks a steady load of writes or reads. The few that set a shard up, or that test it, are none.
func (l *Leader) Idle() bool {
	m := &l.meter
	return m.unasked(l.Sched.Now()) > l.Timing.WriteGap() || m.asked.Sub(m.steadySince) < l.Timing.Steady()
}

// Unused reports whether it has lately had no request at all, so that no client has felt its speed.
func (l *Leader) Unused() bool { return l.meter.unasked(l.Sched.Now()) > l.Timing.Steady() }

// StillFor is how long its commits, or its write quorum, have stood still.
func (l *Leader) StillFor() time.Duration {
	longest := l.Waited(l.meter.stall.Since())
	if !l.holdsQuorum() {
		longest = max(longest, l.Waited(l.quorumHeard()))
	}
	return longest
}

// QuorumUnheard is how long ago it last heard from a whole write quorum, or zero if it needs none or has had none.
func (l *Leader) QuorumUnheard() time.Duration {
	if heard := l.quorumTime(func(f *follower) time.Time { return f.spoke }); !heard.IsZero() {
		return l.Sched.Now().Sub(heard)
	}
	return 0
}

// HaltedSince dates an outage that has just been found, or returns zero if it can't.
func (l *Leader) HaltedSince() time.Time {
	switch {
	case l.cutOff:
		return l.quorumHeard()
	case l.Disk.Stalled() || l.Flow.Current() == api.Flow_FLOW_STALLED:
		return l.meter.timedSince
	}
	return time.Time{}
}
