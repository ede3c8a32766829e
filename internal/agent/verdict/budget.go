package verdict

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
)

const (
	// fewestMoves is the budget of a machine that has nothing to spare, so that an operator's drain still ends.
	fewestMoves = 4
	// moveCost is what a move is taken to add to a machine, in mean replicas. A primary costs about
	// twice what a follower does, and about two agents spend the same room before either can measure it again.
	moveCost = 4
)

// allowance is how many primaries a machine can take before its load must be measured again.
func allowance(m *api.Machine) int {
	idle := int(m.GetLoad().GetIdlePercent())
	return max((idle-fault.BusyPercent)*int(m.GetReplicas().GetAnswering())/(moveCost*max(100-idle, 1)), fewestMoves)
}

// UntilRoom returns how long a move that can wait must do so before it may go to a machine. One that is not measured has no budget.
func (ms *Machines) UntilRoom(host string) time.Duration {
	m := ms.machine(host)
	over := len(m.moves) - allowance(m.verdict)
	if over < 0 || m.verdict.GetLoad() == nil {
		return 0
	}
	return max(ms.Timing.Pause-ms.Sched.Now().Sub(m.moves[over]), 0)
}

// Spend notes that a primary is being moved to a machine. If the move fails, refund gives its share back.
func (ms *Machines) Spend(host string) (refund func()) {
	now, m := ms.Sched.Now(), ms.machine(host)
	m.moves = append(slices.DeleteFunc(m.moves, func(at time.Time) bool { return now.Sub(at) >= ms.Timing.Pause }), now)
	return func() {
		if i := slices.IndexFunc(m.moves, now.Equal); i >= 0 {
			m.moves = slices.Delete(m.moves, i, i+1)
		}
	}
}
