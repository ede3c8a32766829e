package upkeep

import (
	"testing"

	"cellmend/api"
)

func TestABackupFailsOnlyForDamageThatDeposedAPrimaryThatItAsked(t *testing.T) {
	change := func(term uint64, detail string) *api.Repair {
		return &api.Repair{Fault: "primary-unusable", Token: &api.Token{Term: term}, Detail: detail}
	}
	history := &api.History{Repairs: []*api.Repair{change(2, "its data is damaged: block 0 is invalid"), change(3, "server exited")}}
	if deposedForDamage(history, 1) == nil {
		t.Error("the damage is not reported")
	}
	if err := deposedForDamage(history, 2); err != nil {
		t.Error(err)
	}
}
