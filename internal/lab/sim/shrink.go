package sim

import (
	"slices"
	"time"
)

// timings is how many timing seeds a smaller scenario gets to fail with, since
// taking one event out shifts all that comes after it.
const timings = 8

// Shrink returns a scenario that violates the same check with as few events, as
// small a shard and as short a storm as it can find.
func Shrink(s Scenario, check Check) Scenario {
	for progress := true; progress; {
		progress = false
		for i := 0; ; i++ {
			candidates := simpler(s)
			if i >= len(candidates) {
				break
			}
			if failing, ok := failsSomehow(candidates[i], check); ok {
				s, progress = failing, true
				i--
			}
		}
	}
	return s
}

func failsSomehow(s Scenario, check Check) (Scenario, bool) {
	for range timings {
		if v := Run(s, false).Violation; v != nil && v.Check == check {
			return s, true
		}
		s.Seed++
	}
	return s, false
}

// simpler lists the scenarios that are one step simpler.
func simpler(s Scenario) (all []Scenario) {
	try := func(applies bool, change func(*Scenario)) {
		if applies {
			c := s
			c.Events = slices.Clone(s.Events)
			change(&c)
			all = append(all, c)
		}
	}
	for i := range s.Events {
		try(true, func(c *Scenario) { c.Events = slices.Delete(c.Events, i, i+1) })
	}
	try(s.GlobalLast, func(c *Scenario) { c.GlobalLast = false })
	try(s.Shape.Observers != "" && s.Loss == nil, func(c *Scenario) { c.Shape.Observers = c.Shape.Observers[1:] })
	try(s.Shape.OtherShards > 0, func(c *Scenario) { c.Shape.OtherShards-- })
	try(s.Shape.FullHosts, func(c *Scenario) { c.Shape.FullHosts = false })
	try(s.Shape.Agents > 1, func(c *Scenario) { c.Shape.Agents = 1 })
	try(s.Shape.Latency > 0, func(c *Scenario) { c.Shape.Latency = 0 })
	try(s.Shape.SyncTime > 0, func(c *Scenario) { c.Shape.SyncTime = 0 })
	try(s.Shape.RequestEvery > 0, func(c *Scenario) { c.Shape.RequestEvery = 0 })
	smaller := s.Shape.Cohort[:len(s.Shape.Cohort)-1]
	try(s.Loss == nil && workable(smaller, s.Shape.K, s.Shape.Durability), func(c *Scenario) { c.Shape.Cohort = smaller })
	try(s.Storm > time.Second, func(c *Scenario) { c.Storm = (c.Storm * 2 / 3).Round(time.Millisecond) })
	return all
}
