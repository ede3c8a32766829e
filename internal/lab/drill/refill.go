package drill

import "cellmend/api"

// refill follows a replica that began with no data, and takes its primary's whole
// log in place of a copy.
type refill struct {
	boot uint64
	// goal is where the primary's log ended when the refill was first seen.
	goal            uint64
	logged, applied uint64
}

// goesOn reports whether the replica has come closer to the goal since the last call.
// One that is stuck, or only keeps up with new writes, has no excuse.
func (f *refill) goesOn(status, primary *api.Status) bool {
	if !status.GetStreaming() || !settingsRight(status) {
		return false
	}
	if f.boot != status.GetBootId() {
		*f = refill{boot: status.GetBootId(), goal: primary.GetPosition().GetIndex()}
	}
	before := *f
	f.logged, f.applied = status.GetPosition().GetIndex(), status.GetAppliedIndex()
	return before.logged < min(f.logged, f.goal) || before.applied < min(f.applied, f.goal)
}
