// Package report presents a drill's summary: as text, and as one HTML file that
// needs no network and runs no script.
package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"cellmend/internal/lab/check"
	"cellmend/internal/lab/history"
)

// table is one section of a report.
type table struct {
	Title string
	Head  []string
	Rows  [][]string
}

func (t *table) add(cells ...any) {
	row := make([]string, len(cells))
	for i, cell := range cells {
		switch v := cell.(type) {
		case check.Millis:
			row[i] = check.Number(float64(v))
		case float64:
			row[i] = check.Number(v)
		default:
			row[i] = fmt.Sprint(v)
		}
	}
	t.Rows = append(t.Rows, row)
}

func sorted[V any](m map[string]V) []string { return slices.Sorted(maps.Keys(m)) }

func meaning(promise string) string {
	return map[string]string{
		"P1": "a replica is repaired within 30 s",
		"P2": "one repair at a time changes a replica",
		"P3": "no replica is pointed at an older primary",
		"P4": "no shard-wide repair without the global lock",
		"P5": "no acknowledged write is lost",
	}[promise]
}

// Verdict says in a word how a promise stood.
func Verdict(p *check.Promise) string {
	switch {
	case p.Violations > 0:
		return "BROKEN"
	case p.Inconclusive:
		return "INCONCLUSIVE"
	}
	return "held"
}

// Measured writes a bound's figure.
func Measured(j check.Judged) string {
	if j.Measured == nil {
		return "none, or infinite"
	}
	return check.Number(*j.Measured)
}

// Met says in a word how a bound stood.
func Met(j check.Judged) string {
	if j.Met {
		return "met"
	}
	return "MISSED"
}

// distribution is a named set of times.
type distribution struct {
	name  string
	times *check.Times
}

func distributions(s *check.Summary) (all []distribution) {
	add := func(name string, t *check.Times) {
		if t.Count > 0 {
			all = append(all, distribution{name, t})
		}
	}
	stopped := func(name string, t *check.Stopped) {
		add(name, &t.Wall)
		add(name+" (while it ran)", &t.Times)
	}
	for _, name := range sorted(s.Repairs) {
		add("repair: "+name, s.Repairs[name])
	}
	for _, name := range sorted(s.Stopped) {
		stopped("repair, clock stopped: "+name, s.Stopped[name])
	}
	for _, name := range sorted(s.Outages) {
		add("outage: "+name, s.Outages[name])
	}
	for _, name := range sorted(s.Labels) {
		add("["+name+"] repairs", &s.Labels[name].Repairs)
		stopped("["+name+"] repairs, clock stopped", &s.Labels[name].Stopped)
		add("["+name+"] outages", &s.Labels[name].Outages)
		add("["+name+"] slow writes", &s.Labels[name].Slowdowns)
		add("["+name+"] writes", &s.Labels[name].Writes)
	}
	add("write latency", &s.Writes.Latency)
	return all
}

func tables(s *check.Summary) []*table {
	promises := &table{Title: "Promises", Head: []string{"promise", "", "verdict", "events judged"}}
	for _, name := range check.PromiseNames() {
		promises.add(name, meaning(name), Verdict(s.Promises[name]), s.Promises[name].Checked)
	}
	w := s.Writes
	writes := &table{Title: "Writes", Head: []string{
		"acknowledged", "refused", "unknown", "lost", "per second", "faults", "skipped", "failovers", "needless", "unsent",
	}}
	writes.add(w.Acknowledged, w.Refused, w.Unknown, w.Lost, int64(w.PerSecond), s.Faults, s.FaultsSkipped, s.Failovers, s.NeedlessFailovers, w.Unsent)
	times := &table{Title: "Wall times in ms (below 1,000 samples, p99 is the maximum)", Head: []string{"what", "count", "unfinished", "p50", "p99", "max"}}
	for _, d := range distributions(s) {
		times.add(d.name, d.times.Count, d.times.Unfinished, d.times.P50, d.times.P99, d.times.Max)
	}
	remedies := &table{Title: "Where the time went, by the agents' own account (median ms)", Head: []string{"fault", "count", "failed", "in all", "steps"}}
	for _, name := range sorted(s.Remedies) {
		r, steps := s.Remedies[name], []string{}
		for _, step := range r.Steps {
			steps = append(steps, step.Name+" "+check.Number(float64(step.P50)))
		}
		remedies.add(name, r.Took.Count, r.Failed, r.Took.P50, strings.Join(steps, ", "))
	}
	stores := &table{Title: "Stores", Head: []string{"store", "requests", "records read", "lock attempts", "p50 ms", "p99 ms"}}
	for _, name := range sorted(s.Stores) {
		store := s.Stores[name]
		stores.add(name, store.Requests, store.RecordsRead, store.LockAttempts, store.Latency.P50, store.Latency.P99)
	}
	cost := &table{Title: "Cost of the processes running at the end", Head: append([]string{""}, sorted(s.Cost)...)}
	counts, cores, memory := []any{"processes"}, []any{"cores"}, []any{"private MB"}
	for _, kind := range cost.Head[1:] {
		c := s.Cost[kind]
		counts, cores, memory = append(counts, c.Processes), append(cores, c.Cores), append(memory, int64(c.PrivateMB))
	}
	cost.add(counts...)
	cost.add(cores...)
	cost.add(memory...)
	spans := &table{Title: "Measured spans", Head: []string{"label", "writes a second", "records read", "cores", "private MB"}}
	for _, name := range sorted(s.Labels) {
		var sum check.Cost
		for _, c := range s.Labels[name].Cost {
			sum.Cores, sum.PrivateMB = sum.Cores+c.Cores, sum.PrivateMB+c.PrivateMB
		}
		if label := s.Labels[name]; len(label.Cost) > 0 {
			spans.add(name, int64(label.Acknowledged), label.RecordsRead, sum.Cores, int64(sum.PrivateMB))
		}
	}
	// A terminal shows the end, so the verdicts come last.
	all := append(timetable(s), times, stagesTable(s), remedies, stores, spans, footprintTable(s), bounds("Expectations", s.Expectations), cost, needlessTable(s), writes, promises, bounds("Goals", s.Goals))
	return slices.DeleteFunc(all, func(t *table) bool { return len(t.Rows) == 0 })
}

func stagesTable(s *check.Summary) *table {
	t := &table{Title: "Stages, in ms since the fault: p50 (p99)", Head: []string{"what", "noticed", "locked", "changed", "following", "first write"}}
	add := func(name string, stages *check.Stages) {
		cells := []any{name}
		for _, times := range stages.InOrder() {
			cell := "-"
			if times.Count > 0 {
				cell = fmt.Sprintf("%s (%s)", check.Number(float64(times.P50)), check.Number(float64(times.P99)))
			}
			cells = append(cells, cell)
		}
		if stages.FirstWrite.Count > 0 {
			t.add(cells...)
		}
	}
	for _, name := range sorted(s.Labels) {
		add("["+name+"] repairs", &s.Labels[name].RepairStages)
		add("["+name+"] outages", &s.Labels[name].OutageStages)
	}
	return t
}

func bounds(title string, all []check.Judged) *table {
	t := &table{Title: title, Head: []string{"what", "limit", "measured", ""}}
	for _, j := range all {
		name := j.Figure
		if j.Name != "" {
			name = j.Name
		}
		t.add(name, j.Limit, Measured(j), Met(j))
	}
	return t
}

// findings lists everything that kept a run from passing, apart from its bounds.
func findings(s *check.Summary) (all []history.Finding) {
	add := func(prefix string, list []history.Finding) {
		for _, f := range list {
			f.Text = prefix + f.Text
			all = append(all, f)
		}
	}
	for _, name := range check.PromiseNames() {
		add(name+" broken: ", s.Promises[name].Findings)
		add(name+" inconclusive: ", s.Promises[name].Holes)
	}
	add("", s.Problems)
	return all
}

func headline(s *check.Summary) string {
	replicas := "replicas"
	if s.Packed {
		replicas = "packed replicas"
	}
	text := fmt.Sprintf("seed %d, size %s: %d shards, %d %s of %s", s.Seed, s.Size, s.Shards, s.Replicas, replicas, s.Engine)
	if s.Machines > 1 {
		text += fmt.Sprintf(" on %d machines", s.Machines)
	}
	return text
}

// printable keeps a history's text from moving a terminal's cursor.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if r < ' ' || r >= 0x7f && r < 0xa0 {
			return ' '
		}
		return r
	}, text)
}

// Text writes a summary for a terminal, with the verdict last.
func Text(out io.Writer, s *check.Summary) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for _, t := range tables(s) {
		fmt.Fprintf(w, "%s\n", t.Title)
		for _, row := range append([][]string{t.Head}, t.Rows...) {
			for _, cell := range row {
				fmt.Fprint(w, "\t", printable(cell))
			}
			fmt.Fprintln(w)
		}
		fmt.Fprintln(w)
	}
	for _, f := range findings(s) {
		fmt.Fprintln(w, "!", printable(f.Text))
		for _, line := range f.Evidence {
			fmt.Fprintln(w, "     ", printable(line))
		}
	}
	for _, note := range s.Notes {
		fmt.Fprintln(w, "Note:", printable(note))
	}
	fmt.Fprintln(w, printable(fmt.Sprintf("%s %s (%s)", s.Drill, strings.ToUpper(s.Verdict), headline(s))))
	return w.Flush()
}
