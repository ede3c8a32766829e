package drill

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"cellmend/internal/lab"
	"cellmend/internal/lab/labtest"
)

func TestAFaultHindersItsOwnShardOrAllAndOnlyForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		known := newTroubles()
		expect := func(when string, own, other bool) {
			if known.since("own", time.Now()) != own || known.since("other", time.Now()) != other {
				t.Errorf("%s, hindered should be %t for its shard, and %t for another", when, own, other)
			}
		}
		expect("at first", false, false)
		end := known.begin(lab.Process{Kind: lab.Replica, Shard: "own"})
		time.Sleep(2 * aftermath)
		expect("during a fault on a replica", true, false)
		end()
		expect("just after it", true, false)
		time.Sleep(aftermath)
		expect("later", false, false)
		known.begin(lab.Process{Kind: lab.Agent})
		expect("during a fault on an agent", true, true)
	})
}

func TestAnOrderAmidFaultsFailsTheDrillUnlessItIsCarriedOut(t *testing.T) {
	programs := labtest.Programs(t)
	problems := func(t *testing.T, timeline string) (texts string, failovers int) {
		o := options(t, programs)
		if err := parsed(t, tinyFleet+"timeline:\n"+timeline, Overrides{}).Run(t.Context(), o); err != nil {
			t.Fatal(err)
		}
		s := judge(t, o.Out)
		for _, problem := range s.Problems {
			texts += problem.Text
		}
		return texts, s.Failovers
	}
	t.Run("one that no fault hinders", func(t *testing.T) {
		// A primary can't be switched over to.
		said, _ := problems(t, "  - {do: switchover, target: {role: primary, shard: s0001}, amid-faults: true}")
		if !strings.Contains(said, "already") || strings.Contains(said, errHindered.Error()) {
			t.Errorf("the problems are %q", said)
		}
	})
	t.Run("one that a fault hinders", func(t *testing.T) {
		said, failovers := problems(t, "  - {for: 2s, do: kill, target: {kind: agent}}\n  - {at: 1s, do: switchover, target: {shard: s0001}, amid-faults: true}")
		if said != "" || failovers == 0 {
			t.Errorf("there were %d changes of primary, and the problems are %q", failovers, said)
		}
	})
}
