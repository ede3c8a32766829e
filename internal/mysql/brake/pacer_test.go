package brake

import (
	"testing"
	"time"
)

// catchUp offers 8 entries each millisecond for two minutes, beside a follower that begins 20 s behind. It returns when that first
// had under 3 s of backlog, or 0, and how much was written each second until then.
func catchUp(appliedPerMilli uint64) (after time.Duration, perSecond uint64) {
	const behind, millis = 8 * 20_000, 120_000
	var gauge Gauge
	var pacer Pacer
	var next time.Time
	end, applied := uint64(behind), uint64(0)
	for milli := int64(1); milli <= millis; milli++ {
		now := time.UnixMilli(milli)
		if !now.Before(next) {
			next = now.Add(pacer.Pause(now, end))
			end += 8
		}
		if applied = min(end, applied+appliedPerMilli); milli%100 == 0 {
			pacer.SlowestHasRoom(gauge.Note(now, applied, end))
		}
		if end-applied < 3000*appliedPerMilli {
			return time.Duration(milli) * time.Millisecond, (end - behind) * 1000 / uint64(milli)
		}
	}
	return 0, (end - behind) * 1000 / millis
}

func TestAFollowerThatDoesNotGainIsLetCatchUpAtHalfTheWritersRate(t *testing.T) {
	for _, speed := range []uint64{7, 8, 9} {
		if after, rate := catchUp(speed); after == 0 || after > time.Minute || rate < 4000 {
			t.Errorf("one that applies %d entries each millisecond caught up after %v, beside %d writes a second", speed, after, rate)
		}
	}
}

func TestAFollowerThatGainsWellSlowsNothing(t *testing.T) {
	if after, rate := catchUp(13); after == 0 || rate < 7900 {
		t.Errorf("it caught up after %v, beside %d writes a second", after, rate)
	}
}

func TestAFollowerThatCouldNeverGainCostsLittle(t *testing.T) {
	for _, speed := range []uint64{0, 1, 3} {
		if _, rate := catchUp(speed); rate < 7200 {
			t.Errorf("beside %d entries applied each millisecond, it wrote %d a second", speed, rate)
		}
	}
}

// The round has measured the writers in a lull, or while a long transaction held them up.
func TestWritersThatSpeedUpAmidARoundKeepHalfOfTheirRate(t *testing.T) {
	const lull, millis, behind = 2000, 10_000, 1000
	var pacer Pacer
	var written uint64
	end := uint64(behind)
	for milli := int64(1); milli <= millis; end++ {
		pacer.SlowestHasRoom(1 + uint64(milli)/500)
		if milli += pacer.Pause(time.UnixMilli(milli), end).Milliseconds() + 1; milli < lull {
			milli += 300
		} else {
			written++
		}
	}
	if wanted := uint64(millis - lull); written < wanted*2/5 {
		t.Fatalf("one writer made %d of the %d commits that it would have", written, wanted)
	}
}
