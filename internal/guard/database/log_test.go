package database

import (
	"testing"

	"pgregory.net/rapid"

	"cellmend/internal/shard"
)

func TestOutlinesAgreeWithComparingEveryEntry(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Each term's primary extends a prefix of some earlier log.
		logs := [][]shard.Position{nil}
		prefix := func() []shard.Position {
			log := rapid.SampledFrom(logs).Draw(t, "log")
			n := rapid.IntRange(0, len(log)).Draw(t, "length")
			return log[:n:n]
		}
		for term := range uint64(6) {
			log := prefix()
			for range rapid.IntRange(1, 3).Draw(t, "entries") {
				log = append(log, shard.Position{Term: term + 1, Index: uint64(len(log) + 1)})
			}
			logs = append(logs, log)
		}
		a, b := prefix(), prefix()
		var want shard.Position
		for i := 0; i < min(len(a), len(b)) && a[i] == b[i]; i++ {
			want = a[i]
		}
		ours, theirs := outlineOf(a), outlineOf(b)
		if got := ours.shared(theirs); got != want || theirs.Holds(ours.End) != (want == ours.End) {
			t.Fatalf("%v and %v: shared %v, want %v; holds: %v", a, b, got, want, theirs.Holds(ours.End))
		}
	})
}

func outlineOf(log []shard.Position) (o Outline) {
	for _, entry := range log {
		if entry.Term != o.End.Term {
			o.Terms = append(o.Terms, entry)
		}
		o.End = entry
	}
	return o
}
