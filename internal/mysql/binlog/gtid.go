package binlog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/google/uuid"
)

// UUID names one run of a server.
type UUID = uuid.UUID

// GTID names a transaction by the run of the server that first committed it, and its number there, from 1.
type GTID struct {
	Source UUID   `json:"source"`
	Number uint64 `json:"number"`
}

func (g GTID) String() string { return fmt.Sprintf("%s:%d", g.Source, g.Number) }

// Interval is the numbers from First to Last.
type Interval struct{ First, Last uint64 }

// Set has one or more intervals for each source, in rising order.
type Set map[UUID][]Interval

// ErrTagged means that a set has GTIDs with a tag, which no log holds.
var ErrTagged = errors.New("a transaction has a tagged GTID")

// ParseSet reads a set as a server prints it.
func ParseSet(text string) (Set, error) {
	set := Set{}
	for part := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' || r == '\n' }) {
		name, intervals, _ := strings.Cut(part, ":")
		source, err := uuid.Parse(name)
		if err != nil {
			return nil, fmt.Errorf("the GTIDs %q: %w", part, err)
		}
		for interval := range strings.SplitSeq(intervals, ":") {
			from, to, _ := strings.Cut(interval, "-")
			first, badFirst := strconv.ParseUint(from, 10, 64)
			last, badLast := strconv.ParseUint(cmp.Or(to, from), 10, 64)
			if badFirst != nil || badLast != nil {
				return nil, fmt.Errorf("%w: %s", ErrTagged, part)
			}
			set[source] = append(set[source], Interval{first, last})
		}
	}
	return set, nil
}

// DecodeSet reads a set as a replica sends it.
func DecodeSet(data []byte) (Set, error) {
	set, in := Set{}, bytes.NewReader(data)
	read := func(value any) error { return binary.Read(in, binary.LittleEndian, value) }
	var sources uint64
	var source struct {
		Name      UUID
		Intervals uint64
	}
	err := read(&sources)
	// The highest byte marks the format that has tags.
	if sources>>56 != 0 {
		return nil, ErrTagged
	}
	for ; err == nil && sources > 0; sources-- {
		for err = read(&source); err == nil && source.Intervals > 0; source.Intervals-- {
			var first, after uint64
			err = errors.Join(read(&first), read(&after))
			set[source.Name] = append(set[source.Name], Interval{first, after - 1})
		}
	}
	if err != nil {
		return nil, fmt.Errorf("the GTIDs are cut short: %w", err)
	}
	return set, nil
}

// Has reports whether a transaction is in the set.
func (s Set) Has(g GTID) bool {
	return slices.ContainsFunc(s[g.Source], func(held Interval) bool { return held.First <= g.Number && g.Number <= held.Last })
}

// Highest is the last number that the set has from a source, or 0.
func (s Set) Highest(source UUID) uint64 {
	if intervals := s[source]; len(intervals) > 0 {
		return intervals[len(intervals)-1].Last
	}
	return 0
}
