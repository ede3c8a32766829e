package sim

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
)

// maxFailures bounds the failing seeds that a Summary lists.
const maxFailures = 100

// Summary adds up the runs of many seeds.
type Summary struct {
	From   uint64 `json:"from"`
	Seeds  uint64 `json:"seeds"`
	Failed uint64 `json:"failed"`
	// FailedBy counts the failures of each check, and Failures lists the lowest seeds.
	FailedBy map[Check]uint64 `json:"failed_by"`
	Failures []Failure        `json:"failures"`
	// Reached counts the seeds that reached each state.
	Reached          map[State]uint64 `json:"reached"`
	Terms            int              `json:"terms"`
	Repairs          int              `json:"repairs"`
	Writes           int              `json:"writes"`
	SimulatedSeconds float64          `json:"simulated_seconds"`
}

// Failure is a seed that violated a check.
type Failure struct {
	Seed uint64 `json:"seed"`
	Violation
}

// Sweep is a range of seeds to run.
type Sweep struct {
	From, Seeds uint64
	Workers     int
	// Progress, if set, is called after each seed, one call at a time.
	Progress func(done, failed uint64)
}

// Run runs the seeds, or as many as it can before ctx ends.
func (w Sweep) Run(ctx context.Context) Summary {
	summary := Summary{From: w.From, FailedBy: map[Check]uint64{}, Failures: []Failure{}, Reached: map[State]uint64{}}
	var taken atomic.Uint64
	var adding sync.Mutex
	var workers sync.WaitGroup
	for range w.Workers {
		workers.Go(func() {
			for ctx.Err() == nil {
				n := taken.Add(1)
				if n > w.Seeds {
					return
				}
				seed := w.From + n - 1
				result := Run(Generate(seed), false)
				adding.Lock()
				if summary.add(seed, result); w.Progress != nil {
					w.Progress(summary.Seeds, summary.Failed)
				}
				adding.Unlock()
			}
		})
	}
	workers.Wait()
	return summary
}

func (s *Summary) add(seed uint64, r Result) {
	s.Seeds++
	s.Terms, s.Repairs, s.Writes = s.Terms+r.Terms, s.Repairs+r.Repairs, s.Writes+r.Writes
	s.SimulatedSeconds += r.Simulated.Seconds()
	for state := range r.Reached {
		s.Reached[state]++
	}
	if r.Violation == nil {
		return
	}
	s.Failed++
	s.FailedBy[r.Violation.Check]++
	s.Failures = append(s.Failures, Failure{seed, *r.Violation})
	slices.SortFunc(s.Failures, func(a, b Failure) int { return cmp.Compare(a.Seed, b.Seed) })
	s.Failures = s.Failures[:min(len(s.Failures), maxFailures)]
}
