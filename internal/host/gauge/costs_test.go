package gauge

import (
	"maps"
	"testing"
	"time"
)

func TestEachReplicaIsChargedItsOwnTimeAndItsShareOfItsProcess(t *testing.T) {
	type times = map[string]time.Duration
	const s = time.Second
	first := []Process{
		{ID: 1, Replicas: times{"alone": 5 * s}},
		{ID: 2, Replicas: times{"restarted": 1 * s}},
		{ID: 3, Shared: s, Replicas: times{"hot": s, "cold": s, "crashed": 9 * s}},
		{ID: 4, Replicas: times{"one": 0, "other": 0}},
	}
	second := []Process{
		{ID: 1, Replicas: times{"alone": 10 * s}},
		{ID: 5, Replicas: times{"restarted": 2 * s}},
		{ID: 3, Shared: 5 * s, Replicas: times{"hot": 4 * s, "cold": 2 * s, "crashed": s, "new": s}},
		{ID: 4, Shared: 2 * s, Replicas: times{"one": 0, "other": 0}},
	}
	want := map[string]uint32{"alone": 500, "hot": 600, "cold": 200, "one": 100, "other": 100}
	if got := costsBetween(first, second, 10*s); !maps.Equal(got, want) {
		t.Errorf("the costs are %v, not %v", got, want)
	}
}
