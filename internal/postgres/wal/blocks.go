package wal

import (
	"cmp"
	"slices"
	"sort"
)

// maxRuns bounds the memory that one file's Blocks take.
const maxRuns = 1024

// Run is the blocks from one up to another, which is not included.
type Run struct {
	From uint32 `json:"from"`
	To   uint32 `json:"to"`
}

// Blocks is a set of a file's blocks, as runs that are in order and don't touch. Past maxRuns it forgets its shortest run,
// so it may lack a block that was added. It never has one that was not.
type Blocks []Run

// Has reports whether a block is in the set.
func (b Blocks) Has(block uint32) bool {
	i := sort.Search(len(b), func(i int) bool { return b[i].To > block })
	return i < len(b) && b[i].From <= block
}

// Add changes the set in place, and reports whether it lacked any of the run.
func (b *Blocks) Add(run Run) (grown bool) {
	grown = b.merge(run)
	if runs := *b; len(runs) > maxRuns {
		shortest := slices.Index(runs, slices.MinFunc(runs, func(a, b Run) int { return cmp.Compare(a.To-a.From, b.To-b.From) }))
		*b = slices.Delete(runs, shortest, shortest+1)
	}
	return grown
}

// merge is Add, for a set that must forget nothing.
func (b *Blocks) merge(run Run) (grown bool) {
	runs := *b
	first := sort.Search(len(runs), func(i int) bool { return runs[i].To >= run.From })
	end := first
	for ; end < len(runs) && runs[end].From <= run.To; end++ {
		run = Run{From: min(run.From, runs[end].From), To: max(run.To, runs[end].To)}
	}
	if end > first && runs[first] == run {
		return false
	}
	*b = slices.Replace(runs, first, end, run)
	return true
}

// Below returns a new set, of the blocks before one.
func (b Blocks) Below(end uint32) (kept Blocks) {
	for _, run := range b {
		if run.From < end {
			kept = append(kept, Run{From: run.From, To: min(run.To, end)})
		}
	}
	return kept
}

// Remove changes the set in place, and reports whether it had the block.
func (b *Blocks) Remove(block uint32) bool {
	if !b.Has(block) {
		return false
	}
	i := sort.Search(len(*b), func(i int) bool { return (*b)[i].To > block })
	run := (*b)[i]
	*b = slices.Delete(*b, i, i+1)
	for _, rest := range []Run{{From: run.From, To: block}, {From: block + 1, To: run.To}} {
		if rest.From < rest.To {
			b.Add(rest)
		}
	}
	return true
}

// Within returns a new set, of the blocks that another has too.
func (b Blocks) Within(other Blocks) (both Blocks) {
	for len(b) > 0 && len(other) > 0 {
		if run := (Run{From: max(b[0].From, other[0].From), To: min(b[0].To, other[0].To)}); run.From < run.To {
			both.Add(run)
		}
		if b[0].To < other[0].To {
			b = b[1:]
		} else {
			other = other[1:]
		}
	}
	return both
}
