package agent

import (
	"slices"
	"time"

	"cellmend/api"
)

const (
	// lagGrain is the least time between two of a follower's milestones, and maxMilestones bounds their number.
	lagGrain      = time.Second
	maxMilestones = 32
)

// lag measures the age of the oldest entry that a follower is known to lack. It keeps the ends of
// the primary's log that the follower has yet to reach, oldest first. A single one would not do:
// a follower that falls ever further behind still passes each of them in the end.
type lag struct{ ahead []milestone }

// milestone says that the primary's log had reached an index at a time.
type milestone struct {
	index uint64
	at    time.Time
}

func (l *lag) note(status *api.Status, now time.Time) {
	applied, end := status.GetAppliedIndex(), status.GetSourceIndex()
	l.ahead = slices.DeleteFunc(l.ahead, func(m milestone) bool {
		// A new primary's log may end below the old one's.
		return m.index <= applied || status.GetStreaming() && m.index > end || status.GetLeading()
	})
	if !status.GetStreaming() || end <= applied {
		return
	}
	if n := len(l.ahead); n > 0 && (l.ahead[n-1].index == end || now.Sub(l.ahead[n-1].at) < lagGrain) {
		return
	}
	if len(l.ahead) == maxMilestones {
		// The newest stay, since they decide when the follower has caught up. The lag is large whichever old one goes.
		l.ahead = slices.Delete(l.ahead, 1, 2)
	}
	l.ahead = append(l.ahead, milestone{end, now})
}

func (l *lag) at(now time.Time) time.Duration {
	if len(l.ahead) == 0 {
		return 0
	}
	return now.Sub(l.ahead[0].at)
}
