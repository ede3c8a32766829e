package repair

import (
	"testing"

	"cellmend/api"
)

func TestOnlyTheEndOfTheRecordsOwnRunCutsItsLeaseShort(t *testing.T) {
	const earlier, named, later = 3, 5, 7
	record := &api.Record{Primary: "a1", Synced: []*api.Boot{{Replica: "a1", BootId: named}, {Replica: "b1", BootId: earlier}}}
	for name, c := range map[string]struct {
		latest, ended uint64
		want          bool
	}{
		"it runs":                     {named, 0, false},
		"it runs after a restart":     {named, earlier, false},
		"the next run loads its data": {named, named, true},
		"the next run has booted":     {later, 0, true},
	} {
		if got := runEnded(record, &api.Process{Running: true, Promise: &api.Promise{BootId: c.latest}, EndedBootId: c.ended}); got != c.want {
			t.Errorf("%s: its run counts as over: %v", name, got)
		}
	}
}
