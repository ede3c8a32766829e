package drill

import (
	"testing"
	"time"
)

func TestOnlyARefillThatAdvancesStopsTheClock(t *testing.T) {
	const mib = 1 << 20
	f, now := refill{goal: 100}, time.Now()
	for _, step := range []struct {
		name    string
		headway headway
		want    bool
	}{
		{"nothing has arrived", headway{}, false},
		{"a copy arrives", headway{stored: 50 * mib}, true},
		{"it is stuck", headway{stored: 50 * mib}, false},
		{"it starts again", headway{stored: 10 * mib}, false},
		{"it is back where it was", headway{stored: 50 * mib}, false},
		{"it goes further", headway{stored: 60 * mib}, true},
		{"its process loads the data", headway{loaded: 30 * mib}, true},
		{"that process is killed, and loads it again", headway{loaded: 20 * mib}, false},
		{"the log arrives", headway{logged: 40, applied: 10}, true},
		{"it reaches the goal", headway{logged: 100, applied: 10}, true},
		{"it logs new writes, and applies nothing", headway{logged: 104, applied: 10}, false},
		{"it applies the rest", headway{logged: 105, applied: 105}, true},
		{"it keeps up, but is not healthy", headway{logged: 106, applied: 106}, false},
	} {
		now = now.Add(advancedWithin)
		if got := f.goesOn(step.headway, now); got != step.want {
			t.Errorf("%s: got %t", step.name, got)
		}
	}
}
