package staleness

import (
	"math/rand/v2"
	"testing"
	"time"

	"cellmend/internal/sched/schedtest"
)

func TestAHistoryStaysSmallAndOverstatesOnlyALittle(t *testing.T) {
	t.Parallel()
	var h History
	random, now := rand.New(rand.NewPCG(1, 2)), time.Unix(0, 0)
	times := []time.Time{{}}
	for commit := range uint64(200_000) {
		// Bursts of commits alternate with long idle spells.
		now = now.Add(time.Duration(random.Int64N(int64(30 * time.Millisecond))))
		if h.Note(commit+1, now); commit%1000 == 0 {
			now = now.Add(time.Duration(random.Int64N(int64(time.Hour))))
			h.Note(commit+1, now)
		}
		times = append(times, now)
	}
	if len(h.horizons) > 1000 {
		t.Errorf("it has %d horizons", len(h.horizons))
	}
	if got := h.Staleness(0, now); got != Unknown {
		t.Errorf("an index before every horizon is %v stale", got)
	}
	for applied := 1; applied < len(times); applied += 7 {
		want := now.Sub(times[applied])
		if got := h.Staleness(uint64(applied), now); got < want || got > want+finest+want/precision {
			t.Fatalf("index %d is %v stale, and was said to be %v", applied, want, got)
		}
	}
}

func TestASuspensionMakesAFollowerStale(t *testing.T) {
	t.Parallel()
	var h History
	now := time.Now()
	h.Note(1, schedtest.BeforeSuspension(t, now, time.Hour))
	if got := h.Staleness(1, now); got != time.Hour {
		t.Errorf("after an hour's suspension it is %v stale", got)
	}
}
