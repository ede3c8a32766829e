package brake

import (
	"testing"
	"time"
)

// drive offers 8 entries each millisecond for a minute. It returns the rate of the last half, and the longest backlog then.
func drive(appliedPerMilli uint64) (perSecond, longest uint64) {
	var gauge Gauge
	var brake Brake
	var end, applied, half uint64
	var next time.Time
	for milli := range int64(60_000) {
		now := time.UnixMilli(milli)
		if !now.Before(next) {
			end, next = end+8, now.Add(time.Millisecond+brake.Pause(now, end))
		}
		if applied = min(end, applied+appliedPerMilli); milli%100 == 0 {
			brake.QuorumHasRoom(gauge.Note(now, applied, end))
		}
		if longest = max(longest, end-applied); milli == 30_000 {
			half, longest = end, 0
		}
	}
	return (end - half) / 30, longest
}

func TestAPrimarySettlesAtItsFollowersRate(t *testing.T) {
	if rate, longest := drive(2); rate < 1900 || rate > 2100 || longest > 3*2000 {
		t.Fatalf("it wrote %d entries a second, with a backlog of up to %d", rate, longest)
	}
}

func TestAnApplierThatKeepsUpOrStandsStillSlowsNothing(t *testing.T) {
	for _, speed := range []uint64{0, 8} {
		if rate, _ := drive(speed); rate < 7990 {
			t.Errorf("beside %d entries applied each millisecond, it wrote %d a second", speed, rate)
		}
	}
}
