package restore

import (
	"math"
	"reflect"
	"testing"

	"cellmend/api"
	"cellmend/internal/postgres/pgbackrest"
)

func TestATimeNamesTheHistoryThatTheShardHadThen(t *testing.T) {
	// Restores ended the histories of timelines 2 and 3. Only the archive knows of 6 yet, and 7 is of a region that was given up.
	parents := map[uint32]string{2: "1 0/1", 3: "1 0/1\n2 0/2", 4: "1 0/1\n2 0/3", 5: "4 0/5", 6: "5 0/6", 7: "4 0/7"}
	l := Lineage{Timeline: 5, Restores: []Made{{To: 10, At: 100, Left: 2, Timeline: 3}, {To: 50, At: 200, Left: 3, Timeline: 4}}}
	for micros, want := range map[int64]uint32{5: 2, 99: 2, 100: 3, 199: 3, 200: 6, 0: 6} {
		line, err := l.descentAt(&api.RestorePoint{UnixMicros: micros}, l.whole(), []uint32{2, 3, 4, 5, 6, 7}, func(n uint32) (string, error) { return parents[n], nil })
		if got := line.at(math.MaxUint64); got != want {
			t.Errorf("at %d the timeline is %d (%v), want %d", micros, got, err, want)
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
	behind, ahead := Cluster{System: 7, Secret: "SECRET", Lineage: Lineage{Term: 2}}, Cluster{System: 7, Secret: "SECRET", Lineage: Lineage{Term: 6}}
	// The notes have the lineage and the keys.
	if got, err := (Cluster{}).within(contents); err != nil || got.System != 7 || !got.Proposed || !reflect.DeepEqual(got.Notes(), noted.Notes()) {
		t.Errorf("an empty replica's became %+v, with %v", got, err)
	}
	for _, c := range [][2]Cluster{{behind, noted}, {ahead, ahead}} {
		if got, err := c[0].within(contents); err != nil || !reflect.DeepEqual(got, c[1]) {
			t.Errorf("%+v became %+v, with %v", c[0], got, err)
		}
	}
	if _, err := (Cluster{System: 8}).within(contents); err == nil {
		t.Error("another cluster's repository was accepted")
	}
}

func TestALineageFromABackupLearnsOfLaterRestoresFromTheArchive(t *testing.T) {
	first, second := Made{At: 10, Term: 4, Timeline: 5, Left: 4}, Made{At: 20, Term: 6, Timeline: 7, Left: 6}
	const parent = "2\t0/30\tno recovery target specified\n"
	files := map[uint32]string{4: parent, 5: first.Comment() + parent, 6: first.Comment() + parent, 7: second.Comment() + parent}
	noted := Lineage{Term: 2, Timeline: 3}
	got, err := noted.withArchived([]uint32{2, 3, 4, 5, 6, 7}, func(timeline uint32) (string, error) { return files[timeline], nil })
	want := Lineage{Term: 6, Timeline: 7, Archived: 7, Restores: []Made{first, second}}
	if err != nil || string(got.Encode()) != string(want.Encode()) {
		t.Errorf("got %+v, with %v", got, err)
	}
}
