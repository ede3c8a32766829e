package pace

import (
	"testing"
	"time"

	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

const places = 32

func TestWindow(t *testing.T) {
	const questions = 3000
	for name, c := range map[string]struct {
		// cost is the processor's time for each question. One in silentEvery gets no answer.
		cost        time.Duration
		silentEvery int
		within      time.Duration
	}{
		"a slow processor hears every answer in time": {cost: 15 * time.Millisecond, silentEvery: questions, within: 46 * time.Second},
		"silent peers do not hold up the rest":        {cost: 20 * time.Microsecond, silentEvery: 2, within: 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			world := sched.NewWorld(1)
			defer world.Close()
			p := world.NewProcess()
			answers := &Delay{sched: p, timing: timing.Default()}
			w, processor := NewWindow(p, answers, places), sched.NewLimiter(p, 1)
			asked, slowest := 0, time.Duration(0)
			world.Do(p, func() {
				sched.Each(p, make([]struct{}, questions), func(struct{}) {
					defer w.Enter()()
					asked++
					start, silent := p.Now(), asked%c.silentEvery == 0
					processor.Acquire(sched.Forever)
					p.Sleep(c.cost)
					processor.Release()
					if silent {
						p.Sleep(time.Second)
						return
					}
					answers.note(&answers.replicas, p.Now().Sub(start))
					slowest = max(slowest, p.Now().Sub(start))
				})
			})
			if asked != questions || slowest > time.Second || world.Elapsed() > c.within {
				t.Errorf("%d questions took %v, and the slowest answer %v", asked, world.Elapsed(), slowest)
			}
		})
	}
}
