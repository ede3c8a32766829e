package check

import (
	"testing"
	"time"

	"cellmend/internal/lab/history"
)

func TestGrowthShowsALeakAndNeitherWarmingUpNorASpike(t *testing.T) {
	s := sound()
	for n := 1; n <= 30; n++ {
		warming, leaking, spiking := int64(min(n, 10)*1e6), int64(n*1e6), 100
		if n%10 == 5 {
			spiking = 100 * n
		}
		for range 2 { // as from two machines
			s.add(30_000, history.Event{Sample: &history.Sample{Due: time.Duration(n) * time.Second, Kinds: map[string]history.Footprint{
				"agent": {MemoryBytes: warming, Goroutines: spiking}, "host": {MemoryBytes: leaking},
			}}})
		}
	}
	summary := judged(t, s.write(t))
	for figure, want := range map[string]float64{
		"agent.memory_mb.growth": 1, "agent.goroutines.growth": 1, "agent.goroutines.peak": 5000,
		"host.memory_mb.growth": 52.0 / 32, "all.memory_mb.middle": 52, "all.memory_mb.last": 72,
	} {
		if got, _ := summary.Figure("footprint." + figure); got != want {
			t.Errorf("%s is %v, want %v", figure, got, want)
		}
	}
	if _, measured := summary.Figure("footprint.agent.disk_mb.growth"); measured {
		t.Error("what was never above 0 has a growth")
	}
}
