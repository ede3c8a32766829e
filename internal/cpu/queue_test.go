package cpu

import (
	"context"
	"testing"
	"time"
)

func TestMeanSince(t *testing.T) {
	earlier := Queue{10, time.Second}
	for now, want := range map[Queue]time.Duration{
		{14, 3 * time.Second}: time.Second / 2,
		{10, time.Second}:     0,
		{4, 3 * time.Second}:  0,
		{14, 0}:               0,
	} {
		if got := now.MeanSince(earlier); got != want {
			t.Errorf("from %v to %v, the mean is %v, want %v", earlier, now, got, want)
		}
	}
}

func TestTheKernelAndABacklogCountWaits(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var backlog Backlog
	before, samples := OwnQueue(), int64(0)
	backlog.Watch(ctx, func(time.Duration) {
		if samples++; samples == 3 {
			cancel()
		}
	})
	if got := backlog.Queue(); got.Waits != 3 || got.Waited <= 0 {
		t.Errorf("after three samples, the backlog has %+v", got)
	}
	if after := OwnQueue(); after.Waits <= before.Waits {
		t.Errorf("after three sleeps, the kernel's counts went from %+v to %+v", before, after)
	}
}
