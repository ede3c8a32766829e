package check

import (
	"maps"
	"slices"
	"time"

	"cellmend/internal/lab/history"
)

// AllKinds names the footprint of the whole fleet, with the drill's own process.
const AllKinds = "all"

// Footprint is what the processes of one kind held as the load went on.
type Footprint struct {
	// Seconds are the times of the curves' points.
	Seconds    []float64 `json:"seconds"`
	MemoryMB   Curve     `json:"memory_mb"`
	DiskMB     Curve     `json:"disk_mb"`
	Goroutines Curve     `json:"goroutines"`
}

// Curve is one quantity over time. Its first third is taken for warming up.
type Curve struct {
	Points []float64 `json:"points"`
	Peak   float64   `json:"peak"`
	// Middle and Last are the medians of those thirds, which a fault's dips and spikes do not move.
	Middle float64 `json:"middle"`
	Last   float64 `json:"last"`
	// Growth is Last over Middle, or null if Middle is 0.
	Growth *float64 `json:"growth"`
}

func (c *Curve) close() {
	c.Peak = slices.Max(c.Points)
	third := len(c.Points) / 3
	if third == 0 {
		return
	}
	median := func(points []float64) float64 { return slices.Sorted(slices.Values(points))[third/2] }
	last := len(c.Points) - third
	if c.Middle, c.Last = median(c.Points[last-third:last]), median(c.Points[last:]); c.Middle > 0 {
		c.Growth = new(c.Last / c.Middle)
	}
}

// samples sums the machines' samples, by kind and then by when they were due.
type samples map[string]map[time.Duration]history.Footprint

func (s samples) add(sample *history.Sample) {
	for kind, held := range sample.Kinds {
		for _, name := range []string{kind, AllKinds} {
			if s[name] == nil {
				s[name] = map[time.Duration]history.Footprint{}
			}
			s[name][sample.Due] = s[name][sample.Due].Plus(held)
		}
	}
}

func (s samples) footprints() map[string]*Footprint {
	megabytes := func(bytes int64) float64 { return float64(bytes/1e3) / 1e3 }
	times := slices.Sorted(maps.Keys(s[AllKinds]))
	all := map[string]*Footprint{}
	for kind, held := range s {
		f := entry(all, kind)
		for _, due := range times {
			f.Seconds = append(f.Seconds, due.Seconds())
			f.MemoryMB.Points = append(f.MemoryMB.Points, megabytes(held[due].MemoryBytes))
			f.DiskMB.Points = append(f.DiskMB.Points, megabytes(held[due].DiskBytes))
			f.Goroutines.Points = append(f.Goroutines.Points, float64(held[due].Goroutines))
		}
		f.MemoryMB.close()
		f.DiskMB.close()
		f.Goroutines.close()
	}
	return all
}
