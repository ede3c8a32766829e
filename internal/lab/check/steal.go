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
	// disk marks a span in which the machine's disk stood still.
	disk bool
}

// thefts is what the drill itself has read from each machine's kernel, by the name of a host there.
type thefts map[string][]theft

func (t thefts) add(at int64, steal *history.Steal) {
	old := func(one theft) bool { return !one.early && one.to < at-int64(2*commitLag+aftermath) }
	for _, host := range steal.Hosts {
		t[host] = append(slices.DeleteFunc(t[host], old), theft{steal.From, cmp.Or(steal.Until, at), steal.Percent, steal.Until != 0, steal.Disk})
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

// when returns the time at which to judge a term change that the drill saw begin at a given time.
func (t thefts) when(was, is *history.Record, at int64) int64 {
	preceded := func(one theft) bool {
		return one.early && one.from <= is.Committed && is.Committed <= one.to+int64(aftermath)
	}
	if slices.ContainsFunc(t[was.Host], preceded) {
		return min(at, is.Committed) // the drill was not watching yet, so only the record says when that was
	}
	return at
}

// drains reports whether a record is a named drain's, from a machine that was sick to one that had lost less.
func (t thefts) drains(was, is *history.Record, at int64) bool {
	at = t.when(was, is, at)
	robbed, lost := t.before(was.Host, at)
	_, lostThere := t.before(is.Host, at)
	return is.Cause == "machine-sick" && robbed >= stolenFor && lostThere < lost
}

// stallLingers is how long after the drill last told of a stall a failover can begin for it. The drill tells once a second.
const stallLingers = 2 * time.Second

// escapesStall reports whether a record left a machine whose disk really stood still, for one whose disk had not for the whole aftermath.
func (t thefts) escapesStall(was, is *history.Record, at int64) bool {
	stalled := func(host string, before, after time.Duration) bool {
		return slices.ContainsFunc(t[host], func(one theft) bool {
			when := at
			if one.early {
				when = min(at, is.Committed)
			}
			return one.disk && one.from <= when+int64(after) && when-int64(before) <= one.to
		})
	}
	return is.Cause == "primary-disk-stalled" && stalled(was.Host, stallLingers, 0) && !stalled(is.Host, aftermath, stallLingers)
}
