package bench

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"cellmend/internal/lab/history"
)

// Row is one goal at one size.
type Row struct {
	Goal  history.Bound `json:"goal"`
	Drill string        `json:"drill"`
	Size  string        `json:"size"`
	// Met says that cellmend ran, and met it in every run, and that every run passed.
	Met bool `json:"met"`
	// Samples are by controller.
	Samples map[string][]Sample `json:"samples"`
}

// Sample is one run's figure.
type Sample struct {
	Seed     uint64   `json:"seed"`
	Verdict  string   `json:"verdict"`
	Unkept   []string `json:"unkept,omitempty"`
	Troubled bool     `json:"troubled,omitempty"`
	Measured *float64 `json:"measured"`
	Value    *float64 `json:"value"`
	// Floor is the least that Value could be on the run's machine, if the goal names one.
	Floor *float64 `json:"floor,omitempty"`
	// Count is how many times a percentile is taken from, with the Unfinished.
	Count      int64             `json:"count,omitempty"`
	Unfinished int64             `json:"unfinished,omitempty"`
	Finished   history.Histogram `json:"-"`
}

// Rows gathers the results by goal.
func Rows(results []Result) []*Row {
	var rows []*Row
	for _, r := range results {
		for _, f := range r.Figures {
			i := slices.IndexFunc(rows, func(row *Row) bool {
				return row.Size == r.Size && row.Drill == r.Drill && reflect.DeepEqual(row.Goal, f.Goal)
			})
			if i < 0 {
				i, rows = len(rows), append(rows, &Row{Goal: f.Goal, Drill: r.Drill, Size: r.Size, Samples: map[string][]Sample{}})
			}
			row := rows[i]
			if r.Controller == Product {
				row.Met = (row.Met || len(row.Samples[Product]) == 0) && f.Met && r.Verdict == passed
			}
			row.Samples[r.Controller] = append(row.Samples[r.Controller], Sample{
				Seed: r.Seed, Verdict: r.Verdict, Unkept: r.Unkept, Troubled: r.Troubled, Measured: f.Measured, Value: f.Value, Floor: r.floorOf(f.Goal),
				Count: f.Finished.Count() + f.Unfinished, Unfinished: f.Unfinished, Finished: f.Finished,
			})
		}
	}
	return rows
}

// Name is the goal's, or else its figure's.
func (r *Row) Name() string { return cmp.Or(r.Goal.Name, r.Goal.Figure) }

// Values returns the samples' figures in order, with the unfinished as infinite.
// It leaves out the runs that measured nothing.
func Values(samples []Sample) (values []float64) {
	for _, s := range samples {
		if s.Value != nil {
			values = append(values, *s.Value)
		} else if s.Measured == nil && s.Unfinished > 0 {
			values = append(values, math.Inf(1))
		}
	}
	slices.Sort(values)
	return values
}

// Baselines lists the controllers other than cellmend.
func Baselines(results []Result) (names []string) {
	for _, r := range results {
		if r.Controller != Product {
			names = append(names, r.Controller)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Print writes a table of the runs, and then one of the goals, with each figure as
// its median and range. n is the fewest samples that any run's percentile is from.
func Print(out io.Writer, results []Result) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "run\tseconds\tCPU busy\tiowait\tstolen\tms for a sync, round trip, handshake, start\tverdict on the promises and the drill's expectations")
	for _, r := range results {
		fmt.Fprintf(w, "%s\t%.0f\t%.0f%%\t%.0f%%\t%.0f%%\t%s\t%s\n", r.Name(), r.Seconds, r.Busy, r.IOWait, r.Stolen, r.costs(), r.outcome())
	}
	size, baselines := "", Baselines(results)
	for _, row := range Rows(results) {
		if row.Size != size {
			size = row.Size
			fmt.Fprintf(w, "\ncase, at the %s size\tdrill\tfloor\tgoal\t%s\t\t%s\n", size, Product, strings.Join(baselines, "\t"))
		}
		met := "MISSED"
		if row.Met {
			met = "met"
		} else if len(row.Samples[Product]) == 0 {
			met = ""
		}
		cells := []string{row.Name(), row.Drill, row.floor(), limit(row.Goal), row.describe(Product), met}
		for _, name := range baselines {
			cells = append(cells, row.describe(name))
		}
		fmt.Fprintln(w, strings.Join(cells, "\t"))
	}
	return w.Flush()
}

func (r Result) costs() string {
	c := r.Costs
	if c == nil {
		return "-"
	}
	return fmt.Sprintf("%g, %g, %g, %g", milliseconds(c.Sync), milliseconds(c.Trip), milliseconds(c.Handshake), milliseconds(c.Start))
}

// floor is the median over all the runs.
func (r *Row) floor() string {
	var floors []float64
	for _, samples := range r.Samples {
		for _, s := range samples {
			if s.Floor != nil {
				floors = append(floors, *s.Floor)
			}
		}
	}
	if slices.Sort(floors); len(floors) == 0 {
		return "-"
	}
	return number(r.Goal, floors[len(floors)/2])
}

func limit(goal history.Bound) string {
	var limits []string
	if goal.AtLeast != nil {
		limits = append(limits, "≥ "+number(goal, *goal.AtLeast))
	}
	if goal.AtMost != nil {
		limits = append(limits, "≤ "+number(goal, *goal.AtMost))
	}
	return strings.Join(limits, ", ")
}

// number keeps four digits, or all of those before the point.
func number(goal history.Bound, v float64) string {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(v, 'g', 4, 64), 64) // it was just formatted
	switch {
	case math.IsInf(v, 0):
		return "unfinished"
	case goal.Times != "":
		return humanize.Commaf(math.Round(v*100)/100) + "×"
	case v >= 1000:
		rounded = math.Round(v)
	}
	return humanize.Commaf(rounded)
}

func (r *Row) describe(controller string) string {
	samples := r.Samples[controller]
	if len(samples) == 0 {
		return "-"
	}
	text, values := "no figure", Values(samples)
	if len(values) > 0 {
		text = number(r.Goal, values[len(values)/2])
		if least, most := values[0], values[len(values)-1]; least != most {
			text += fmt.Sprintf(" (%s to %s)", number(r.Goal, least), number(r.Goal, most))
		}
	}
	if fewest := slices.MinFunc(samples, func(a, b Sample) int { return cmp.Compare(a.Count, b.Count) }).Count; fewest > 0 && r.Goal.Times == "" {
		text += " n=" + humanize.Comma(fewest)
	}
	if notes := caveats(samples, values, controller == Product); len(notes) > 0 {
		text += " [" + strings.Join(notes, "; ") + "]"
	}
	return text
}

// caveats says what a figure can't be read without. A baseline need not meet a drill's expectations.
func caveats(samples []Sample, values []float64, mustPass bool) (notes []string) {
	var count, unfinished int64
	for _, s := range samples {
		count, unfinished = count+s.Count, unfinished+s.Unfinished
		if notes = append(notes, s.Unkept...); s.Verdict == unjudged || mustPass && s.Verdict != passed && len(s.Unkept) == 0 {
			notes = append(notes, "run "+s.Verdict)
		}
		if s.Troubled {
			notes = append(notes, "not run as written")
		}
	}
	slices.Sort(notes)
	notes = slices.Compact(notes)
	if unfinished > 0 {
		notes = slices.Insert(notes, 0, fmt.Sprintf("%s of %s unfinished", humanize.Comma(unfinished), humanize.Comma(count)))
	}
	if len(values) > 0 && len(values) < len(samples) {
		notes = append(notes, fmt.Sprintf("from %d of %d runs", len(values), len(samples)))
	}
	return notes
}
