package server

import (
	"slices"
	"testing"
	"time"

	"cellmend/internal/command"
	"cellmend/internal/sched"
)

func TestAPrimaryTakesOnlyWhatItCanAnswerSoon(t *testing.T) {
	for _, c := range []struct {
		name                      string
		connections, batch, bytes int
		// each is how long the primary takes for a request.
		each time.Duration
	}{
		{"slow disk", 100, 200, 10, 100 * time.Microsecond},
		{"large values", 100, 2, 100_000, 10 * time.Millisecond},
		{"flood", 300, 4096, 10, time.Microsecond},
	} {
		const warmUp, length = 10 * time.Second, 10 * time.Second
		world := sched.NewWorld(1)
		p := world.NewProcess()
		a, primary := newAdmission(p), sched.NewLimiter(p, 1)
		batch := slices.Repeat([]command.Request{{Value: make([]byte, c.bytes)}}, c.batch)
		var answered, heaviest int
		var longest time.Duration
		for range c.connections {
			p.Go(func() {
				for ; ; p.Sleep(10 * time.Millisecond) {
					admitted := a.admit(batch, 0)
					issued := p.Now()
					if heaviest = max(heaviest, a.limit.Running()); admitted.n > 0 {
						primary.Acquire(sched.Forever)
						p.Sleep(time.Duration(admitted.n) * c.each)
						primary.Release()
						a.done(admitted, true)
						answered, longest = answered+admitted.n, max(longest, p.Now().Sub(issued))
					}
				}
			})
		}
		world.Run(warmUp)
		answered, longest = 0, 0
		world.Run(length)
		if time.Duration(answered)*c.each < length*9/10 || longest > 1500*time.Millisecond || heaviest > mostAdmitted+4096 {
			t.Errorf("%s: %d were answered, within %v; a weight of %d ran at once", c.name, answered, longest, heaviest)
		}
		p.Stop()
		world.Run(time.Second)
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
