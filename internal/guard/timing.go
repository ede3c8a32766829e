package guard

import "time"

// The durations that decide a repair are in timing.Guard. These only pace transfers, or are fixed by the protocol.
const (
	// maxWait bounds how long any request is held.
	maxWait = time.Minute
	// confirmationLife is how long a confirmation may wait to be used, beyond the guard's slack.
	confirmationLife = time.Second
	// partTime is about how long one answer should occupy a link.
	partTime = 250 * time.Millisecond
	// bulkFor is how long after a large or a lost answer the next ones take the bulk lane.
	bulkFor = 2 * time.Second
	// The timeout of a transfer doubles after each lost answer, within these bounds.
	leastPatience, longestPatience = time.Second, 8 * time.Second
	// crowdedIdleLimit is how long a source keeps a copy that no one asks for, while a new one finds no room.
	crowdedIdleLimit = 2 * time.Second
)

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
