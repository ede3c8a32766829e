package postgres

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"cellmend/internal/postgres/wal"
	"cellmend/internal/shard"
)

func TestLaterTermsOpenLaterTimelinesWhateverTheyKnowOfEarlierOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		term, end := rapid.Uint64Range(1, 9).Draw(t, "first term"), wal.LSN(1)
		branches := []*ledger{{Eras: []era{{Term: term, Timeline: rapid.Uint32Range(1, 40).Draw(t, "first timeline")}}}}
		highest := branches[0].Eras[0].Timeline
		restore := rapid.IntRange(1, 20).Draw(t, "restore")
		for i := range 12 {
			if i == restore {
				term = shard.EpochStart(1 << 24)
				branches = branches[len(branches)-1:]
			}
			if i > 0 {
				term += rapid.Uint64Range(1, 3).Draw(t, "terms")
			}
			from := rapid.SampledFrom(branches).Draw(t, "log")
			end++
			added := []era{{Term: term, Timeline: from.eraAt(end).Timeline, Begin: end, Kept: true}}
			if len(from.Eras) == 1 || rapid.Bool().Draw(t, "promoted") {
				added = from.promotion(term, end)
				own := added[len(added)-1].Timeline
				if own <= highest {
					t.Fatalf("term %s opens timeline %d after %d", shard.FormatTerm(term), own, highest)
				}
				highest = own
			}
			branches = append(branches, &ledger{Eras: slices.Concat(from.Eras, added)})
		}
	})
}

func TestPrimaryThatNobodyHeardOfKeepsItsTimelineNumber(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	c := a.newNode()
	query(t, a.connect(), "insert into t values ('kept')")
	stop()
	must(t, a.do(a.engine.Yield))
	c.copyFrom(a)
	b.catchUp(a)
	c.catchUp(a)
	parted := a.state().End.Index
	b.lead(2) // which no follower hears of
	b.apart("set synchronous_commit = local; insert into public.t values ('lost')")
	if rows := b.inside(listRows); rows != "kept lost" {
		t.Fatalf("term 2 has %q", rows)
	}
	const timeline = "select left(pg_walfile_name(pg_current_wal_lsn()), 8)"
	two := b.inside(timeline)
	must(t, b.do(b.engine.Yield))
	c.lead(3)
	if three := c.inside(timeline); two != "00000003" || three != "00000004" {
		t.Fatalf("the terms opened timelines %s and %s", two, three)
	}
	// A standby crosses the number that it never saw, and starts again beyond it.
	stop = replicate(c, a)
	query(t, c.connect(), "insert into t values ('later')")
	a.shows("kept later")
	stop()
	a.stop()
	a.start()
	eventually(t, "its server has replayed the row", func() bool { return a.inside(listRows) == "kept later" })
	must(t, b.do(func() error { return b.engine.Cut(parted) }))
	replicate(c, b)
	b.shows("kept later")
}
