package fault

import (
	"time"

	"cellmend/api"
)

// ShortOfProcessors names the report on a replica whose slack is a whole Pause or more.
const ShortOfProcessors = "short-of-processors"

// Slack is how much a replica has slowed its timers for want of processors.
func Slack(a *api.Status) time.Duration {
	return time.Duration(a.GetVitals().GetSlackMs()) * time.Millisecond
}

// crowded reports whether waits for a processor inflate the times that a replica has measured.
func crowded(a *api.Status) bool { return a.GetVitals().GetCrowded() || Slack(a) > 0 }

// Slack is the most that any replica which answered has slowed its timers by.
func (s *Shard) Slack() (most time.Duration) {
	for _, answer := range s.Answers {
		most = max(most, Slack(answer))
	}
	return most
}

// outOfProcessors reports whether the primary has more work than a busy machine gives it time for. Bad links would leave it with little to do.
func (s *Shard) outOfProcessors() bool {
	return Busy(s.primaryMachine()) && s.primary().GetVitals().GetQueued()
}
