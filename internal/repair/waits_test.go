package repair

import (
	"slices"
	"testing"
	"time"

	"cellmend/api"
)

func TestWaitsThatAlternateStayFewAndKeepTheirTotals(t *testing.T) {
	var waits Waits
	for range 10_000 {
		waits = waits.Add(StepHold, 3*time.Second).Add(StepTurn, time.Second)
	}
	want := Waits{{StepDetection, time.Second}, {StepHold, 30_000 * time.Second}, {StepTurn, 10_000 * time.Second}}
	if got := waits.last(40_001*time.Second, StepDetection).totals(); len(waits) > maxWaits || !slices.Equal(got, want) {
		t.Errorf("%d waits add up to %v", len(waits), got)
	}
	if got := waits.last(2*time.Second, StepDetection); !slices.Equal(got, Waits{{StepHold, time.Second}, {StepTurn, time.Second}}) {
		t.Errorf("the last two seconds went to %v", got)
	}
}

func TestAFollowerThatWasCutOffDoesNotLengthenAnAnnouncedPause(t *testing.T) {
	record, now := &api.Record{Term: 2, Primary: "a1"}, time.Unix(1000, 0)
	answers := Answers{"b1": {Record: record, Unopened: true, UnopenedMicros: 5e6, HaltedMicros: 60e6}}
	c := &termChange{Attempt: Attempt{began: now}, plan: Plan{Record: record}}
	c.pause.begin(now, record, answers)
	c.pause.see(now.Add(-time.Millisecond), record, answers)
	c.pause.hearPrimary(now, nil)
	entry := new(api.Repair)
	if c.notePause(entry); entry.GetAnnouncedMicros() != 5e6 || len(entry.GetSteps()) != 1 || entry.GetSteps()[0].GetMicros() != 5e6 {
		t.Errorf("got %v", entry)
	}
}

func TestAPlannedPauseRunsFromTheHoldOnTransactionsToTheFirstWrite(t *testing.T) {
	steps := []*api.Step{{Name: "lock", Micros: 100}, {Name: "transactions", Micros: 5000}, {Name: "commit", Micros: 900}, {Name: "announce", Micros: 7}}
	open := &api.Repair{Steps: servingFor(steps, 1100*time.Microsecond), AnnouncedMicros: 4050}
	want := []*api.Step{
		{Name: "lock", Micros: 100, Serving: true}, {Name: "transactions", Micros: 1000, Serving: true}, {Name: "transactions", Micros: 4000},
		{Name: "commit", Micros: 300}, {Name: "commit", Micros: 600, Serving: true}, {Name: "announce", Micros: 7, Serving: true},
	}
	if got := timed(open, 250); got.GetPausedMicros() != 4300 || !slices.EqualFunc(got.GetSteps(), want, (*api.Step).EqualVT) {
		t.Errorf("got %v", got)
	}
}
