package bench

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"github.com/prometheus/procfs"

	"cellmend/internal/lab/check"
	"cellmend/internal/lab/floor"
	"cellmend/internal/lab/history"
)

// Product is the Controller of a run with cellmend's own agents, and Earlier that of one on another build's programs.
const (
	Product = "cellmend"
	Earlier = "earlier build"
)

const (
	passed       = "passed"
	unjudged     = "did not finish"
	resultSuffix = ".result.json"
	version      = 1
)

// Result is what a bench keeps of one run.
type Result struct {
	Version    int    `json:"version"`
	Drill      string `json:"drill"`
	Size       string `json:"size"`
	Seed       uint64 `json:"seed"`
	Controller string `json:"controller"`
	// Verdict is the drill's, and Reasons say why it did not pass.
	Verdict string   `json:"verdict"`
	Reasons []string `json:"reasons,omitempty"`
	// Unkept lists the promises that were broken or could not be judged.
	Unkept []string `json:"unkept,omitempty"`
	// Troubled says that the drill had problems of its own, such as a fault that found no healthy target.
	Troubled bool    `json:"troubled,omitempty"`
	Seconds  float64 `json:"seconds"`
	// These are percentages of the machine's CPU time during the run.
	Busy    float64  `json:"busy_percent"`
	IOWait  float64  `json:"iowait_percent"`
	Stolen  float64  `json:"stolen_percent"`
	Figures []Figure `json:"figures"`
	// Costs were measured just before the run. An earlier build's results have none.
	Costs *floor.Costs `json:"costs,omitempty"`
}

// Figure is how one run stood against one goal.
type Figure struct {
	Goal history.Bound `json:"goal"`
	Met  bool          `json:"met"`
	// Measured is null if the run has no such figure, or it is infinite.
	Measured *float64 `json:"measured"`
	// Value is what the goal's limit applies to: Measured, divided by Goal.Times if there is one.
	Value *float64 `json:"value"`
	// A percentile comes with its samples: the finished ones by microseconds, and the rest.
	Finished   history.Histogram `json:"finished,omitempty"`
	Unfinished int64             `json:"unfinished,omitempty"`
}

// Name is unique among the runs of one bench.
func (r Result) Name() string {
	controller := strings.FieldsFunc(r.Controller, func(c rune) bool { return strings.ContainsRune(" -/=", c) })
	return fmt.Sprintf("%s-%s-%s-%d", r.Drill, r.Size, strings.Join(controller, "-"), r.Seed)
}

// floorOf prices a goal's floor in milliseconds, or returns nil if it has none.
func (r Result) floorOf(goal history.Bound) *float64 {
	path, err := floor.Named(goal.Floor)
	if err != nil || r.Costs == nil {
		return nil
	}
	return new(milliseconds(r.Costs.Of(path)))
}

func milliseconds(d time.Duration) float64 {
	return float64(d.Round(10*time.Microsecond)) / float64(time.Millisecond)
}

func (r Result) outcome() string {
	if len(r.Reasons) == 0 {
		return r.Verdict
	}
	return fmt.Sprintf("%s: %.140s", r.Verdict, strings.Join(r.Reasons, "; "))
}

func (r *Result) judge(s *check.Summary) {
	r.Verdict, r.Reasons, r.Figures = s.Verdict, nil, nil
	for _, name := range slices.Sorted(maps.Keys(s.Promises)) {
		switch p := s.Promises[name]; {
		case p.Violations > 0:
			r.Unkept = append(r.Unkept, name+" broken")
		case !p.Held:
			r.Unkept = append(r.Unkept, name+" not shown")
		}
	}
	r.Reasons = slices.Clone(r.Unkept)
	for _, e := range s.Expectations {
		if !e.Met {
			r.Reasons = append(r.Reasons, fmt.Sprintf("expected %s %s", e.Figure, e.Limit))
		}
	}
	if r.Troubled = len(s.Problems) > 0; r.Troubled {
		r.Reasons = append(r.Reasons, strings.ReplaceAll(s.Problems[0].Text, "\n", " "))
	}
	for _, goal := range s.Goals {
		f := Figure{Goal: goal.Bound, Met: goal.Met, Measured: goal.Measured, Value: goal.Measured}
		if scale, _ := s.Figure(goal.Times); goal.Times != "" {
			if f.Value = nil; f.Measured != nil && scale > 0 && !math.IsInf(scale, 0) {
				f.Value = new(*f.Measured / scale)
			}
		}
		if times := s.Distribution(goal.Figure); times != nil {
			f.Finished, f.Unfinished = times.Finished, times.Unfinished
		}
		r.Figures = append(r.Figures, f)
	}
}

// meter records how long run takes, and what else the machine's CPUs had to bear.
func (r *Result) meter(run func()) error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	began := time.Now()
	before, beforeErr := proc.Stat()
	run()
	after, afterErr := proc.Stat()
	r.Seconds = time.Since(began).Seconds()
	a, b := after.CPUTotal, before.CPUTotal
	percent := func(seconds float64) float64 { return 100 * seconds / r.Seconds / float64(max(len(after.CPU), 1)) }
	r.Busy = percent(a.User + a.Nice + a.System + a.IRQ + a.SoftIRQ - b.User - b.Nice - b.System - b.IRQ - b.SoftIRQ)
	r.IOWait, r.Stolen = percent(a.Iowait-b.Iowait), percent(a.Steal-b.Steal)
	return errors.Join(beforeErr, afterErr)
}

func (r Result) save(path string) error {
	r.Version = version
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, data, 0o644)
}

func load(path string) (r Result, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return r, err
	}
	if err := json.Unmarshal(data, &r); err != nil {
		return r, fmt.Errorf("%s is damaged: %w", path, err)
	}
	if r.Version != version {
		return r, fmt.Errorf("%s has version %d, and this cellmend reads version %d", path, r.Version, version)
	}
	return r, nil
}

// Load reads the results that benches left in some directories. Each must have one.
func Load(dirs ...string) ([]Result, error) {
	var results []Result
	for _, dir := range dirs {
		entries, err := os.ReadDir(dir)
		if err != nil {
			return nil, err
		}
		entries = slices.DeleteFunc(entries, func(e os.DirEntry) bool { return !strings.HasSuffix(e.Name(), resultSuffix) })
		if len(entries) == 0 {
			return nil, fmt.Errorf("%s has no *%s file: give the --out of a bench", dir, resultSuffix)
		}
		for _, entry := range entries {
			result, err := load(filepath.Join(dir, entry.Name()))
			if err != nil {
				return nil, err
			}
			results = append(results, result)
		}
	}
	slices.SortStableFunc(results, func(a, b Result) int {
		return cmp.Or(cmp.Compare(a.Size, b.Size), cmp.Compare(a.Drill, b.Drill), cmp.Compare(a.Controller, b.Controller), cmp.Compare(a.Seed, b.Seed))
	})
	return results, nil
}

// Passed reports whether every run of cellmend itself did.
func Passed(results []Result) bool {
	return !slices.ContainsFunc(results, func(r Result) bool { return r.Controller == Product && r.Verdict != passed })
}
