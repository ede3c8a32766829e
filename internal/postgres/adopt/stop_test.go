package adopt

import (
	"testing"

	"cellmend/internal/postgres/survey"
)

func TestAStandbyThatStaysAwayHoldsUpTheCutOverOnlyForAWhile(t *testing.T) {
	a, alone := Adoption{plan: Plan{Standbys: 1}}, new(survey.Server)
	if a.checkStandbys(alone) == nil {
		t.Fatal("the primary would be stopped at once")
	}
	a.missedSince = a.missedSince.Add(-replayPatience)
	must(t, a.checkStandbys(alone))
}
