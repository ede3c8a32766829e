package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestAPauseDoesNotDelayTheNextFailover(t *testing.T) {
	const ms = time.Millisecond
	for pause := 250 * ms; pause < time.Second; pause += 100 * ms {
		for _, between := range []time.Duration{5 * ms, 50 * ms, 300 * ms} {
			tell(t, spread("abc"), func(s story) {
				s.load.start(50 * ms)
				s.run(3 * time.Second)
				s.hitFor(Pause, "a1", 0, pause)
				s.run(pause + between)
				s.hit(Pause, "a1", 0)
				// After the longest pause the shard may count as idle, and its heartbeats are then 400 ms apart.
				s.until(1500*ms, fmt.Sprintf("another primary serves, %v after a pause of %v", between, pause), s.servesAfter(1))
			})
		}
	}
}
