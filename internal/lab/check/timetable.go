package check

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"cellmend/internal/lab/history"
)

// Phase is one row of a timetable: the repairs or the outages that share a label, or a measured span.
type Phase struct {
	Name string `json:"name"`
	// Times are of single repairs or outages. A repair's runs from the end of any fault that lasted.
	Times Times `json:"times"`
	// A machine has finished when its slowest one has ended. These say when half, 90% and all of the machines had.
	Half   Millis `json:"half_ms"`
	Ninety Millis `json:"ninety_ms"`
	Last   Millis `json:"last_ms"`
	// Slowest are the three machines that finished last, the very last first.
	Slowest []Straggler `json:"slowest"`

	// From and Until are seconds of the timeline, from the phase's first fault until 90% of its repairs or outages had ended.
	// The rest describes that span, in cores or as rates, summed over the machines.
	From       float64                     `json:"from_s"`
	Until      float64                     `json:"until_s"`
	Processors history.Processors          `json:"cores"`
	Counts     history.Counts              `json:"per_second"`
	Kinds      map[string]*history.Threads `json:"kinds"`
	RoundTrips Times                       `json:"round_trips"`
	Syncs      Times                       `json:"syncs"`
}

// Straggler has what may explain why a machine was late: more work, less idle time, or a hypervisor that took its time.
type Straggler struct {
	Machine       int     `json:"machine"`
	Finished      Millis  `json:"finished_ms"`
	Count         int     `json:"count"`
	IdlePercent   float64 `json:"idle_percent"`
	StolenPercent float64 `json:"stolen_percent"`
}

const stragglersShown = 3

// timed is a repair or an outage, on the machine that probed it.
type timed struct {
	machine      int
	began, ended int64
	finished     bool
}

type interval struct{ from, until int64 }

// overlap is how much of a Usage event's time lies in the interval.
func (i interval) overlap(e history.Event) time.Duration {
	return time.Duration(max(min(e.At, i.until)-max(e.Usage.From, i.from), 0))
}

// timetable gathers what the phases are made from. No verdict rests on it.
type timetable struct {
	clock
	// wanted is false for an ordinary run, whose judging must not take more memory as it grows longer.
	wanted   bool
	timed    map[string][]timed
	measured map[string]interval
	// usage is by machine.
	usage map[int][]history.Event
}

func newTimetable(c clock, wanted bool) *timetable {
	return &timetable{clock: c, wanted: wanted, timed: map[string][]timed{}, measured: map[string]interval{}, usage: map[int][]history.Event{}}
}

func (t *timetable) event(from *source, e history.Event) {
	if !t.wanted {
		return
	}
	add := func(fault int, label, kind string, began, ended int64, finished bool) {
		if name := label + ": " + kind; label != "" && from.voids[fault] == nil {
			t.timed[name] = append(t.timed[name], timed{from.Begin.Machine, began, ended, finished})
		}
	}
	switch r, o := e.Repair, e.Outage; {
	case e.Usage != nil:
		t.usage[from.Begin.Machine] = append(t.usage[from.Begin.Machine], e)
	case e.Meter != nil && e.Meter.Label != "":
		t.measured[e.Meter.Label] = interval{e.Meter.From, e.Meter.Until}
	case o != nil && !o.Slow:
		add(o.Fault, o.Label, "outages", o.Began, o.Ended, o.Finished)
	case r != nil && (r.Healthy || !r.Superseded):
		began := r.Began
		for _, stop := range r.Stops {
			if stop.Reason == history.StillFaulty {
				began = stop.To
			}
		}
		add(r.Fault, r.Label, "repairs", began, r.Ended, r.Healthy)
	}
}

// phases returns the rows in the order of their beginnings.
func (t *timetable) phases() (all []*Phase) {
	for name, span := range t.measured {
		p := &Phase{Name: name}
		t.divide(p, span)
		all = append(all, p)
	}
	for name, samples := range t.timed {
		all = append(all, t.phase(name, samples))
	}
	slices.SortFunc(all, func(a, b *Phase) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.Name, b.Name)) })
	return all
}

// atPercent returns the first of some sorted values that at least a percentage of them do not exceed.
func atPercent[V any](sorted []V, percent int) V { return sorted[(len(sorted)*percent+99)/100-1] }

func (t *timetable) phase(name string, samples []timed) *Phase {
	p, machines := &Phase{Name: name}, map[int]*Straggler{}
	slices.SortFunc(samples, func(a, b timed) int { return cmp.Compare(a.ended, b.ended) })
	span := interval{math.MaxInt64, atPercent(samples, 90).ended}
	for _, s := range samples {
		took, m := time.Duration(s.ended-s.began), entry(machines, s.machine)
		p.Times.add(took, s.finished)
		m.Machine, m.Count, m.Finished = s.machine, m.Count+1, max(m.Finished, millis(took))
		if span.from = min(span.from, s.began); !s.finished {
			m.Finished = Millis(math.Inf(1))
		}
	}
	p.Times.close()
	inOrder := slices.SortedFunc(maps.Values(machines), func(a, b *Straggler) int {
		return cmp.Or(cmp.Compare(a.Finished, b.Finished), cmp.Compare(a.Machine, b.Machine))
	})
	p.Half, p.Ninety, p.Last = atPercent(inOrder, 50).Finished, atPercent(inOrder, 90).Finished, atPercent(inOrder, 100).Finished
	cores := t.divide(p, span)
	for _, m := range slices.Backward(inOrder[max(len(inOrder)-stragglersShown, 0):]) {
		if c := cores[m.Machine]; c.All() > 0 {
			m.IdlePercent, m.StolenPercent = 100*(c.Idle+c.Disk)/c.All(), 100*c.Stolen/c.All()
		}
		p.Slowest = append(p.Slowest, *m)
	}
	return p
}

// divide fills in what the machines did during a span, and returns each one's cores.
// A sample counts by the part of it that lies in the span.
func (t *timetable) divide(p *Phase, span interval) map[int]history.Processors {
	p.From, p.Until, p.Kinds = t.since(span.from).Seconds(), t.since(span.until).Seconds(), map[string]*history.Threads{}
	byMachine := map[int]history.Processors{}
	for machine, samples := range t.usage {
		var cores history.Processors
		// A busy machine's first sample comes late, so its samples may not cover the whole span.
		var covered time.Duration
		for _, e := range samples {
			covered += span.overlap(e)
		}
		for _, e := range samples {
			u := e.Usage
			if span.overlap(e) == 0 {
				continue
			}
			weight := span.overlap(e).Seconds() / time.Duration(e.At-u.From).Seconds() / covered.Seconds()
			cores.Add(u.Processors, weight)
			p.Counts.Add(u.Counts, weight)
			for kind, threads := range u.Kinds {
				entry(p.Kinds, kind).Add(threads, weight)
			}
			p.RoundTrips.merge(u.RoundTrips)
			p.Syncs.merge(u.Syncs)
		}
		byMachine[machine] = cores
		p.Processors.Add(cores, 1)
	}
	p.RoundTrips.close()
	p.Syncs.close()
	return byMachine
}
