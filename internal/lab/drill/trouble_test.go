package drill

import (
	"context"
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

func TestAShardIsFoundOnceAllItsFirstReplicasAreGone(t *testing.T) {
	o := options(t, labtest.Programs(t))
	r := parsed(t, tinyFleet+"length: 1s\ntimeline: [{at: 200ms, do: set, target: {role: follower, shard: s0001}}]", Overrides{}).newRun(o)
	var found view
	r.injector = func(l *lab.Lab, ctx context.Context, f lab.Fault) (lab.Injection, error) {
		retired := r.roster.byShard["s0002"][0]
		retired.Name += "-retired"
		later := &run{Drill: r.Drill, Options: r.Options, probe: r.probe, operator: r.operator}
		later.roster = &roster{machines: 1, byShard: map[string][]lab.Process{"s0002": {retired}}}
		for found.record == nil && ctx.Err() == nil { // an agent may be late on a crowded machine
			found = later.survey(ctx, "s0002")
		}
		return l.Inject(ctx, f)
	}
	if err := r.perform(t.Context()); err != nil {
		t.Fatal(err)
	}
	if found.record.GetShard() != "s0002" {
		t.Errorf("the survey found %v", found.record)
	}
}
