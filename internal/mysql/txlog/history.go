package txlog

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"
	"strings"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/shard"
)

// History is the outline of a log from its very first entry. A copy of it never changes.
type History struct {
	// Markers has the position of each. A shard's first term has two: one for its first data, and one for its primary.
	Markers []shard.Position `json:"markers"`
	// Firsts has the GTID of the transaction after each marker, which is zero if there is none.
	Firsts []binlog.GTID  `json:"firsts"`
	End    shard.Position `json:"end"`
}

// Terms returns the first entry of each term.
func (h History) Terms() []shard.Position {
	return slices.CompactFunc(slices.Clone(h.Markers), func(a, b shard.Position) bool { return a.Term == b.Term })
}

// count is the number of transactions after the i-th marker.
func (h History) count(i int) uint64 {
	if i+1 < len(h.Markers) {
		return h.Markers[i+1].Index - 1 - h.Markers[i].Index
	}
	return h.End.Index - h.Markers[i].Index
}

// markerOf says which of Markers is the last at or before an index, or returns -1 for index 0.
func (h History) markerOf(index uint64) int {
	return sort.Search(len(h.Markers), func(i int) bool { return h.Markers[i].Index > index }) - 1
}

// add takes the next entry, unless that can't follow the last.
func (h *History) add(e Entry) error {
	marker := len(e.Transaction) == 0
	if e.Index != h.End.Index+1 || e.Term < max(h.End.Term, 1) || e.Term > h.End.Term && !marker {
		return fmt.Errorf("the entry at %s does not continue a log that ends at %s", e.Position, h.End)
	}
	if marker {
		h.Markers, h.Firsts, h.End = append(slices.Clip(h.Markers), e.Position), append(slices.Clip(h.Firsts), binlog.GTID{}), e.Position
		return nil
	}
	head, err := binlog.HeadOf(e.Transaction)
	if err != nil {
		return err
	}
	if last := len(h.Markers) - 1; h.count(last) == 0 {
		h.Firsts = append(slices.Clip(h.Firsts[:last]), head.GTID)
	} else if due := h.GTIDAt(e.Index); head.GTID != due {
		return fmt.Errorf("the transaction %s came where %s was due", head.GTID, due)
	}
	h.End = e.Position
	return nil
}

// PositionAt is that of an index in the log.
func (h History) PositionAt(index uint64) shard.Position {
	if i := h.markerOf(index); i >= 0 {
		return shard.Position{Term: h.Markers[i].Term, Index: index}
	}
	return shard.Position{}
}

// GTIDAt is that of the transaction at an index.
func (h History) GTIDAt(index uint64) binlog.GTID {
	i := h.markerOf(index)
	return binlog.GTID{Source: h.Firsts[i].Source, Number: h.Firsts[i].Number + index - h.Markers[i].Index - 1}
}

// Until returns the history as it was when index was the end.
func (h History) Until(index uint64) History {
	n := h.markerOf(index) + 1
	then := History{Markers: h.Markers[:n], Firsts: slices.Clone(h.Firsts[:n]), End: h.PositionAt(index)}
	if n > 0 && then.count(n-1) == 0 {
		then.Firsts[n-1] = binlog.GTID{}
	}
	return then
}

// PastMarkers moves an index over the markers that follow it, since those leave a server nothing to apply.
func (h History) PastMarkers(index uint64) uint64 {
	for i := h.markerOf(index) + 1; i < len(h.Markers) && h.Markers[i].Index == index+1; i++ {
		index++
	}
	return index
}

// LastSource is that of the last transaction, or zero.
func (h History) LastSource() binlog.UUID {
	for i := len(h.Firsts) - 1; i >= 0; i-- {
		if h.count(i) > 0 {
			return h.Firsts[i].Source
		}
	}
	return binlog.UUID{}
}

// HasTransactions reports whether any entry is more than a marker.
func (h History) HasTransactions() bool { return h.End.Index > uint64(len(h.Markers)) }

// Reach returns the index of a set's latest transaction, or 0 if it is empty. It returns false if the set has one that the log has not.
func (h History) Reach(set binlog.Set) (index uint64, known bool) {
	found := 0
	for i, first := range h.Firsts {
		if highest := set.Highest(first.Source); highest >= first.Number && highest-first.Number < h.count(i) {
			index, found = h.Markers[i].Index+1+highest-first.Number, found+1
		}
	}
	return index, found == len(set)
}

// GTIDs returns those of all its transactions, as a server prints a set.
func (h History) GTIDs() string {
	last := map[binlog.UUID]uint64{}
	for i, first := range h.Firsts {
		if h.count(i) > 0 {
			last[first.Source] = first.Number + h.count(i) - 1
		}
	}
	var parts []string
	for source, number := range last {
		parts = append(parts, strings.TrimSuffix(fmt.Sprintf("%s:1-%d", source, number), "-1"))
	}
	slices.Sort(parts)
	return strings.Join(parts, ",\n")
}

// Missing yields the indexes of the transactions that a set lacks.
func (h History) Missing(set binlog.Set) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for i, first := range h.Firsts {
			number, after := first.Number, first.Number+h.count(i)
			for _, held := range append(slices.Clip(set[first.Source]), binlog.Interval{First: math.MaxUint64}) {
				for ; number < min(held.First, after); number++ {
					if !yield(h.Markers[i].Index + 1 + number - first.Number) {
						return
					}
				}
				number = max(number, held.Last+1)
			}
		}
	}
}
