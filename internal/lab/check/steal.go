package check

import (
	"cmp"
	"slices"
	"time"

	"cellmend/internal/lab/history"
)

// A machine is sick if its hypervisor took stolenPercent of its processors for stolenFor, within the aftermath before some time.
// Agents ask for more of both, but measure over other spans than the drill does.
const (
	stolenPercent = 15
	stolenFor     = 3 * time.Second
)

// theft is one span of a machine's steal.
type theft struct {
	from, to int64
	percent  int
	// early spans are from before the history began. The records of that time all come at its beginning.
	early bool
}

// thefts is what the drill itself has read from each machine's kernel, by the name of a host there.
type thefts map[string][]theft

func (t thefts) add(at int64, steal *history.Steal) {
	old := func(one theft) bool { return !one.early && one.to < at-int64(2*commitLag+aftermath) }
	for _, host := range steal.Hosts {
		t[host] = append(slices.DeleteFunc(t[host], old), theft{steal.From, cmp.Or(steal.Until, at), steal.Percent, steal.Until != 0})
	}
}

// before returns for how long a machine was robbed in the aftermath before a time, and how much of its processors' time it lost in all.
func (t thefts) before(host string, at int64) (robbed, lost time.Duration) {
	for _, one := range t[host] {
		overlap := time.Duration(max(min(one.to, at)-max(one.from, at-int64(aftermath)), 0))
		if lost += overlap * time.Duration(one.percent) / 100; one.percent >= stolenPercent {
			robbed += overlap
		}
	}
	return robbed, lost
}

// drains reports whether a record is a named drain's, from a machine that was sick to one that had lost less.
func (t thefts) drains(was, is *history.Record, at int64) bool {
	preceded := func(one theft) bool {
		return one.early && one.from <= is.Committed && is.Committed <= one.to+int64(aftermath)
	}
	if slices.ContainsFunc(t[was.Host], preceded) {
		at = min(at, is.Committed) // the drill was not watching yet, so only the record says when that was
	}
	robbed, lost := t.before(was.Host, at)
	_, lostThere := t.before(is.Host, at)
	return is.Cause == "machine-sick" && robbed >= stolenFor && lostThere < lost
}
