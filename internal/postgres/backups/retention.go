package backups

import (
	"slices"
	"time"

	"cellmend/internal/backupplan"
	"cellmend/internal/postgres/pgbackrest"
	"cellmend/internal/postgres/restore"
)

// leastUndoTime is how long a restore holds the retention still, if the time between two full backups is shorter.
const leastUndoTime = 24 * time.Hour

// oldestKept returns the label of the oldest full backup that the plan keeps, or nothing if it keeps them all.
func oldestKept(plan *backupplan.Shard, backups []pgbackrest.Backup, replica Snapshot, now time.Time) string {
	fulls := countedFulls(plan, backups, replica)
	// An operator who has just restored may need another time, or to undo that. So all that was kept then stays for a while.
	for _, made := range replica.Restores {
		if at := time.UnixMicro(made.At); now.Sub(at) < max(plan.FullEvery, leastUndoTime) {
			now, fulls = at, slices.DeleteFunc(fulls, func(b pgbackrest.Backup) bool { return b.Timeline >= made.Timeline })
			break
		}
	}
	for i, b := range slices.Backward(fulls) {
		if len(fulls)-i == plan.KeepFull || plan.KeepFull == 0 && b.Ended.Before(now.UTC().AddDate(0, 0, -plan.KeepDays)) {
			return b.Label
		}
	}
	return ""
}

// countedFulls returns the full backups that may take an older one's place. One that was taken only because of a restore may not,
// or a few restores would use the retention up.
func countedFulls(plan *backupplan.Shard, backups []pgbackrest.Backup, replica Snapshot) (fulls []pgbackrest.Backup) {
	var last pgbackrest.Backup
	for _, b := range backups {
		// An earlier timeline of an ended history may have gone on in a region that was given up, so only its last one counts.
		ofEndedHistory := slices.ContainsFunc(replica.Restores, func(m restore.Made) bool { return m.Left == b.Timeline })
		if !b.Full || !b.Sound() || !ofEndedHistory && !replica.Took(b) {
			continue
		}
		restored := slices.ContainsFunc(replica.Restores, func(m restore.Made) bool { return last.Timeline < m.Timeline && m.Timeline <= b.Timeline })
		if !restored || last.Began.Before(plan.FullDue(b.Began)) {
			fulls = append(fulls, b)
		}
		last = b
	}
	return fulls
}
