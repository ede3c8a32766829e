package sim

import (
	"testing"
	"time"
)

// A late heartbeat puts the primary under suspicion for a moment, as happens on crowded processors.
// If that ended the round of tries at the port, the next would begin 1.9 s later.
func TestLateHeartbeatHardlyDelaysTheMoveOffABlockedPort(t *testing.T) {
	t.Parallel()
	moveTakes := func(pauseAt, pause time.Duration) (took time.Duration) {
		tell(t, spread("abc"), func(s story) {
			s.load.start(requestEvery)
			s.run(3 * time.Second)
			s.hit(BlockPort, "a1", 0)
			s.world.After(pauseAt, func() { s.hitFor(Pause, "a1", 0, pause) })
			took = s.until(10*time.Second, "the primary moves", func() bool { return s.term() == 2 })
		})
		return took
	}
	usual := moveTakes(0, time.Millisecond)
	for at := time.Duration(0); at < usual; at += 150 * time.Millisecond {
		if took := moveTakes(at, 300*time.Millisecond); took > usual+1500*time.Millisecond {
			t.Errorf("after a pause at %v it took %v, and with none %v", at, took, usual)
		}
	}
}
