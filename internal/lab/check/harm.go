package check

import (
	"math"
	"slices"
	"strings"
	"time"

	"cellmend/internal/lab/history"
)

const (
	// aftermath is how long a replica is taken to need after a fault that stopped it.
	aftermath = 10 * time.Second
	// lastLook is how long after a cut or a pause has ended a term change may still
	// begin for it. A last try that was sent into the cut takes that long to fail.
	lastLook = time.Second
	// A primary is sick if faults add this much to its commits, and twice what
	// they would add to another member's.
	sickFrom = 50 * time.Millisecond
	// keptSpells bounds what is remembered of one replica or link.
	keptSpells = 1024
)

// spell is the time for which one fault stood.
type spell struct {
	from, to int64
	// heals says that its harm ends with it, and slows is what it adds to a write.
	heals bool
	slows time.Duration
}

const unending = math.MaxInt64

// place is a link between two replicas, in order of name, or one replica and "".
type place [2]string

func link(a, b string) place { return place{min(a, b), max(a, b)} }

// harms is what the faults have done, which says whether a term change was needed.
type harms struct {
	clock
	harmed map[string][]*spell
	slowed map[place][]*spell
	// hindered is by the name of an agent or a cell.
	hindered map[string][]*spell
	// rewound says that a fault or a command has reopened the global store.
	rewound bool
}

func remember(spells []*spell, next *spell) []*spell {
	if oldest := slices.IndexFunc(spells, func(s *spell) bool { return s.to != unending }); len(spells) >= keptSpells && oldest >= 0 {
		spells = slices.Delete(spells, oldest, oldest+1)
	}
	return append(spells, next)
}

// add returns a fault's spell, whose end the caller must set if the fault lasts.
func (h *harms) add(at int64, f *history.Fault) *spell {
	s := &spell{from: at, to: at, heals: f.Heals, slows: f.Slows}
	if f.Lasts {
		s.to = unending
	}
	h.rewound = h.rewound || f.Rewinds
	for _, replica := range f.Harmed {
		h.harmed[replica] = remember(h.harmed[replica], s)
	}
	for _, name := range f.Hinders {
		h.hindered[name] = remember(h.hindered[name], s)
	}
	for _, replica := range f.SlowDisks {
		h.slowed[place{replica}] = remember(h.slowed[place{replica}], s)
	}
	for _, ends := range f.SlowLinks {
		between := link(ends[0], ends[1])
		h.slowed[between] = remember(h.slowed[between], s)
	}
	return s
}

// repair takes a primary as harmed while it has a wrong setting that its cell can't put right.
func (h *harms) repair(r *history.Repair) {
	for _, stop := range r.Stops {
		if r.Name == history.PrimaryMisconfigured && (stop.Reason == history.NoAgent || stop.Reason == history.NoCellStore) {
			h.harmed[r.Replica] = remember(h.harmed[r.Replica], &spell{from: stop.From, to: stop.To, heals: true})
		}
	}
}

// stood reports whether a spell had begun by a time, and had not ended before since.
func (h *harms) stood(s *spell, since, at int64) bool {
	return s.from <= at+h.slack && s.to >= since-h.slack
}

// hurt reports whether a replica was harmed at a time. Harm that outlasts its
// fault counts if that fault ended after since.
func (h *harms) hurt(r *history.Record, replica string, since, at int64) bool {
	return slices.ContainsFunc(h.harmed[replica], func(s *spell) bool {
		if !s.heals {
			return h.stood(s, since, at)
		}
		return h.stood(s, at, at) || h.stood(s, at-int64(lastLook), at) && h.apart(r, s) > r.K
	})
}

// apart counts the members on the other side of a fault from the primary. With k or
// fewer, no failover could begin before it healed, and so none on a look taken by then.
func (h *harms) apart(r *history.Record, s *spell) (members int) {
	for _, member := range r.Cohort {
		if slices.Contains(h.harmed[member], s) != slices.Contains(h.harmed[r.Primary], s) {
			members++
		}
	}
	return members
}

func (h *harms) slowness(where place, at int64) (total time.Duration) {
	for _, s := range h.slowed[where] {
		if h.stood(s, at-int64(lastLook), at) {
			total += s.slows
		}
	}
	return total
}

// commitCost is what the faults add to a commit by a primary and the k quickest of its followers.
func (h *harms) commitCost(primary string, followers []string, k int, at int64) time.Duration {
	var costs []time.Duration
	for _, follower := range followers {
		if follower != primary {
			costs = append(costs, h.slowness(link(primary, follower), at)+h.slowness(place{follower}, at))
		}
	}
	own := h.slowness(place{primary}, at)
	if slices.Sort(costs); k < 1 || k > len(costs) {
		return own
	}
	return max(own, costs[k-1])
}

func (h *harms) sick(r *history.Record, at int64) bool {
	cost := h.commitCost(r.Primary, r.Eligible, r.K, at)
	return cost >= sickFrom && slices.ContainsFunc(r.Cohort, func(other string) bool {
		return other != r.Primary && 2*h.commitCost(other, r.Cohort, r.K, at) <= cost
	})
}

// neverPromoted reports whether faults kept a committed primary from being promoted by a time. Only
// the lock's holder and its own cell can do that. If both are hindered, others have no remedy but a new term.
func (h *harms) neverPromoted(last commit, at int64) bool {
	hindered := func(name string, since, until int64) bool {
		return slices.ContainsFunc(h.hindered[name], func(s *spell) bool { return h.stood(s, since, until) })
	}
	due := last.began + int64(lastLook)
	agent, _, _ := strings.Cut(last.holder, "#")
	return (last.promoted == 0 || last.promoted > at) && at > due &&
		hindered(agent, last.began, max(due, last.at)) && hindered(last.record.Cell, last.at, at)
}

// stranded reports whether faults could keep one follower from counting until a new term: it had been parted from the
// primary in this term, and another went away before it could hear that the first was back (docs/protocol.md, rule 3).
func (h *harms) stranded(last commit, at int64) bool {
	r := last.record
	// partedAt reports whether a fault of this term had parted it, and it may not have counted again by a time.
	partedAt := func(back string, left int64) bool {
		return slices.ContainsFunc(slices.Concat(h.harmed[back], h.harmed[r.Primary]), func(s *spell) bool {
			return h.stood(s, max(last.began, left-int64(s.catchUp())), at-int64(lastLook))
		})
	}
	return slices.ContainsFunc(r.Eligible, func(away string) bool {
		left, gone := h.awaySince(away, at)
		return gone && slices.ContainsFunc(r.Eligible, func(back string) bool { return back != away && partedAt(back, left) })
	})
}

// catchUp is how long after the spell's end a follower may yet not count: one that was stopped must first be repaired.
func (s *spell) catchUp() time.Duration {
	if s.heals {
		return aftermath
	}
	return RepairLimit
}

// awaySince reports whether a replica may be out of reach at a time, and since when faults have kept it so with no break.
func (h *harms) awaySince(replica string, at int64) (since int64, gone bool) {
	since = at
	for earlier := true; earlier; {
		earlier = false
		for _, s := range h.harmed[replica] {
			lingers := aftermath
			if s.heals {
				lingers = lastLook
			}
			if h.stood(s, since-int64(lingers), since) {
				gone, earlier, since = true, earlier || s.from < since, min(since, s.from)
			}
		}
	}
	return since, gone
}

// needed reports whether the schedule explains a term change. Each of tries is when
// an attempt at it began. One that had a reason is enough, since a term change that
// has fenced anyone must be finished, whatever has healed since.
func (h *harms) needed(last, next commit, tries []int64) bool {
	was, is := last.record, next.record
	if was.Generation != is.Generation || movedBack(was, is) || was.Primary == is.Primary && !slices.Equal(was.Cohort, is.Cohort) {
		return true
	}
	// A reopening leaves each shard exposed until its next commit, which need not move the primary.
	if h.rewound && is.Cause == "exposed" && is.Epoch > was.Epoch && is.Primary == was.Primary {
		return true
	}
	return slices.ContainsFunc(append(tries, next.at), func(at int64) bool {
		// A renewal that is abandoned is finished under another name, and the reason must have been the earlier attempt's.
		unbenches := is.Primary == was.Primary && (is.Cause == "follower-stranded" || is.Cause == "abandoned-term" && at < next.began)
		if h.neverPromoted(last, at) || unbenches && h.stranded(last, at) {
			return true
		}
		sound := 0
		for _, follower := range was.Eligible {
			if !h.hurt(was, follower, at-int64(aftermath), at) {
				sound++
			}
		}
		return sound < was.K || h.hurt(was, was.Primary, last.at-int64(aftermath), at) || h.sick(was, at)
	})
}
