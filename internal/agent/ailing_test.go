package agent

import (
	"testing"
	"time"
)

func TestARestartedReplicaThatReadsTheSameDataAgainOnlyStopsItsClock(t *testing.T) {
	at := func(seconds int) time.Time { return time.Unix(int64(1000+seconds), 0) }
	a := ailing{since: at(0), earlierRuns: 800}
	if a.loads(810, at(14), at(15)); !a.since.Equal(at(1)) {
		t.Errorf("after a second of reading old data, it has ailed since %v", a.since.Sub(at(0)))
	}
	if a.loads(2000, at(15), at(16)); !a.since.Equal(at(16)) {
		t.Errorf("after reading further than before, it has ailed since %v", a.since.Sub(at(0)))
	}
}
