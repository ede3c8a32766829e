package console

import (
	"testing"
	"time"

	"cellmend/internal/sched"
)

func TestManyAskersShareFewRunsAndNoneGetsAnOldOne(t *testing.T) {
	const cost, length = 50 * time.Millisecond, 10 * time.Second
	for askers, most := range map[int]int{1: int(length / cost), 64: int(length/cost)/restFactor + 2} {
		world := sched.NewWorld(1)
		p, runs := world.NewProcess(), 0
		var work sharedWork[time.Time]
		for i := range askers {
			p.Go(func() {
				for p.Sleep(time.Duration(i) * time.Millisecond); ; p.Sleep(time.Millisecond) {
					asked := p.Now()
					began, _ := work.do(p, func() (time.Time, error) {
						runs++
						defer p.Sleep(cost)
						return p.Now(), nil
					})
					if waited := p.Now().Sub(asked); began.Before(asked) || askers == 1 && waited > cost || waited > 2*cost+restAfter(cost) {
						t.Errorf("one of %d waited %v, for a run that began after %v", askers, waited, began.Sub(asked))
					}
				}
			})
		}
		world.RunUntil(length, func() bool { return false })
		if world.Close(); runs > most || runs < most/2 {
			t.Errorf("%d askers made %d runs", askers, runs)
		}
	}
}
