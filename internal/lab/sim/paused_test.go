package sim

import (
	"testing"
	"time"

	"cellmend/internal/store"
)

func TestTheHistorySaysHowLongWritesPaused(t *testing.T) {
	const tolerance = 100 * time.Millisecond
	for _, action := range []Action{Kill, Pause, Isolate, StallDisk, FillDisk} {
		for _, agentless := range []time.Duration{0, 18 * time.Second} {
			tell(t, spread("abc"), func(s story) {
				s.load.start(10 * time.Millisecond)
				s.run(time.Second)
				for _, id := range []string{"a1", "b1", "c1"} {
					if agentless > 0 {
						s.hitFor(KillAgent, id, 0, agentless)
					}
				}
				s.hit(action, "a1", 0)
				// The pause is the clients' own, since a full disk takes writes until its log must grow.
				heard, heardAt := s.load.highest, s.world.Elapsed()
				s.until(time.Minute, "another primary serves", func() bool {
					if s.load.highest != heard && s.term() == 1 {
						heard, heardAt = s.load.highest, s.world.Elapsed()
					}
					return s.servesAfter(1)()
				})
				paused := s.world.Elapsed() - heardAt
				s.run(2 * time.Second)
				var recorded time.Duration
				s.world.Do(s.operator, func() {
					for _, entry := range s.admin().History(store.HistoryQuery{Limit: 100}).Repairs {
						recorded = max(recorded, time.Duration(entry.GetPausedMicros())*time.Microsecond)
					}
				})
				s.expect((recorded-paused).Abs() < tolerance, "%s, with no agent for %v: writes paused for %v, and the history says %v", action, agentless, paused, recorded)
			})
		}
	}
}
