package repair_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

// upgradingFleet is a restoringFleet whose replicas have staged copies, which a conversion turns into the prepared data.
type upgradingFleet struct {
	*restoringFleet
	// converts has the answers to a ConvertRequest that are not the usual one.
	converts map[string]*api.Preparation
	// restarts names the replicas that begin a new run once they are fenced.
	restarts []string
	// slow names a replica that takes longer over its fence.
	slow  string
	turns sched.Scheduler
	// converted is the end of the log that was converted.
	converted uint64
	// unclosed is why the primary can't complete its archive, if it can't.
	unclosed          string
	closedBeforeFence bool
}

func (f *upgradingFleet) Call(to transport.Endpoint, request, answer transport.Message, timeout time.Duration) error {
	replica := f.scene.Answers[to.Name]
	switch request := request.(type) {
	case *api.QuiesceRequest:
		return nil
	case *api.RestoreStepRequest:
		if request.GetStep() == api.RestoreStep_RESTORE_STEP_CLOSE {
			f.closedBeforeFence, answer.(*api.Preparation).Failure = len(f.fenced) == 0, f.unclosed
		}
		if f.prepared[to.Name] != 0 {
			answer.(*api.Preparation).Version = 15
		}
		return nil
	case *api.ConvertRequest:
		said := answer.(*api.Preparation)
		if f.converted = request.GetUntil().GetIndex(); f.converts[to.Name] != nil {
			said.Work, said.Failure = f.converts[to.Name].GetWork(), f.converts[to.Name].GetFailure()
		} else if replica.GetPosition().EqualVT(request.GetUntil()) {
			said.Prepared = &api.Prepared{Index: f.prepared[to.Name]}
		}
		return nil
	case *api.FenceRequest:
		if to.Name == f.slow {
			f.turns.Sleep(f.scene.Timing.Answer() / 4)
		}
		if replica.GetLeading() {
			replica.Position = &api.Position{Term: 1, Index: 99} // it took writes up to the fence
		}
	case *api.SyncRequest:
		if !slices.Contains(f.installed, to.Name) { // a request that comes late finds a log which is further on
			replica.Position = request.GetUntil()
		}
	case *api.StatusRequest:
		if slices.Contains(f.restarts, to.Name) && slices.Contains(f.fenced, to.Name) {
			replica = replica.CloneVT()
			replica.BootId++
			f.scene.Answers[to.Name] = replica
		}
	}
	return f.restoringFleet.Call(to, request, answer, timeout)
}

// Its clock is a fake one, so that no member is passed over just because the machine was busy.
func TestAnUpgradeConvertsTheWholeLogOrLeavesItAlone(t *testing.T) {
	synctest.Test(t, testUpgradeOutcomes)
}

func testUpgradeOutcomes(t *testing.T) {
	failed, hung := &api.Preparation{Failure: "no such extension"}, &api.Preparation{Work: new(api.BackupWork)}
	for name, c := range map[string]struct {
		arrange func(*upgradingFleet)
		// outcome has the end of the log that is converted, the replicas that install, and the cause of any record.
		outcome, says string
	}{
		"all are ready":         {func(*upgradingFleet) {}, "99 [a1 b1 c1] upgrade", "<nil>"},
		"a follower fails":      {func(f *upgradingFleet) { f.converts["b1"] = failed }, "99 [a1 c1] upgrade", "<nil>"},
		"a follower is slow":    {func(f *upgradingFleet) { f.slow = "b1" }, "99 [a1 b1 c1] upgrade", "<nil>"},
		"a follower differs":    {func(f *upgradingFleet) { f.prepared["c1"]++ }, "99 [a1 b1] upgrade", "<nil>"},
		"both followers differ": {func(f *upgradingFleet) { f.prepared["a1"]++ }, "99 [] upgrade-given-up", "keeps its old version"},
		"the primary fails":     {func(f *upgradingFleet) { f.converts["a1"] = failed }, "99 [] upgrade-given-up", "on a1, no such extension"},
		"the primary hangs":     {func(f *upgradingFleet) { f.converts["a1"] = hung }, "99 [] upgrade-given-up", "took over"},
		"the primary has none":  {func(f *upgradingFleet) { delete(f.prepared, "a1") }, "0 [] ", "Nothing was changed"},
		"the archive is behind": {func(f *upgradingFleet) { f.unclosed = "it lacks WAL" }, "0 [] ", "on a1, it lacks WAL"},
		"the cover restarts":    {func(f *upgradingFleet) { f.restarts = []string{"a1", "b1"} }, "0 [] ", "completed the recheck"},
		"writes may have been forgotten": {func(f *upgradingFleet) {
			for _, a := range f.scene.Answers {
				a.Proven, a.LostData = false, true
			}
		}, "0 [] ", "may not hold every acknowledged write"},
		// The old log must not be given a term that the new one may have.
		"too few say that they took the data": {
			func(f *upgradingFleet) { f.fails = []string{"a1 InstallRequest", "b1 InstallRequest"} }, "99 [c1] ", "too few",
		},
	} {
		prepared := map[string]uint64{"a1": 200, "b1": 200, "c1": 200}
		f := &upgradingFleet{restoringFleet: &restoringFleet{scene: serving("a1 b1 c1", "a1 b1 c1"), prepared: prepared}}
		f.converts = map[string]*api.Preparation{}
		c.arrange(f)
		request := &api.UpgradeRequest{LimitMs: 60_000}
		if f.converts["a1"] == hung {
			request.LimitMs = 500
		}
		turns := sched.NewReal()
		f.turns = turns
		tools := &repair.Tools{Sched: turns, Net: f, Directory: noSpecs{}, Global: f, Timing: f.scene.Timing}
		var err error
		if stopped := turns.Enter(func() { err = tools.Upgrade(new(api.Repair), *f.scene.Planner, repair.Attempt{}, request) }); stopped != nil {
			t.Fatal(stopped)
		}
		turns.Stop()
		outcome := fmt.Sprintf("%d %v %s", f.converted, slices.Sorted(slices.Values(f.installed)), f.committed.GetCause())
		if outcome != c.outcome || !strings.Contains(fmt.Sprint(err), c.says) {
			t.Errorf("when %s: got %q, with %v", name, outcome, err)
		}
		if len(f.fenced) > 0 && (!f.closedBeforeFence || f.unclosed != "") {
			t.Errorf("when %s: the shard was fenced before its archive was complete", name)
		}
	}
}
