package supervisor

import (
	"fmt"
	"testing"
	"time"

	"cellmend/internal/postgres/server"
)

func TestRecoveryGoesOnWhileItAdvancesAndIsEndedOnceItStops(t *testing.T) {
	t.Parallel()
	var p progress
	note := func(recovery server.Recovery, sent int) (advanced bool) {
		p.looked = time.Now().Add(-ProbeEvery)
		o := observation{recovery: recovery, Snapshot: Snapshot{ReplayLimit: 2, Sound: true}}
		if sent > 0 {
			o.Sent = o.ReplayLimit
		}
		return p.note(o)
	}
	looks := int(2 * recoveryLimit / ProbeEvery)
	for name, test := range map[string]struct {
		look            func(i int) bool
		advances, stuck bool
	}{
		"syncs its files":    {look: func(i int) bool { return note(server.Recovery{Steps: uint64(i), Asleep: true}, 0) }, advances: true},
		"syncs them at once": {look: func(int) bool { return note(server.Recovery{Working: true, Syncing: true}, 0) }, advances: true},
		"replays segments":   {look: func(i int) bool { return note(server.Recovery{Segment: fmt.Sprintf("%08d", i)}, 0) }, advances: true},
		"replays one slowly": {look: func(i int) bool { return note(server.Recovery{Segment: "1", Steps: uint64(i), Working: true}, 0) }, advances: true},
		"lacks WAL":          {look: func(int) bool { return note(server.Recovery{Segment: "1", Asleep: true}, 1) }},
		"wakes after a long lack": {look: func(i int) bool {
			return note(server.Recovery{Segment: "1", Asleep: i < looks-1, Working: i == looks-1}, 1)
		}},
		"freezes as it lacks WAL": {look: func(i int) bool { return note(server.Recovery{Segment: "1", Asleep: i < looks/4}, 1) }, stuck: true},
		"retries":                 {look: func(i int) bool { return note(server.Recovery{Segment: "1", Steps: uint64(i), Asleep: true}, 0) }, stuck: true},
		"is frozen":               {look: func(int) bool { return note(server.Recovery{Segment: "1"}, 1) }, stuck: true},
	} {
		var advanced bool
		p = progress{}
		for i := range looks {
			advanced = test.look(i)
		}
		if stuck := p.stuck() != nil; advanced != test.advances || stuck != test.stuck {
			t.Errorf("one that %s advances: %t, and is stuck: %t", name, advanced, stuck)
		}
	}
}
