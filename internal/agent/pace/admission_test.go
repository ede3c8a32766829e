package pace

import (
	"slices"
	"testing"
	"time"

	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

// admitAll runs a backlog of repairs that each take a time, while replicas answer so much later than they can.
// It returns how many were under way as each began.
func admitAll(size Size, takes, lateBy time.Duration) (underWay []int) {
	const repairs = 1000
	world := sched.NewWorld(1)
	defer world.Close()
	p := world.NewProcess()
	delay := NewDelay(p, timing.Default())
	admission, running := NewAdmission(p, delay, timing.Default(), size), 0
	world.Do(p, func() {
		delay.NoteReplica(0)
		p.Go(func() {
			for ; len(underWay) < repairs; p.Sleep(20 * time.Millisecond) {
				delay.NoteReplica(lateBy)
			}
		})
		p.Sleep(5 * time.Second)
		sched.Each(p, make([]struct{}, repairs), func(struct{}) {
			var permit Permit
			defer permit.Leave()
			if !permit.TakeAtOnce(admission) {
				permit.TakeAtOnce(admission) // as a worker does once it has judged its fault again
			}
			running++
			underWay = append(underWay, running)
			p.Sleep(takes)
			running--
		})
	})
	return underWay
}

func TestAnAdmissionLetsInAsManyRepairsAsEndOnTime(t *testing.T) {
	size := Size{First: 16, Most: 32, Running: 64}
	for name, c := range map[string]struct {
		takes, lateBy time.Duration
		settlesAt     int
	}{
		"quick ones widen it":                             {10 * time.Millisecond, 0, size.Most},
		"those that only wait are bounded by their count": {5 * time.Second, 0, size.Running},
		"those that lack processors narrow it":            {1500 * time.Millisecond, time.Second, fewestAdmitted},
	} {
		t.Run(name, func(t *testing.T) {
			underWay := admitAll(size, c.takes, c.lateBy)
			if most := slices.Max(underWay[len(underWay)/2:]); most != c.settlesAt {
				t.Errorf("%d ran at once in the end, and not %d", most, c.settlesAt)
			}
		})
	}
}
