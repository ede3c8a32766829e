package main

import (
	"fmt"
	"maps"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"

	"cellmend/internal/lab/bench"
)

// tail draws, for each run, the share of a figure's samples that took at least each time.
func tail(rows []*bench.Row, controllers []string, drill, figure, title string) (chart, error) {
	i := slices.IndexFunc(rows, func(r *bench.Row) bool { return r.Drill == drill && r.Goal.Figure == figure && r.Goal.Times == "" })
	if i < 0 || rows[i].Goal.AtMost == nil {
		return chart{}, errNoData
	}
	p := logPlot(title)
	p.Y.Scale, p.Y.Tick.Marker = plot.LogScale{}, decades("%")
	p.Y.Min, p.Y.Max, p.Legend.Top, p.Legend.Left = 1, 100, false, true
	for n, controller := range controllers {
		samples := rows[i].Samples[controller]
		for run, sample := range samples {
			line, err := plotter.NewLine(slower(sample))
			if err != nil {
				return chart{}, err
			}
			line.Color, line.Width = shade(n), 1.3
			if p.Add(line); run == 0 {
				p.Legend.Add(fmt.Sprintf("%s, a line for each run", controller), line)
			}
		}
	}
	goal, err := markGoal(p, *rows[i].Goal.AtMost)
	if err != nil {
		return chart{}, err
	}
	p.Legend.Add("the goal, for the slowest 1%", goal)
	p.X.Min, p.X.Max, p.Y.Min = p.X.Min/1.2, p.X.Max*1.2, p.Y.Min/4
	return chart{p, 280}, nil
}

// slower leaves out the points that would fall within 2% of the last on both axes.
func slower(sample bench.Sample) (points plotter.XYs) {
	left, times := sample.Count, slices.Sorted(maps.Keys(sample.Finished))
	for i, micros := range times {
		point := plotter.XY{X: float64(max(micros, 1)) / 1000, Y: 100 * float64(left) / float64(sample.Count)}
		if last := len(points) - 1; i == 0 || i == len(times)-1 || point.X > points[last].X*1.02 || point.Y < points[last].Y/1.02 {
			points = append(points, point)
		}
		left -= sample.Finished[micros]
	}
	return points
}
