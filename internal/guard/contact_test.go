package guard_test

import (
	"fmt"
	"testing"
	"time"
)

func TestAPauseDoesNotDelayTheNextSilence(t *testing.T) {
	const ms = time.Millisecond
	for pause := 550 * ms; pause < time.Second; pause += 100 * ms {
		for phase := 0 * ms; phase < 400*ms; phase += 37 * ms {
			c, primary, f1, f2 := serving(t)
			primary.load(170 * ms)
			c.world.Run(3*time.Second + phase)
			primary.process.Pause()
			c.world.Run(pause)
			primary.process.Resume()
			c.world.Run(50 * ms)
			primary.process.Pause()
			c.within(1500*ms, fmt.Sprint("silent after a pause of ", pause), func() bool { return f1.findsSilent() && f2.findsSilent() })
		}
	}
}
