package check

import (
	"cmp"
	"time"

	"cellmend/internal/lab/history"
)

// Needless counts every needless failover of a run.
type Needless struct {
	// Causes are the faults that the agents named.
	Causes map[string]int `json:"causes"`
	// Machines are by the host that had the primary.
	Machines map[string]*NeedlessFrom `json:"machines"`
}

// NeedlessFrom describes the needless failovers that left one machine, and what the drill itself measured there in the aftermath before each.
type NeedlessFrom struct {
	Count  int            `json:"count"`
	Causes map[string]int `json:"causes"`
	// First and Last are in seconds from the load's start. Those from before it are at 0.
	First float64 `json:"first_s"`
	Last  float64 `json:"last_s"`
	// StealPercent is the mean over those spans, and WorstStealPercent their worst second.
	StealPercent      float64 `json:"steal_percent"`
	WorstStealPercent int     `json:"worst_steal_percent"`
	// AfterStall counts those that came after a sync of the drill's own had stalled.
	AfterStall   int    `json:"after_stall"`
	LongestStall Millis `json:"longest_stall_ms"`
}

func newNeedless() Needless {
	return Needless{Causes: map[string]int{}, Machines: map[string]*NeedlessFrom{}}
}

func (n Needless) add(was, is *history.Record, began int64, c clock, measured thefts) {
	cause, from := cmp.Or(is.Cause, "unnamed"), entry(n.Machines, cmp.Or(was.Host, "unknown"))
	if from.Last = max(c.since(began), 0).Seconds(); from.Count == 0 {
		from.First, from.Causes = from.Last, map[string]int{}
	}
	n.Causes[cause]++
	from.Causes[cause]++
	from.Count++

	at := measured.when(was, is, began)
	_, lost := measured.before(was.Host, at)
	from.StealPercent += (100*float64(lost)/float64(aftermath) - from.StealPercent) / float64(from.Count)
	var stall time.Duration
	for _, one := range measured[was.Host] {
		if one.from > at || one.to < at-int64(aftermath) {
			continue
		}
		if from.WorstStealPercent = max(from.WorstStealPercent, one.percent); one.disk {
			stall = max(stall, time.Duration(one.to-one.from))
		}
	}
	if from.LongestStall = max(from.LongestStall, millis(stall)); stall > 0 {
		from.AfterStall++
	}
}
