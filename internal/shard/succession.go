package shard

import "cellmend/api"

// OnlyMovesPrimary reports whether a later record differs from an earlier one only in what every term change sets.
// A field that is not named here, such as the cohort, the policy or a waiver, counts as a difference.
func OnlyMovesPrimary(earlier, later *api.Record) bool {
	if earlier == nil || later.GetTerm() <= earlier.GetTerm() {
		return false
	}
	r := later.CloneVT()
	r.Term, r.Primary, r.Synced, r.Watched = earlier.Term, earlier.Primary, earlier.Synced, earlier.Watched
	r.Cause, r.CommittedUnixMs, r.Streak = earlier.Cause, earlier.CommittedUnixMs, earlier.Streak
	return r.EqualVT(earlier)
}
