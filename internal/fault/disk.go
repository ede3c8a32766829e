package fault

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/timing"
)

// SlowDisk reports whether a replica's syncs take so long that it should get neither a primary's work nor new neighbours.
func SlowDisk(p timing.Policy, status *api.Status) bool {
	return time.Duration(status.GetVitals().GetSyncMicros())*time.Microsecond > p.Guard(0).SlowSync()
}

// othersDisksSlow reports whether every other member that answers has a slow disk, as when they share the primary's.
func (s *Shard) othersDisksSlow() bool {
	others := s.members(func(_ string, a *api.Status) bool { return a != s.primary() })
	return len(others) > 0 && !slices.ContainsFunc(others, func(id string) bool { return !SlowDisk(s.Timing, s.Answers[id]) })
}

// stalledWhileIdle reports whether the primary's stall is as old as one that no client's write has shown. A write shows it sooner.
func (s *Shard) stalledWhileIdle() bool {
	return s.syncTime(s.Record.GetPrimary()) >= s.Timing.Guard(FailoverAfter(s.Timing, s.Spec)).Stalled(0)
}
