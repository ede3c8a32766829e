package fault

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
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

// noDiskIsProven reports whether every write quorum without the primary has a member whose disk may be as slow as the primary's.
// Busy disks are quick on average and slow by turns, so the primary may only be the one whose turn it is. A member is
// therefore judged as the primary is, by its worst, and a sync that has yet to end proves nothing.
func (s *Shard) noDiskIsProven() bool {
	primary := s.Record.GetPrimary()
	doubtful := func(id string) bool {
		asSlow := s.slowestSync(id) > max(s.syncTime(primary)/margin, s.Timing.Guard(0).SlowCommit())
		return id != primary && (asSlow || s.Answers[id].GetVitals().GetSyncLate())
	}
	proven := func(id string) bool { return id != primary && s.Answers[id] != nil && !doubtful(id) }
	return shard.Count(s.Record.GetCohort(), doubtful) > 0 &&
		shard.Count(s.Record.GetCohort(), func(leader string) bool { return proven(leader) && shard.HasQuorum(s.under(leader), proven) }) == 0
}
