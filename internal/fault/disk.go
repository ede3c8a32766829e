package fault

import (
	"time"

	"cellmend/api"
	"cellmend/internal/timing"
)

// SlowDisk reports whether a replica's syncs take so long that it should get neither a primary's work nor new neighbours.
// That is half of what makes a primary slow, so that a move made for balance is not undone as a repair.
func SlowDisk(p timing.Policy, status *api.Status) bool {
	return time.Duration(status.GetVitals().GetSyncMicros())*time.Microsecond > p.Guard(0).SlowCommit()/2
}
