package drill

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"cellmend/internal/lab/history"
)

func TestOnlyASyncThatOutlastsAHarmlessPauseIsToldOf(t *testing.T) {
	for takes, want := range map[time.Duration]int{900 * time.Millisecond: 0, 2500 * time.Millisecond: 2} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			told := 0
			watchSyncs(ctx, func() error { time.Sleep(takes); cancel(); return nil }, func(*history.Steal) { told++ })
			if told != want {
				t.Errorf("a sync of %v was told of %d times", takes, told)
			}
		})
	}
}
