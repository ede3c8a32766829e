package restore

import (
	"math"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/shard"
)

// In this log, terms 2 and 3 began at 200 and 300.
func twoPromotions(term uint64) (wal.LSN, bool) { return wal.LSN(100 * term), term == 2 || term == 3 }

func TestTheLogSaysWhereAnOlderAgentsWaiverWas(t *testing.T) {
	known := locate([]*api.Break{{Term: 3, High: math.MaxUint64}}, twoPromotions)
	if shard.BrokeBetween(known, 190, 200) || !shard.BrokeBetween(known, 290, 300) {
		t.Errorf("a waiver whose promotion is in the log is placed at %v", known)
	}
	if unknown := locate([]*api.Break{{Term: 4, High: math.MaxUint64}}, twoPromotions); !shard.BrokeBetween(unknown, 190, 200) {
		t.Errorf("one whose promotion is not is placed at %v", unknown)
	}
}

func TestAWaiverThatOnlyTheHistoryShowsIsABreak(t *testing.T) {
	now := time.Now()
	before := func(at wal.LSN, term uint64, made time.Time) bool {
		return waivedAt(&wal.Moment{End: at - 10, Later: at, Promoted: now}, []*api.PastWaiver{{Term: term, UnixMs: made.UnixMilli()}}, twoPromotions)
	}
	if !before(300, 3, now) || before(200, 3, now) {
		t.Error("a waiver in the log is not told from an ordinary failover")
	}
	if !before(200, 4, now) || before(200, 4, now.Add(2*clockDoubt)) {
		t.Error("one that is not in the log is not judged by its time")
	}
}

func TestAPromotionIsDoubtedUnlessTheRecordOrTheHistoryShowsItsTerms(t *testing.T) {
	now := time.Now()
	p := past{watched: &api.Watched{First: 6, Last: 9, FirstUnixMs: now.UnixMilli()}, ordinary: []uint64{3, 5}}
	for terms, want := range map[[2]uint64]bool{{2, 2}: false, {3, 3}: true, {4, 5}: false, {5, 7}: true, {8, 8}: true} {
		if got := p.showsTerms(terms[0], terms[1]); got != want {
			t.Errorf("the terms %v are shown: %t", terms, got)
		}
	}
	if p.showsTime(now.Add(-time.Second)) || !p.showsTime(now) {
		t.Error("a promotion that the log lacks is not judged by its time")
	}
	if p.ordinary = []uint64{2, 3, 4, 5}; !p.showsTime(now.Add(-time.Second)) {
		t.Error("it is doubted though the history shows every term")
	}
	if !(past{}).showsTerms(2, 2) || !(past{}).showsTime(now) {
		t.Error("an older command's restore is refused")
	}
}
