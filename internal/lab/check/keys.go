package check

import (
	"fmt"
	"slices"

	"cellmend/internal/lab/history"
)

// counter judges increments by one. Each acknowledgement carries the sum, so
// each is its own witness: if it is lost, its sum is given out again or the
// final sum is below it; if any is applied twice, the final sum is too high.
type counter struct {
	// highest is the acknowledged increment with the highest sum.
	highest        history.Op
	applied, maybe uint64
	// gaps are the sums below the highest that no acknowledgement has carried.
	gaps []gap
}

// gap is the sums from first to last, which were taken before the time given.
type gap struct {
	first, last uint64
	before      int64
}

// maxGaps is more than a shard's writes in flight. Older gaps were left by
// increments of unknown outcome, which nothing will fill.
const maxGaps = 8192

func (c *counter) add(op history.Op, _ *ledger) *anomaly {
	switch {
	case op.Verb != history.Write:
		return c.read(op)
	case op.Outcome == history.Unknown:
		c.maybe++
	case op.Outcome == history.Acknowledged:
		c.applied++
		return c.acknowledge(op)
	}
	return nil
}

func (c *counter) acknowledge(op history.Op) *anomaly {
	if op.Value > c.highest.Value {
		if op.Value > c.highest.Value+1 {
			c.gaps = append(c.gaps[max(0, len(c.gaps)-maxGaps):], gap{c.highest.Value + 1, op.Value - 1, op.Return})
		}
		c.highest = op
		return nil
	}
	i, found := slices.BinarySearchFunc(c.gaps, op.Value, func(g gap, sum uint64) int {
		switch {
		case g.last < sum:
			return -1
		case g.first > sum:
			return 1
		}
		return 0
	})
	if !found || op.Call > c.gaps[i].before {
		return &anomaly{text: fmt.Sprintf("the sum %d was given out after the counter had passed it", op.Value), lost: 1, ops: []history.Op{c.highest, op}}
	}
	g := c.gaps[i]
	rest := []gap{{g.first, op.Value - 1, g.before}, {op.Value + 1, g.last, g.before}}
	c.gaps = slices.Replace(c.gaps, i, i+1, slices.DeleteFunc(rest, func(g gap) bool { return g.first > g.last })...)
	return nil
}

// read judges a read-back, which comes after every increment has ended.
func (c *counter) read(op history.Op) *anomaly {
	ops := []history.Op{c.highest, op}
	switch least := c.highest.Value; {
	case op.Value < least:
		return &anomaly{text: fmt.Sprintf("it reads %d, after %d was acknowledged", op.Value, least), lost: int64(min(least-op.Value, c.applied)), ops: ops}
	case op.Value > c.applied+c.maybe:
		return &anomaly{ops: ops, text: fmt.Sprintf("it reads %d, after %d increments were acknowledged and %d unknown: one was applied twice, or despite its refusal",
			op.Value, c.applied, c.maybe)}
	}
	return nil
}

func (c *counter) close(*ledger) *anomaly { return nil }

// entrySlot judges a key that has one writer at a time.
type entrySlot struct {
	last history.Op
	// maybe has the later writes of unknown outcome. Only a site's promotion leaves more than one, or any write after them.
	maybe []uint64
}

func (e *entrySlot) add(op history.Op, _ *ledger) *anomaly {
	switch {
	case op.Verb == history.Write && op.Outcome == history.Acknowledged:
		e.last, e.maybe = op, nil
	case op.Verb == history.Write && op.Outcome == history.Unknown:
		e.maybe = append(e.maybe, op.Value)
	case op.Verb == history.Write || op.Value == e.last.Value || slices.Contains(e.maybe, op.Value):
	case e.last.Value == 0:
		return &anomaly{text: "it holds a value that was refused or never written", ops: []history.Op{op}}
	default:
		return &anomaly{text: "it does not hold the value that was acknowledged", lost: 1, ops: []history.Op{e.last, op}}
	}
	return nil
}

func (e *entrySlot) close(*ledger) *anomaly { return nil }
