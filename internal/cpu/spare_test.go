package cpu

import (
	"errors"
	"testing"
	"time"
)

func TestProcessorsHaveTimeToSpareWhileAQuarterIsIdle(t *testing.T) {
	var totals Totals
	var failure error
	spare, now := &Spare{totals: func() (Totals, error) { return totals, failure }}, time.Now()
	for i, step := range []struct {
		passed, idle time.Duration
		failure      error
		ample        bool
	}{
		{passed: time.Hour, ample: true}, // one reading says nothing
		{passed: spareLasts, idle: spareLasts / 5},
		{passed: spareLasts / 2, idle: spareLasts / 2}, // it is too soon for another
		{passed: spareLasts / 2, ample: true},
		{passed: spareLasts},
		{passed: spareLasts, failure: errors.ErrUnsupported, ample: true},
	} {
		now, totals.All, totals.Idle, failure = now.Add(step.passed), totals.All+step.passed, totals.Idle+step.idle, step.failure
		if got := spare.Ample(now); got != step.ample {
			t.Errorf("step %d: ample is %t", i, got)
		}
	}
}
