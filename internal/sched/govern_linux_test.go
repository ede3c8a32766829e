package sched

import (
	"testing"
	"time"
)

func TestProcessorsRiseAtOnceWithTheLoadAndFallOnlyLater(t *testing.T) {
	t.Parallel()
	now := time.Now()
	g := &governor{headroom: headroom, most: 16, processors: 1, needed: now}
	for _, step := range []struct {
		lasts time.Duration
		load  float64
		has   int
	}{
		{time.Minute, 0.05, 1}, {time.Minute, 0.4, 1}, {governEvery, 1, 3}, {governEvery, 9, 16},
		{busyLasts - governEvery, 0, 16}, {3 * busyLasts, 0.5, 2}, {3 * busyLasts, 0.01, 1},
	} {
		for range step.lasts / governEvery {
			now = now.Add(governEvery)
			g.note(now, step.load)
		}
		if g.processors != step.has {
			t.Errorf("after %+v it has %d", step, g.processors)
		}
	}
}

func TestBeatsOfPeriodsThatDivideEachOtherFallTogether(t *testing.T) {
	t.Parallel()
	now := time.Now()
	slow := BeatAfter(now, time.Minute)
	if wait := slow.Sub(now); wait <= 0 || wait > time.Minute {
		t.Errorf("the next beat is in %v", wait)
	}
	if quick := BeatAfter(slow.Add(-time.Millisecond), time.Second); !quick.Equal(slow) {
		t.Errorf("the beats are %v apart", quick.Sub(slow))
	}
}
