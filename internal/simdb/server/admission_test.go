package server

import (
	"slices"
	"testing"
	"time"

	"cellmend/internal/command"
)

func TestAPrimaryTakesOnlyWhatItCanAnswerSoon(t *testing.T) {
	const every = 10 * time.Millisecond
	for _, valueBytes := range []int{10, 100_000} {
		var a admission
		var waiting []ticket
		now, batch := time.Now(), slices.Repeat([]command.Request{{Value: make([]byte, valueBytes)}}, 200)
		var waited time.Duration
		// Five batches are offered for each that is answered.
		for range 3000 {
			for range 5 {
				if t := a.admit(batch, now); t.n > 0 {
					waiting = append(waiting, t)
				}
			}
			now = now.Add(every)
			for left := len(batch); left > 0; waiting = waiting[1:] {
				left, waited = left-waiting[0].n, now.Sub(waiting[0].issued)
				a.done(waiting[0], true, now)
			}
		}
		if waited < leastWait/2 || waited > 2*leastWait {
			t.Errorf("values of %d bytes waited %v", valueBytes, waited)
		}
		for _, t := range waiting {
			a.done(t, true, now)
		}
		if burst := slices.Repeat(batch, 100); a.admit(burst, now).n != len(burst) {
			t.Error("once idle, it refused part of a burst")
		}
	}
}

func TestOnlyWritesSentBehindADeclinedOneAreBlocked(t *testing.T) {
	shed := shedWrites{session: 7, seq: 10}
	for id, want := range map[command.ID]bool{
		{Session: 7, Seq: 11, Pending: 1}: true, {Session: 7, Seq: 12, Pending: 9}: true,
		{Session: 7, Seq: 10}: false, {Session: 7, Seq: 12, Pending: 1}: false, {Session: 8, Seq: 11, Pending: 1}: false, {}: false,
	} {
		if shed.blocks(id) != want {
			t.Errorf("%+v: blocked is %v", id, !want)
		}
	}
}
