package copying

import (
	"slices"
)

const (
	// A stretch of at least twice leastStretch blocks is taken at several places at once, up to mostStretches.
	// Those are mostly in different files, and a file system lets only one write into a file at a time.
	leastStretch, mostStretches = 128 << 20 / blockBytes, 4
)

// backlog is the listed blocks that have yet to be stored.
type backlog struct {
	// waiting and asked are in no order.
	waiting, asked []run
	turn           int
}

func (b *backlog) add(r run) {
	for parts := uint64(min(max(r.blocks()/leastStretch, 1), mostStretches)); r.first < r.end; parts-- {
		middle := r.first + (r.end-r.first)/parts
		b.waiting, r.first = append(b.waiting, run{r.first, middle}), middle
	}
}

// take returns the next run to ask for, of so many blocks at most. Some must be waiting.
func (b *backlog) take(blocks int) run {
	b.turn = (b.turn + 1) % min(len(b.waiting), mostStretches)
	from := &b.waiting[b.turn]
	r := run{from.first, min(from.first+uint64(blocks), from.end)}
	if from.first = r.end; from.blocks() == 0 {
		b.waiting = slices.Delete(b.waiting, b.turn, b.turn+1)
	}
	b.asked = append(b.asked, r)
	return r
}

// settle ends a run of which the first so many blocks have been stored. The rest wait again.
func (b *backlog) settle(r run, stored int) {
	b.asked = slices.DeleteFunc(b.asked, func(other run) bool { return other == r })
	if r.first += uint64(stored); r.blocks() > 0 {
		b.waiting = slices.Insert(b.waiting, 0, r)
	}
}

// first returns the lowest block that is not stored, given the number that have been listed.
func (b *backlog) first(listed uint64) uint64 {
	for _, r := range slices.Concat(b.waiting, b.asked) {
		listed = min(listed, r.first)
	}
	return listed
}

func (b *backlog) empty() bool { return len(b.waiting)+len(b.asked) == 0 }

func blocksIn(runs []run) (blocks int) {
	for _, r := range runs {
		blocks += r.blocks()
	}
	return blocks
}
