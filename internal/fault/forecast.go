package fault

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
)

// margin is how many times quicker a member must promise to be, for the primary to be moved to it.
const margin = 4

func micros(n uint32) time.Duration { return time.Duration(n) * time.Microsecond }

func (s *Shard) syncTime(id string) time.Duration {
	return micros(s.Answers[id].GetVitals().GetSyncMicros())
}

// slowestSync is the longest that a member has lately waited for its disk.
func (s *Shard) slowestSync(id string) time.Duration {
	return max(s.syncTime(id), micros(s.Answers[id].GetVitals().GetSlowestSyncMicros()))
}

// Acknowledges reports whether a member could be in a write quorum now.
func Acknowledges(a *api.Status) bool {
	settings := a.GetSettings()
	fit := a.GetProven() && WouldAcknowledge(a) && !a.GetNeedsReseed()
	return fit && settings.GetFetch() && settings.GetAck()
}

// WouldAcknowledge reports whether it could after a term change, which proves it and puts its settings right.
func WouldAcknowledge(a *api.Status) bool {
	return a != nil && a.GetDisk() == api.Disk_DISK_OK && a.GetUnready() == ""
}

// leftBehind reports whether a follower fails to get the log that a write quorum is getting.
// The cause is then not the primary's, and it would hold up a term change too.
func (s *Shard) leftBehind(a *api.Status) bool {
	stuck := func(a *api.Status) bool {
		old := a.GetPosition().GetTerm() < s.Record.GetTerm() && s.TermAge > s.Timing.Watch()
		// One that has no source lacks only what a term change gives it.
		stalled := a.GetSettings().GetSource() != "" && a.GetFlow() == api.Flow_FLOW_STALLED &&
			!s.network().primarysLinksExplain(a.GetIdentity().GetReplica())
		return a != s.primary() && (stalled || a.GetNeedsReseed() || old)
	}
	moving := s.eligible(func(other *api.Status) bool {
		return other.GetStreaming() && (!stuck(other) || other.GetPosition().GetTerm() > a.GetPosition().GetTerm())
	})
	return stuck(a) && moving >= shard.K(s.Record) || a.GetNeedsReseed() && moving > 0
}

// under is the record as it would be with another primary.
func (s *Shard) under(leader string) *api.Record {
	return &api.Record{Primary: leader, Cohort: s.Record.GetCohort(), Policy: s.Record.GetPolicy()}
}

// forecast is how long a commit would take with a member as primary: its own
// sync, or the k-th quickest follower's round trip and sync. It is false if
// too little has been measured to say.
func (s *Shard) forecast(leader string) (time.Duration, bool) {
	var followers []time.Duration
	for _, m := range shard.Eligible(s.under(leader)) {
		if a, trip := s.Answers[m.GetId()], s.network().tripTo(leader, m.GetId()); trip > 0 && WouldAcknowledge(a) && !s.leftBehind(a) {
			followers = append(followers, trip+s.syncTime(m.GetId()))
		}
	}
	k := shard.K(s.Record)
	if !WouldAcknowledge(s.Answers[leader]) || k == 0 || len(followers) < k {
		return 0, false
	}
	slices.Sort(followers)
	return max(s.syncTime(leader), followers[k-1]), true
}

// leastCommit is the primary's own forecast. If that needs followers which the agent can't hear from, it goes by their links alone.
func (s *Shard) leastCommit() time.Duration {
	primary := s.Record.GetPrimary()
	if commit, known := s.forecast(primary); known {
		return commit
	}
	var trips []time.Duration
	for _, m := range shard.Eligible(s.Record) {
		a, trip := s.Answers[m.GetId()], s.network().roundTrip(primary, m.GetId())
		if trip > 0 && (a == nil || WouldAcknowledge(a) && !s.leftBehind(a)) {
			trips = append(trips, trip)
		}
	}
	k := shard.K(s.Record)
	if slices.Sort(trips); k == 0 || len(trips) < k {
		return 0
	}
	return max(s.syncTime(primary), trips[k-1])
}

// canLead reports whether a member could serve as soon as it was promoted.
func canLead(a *api.Status) bool {
	// While nothing is committed, no member has been told what it may apply.
	nothingCommits := a.GetPrimaryFlow() == api.Flow_FLOW_STALLED || a.GetLeading() && a.GetFlow() == api.Flow_FLOW_STALLED
	started := !a.GetStarting() || !a.GetProven() || nothingCommits
	works := started && a.GetUnusable() == "" && databaseDown(a) == ""
	return works && WouldAcknowledge(a) && !a.GetNeedsReseed() && a.GetMisordered() == ""
}

// FailoverAfter is how long a shard's primary may stand still.
func FailoverAfter(p timing.Policy, spec *api.Spec) time.Duration {
	return p.Guard(time.Duration(spec.GetFailoverAfterMs()) * time.Millisecond).FailoverAfter()
}

// stalledAlone reports whether the primary's disk has stalled, and is not merely as slow as the others.
// A change takes several syncs, but a stall that lasts outgrows any slowness.
func (s *Shard) stalledAlone() bool {
	if s.primary().GetDisk() != api.Disk_DISK_STALLED {
		return false
	}
	stall := max(s.syncTime(s.Record.GetPrimary()), FailoverAfter(s.Timing, s.Spec))
	if max(stall, s.StalledFor) < s.Timing.LongStall() && s.onlyTheCutOffCouldRelieve() {
		return false
	}
	// A member that does not get the primary's log has not had the same work, so its being quick says nothing.
	quick := func(id string) bool { return s.Timing.ForDisk(2*s.syncTime(id)) <= stall }
	idle := !s.anyAnswer((*api.Status).GetStreaming)
	others := s.members(func(id string, a *api.Status) bool {
		return a != s.primary() && (idle || s.getsLog(a) || !quick(id))
	})
	quicker := slices.DeleteFunc(slices.Clone(others), func(id string) bool { return !quick(id) })
	// Another primary would wait for a whole write quorum, and some members may have had nothing to sync lately.
	return len(quicker) >= min(len(others), max(shard.K(s.Record), len(others)/2)+1)
}

// getsLog reports whether a follower streams, and lacks nothing that both the primary and another follower have.
func (s *Shard) getsLog(a *api.Status) bool {
	ahead := func(other *api.Status) bool {
		return shard.PositionOf(a.GetPosition()).Before(shard.PositionOf(other.GetPosition()))
	}
	return a.GetStreaming() && (!ahead(s.primary()) || !s.anyAnswer(func(other *api.Status) bool { return other != s.primary() && ahead(other) }))
}

// onlyTheCutOffCouldRelieve reports whether every write quorum without the primary needs a member that can't reach
// it, and is not known to reach the others. Another primary would then wait for this one's disk all the same.
func (s *Shard) onlyTheCutOffCouldRelieve() bool {
	cut := func(id string) bool { return accuses(s.Answers[id], s.Record) }
	return len(s.members(func(id string, _ *api.Status) bool { return cut(id) })) > 0 && len(s.members(func(leader string, _ *api.Status) bool {
		return shard.HasQuorum(s.under(leader), func(id string) bool {
			if id == s.Record.GetPrimary() || s.Answers[id] == nil {
				return false
			}
			return id == leader || !cut(id) && !cut(leader) || s.network().reaches(leader, id)
		})
	})) == 0
}

// speeds says what each member has measured, so that a person can see what is slow.
func (s *Shard) speeds() string {
	primary := s.Record.GetPrimary()
	parts := []string{fmt.Sprintf("commits take %v", micros(s.primary().GetVitals().GetCommitMicros()).Round(time.Millisecond))}
	for _, id := range s.members(func(string, *api.Status) bool { return true }) {
		part := fmt.Sprintf("%s syncs in %v", id, s.syncTime(id).Round(100*time.Microsecond))
		if slowest := s.slowestSync(id); slowest > max(2*s.syncTime(id), s.Timing.Guard(0).SlowCommit()) {
			part += fmt.Sprintf(" (%v at worst)", slowest.Round(time.Millisecond))
		}
		if trip := s.network().roundTrip(primary, id); trip > 0 {
			part += fmt.Sprintf(" and is %v from the primary", trip.Round(100*time.Microsecond))
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, "; ")
}
