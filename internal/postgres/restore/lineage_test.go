package restore

import (
	"math"
	"reflect"
	"testing"

	"cellmend/api"
	"cellmend/internal/postgres/pgbackrest"
)

func TestATimeNamesTheHistoryThatTheShardHadThen(t *testing.T) {
	l := Lineage{Restores: []Made{{To: 10, At: 100, Timeline: 5}, {To: 50, At: 200, Timeline: 9}}}
	for micros, want := range map[int64]uint32{5: 5, 99: 5, 100: 9, 199: 9, 200: math.MaxUint32, 0: math.MaxUint32} {
		if got := l.bound(&api.RestorePoint{UnixMicros: micros}); got != want {
			t.Errorf("at %d the timelines are those below %d, want %d", micros, got, want)
		}
	}
}

func TestADescentIsCutToALog(t *testing.T) {
	line, err := parseDescent(7, "1\t0/100\tno recovery target specified\n\n# a note\n2\t1/0\tno recovery target specified\n")
	if got := line.between(0x80, 1<<32); err != nil || !reflect.DeepEqual(got, []Branch{{1, 0x80}, {2, 0x100}}) || line.at(1<<32) != 7 {
		t.Errorf("got %v of %v, with %v", got, line, err)
	}
	if _, err := parseDescent(2, "noise"); err == nil {
		t.Error("a damaged history was read")
	}
}

func TestABackupKnowsTheClusterOfAReplicaThatIsEmptyOrBehind(t *testing.T) {
	noted := Cluster{System: 7, Secret: "SECRET", Lineage: Lineage{Term: 4, Timeline: 5, Restores: []Made{{Term: 3}}}}
	contents := pgbackrest.Contents{System: 7, Backups: []pgbackrest.Backup{{Notes: noted.Notes()}, {Label: "taken by hand"}}}
	behind, ahead := Cluster{System: 7, Lineage: Lineage{Term: 2}}, Cluster{System: 7, Lineage: Lineage{Term: 6}}
	for _, c := range [][2]Cluster{{{}, noted}, {behind, noted}, {ahead, ahead}} {
		if got, err := c[0].within(contents); err != nil || !reflect.DeepEqual(got, c[1]) {
			t.Errorf("%+v became %+v, with %v", c[0], got, err)
		}
	}
	if _, err := (Cluster{System: 8}).within(contents); err == nil {
		t.Error("another cluster's repository was accepted")
	}
}
