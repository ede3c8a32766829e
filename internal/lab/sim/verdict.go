package sim

import (
	"fmt"

	"cellmend/internal/sched"
)

// verdict gathers a run's result, for all of its shards.
type verdict struct {
	world   *sched.World
	verbose bool
	result  Result
}

func newVerdict(world *sched.World, verbose bool) *verdict {
	return &verdict{world: world, verbose: verbose, result: Result{Reached: map[State]bool{}}}
}

func (v *verdict) notef(format string, args ...any) {
	if v.verbose && v.result.Violation == nil {
		v.result.Trace = append(v.result.Trace, fmt.Sprintf("%9.4fs  ", v.world.Elapsed().Seconds())+fmt.Sprintf(format, args...))
	}
}

// fail keeps the first violation.
func (v *verdict) fail(check Check, format string, args ...any) {
	if v.result.Violation == nil {
		detail := fmt.Sprintf(format, args...)
		v.notef("VIOLATION of %s: %s", check, detail)
		v.result.Violation = &Violation{Check: check, Detail: detail}
	}
}

func (v *verdict) reached(state State) { v.result.Reached[state] = true }
