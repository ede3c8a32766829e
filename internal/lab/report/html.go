package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"cellmend/internal/lab/check"
	"cellmend/internal/lab/history"
)

//go:embed report.html
var page string

// The drawings' sizes, in their own units.
const (
	plotWidth   = 1000.0
	rateHeight  = 90.0
	laneGap     = 12.0
	rowHeight   = 5.0
	rowsInLane  = 10
	curveWidth  = 280.0
	curveHeight = 70.0
)

type timeline struct {
	Height, RateHeight float64
	Peak               int64
	Acknowledged       string
	Failed             string
	Lanes              []lane
	Ticks              []tick
}

type lane struct {
	Name, Class string
	Y           float64
	Bars        []bar
}

type bar struct {
	X, Y, Width float64
	Text        string
	Bad         bool
}

type tick struct {
	X    float64
	Text string
}

// curve is the share of a distribution that is done by each time, on a log scale.
type curve struct {
	Name, Points string
	Ticks        []tick
}

// HTML writes a summary as one page.
func HTML(out io.Writer, s *check.Summary) error {
	t, err := template.New("report").Funcs(template.FuncMap{
		"bad": func(cell string) bool { return slices.Contains([]string{"BROKEN", "INCONCLUSIVE", "MISSED"}, cell) },
	}).Parse(page)
	if err != nil {
		return err
	}
	var curves []curve
	for _, d := range distributions(s) {
		curves = append(curves, drawCurve(d))
	}
	verdictsFirst := tables(s)
	slices.Reverse(verdictsFirst)
	return t.Execute(out, map[string]any{
		"Summary": s, "Headline": headline(s), "Findings": findings(s), "Tables": verdictsFirst, "Timeline": drawTimeline(&s.Timeline), "Curves": curves,
		"Footprint": drawFootprint(s),
	})
}

func drawTimeline(t *check.Timeline) timeline {
	length := max(t.Length, time.Second)
	x := func(at time.Duration) float64 {
		return math.Round(10*plotWidth*min(max(float64(at)/float64(length), 0), 1)) / 10
	}
	drawn := timeline{Height: rateHeight + laneGap, RateHeight: rateHeight}
	width := t.Rate.Width()
	peak := 1.0
	for _, w := range t.Rate.Slots {
		peak = max(peak, float64(w.Acknowledged), float64(w.Refused+w.Unknown))
	}
	line := func(count func(history.Writes) int64) string {
		var points strings.Builder
		for i, w := range t.Rate.Slots {
			fmt.Fprintf(&points, "%g,%.1f ", x(time.Duration(i)*width+width/2), rateHeight*(1-float64(count(w))/peak))
		}
		return points.String()
	}
	drawn.Peak = int64(peak / width.Seconds())
	drawn.Acknowledged = line(func(w history.Writes) int64 { return w.Acknowledged })
	drawn.Failed = line(func(w history.Writes) int64 { return w.Refused + w.Unknown })

	for _, source := range []struct {
		name  string
		spans *check.Spans
	}{{"faults", &t.Faults}, {"repairs", &t.Repairs}, {"outages", &t.Outages}, {"terms", &t.Terms}} {
		l := lane{Name: fmt.Sprintf("%s: %d", source.name, source.spans.Total), Class: source.name, Y: drawn.Height}
		for i, span := range source.spans.Sample {
			l.Bars = append(l.Bars, bar{
				X: x(span.From), Y: float64(i%rowsInLane) * rowHeight, Width: max(x(span.To)-x(span.From), 1.5), Bad: span.Bad,
				Text: fmt.Sprintf("%s, at %.3f s, for %v", span.Text, span.From.Seconds(), (span.To - span.From).Round(100*time.Microsecond)),
			})
		}
		drawn.Lanes, drawn.Height = append(drawn.Lanes, l), drawn.Height+rowsInLane*rowHeight+laneGap
	}
	step := time.Second
	for factors := []time.Duration{5, 2, 3, 2}; length/step > 12; factors = append(factors[1:], factors[0]) {
		step *= factors[0]
	}
	for at := time.Duration(0); at <= length; at += step {
		drawn.Ticks = append(drawn.Ticks, tick{x(at), at.String()})
	}
	return drawn
}

func drawCurve(d distribution) curve {
	const shortest, decades = 2, 6 // 100 µs to 100 s
	x := func(micros float64) float64 {
		return curveWidth * min(max(math.Log10(micros)-shortest, 0)/decades, 1)
	}
	c := curve{Name: d.name}
	for i, text := range []string{"1 ms", "10 ms", "100 ms", "1 s", "10 s"} {
		c.Ticks = append(c.Ticks, tick{math.Round(x(math.Pow10(3 + i))), text})
	}
	var points strings.Builder
	done, y := int64(0), curveHeight
	fmt.Fprintf(&points, "0,%g ", y)
	for _, micros := range slices.Sorted(maps.Keys(d.times.Finished)) {
		done += d.times.Finished[micros]
		if next := curveHeight * (1 - float64(done)/float64(d.times.Count)); y-next >= 0.2 || done+d.times.Unfinished == d.times.Count {
			fmt.Fprintf(&points, "%.1f,%.1f %[1]f,%.1[3]f ", x(float64(micros)), y, next)
			y = next
		}
	}
	c.Points = points.String() + fmt.Sprintf("%g,%.1f", curveWidth, y)
	return c
}
