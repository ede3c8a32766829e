package fault

import (
	"time"

	"cellmend/api"
	"cellmend/internal/timing"
)

// SlowDisk reports whether a replica's syncs take so long that it should get neither a primary's work nor new neighbours.
func SlowDisk(p timing.Policy, status *api.Status) bool {
	return time.Duration(status.GetVitals().GetSyncMicros())*time.Microsecond > p.Guard(0).SlowSync()
}
