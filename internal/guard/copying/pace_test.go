package copying

import (
	"cmp"
	"testing"
	"time"
)

// meanRate runs a copy that can do 1,000 MB a second for a minute, whose source is strained above some rate. It returns
// the mean rate, and the share of the time for which the source was strained.
func meanRate(harmless float64) (rate, strainedShare float64) {
	const step, steps, fastest = 10 * time.Millisecond, 6000, 1000e6
	now := time.Unix(1, 0)
	y := yielder{since: now}
	for range steps {
		present := min(cmp.Or(y.rate, fastest), fastest)
		now = now.Add(step)
		y.note(now, trip{covered: int(present * step.Seconds()), strained: present > harmless})
		if rate += present / steps; present > harmless {
			strainedShare += 1.0 / steps
		}
	}
	return rate, strainedShare
}

func TestACopyYieldsToTheCommitsThatItSlows(t *testing.T) {
	if rate, strained := meanRate(300e6); rate < 150e6 || rate > 300e6 || strained > 0.1 {
		t.Errorf("it ran at %.0f, and strained its source for %.2f of the time", rate, strained)
	}
}

func TestACopyIsNotStarvedByStrainThatItDoesNotCause(t *testing.T) {
	if rate, _ := meanRate(0); rate < 800e6 {
		t.Errorf("it ran at %.0f", rate)
	}
}

func TestACopyThatBeganSlowlyIsNotHeldToThatSpeed(t *testing.T) {
	now := time.Unix(1, 0)
	y := yielder{since: now}
	for i := range 100 {
		now = now.Add(yieldPeriod)
		if y.note(now, trip{covered: leastAnswer, strained: i%4 < 3}); y.rate != 0 {
			t.Fatalf("it is held to %.0f bytes a second", y.rate)
		}
	}
}
