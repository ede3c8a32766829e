package restore

import (
	"testing"

	"cellmend/internal/postgres/pgbackrest"
)

func TestAnEmptyReplicaTakesTheSecretOfAnOlderBackup(t *testing.T) {
	older := pgbackrest.Backup{Notes: map[string]string{"cellmend-lineage-1": "eyJ0ZXJtIjoxLCJ0aW1lbGluZSI6Mn0", "cellmend-secret-1": "SECRET"}}
	newer := pgbackrest.Backup{Notes: Cluster{Secret: "SECRET", Lineage: Lineage{Term: 2}}.Notes()}
	for _, backups := range [][]pgbackrest.Backup{{older}, {older, newer}} {
		got, err := Cluster{}.within(pgbackrest.Contents{System: 1, Backups: backups})
		if err != nil || got.Secret != "SECRET" || got.Proposed || got.Lineage.Term != uint64(len(backups)) {
			t.Errorf("%d backups give %+v, %v", len(backups), got, err)
		}
	}
}
