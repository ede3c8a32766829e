package logins

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStepIsStuckOnlyWhileNoLoginGetsPast(t *testing.T) {
	for name, test := range map[string]struct {
		takes time.Duration
		ends  error
		stuck bool
	}{
		"logins wait":             {time.Minute, nil, true},
		"their clients give up":   {250 * time.Millisecond, context.Canceled, true},
		"a long queue moves":      {3 * time.Second, nil, false},
		"each is refused at once": {0, context.Canceled, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var step *Step
				var told atomic.Bool
				step = NewStep(2*time.Second, func() { told.Store(step.Stuck()) })
				for range 50 {
					go func() { _ = step.Pass(func() error { time.Sleep(test.takes); return test.ends }) }()
					time.Sleep(100 * time.Millisecond)
				}
				if step.Stuck() != test.stuck || told.Load() != test.stuck {
					t.Errorf("stuck: %v; told so: %v", step.Stuck(), told.Load())
				}
				if time.Sleep(time.Hour); step.Stuck() || told.Load() {
					t.Error("it is stuck with no login waiting")
				}
			})
		})
	}
}
