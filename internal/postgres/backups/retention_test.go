package backups

import (
	"testing"
	"time"

	"cellmend/internal/backupplan"
	"cellmend/internal/postgres/pgbackrest"
	"cellmend/internal/postgres/restore"
)

func TestRestoresAndBadBackupsDoNotUseTheRetentionUp(t *testing.T) {
	// Full backups fall due on days 0, 7, 14 and so on.
	start := new(backupplan.Plan).For("s1").FullDue(time.Unix(2e9, 0))
	day := func(n int) time.Time { return start.Add(time.Duration(n) * 24 * time.Hour) }
	full := func(label string, on int, timeline uint32) pgbackrest.Backup {
		return pgbackrest.Backup{Label: label, Full: true, Began: day(on), Ended: day(on), Timeline: timeline, Unchecked: label == "unchecked"}
	}
	type list = []pgbackrest.Backup
	twice := []restore.Made{{At: day(8).UnixMicro(), Timeline: 3}, {At: day(9).UnixMicro(), Timeline: 4}}
	forced := list{full("r1", 8, 3), full("r2", 9, 4)}
	for name, c := range map[string]struct {
		plan     backupplan.Plan
		restores []restore.Made
		// later follow the backups a and b, of days 0 and 7.
		later list
		today int
		want  string
	}{
		"by count":                        {backupplan.Plan{KeepFull: 2}, nil, list{full("c", 8, 2)}, 8, "b"},
		"too few to count":                {backupplan.Plan{KeepFull: 3}, nil, nil, 8, ""},
		"by days":                         {backupplan.Plan{KeepDays: 3}, nil, list{full("c", 14, 2)}, 15, "b"},
		"too young":                       {backupplan.Plan{}, nil, nil, 8, ""},
		"after two restores":              {backupplan.Plan{KeepFull: 2}, twice, forced, 9, "a"},
		"one falls due after a restore":   {backupplan.Plan{KeepFull: 1}, twice, append(forced, full("c", 14, 4)), 14, "b"},
		"days pass after a restore":       {backupplan.Plan{KeepDays: 2}, twice, forced, 13, "a"},
		"long after the restores":         {backupplan.Plan{KeepFull: 2}, twice, append(forced, full("c", 14, 4)), 17, "b"},
		"a restore's backup was due":      {backupplan.Plan{KeepFull: 1}, twice, list{full("c", 14, 4)}, 17, "c"},
		"one was not approved":            {backupplan.Plan{KeepFull: 1}, nil, list{full("unchecked", 8, 2)}, 8, "b"},
		"one is of writes that were lost": {backupplan.Plan{KeepFull: 1}, nil, list{full("lost", 8, 2)}, 8, "b"},
		"a restore follows that one":      {backupplan.Plan{KeepFull: 1}, []restore.Made{{At: day(9).UnixMicro(), Left: 3, Timeline: 4}}, list{full("lost", 8, 2)}, 9, "b"},
		"a restore ended its history":     {backupplan.Plan{KeepFull: 1}, []restore.Made{{At: day(9).UnixMicro(), Left: 2, Timeline: 4}}, list{full("lost", 8, 2)}, 9, "lost"},
	} {
		replica := Snapshot{Restores: c.restores, Took: func(b pgbackrest.Backup) bool { return b.Label != "lost" }}
		backups := append(list{full("a", 0, 2), full("b", 7, 2)}, c.later...)
		if got := oldestKept(c.plan.For("s1"), backups, replica, day(c.today)); got != c.want {
			t.Errorf("%s: the oldest that is kept is %q, want %q", name, got, c.want)
		}
	}
}
