package shard

import (
	"testing"

	"cellmend/api"
)

func TestABreakIsKnownInItsOwnTermAndAfterIt(t *testing.T) {
	for want, record := range map[uint64]*api.Record{
		0: {Term: 9},
		3: {Term: 9, Breaks: []*api.Break{{Term: 3}}, Forks: []*api.Fork{{Term: 2}}},
		5: {Term: 9, Breaks: []*api.Break{{Term: 3}}, Forks: []*api.Fork{{Term: 2}, {Term: 5}}},
		8: {Term: 8, Cause: RestoreCause},
		9: {Term: 9, Cause: WaivedCause},
	} {
		if got, later := LastBreak(record), LastBreak(after(record, "primary-dead", 70, true)); got != want || later != want {
			t.Errorf("%v gave %d, and %d a term later; want %d", record, got, later, want)
		}
	}
}

// after returns the record of the next term, whose log goes on from an index.
func after(old *api.Record, cause string, index uint64, lossless bool) *api.Record {
	next, from := old.CloneVT(), Position{Term: old.GetTerm(), Index: index}
	if next.Term, next.Cause = old.GetTerm()+1, cause; cause == PromotedCause {
		NoteFork(next, from)
	}
	NoteBreaks(old, next, &api.Status{Position: from.Proto()}, lossless)
	return next
}

func TestARestoreThatAFailoverFinishesIsABreak(t *testing.T) {
	next := &api.Record{Term: 3, Cause: "open-term"}
	if NoteBreaks(&api.Record{Term: 1}, next, &api.Status{Backups: &api.Backups{Restored: &api.Restored{Term: 2}}}, true); LastBreak(next) != 2 {
		t.Errorf("the breaks are %v", Breaks(next))
	}
}

func TestAMajorUpgradeIsNoBreak(t *testing.T) {
	next := &api.Record{Term: 3, Cause: "open-term"}
	upgraded := &api.Backups{Restored: &api.Restored{Term: 2}, Upgraded: &api.Upgraded{Term: 2}}
	if NoteBreaks(&api.Record{Term: 2, Cause: UpgradeCause}, next, &api.Status{Backups: upgraded}, true); LastBreak(next) != 0 {
		t.Errorf("the breaks are %v", Breaks(next))
	}
}

func TestAPromotionThatLostNothingIsNoBreak(t *testing.T) {
	record := after(&api.Record{Term: 1}, WaivedCause, 10, false)
	for _, cause := range []string{PromotedCause, MovedBackCause, WaivedCause, "primary-dead"} {
		if record = after(record, cause, 20, true); LastBreak(record) != 2 || BrokeBetween(Breaks(record), 11, 99) {
			t.Errorf("after %s the breaks are %v", cause, Breaks(record))
		}
	}
}

func TestAWaiverThatWasNotNotedMayLieAnywhereBeforeTheNextTerm(t *testing.T) {
	waived := &api.Record{Term: 2, Cause: WaivedCause}
	later := Breaks(after(waived, "primary-dead", 70, true))
	if !BrokeBetween(Breaks(waived), 80, 90) || !BrokeBetween(later, 10, 20) || BrokeBetween(later, 80, 90) {
		t.Errorf("the breaks are %v, and then %v", Breaks(waived), later)
	}
}

func TestNoNumberOfPromotionsHidesTheFirst(t *testing.T) {
	record := &api.Record{Term: 1}
	for i := range uint64(50) {
		record = after(record, PromotedCause, 100*(i+1), false)
	}
	if Abandoned(record, Position{Term: 1, Index: 101}) == nil || Abandoned(record, Position{Term: 1, Index: 100}) != nil || len(record.GetForks()) > maxForks {
		t.Errorf("the forks are %v", record.GetForks())
	}
	if breaks := Breaks(record); !BrokeBetween(breaks, 90, 110) || BrokeBetween(breaks, 4910, 4990) || len(breaks) > MaxBreaks {
		t.Errorf("the breaks are %v", breaks)
	}
}

func TestARecordVouchesForNoTermBeforeAnOlderAgentsLast(t *testing.T) {
	record := after(after(&api.Record{Term: 1}, "switchover", 10, true), "switchover", 20, true)
	if got := Watched(record); got.GetFirst() != 1 {
		t.Errorf("it vouches for %v", got)
	}
	record.Term += 2
	if got := Watched(after(record, "switchover", 30, true)); got.GetFirst() != 5 || got.GetLast() != 6 {
		t.Errorf("after an older agent's terms it vouches for %v", got)
	}
}
