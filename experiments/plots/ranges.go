package main

import (
	"math"
	"slices"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"

	"cellmend/internal/lab/bench"
)

// ranges draws a line for each row, with each controller's median and range on it.
type ranges struct {
	names []string
	// values are by row and then by controller, and each list is in order.
	values [][][]float64
}

func (r *ranges) add(name string, values ...[]float64) {
	r.names, r.values = slices.Insert(r.names, 0, name), slices.Insert(r.values, 0, values)
}

// DataRange implements plot.DataRanger, with room at the right for what is unfinished and at the top for a legend.
func (r *ranges) DataRange() (left, right, bottom, top float64) {
	left, right = 10, 10
	for _, v := range slices.Concat(slices.Concat(r.values...)...) {
		if v > 0 && !math.IsInf(v, 0) {
			left, right = min(left, v), max(right, v)
		}
	}
	return left / 1.3, right * 2, -0.7, float64(len(r.names)) - 0.3
}

// Plot implements plot.Plotter. A zero is drawn at the left edge, and an infinity as a cross at the right.
func (r *ranges) Plot(c draw.Canvas, p *plot.Plot) {
	toX, toY := p.Transforms(&c)
	x := func(v float64) vg.Length { return toX(min(max(v, p.X.Min), p.X.Max/1.2)) }
	for row, controllers := range r.values {
		for n, values := range controllers {
			if len(values) == 0 {
				continue
			}
			y, median := toY(float64(row))+vg.Length(len(controllers)-1-2*n)*1.5, values[len(values)/2]
			c.StrokeLine2(draw.LineStyle{Color: shade(n), Width: 2}, x(values[0]), y, x(values[len(values)-1]), y)
			c.DrawGlyph(glyph(n, math.IsInf(median, 0)), vg.Point{X: x(median), Y: y})
		}
	}
}

func glyph(controller int, unfinished bool) draw.GlyphStyle {
	if unfinished {
		return draw.GlyphStyle{Color: shade(controller), Radius: 4, Shape: draw.CrossGlyph{}}
	}
	return draw.GlyphStyle{Color: shade(controller), Radius: 3, Shape: draw.CircleGlyph{}}
}

func (r *ranges) chart(title string, legendLines int) (chart, error) {
	if len(r.names) == 0 {
		return chart{}, errNoData
	}
	p := logPlot(title)
	p.Add(r)
	p.NominalY(r.names...)
	p.Y.Padding = 8
	p.Y.Max += float64(legendLines)
	return chart{p, vg.Length(45 + 13*(len(r.names)+legendLines))}, nil
}

// shares draws each of cellmend's figures as a share of its upper limit.
func shares(rows []*bench.Row) (chart, error) {
	var r ranges
	for _, row := range rows {
		values := counted(row.Samples[bench.Product])
		if row.Goal.AtMost == nil || *row.Goal.AtMost == 0 || len(values) == 0 {
			continue
		}
		for i := range values {
			values[i] = max(100*values[i] / *row.Goal.AtMost, 1)
		}
		r.add(name(rows, row), values)
	}
	c, err := r.chart("Each figure as a share of its goal, from 1% up: median and range", 0)
	if err == nil {
		c.X.Tick.Marker, c.X.Max = decades("%"), max(c.X.Max, 150)
		_, err = markGoal(c.Plot, 100)
	}
	return c, err
}

// versus draws the times that both cellmend and a baseline have.
func versus(rows []*bench.Row, controllers []string) (chart, error) {
	var r ranges
	drawn := make([]bool, len(controllers))
	for _, row := range rows {
		var values [][]float64
		for _, controller := range controllers {
			values = append(values, counted(row.Samples[controller]))
		}
		if !strings.HasSuffix(row.Goal.Figure, "_ms") || row.Goal.Times != "" || len(values[0]) == 0 || len(slices.Concat(values[1:]...)) == 0 {
			continue
		}
		r.add(name(rows, row), values...)
		for n := range values {
			drawn[n] = drawn[n] || len(values[n]) > 0
		}
	}
	c, err := r.chart("Milliseconds: median and range", len(controllers)+1)
	if err != nil {
		return c, err
	}
	for n, controller := range controllers {
		if drawn[n] {
			c.Legend.Add(controller, &plotter.Scatter{GlyphStyle: glyph(n, false)})
		}
	}
	c.Legend.Add("unfinished", &plotter.Scatter{GlyphStyle: glyph(1, true)})
	return c, nil
}

// counted leaves out the figures of runs that broke a promise, but not what they left unfinished.
func counted(samples []bench.Sample) []float64 {
	return bench.Values(slices.DeleteFunc(slices.Clone(samples), func(s bench.Sample) bool { return len(s.Unkept) > 0 && s.Value != nil }))
}

// name adds a row's drill where another has a goal of the same name.
func name(rows []*bench.Row, row *bench.Row) string {
	if slices.ContainsFunc(rows, func(other *bench.Row) bool { return other != row && other.Name() == row.Name() }) {
		return row.Name() + " (" + row.Drill + ")"
	}
	return row.Name()
}
