package postgres

import "time"

// The durations of a primary's term.
const (
	promotePoll = 2 * time.Millisecond
)
