package agent

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
)

const (
	// firstTrials is how many replicas an agent tries a harmful remedy on before one has come back.
	firstTrials = 4
	// In each Relapse, a remedy may fail on one of a cell's replicas in failureShare, and on at least failureFloor.
	failureShare, failureFloor = 10, 16
)

// repairBudget limits a remedy that could do harm, so that a bad release can't wreck
// a cell. It starts with a few replicas, and each that comes back healthy makes
// room for two. Only those that don't come back use up its budget, once each.
type repairBudget struct {
	// width is how many trials may be open at once.
	width int
	open  []trial
	// failures is the part of the budget that was spent at settled. It drains with time.
	failures float64
	settled  time.Time
}

// trial is a remedy's first use on a replica that has not been healthy since.
type trial struct {
	replica *repairer
	began   time.Time
}

// failureBudget is this agent's part of the cell's.
func (a *Agent) failureBudget() float64 {
	replicas := 0
	for _, host := range a.Directory.Hosts() {
		replicas += host.Replicas
	}
	return float64(max(max(failureFloor, replicas/failureShare)/len(a.cellAgents()), 1))
}

// obstacle closes the trials that have run out, as failures, and says what another would have to wait for.
func (c *repairBudget) obstacle(a *Agent) *pause {
	now, budget := a.Sched.Now(), a.failureBudget()
	idle := now.Sub(c.settled)
	c.failures, c.settled = max(c.failures-budget*idle.Seconds()/a.Timing.Relapse().Seconds(), 0), now
	if idle > a.Timing.BurstGap() {
		c.width = firstTrials // what was safe before says nothing of the next release
	}
	for len(c.open) > 0 && now.Sub(c.open[0].began) >= a.Timing.Trial() {
		c.open, c.failures, c.width = c.open[1:], c.failures+1, max(c.width-1, firstTrials)
	}
	if c.failures > budget-1 && c.width == firstTrials {
		// Trials go on one at a time, so that the failures of some never starve the rest.
		if len(c.open) > 0 || c.failures >= 2*budget {
			return &pause{api.Wait_WAIT_BUDGET, "its turn at a remedy that has failed on many other replicas", a.Timing.Pause}
		}
	} else if len(c.open) >= c.width {
		return &pause{api.Wait_WAIT_TURN, "other replicas to come back healthy from the same remedy", a.Timing.Turn / 2}
	}
	return nil
}

// withdraw closes a replica's trial, and reports whether it was still open.
func (c *repairBudget) withdraw(r *repairer) bool {
	before := len(c.open)
	c.open = slices.DeleteFunc(c.open, func(t trial) bool { return t.replica == r })
	return len(c.open) < before
}

// withinBudget runs a harmful remedy if it may. A replica that has had it before
// can come to no more harm, and one whose lock was not taken came to none.
func (r *repairer) withinBudget(remedy fault.Remedy, entry *api.Repair, harm func() error) (*pause, error) {
	a := r.shard.agent
	if slices.Contains(r.harmed, remedy) {
		return nil, harm()
	}
	c := a.budgets[remedy]
	if wait := c.obstacle(a); wait != nil {
		return wait, nil
	}
	c.open, r.harmed = append(c.open, trial{r, a.Sched.Now()}), append(r.harmed, remedy)
	err := harm()
	if entry.GetLock() == "" {
		c.withdraw(r)
		r.harmed = slices.DeleteFunc(r.harmed, func(m fault.Remedy) bool { return m == remedy })
	}
	return nil, err
}

// creditRemedies credits the remedies that a replica has come through, however late.
func (r *repairer) creditRemedies() {
	for _, remedy := range r.harmed {
		c := r.shard.agent.budgets[remedy]
		if c.width++; !c.withdraw(r) {
			c.failures = max(c.failures-1, 0)
		}
	}
	r.harmed = nil
}
