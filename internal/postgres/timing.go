package postgres

import "time"

// The durations of a primary's term.
const (
	// confirmEvery is how often a primary asks a write quorum to confirm its term.
	confirmEvery = 250 * time.Millisecond
	// lease is how long it answers after it asked, which is less than its followers take to find it silent.
	lease = 5 * confirmEvery
	// confirmTimeout is how long it keeps its clients with no confirmation.
	confirmTimeout = 12 * confirmEvery
	// suspendTimeout is how long a suspension waits for the server's sync that is under way.
	suspendTimeout = lease
	// leadPatience is how long a promotion may go with no progress.
	leadPatience = 40 * confirmEvery
	promotePoll  = 2 * time.Millisecond

	archivePoll = 200 * time.Millisecond
	// archiveRetry is how long a file that the archive refused waits for another try, if no other file gets through first.
	archiveRetry = 30 * time.Second
)
