package proxy

import (
	"runtime"
	"testing"
	"time"
)

func TestALoopIsBusyOnlyWhileItCarriesManyMessages(t *testing.T) {
	var seen traffic
	now := time.Now()
	for _, step := range []struct {
		gap  time.Duration
		busy bool
	}{{time.Millisecond, false}, {20 * time.Microsecond, true}, {time.Millisecond, false}, {20 * time.Microsecond, true}, {time.Hour, false}} {
		for end := now.Add(2 * busyLasts); now.Before(end); seen.count(1, now) {
			now = now.Add(step.gap)
		}
		if seen.busy != step.busy {
			t.Errorf("with a message every %v, busy is %v", step.gap, seen.busy)
		}
	}
}

func TestLoopsLeaveAProcessorToTheRestOfTheProcess(t *testing.T) {
	var own threads
	taken := 0
	for own.take() {
		taken++
	}
	if taken != runtime.GOMAXPROCS(0)-1 || !own.spared() {
		t.Errorf("they took %d of %d", taken, runtime.GOMAXPROCS(0))
	}
}
