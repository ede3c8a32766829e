package agent

import (
	"testing"
	"time"

	"cellmend/api"
)

// The primary writes 100 entries a second, and the agent hears from the follower every 2 s.
func TestLagIsTheAgeOfWhatAFollowerLacks(t *testing.T) {
	for name, test := range map[string]struct {
		applied func(second uint64) uint64
		flaps   bool
	}{
		"it keeps up":                  {applied: func(s uint64) uint64 { return 100*s - 5 }},
		"it falls ever further behind": {applied: func(s uint64) uint64 { return 60 * s }},
		"its stream keeps breaking":    {applied: func(s uint64) uint64 { return 60 * s }, flaps: true},
		"it stands still":              {applied: func(uint64) uint64 { return 0 }},
		"it catches up again":          {applied: func(s uint64) uint64 { return min(max(10*s, 300*max(s, 100)-29000), 100*s) }},
	} {
		var l lag
		for second := uint64(2); second < 300; second += 2 {
			now, applied := time.Unix(int64(second), 0), test.applied(second)
			l.note(&api.Status{Streaming: !test.flaps || second%6 != 0, SourceIndex: 100 * second, AppliedIndex: applied}, now)
			truth := time.Duration(100*second-applied) * 10 * time.Millisecond
			if got := l.at(now); got > truth || got < min(truth-4*time.Second, 30*time.Second) || len(l.ahead) > maxMilestones {
				t.Fatalf("%s: at %d s it is %v behind, and is said to be %v, from %d milestones", name, second, truth, got, len(l.ahead))
			}
		}
	}
}

func TestEntriesThatANewPrimaryLacksAreNoLag(t *testing.T) {
	var l lag
	l.note(&api.Status{Streaming: true, SourceIndex: 20, AppliedIndex: 10}, time.Unix(0, 0))
	l.note(&api.Status{Streaming: true, SourceIndex: 11, AppliedIndex: 11}, time.Unix(60, 0))
	if got := l.at(time.Unix(60, 0)); got != 0 {
		t.Errorf("it is said to be %v behind", got)
	}
}
