package plan_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/plan"
	"cellmend/internal/sched"
	"cellmend/internal/store"
)

func (f *fleet) hold(released bool) {
	f.operate(time.Hour, func(_ *sched.Process, admin *store.Admin) {
		must(admin.PutHold(&api.Hold{Scope: "fleet", Released: released}))
	})
}

func TestAMemberWhoseHostIsDownIsDroppedFromAHeldNewShardOnlyByName(t *testing.T) {
	const first, moved = "{name: x, shards: 1, engine: postgres, placement: {a: 1, b: 1, c: 1}}", "{name: x, shards: 1, engine: postgres, placement: {b: 1, c: 1, d: 1}}"
	for _, held := range []bool{true, false} {
		f := newFleet(t)
		f.hold(!held)
		f.apply(first, 1, 3)
		f.hold(true)
		if _, replicas := f.stored(); replicas[0].GetNoAdoption() == held {
			t.Errorf("with a hold (%v), it placed %v", held, replicas[0])
		}
		f.hosts[0].Stop()
		opts := plan.Options{Retire: []string{"s0001-a1"}}
		if held {
			if _, _, err := f.applyFor(time.Hour, moved, opts); err == nil || !strings.Contains(err.Error(), "--give-up s0001-a1") {
				t.Fatalf("the apply gave %v", err)
			}
			opts.GiveUp = opts.Retire
		}
		if _, _, err := f.applyFor(time.Hour, moved, opts); err != nil {
			t.Fatal(err)
		}
		// A later apply forgets none of this.
		f.apply(moved, 0, 0)
		specs, _ := f.stored()
		if spec := specs[0]; len(spec.GetDropped()) != 1 || !slices.Equal(spec.GetGivenUp(), opts.GiveUp) || spec.GetNoAdoption() == held {
			t.Errorf("with a hold (%v), the spec is %v", held, spec)
		}
	}
}

func TestAReplacedMemberIsGivenUpWithNoOtherChange(t *testing.T) {
	const group = "{name: x, shards: 1, engine: postgres}"
	f := newFleet(t)
	f.hold(false)
	f.apply(group, 1, 3)
	specs, _ := f.stored()
	id := specs[0].GetCohort()[0].GetId()
	if _, _, err := f.applyFor(time.Hour, group, plan.Options{GiveUp: []string{id}}); err != nil {
		t.Fatal(err)
	}
	if specs, _ = f.stored(); !slices.Equal(specs[0].GetGivenUp(), []string{id}) {
		t.Errorf("the spec is %v", specs[0])
	}
}
