package guard

import "time"

// What counts as silence.
const (
	// heartbeat is how long an idle primary holds a follower's request.
	heartbeat = 400 * time.Millisecond
	// heldTimeout is for a request that may be held, and promptTimeout for one
	// that may not. One of each in a row is silence, which a pause of under a
	// second can't cause.
	heldTimeout   = time.Second
	promptTimeout = 900 * time.Millisecond
	silence       = heldTimeout + promptTimeout
	// overrun is how late a timer must be to show that this process was paused.
	overrun = 250 * time.Millisecond

	// A call that needs a new connection takes three round trips. Timeouts allow this many.
	tripsPerCall = 4
	// longestRoundTrip bounds how far a measurement can stretch a timeout.
	longestRoundTrip = time.Second
	// handshakeWork is ample for both ends' share of a new connection.
	handshakeWork = 100 * time.Millisecond
)

// callTimeout is for a small request, which may be held for wait.
func callTimeout(wait, roundTrip time.Duration) time.Duration {
	if wait > 0 {
		return max(heldTimeout, wait+2*roundTrip)
	}
	return max(promptTimeout, tripsPerCall*roundTrip)
}

func recheckTimeout(roundTrip time.Duration) time.Duration {
	return handshakeWork + tripsPerCall*roundTrip
}

// stretched lengthens a timeout, where round trips are long, to cover a lost call and its repeat.
func stretched(timeout, roundTrip time.Duration) time.Duration {
	return max(timeout, callTimeout(heartbeat, roundTrip)+callTimeout(0, roundTrip))
}

// What counts as slow or stalled.
const (
	stallAfter = 2 * time.Second
	// A commit is slow beyond slowCommit plus slowTrips of the best round trips that its quorum has had.
	slowCommit = 100 * time.Millisecond
	slowTrips  = 3
	// bestLasts is how long a link must be slower before that counts as its nature.
	bestLasts = 10 * time.Minute
	// slowAfter is how much time slow commits must take up to make a primary slow.
	slowAfter = time.Second
	// meanOver is about how far back a mean reaches.
	meanOver = 2 * time.Second
	// backlogAfter is the most that a promotion should wait for a replica to catch up.
	backlogAfter = 300 * time.Millisecond
	// A large entry is given a second for each storeRate bytes to reach the disk.
	storeRate = 32 << 20
)

// diskStallAfter allows a disk that is slow as a rule the several syncs that one write can take.
func diskStallAfter(usualSync time.Duration) time.Duration {
	return min(max(stallAfter, 5*usualSync), 5*stallAfter)
}

// How often the guard looks.
const (
	// monitorEvery is no more than the timeouts that the monitor watches, so it
	// sees each coming and wakes on time. With work to watch it takes busyEvery.
	monitorEvery = silence
	busyEvery    = 250 * time.Millisecond
	// checkEvery is how soon the guard notices a replaced data directory, if its engine
	// does not, and how often an idle primary tries its disk.
	checkEvery = 5 * time.Second
	// probeEvery is for the primary's port, and for a disk that commits don't show.
	probeEvery = monitorEvery
	// A port is closed after portTries in a row have failed.
	portTries   = 4
	portTimeout = 400 * time.Millisecond
	// A survey's probes are a tenth of its age apart, within these bounds.
	firstSurveyEvery, lastSurveyEvery = 100 * time.Millisecond, time.Second
)

// Waits within a change.
const (
	// maxWait bounds how long any request is held.
	maxWait = time.Minute
	// changeWait is the longest that a change under way holds back a watcher's answer.
	changeWait = 250 * time.Millisecond
	// confirmationLife is how long a confirmation may wait to be used.
	confirmationLife = time.Second
	// promotionWait is how long a primary-to-be holds a question. A record is
	// announced to all at once, so a follower's question can arrive first.
	promotionWait = 250 * time.Millisecond
	// suspendFor is how long a suspended primary's clients wait for a term change that does not advance.
	suspendFor = 10 * time.Second
	// The pause after an attempt to follow that failed doubles from the first of these to the last.
	firstRetry, lastRetry = 100 * time.Millisecond, 1500 * time.Millisecond
)

// Transfers.
const (
	// partTime is about how long one answer should occupy a link.
	partTime = 250 * time.Millisecond
	// bulkFor is how long after a large or a lost answer the next ones take the bulk lane.
	bulkFor = 2 * time.Second
	// longestPatience bounds a timeout that has doubled after each lost answer.
	longestPatience = 8 * time.Second
	// sourceTimeout is how long a copy or a pull goes on with no byte from its source.
	sourceTimeout = 30 * time.Second
	// giveWayAfter is how long one in a term change can do so and not be replaced by a shorter.
	giveWayAfter = time.Second
	// copyIdleLimit is how long a source keeps a copy or a chunk that no one asks for.
	copyIdleLimit = sourceTimeout
	// crowdedIdleLimit takes its place while a new copy finds no room.
	crowdedIdleLimit = 2 * time.Second
)

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
