package report

import (
	"fmt"
	"strings"
	"time"

	"cellmend/internal/lab/check"
)

// quantity is one of the curves that each kind of process has.
type quantity struct {
	name string
	of   func(*check.Footprint) *check.Curve
}

func quantities() []quantity {
	return []quantity{
		{"memory MB", func(f *check.Footprint) *check.Curve { return &f.MemoryMB }},
		{"disk MB", func(f *check.Footprint) *check.Curve { return &f.DiskMB }},
		{"goroutines", func(f *check.Footprint) *check.Curve { return &f.Goroutines }},
	}
}

func footprintTable(s *check.Summary) *table {
	t := &table{Title: "Footprint: the median of the run's middle third, and of its last", Head: []string{""}}
	for _, q := range quantities() {
		t.Head = append(t.Head, q.name)
	}
	for _, kind := range sorted(s.Footprint) {
		cells := []any{kind}
		for _, q := range quantities() {
			text := ""
			if c := q.of(s.Footprint[kind]); c.Growth != nil {
				text = fmt.Sprintf("%.0f to %.0f (%+.0f%%)", c.Middle, c.Last, 100*(*c.Growth-1))
			}
			cells = append(cells, text)
		}
		t.add(cells...)
	}
	return t
}

// plot is one quantity over time, with a line for each kind of process.
type plot struct {
	Name, Peak, Length string
	Lines              []plotLine
}

type plotLine struct{ Kind, Points string }

const (
	footprintWidth  = 280.0
	footprintHeight = 160.0
)

func drawFootprint(s *check.Summary) (plots []plot) {
	whole := s.Footprint[check.AllKinds]
	if whole == nil {
		return nil
	}
	length := max(whole.Seconds[len(whole.Seconds)-1], 1)
	for _, q := range quantities() {
		peak := max(q.of(whole).Peak, 1)
		p := plot{Name: q.name, Peak: fmt.Sprintf("%.0f", peak), Length: (time.Duration(length) * time.Second).String()}
		for _, kind := range sorted(s.Footprint) {
			var points strings.Builder
			for i, v := range q.of(s.Footprint[kind]).Points {
				fmt.Fprintf(&points, "%.1f,%.1f ", footprintWidth*whole.Seconds[i]/length, footprintHeight*(1-v/peak))
			}
			p.Lines = append(p.Lines, plotLine{kind, points.String()})
		}
		plots = append(plots, p)
	}
	return plots
}
