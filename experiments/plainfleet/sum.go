package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"cellmend/internal/lab/history"
)

// outcomes has the times of the work that succeeded.
type outcomes struct {
	Offered int64             `json:"offered"`
	Times   history.Histogram `json:"times"`
}

func (o *outcomes) add(more outcomes) {
	if o.Offered += more.Offered; o.Times == nil {
		o.Times = history.Histogram{}
	}
	o.Times.Merge(more.Times)
}

// percentile counts work that failed as infinitely slow.
func (o *outcomes) percentile(p int64) string {
	if took, finished := o.Times.Nth((o.Offered*p + 99) / 100); finished {
		return took.Round(100 * time.Microsecond).String()
	}
	return "never"
}

// step is one machine's result of one rate.
type step struct {
	Rate    float64            `json:"rate"`
	Writes  outcomes           `json:"writes"`
	Repairs outcomes           `json:"repairs"`
	Cores   history.Processors `json:"cores"`
}

// sum prints a table of all the machines' steps.
func sum(in io.Reader, out io.Writer) error {
	all := map[float64]step{}
	for lines := json.NewDecoder(in); lines.More(); {
		var s step
		if err := lines.Decode(&s); err != nil {
			return err
		}
		total := all[s.Rate]
		total.Writes.add(s.Writes)
		total.Repairs.add(s.Repairs)
		total.Cores.Add(s.Cores, 1)
		all[s.Rate] = total
	}
	fmt.Fprintln(out, "| Offered a second | Acknowledged | Write: typical; slowest 1% | Mended: typical; slowest 1% | Cores: computing; stolen |\n| --- | --- | --- | --- | --- |")
	for _, rate := range slices.Sorted(maps.Keys(all)) {
		s := all[rate]
		fmt.Fprintf(out, "| %.0f | %d of %d | %s; %s | %s; %s | %.1f; %.1f |\n", rate, s.Writes.Times.Count(), s.Writes.Offered,
			s.Writes.percentile(50), s.Writes.percentile(99), s.Repairs.percentile(50), s.Repairs.percentile(99), s.Cores.Computing, s.Cores.Stolen)
	}
	return nil
}
