package gateway

import (
	"testing"
	"time"
)

func TestAFewSessionsAreReadAsSoonAsTheyAreIdle(t *testing.T) {
	t.Parallel()
	budget, now := newSurveyBudget(), time.Now()
	for i := range freeSurveys {
		if !budget.allow(now, 400*time.Millisecond) {
			t.Fatalf("session %d was not read", i+1)
		}
	}
}

func TestSessionsThatOnlyPauseLeaveReadingsForThoseThatAreIdle(t *testing.T) {
	t.Parallel()
	const seconds = 600
	budget, now, read := newSurveyBudget(), time.Now(), 0
	for second := range seconds {
		for range 1000 {
			if now = now.Add(time.Millisecond); budget.allow(now, time.Second) {
				read++
			}
		}
		if read++; !budget.allow(now, 2*time.Second) {
			t.Fatalf("after %d s, a session that was idle twice as long as the others was not read", second)
		}
	}
	if most := freeSurveys + scarceSurveys + seconds*surveysPerSecond; read > most {
		t.Errorf("%d sessions were read, and the budget is %d", read, most)
	}
}
