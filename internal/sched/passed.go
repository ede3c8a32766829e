package sched

import "time"

// Passed is to.Sub(from), for a lease or a bound that other machines count too. Go's monotonic clock stands still while
// the machine is suspended, and Linux adds that time to the wall clock as it resumes, so this goes by whichever has gone further.
// A wall clock that is stepped can only make it longer.
func Passed(from, to time.Time) time.Duration {
	return max(to.Sub(from), to.Round(0).Sub(from.Round(0)))
}
