package plan_test

import (
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/engine/kind"
	"cellmend/internal/plan"
	"cellmend/internal/version"
)

func TestAGroupThatIsMadeDuringAnUpgradeHasOneLocale(t *testing.T) {
	for level, want := range map[uint32]string{version.UnicodeLocale - 1: kind.PlainLocale, version.Level: ""} {
		f := newFleet(t)
		f.startHosts(level)
		if _, _, err := f.applyFor(time.Hour, "{name: x, shards: 2, engine: postgres}", plan.Options{}); err != nil {
			t.Fatal(err)
		}
		specs, _ := f.stored()
		if len(specs) != 2 || slices.ContainsFunc(specs, func(s *api.Spec) bool { return s.GetDeclaration().GetLocale() != want }) {
			t.Errorf("beside hosts of level %d, the specs are %v", level, specs)
		}
	}
}
