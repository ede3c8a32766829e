package check

import "testing"

func TestOnlyTheRollBeforeADrillMayMoveAPrimaryWithNoCause(t *testing.T) {
	for rolled, want := range map[bool]int{true: 1, false: 2} {
		s := sound()
		s.changeTerm(50_000, 3, "c")
		s.events[len(s.events)-2].Revision.Rolled = rolled
		s.changeTerm(55_000, 4, "b")
		if got := judged(t, s.write(t)).NeedlessFailovers; got != want {
			t.Errorf("with the first move rolled=%t, %d were needless", rolled, got)
		}
	}
}
