package site

import (
	"testing"
	"time"
)

func TestAnEndThatIsRepeatedAmidWritesIsNoSignOfAnIdlePrimary(t *testing.T) {
	const quietAfter = 200 * time.Millisecond
	var lag Lag
	now := time.Unix(1, 0)
	lag.Begin(now)
	ageAfter := func(wait time.Duration, end uint64) time.Duration {
		now = now.Add(wait)
		lag.Hear(end)
		lag.Confirm(end, now, quietAfter)
		age, _ := lag.Age(end, true, now)
		return age
	}
	for end := uint64(1); end <= 100; end++ {
		if ageAfter(8*time.Millisecond, end) == 0 || ageAfter(2*time.Millisecond, end) == 0 {
			t.Fatalf("it is level at write %d", end)
		}
	}
	if age := ageAfter(quietAfter, 100); age != 0 {
		t.Errorf("it lags an idle primary by %v", age)
	}
}
