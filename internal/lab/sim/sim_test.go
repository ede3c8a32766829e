package sim

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"cellmend/internal/transport"
)

func TestGeneratedScenariosKeepThePromises(t *testing.T) {
	seeds := uint64(600)
	if testing.Short() {
		seeds = 100
	}
	summary := Sweep{From: 1, Seeds: seeds, Workers: min(runtime.GOMAXPROCS(0), 4)}.Run(t.Context())
	for _, f := range summary.Failures {
		t.Errorf("seed %d violates %s: %s", f.Seed, f.Check, f.Detail)
	}
	for _, state := range []State{OverlappingChanges, RollbackAfterFence, RestoreAfterCommit, ConfirmedByAll, PromotedByCell, TailCut, WholeCopy, CohortChanged, Parked, StaleToken, Held, Observed, DrainMoved, LossAccepted, FaultsStood, CouldNotServe, Pipelined, Fed} {
		if summary.Reached[state] == 0 {
			t.Errorf("no seed reached: %s", state)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(25) {
		quiet, first, second := Run(Generate(seed), false), Run(Generate(seed), true), Run(Generate(seed), true)
		if quiet.Fingerprint != first.Fingerprint || first.Fingerprint != second.Fingerprint || !slices.Equal(first.Trace, second.Trace) {
			t.Errorf("seed %d ran differently", seed)
		}
	}
}

func TestShrinkKeepsOnlyWhatMatters(t *testing.T) {
	// With k=2 and three members in one cell, no cross-cell quorum exists.
	s := Generate(3)
	s.Shape, s.GlobalLast = Shape{Cohort: "aaa", Observers: "b", K: 2, Agents: 2}, false
	s.Events, s.Storm = s.Events[:2], time.Second
	small := Shrink(s, Recovery)
	if v := Run(small, false).Violation; v == nil || len(small.Events) > 0 || small.Shape.Observers != "" || small.Shape.Agents != 1 {
		t.Fatalf("shrank to %v, which gives %v", small, v)
	}
}

// The judge must notice what the protocol can't survive: more than k lost disks.
func TestLosingMoreThanKDisksIsCaught(t *testing.T) {
	result := play(1, spread("abc"), false, func(sh *simShard) {
		s := story{sh, t}
		sh.run(bootstrapped)
		sh.keepImages, sh.tolerated = true, 3
		sh.takeImages()
		s.hitFor(Isolate, "c1", 0, time.Second)
		s.mustWrite()
		s.hit(OldMachine, "a1", 0)
		s.hit(OldMachine, "b1", 0)
		sh.recovers()
	})
	if v := result.Violation; v == nil || v.Check != P5 {
		t.Fatalf("got %v", v)
	}
}

// Each of these once failed.
func TestCounterexamples(t *testing.T) {
	const ms = time.Millisecond
	for name, scenario := range map[string]Scenario{
		"a damaged disk that every quorum needs": {Seed: 513, Shape: spread("ab"), Storm: time.Second, Events: []Event{
			{At: 500 * ms, Action: SwapDisk, Target: Primary},
		}},
		"a restart between bootstrap and its announcement": {Seed: 724, Shape: spread("ab"), Storm: time.Second, Events: []Event{
			{Aim: Committed, Action: Reboot, Target: Primary},
			{Aim: Committed, Action: Reboot, Target: Follower},
		}},
		"a damaged disk before bootstrap": {Seed: 15733, Shape: Shape{Cohort: "baa", K: 2, Agents: 1}, Storm: 1250 * ms, Events: []Event{
			{Aim: Fenced, Skip: 2, Action: CutCell, Target: Primary, Variant: 6, For: 3 * time.Second},
			{At: 1050 * ms, Action: SwapDisk, Target: Primary},
		}},
		"a disk that fills as a whole copy is put in place": {Seed: 1060719, Shape: Shape{Cohort: "ab", K: 1, Agents: 1, RequestEvery: 7 * ms}, Storm: 6033 * ms, Events: []Event{
			{At: 2100 * ms, Action: PowerOff, Target: Primary, For: 2190 * ms},
			{At: 2119 * ms, Action: EmptyDisk, Target: Follower},
			{At: 2119 * ms, Aim: Installing, Action: FillDisk, Target: Involved, For: 8 * time.Second},
		}},
		"a surplus replica that is down in an open term after a reopening": {Seed: 858076, Shape: Shape{Cohort: "abc", K: 2, Agents: 1, Spares: true}, Storm: 8236 * ms, Events: []Event{
			{At: 400 * ms, Action: Replace, Target: Primary},
			{At: 400 * ms, Aim: Committed, Lag: ms / 2, Action: GlobalEmpty},
			{At: 1100 * ms, Action: Misconfigure, Target: Primary, Variant: applyOff},
			{At: 1100 * ms, Aim: FenceSent, Lag: 120 * time.Microsecond, Action: KillAgent, Target: Involved, For: 6758 * ms},
			{At: 1552 * ms, Action: CutCell, Target: Primary, For: 4273 * ms},
			{At: 3988 * ms, Action: OldMachine, Target: Primary, Pick: 8, Variant: 10},
			{At: 5491 * ms, Action: Kill, Target: Follower},
		}},
		"a start by hand while the host takes a token": {Seed: 7049397, Shape: Shape{Cohort: "ab", K: 1, Agents: 1, SyncTime: 29 * ms}, Storm: 1117 * ms, Events: []Event{
			{At: 1060 * ms, Action: Kill, Target: Primary},
			{At: 1104 * ms, Action: CorruptDisk, Target: Primary, Variant: 3},
		}},
		"a host that is gone from a cell store that was emptied": {Seed: 1, Shape: Shape{Cohort: "abc", K: 1, Agents: 1, Spares: true}, Storm: time.Second, Events: []Event{
			{At: 500 * ms, Action: DestroyHost, Target: Follower},
			{At: 600 * ms, Action: CellRestore, Target: Follower},
		}},
		"a cohort change that fails after each fence": {Seed: 656014, Shape: Shape{Cohort: "aab", Observers: "c", K: 1, Agents: 1}, Storm: 5399 * ms, Events: []Event{
			{At: 1338 * ms, Action: ChangeCohort, Pick: 3},
			{At: 1338 * ms, Aim: Reserved, Action: CutCell, Target: Primary, For: 2212 * ms},
			{At: 3842 * ms, Action: FillDisk, Target: Follower, Pick: 5, Variant: 1, For: 8784 * ms},
		}},
		"a replica that is put back as it is retired": {Seed: 965138, Shape: Shape{Cohort: "abc", K: 1, Agents: 1, SyncTime: 48 * ms, RequestEvery: 120 * ms}, Storm: 4023 * ms, Events: []Event{
			{At: 1870 * ms, Action: ChangeCohort, Target: Primary, Pick: 11},
			{At: 3015 * ms, Action: ChangeCohort, Target: Primary, Pick: 11},
		}},
		"a wrong setting on a replica that waits for a reseed": {Seed: 1, Shape: spread("ab"), Storm: 3 * time.Second, GlobalLast: true, Events: []Event{
			{At: 400 * ms, Action: GlobalOutage, For: 3 * time.Second},
			{At: 450 * ms, Action: Reboot, Target: Primary},
			{At: 500 * ms, Action: SwapDisk, Target: Follower},
			{At: 2500 * ms, Action: Misconfigure, Target: Follower, Variant: ackOff},
		}},
	} {
		t.Run(name, func(t *testing.T) { passes(t, Run(scenario, true)) })
	}
}

func TestReseedsThatFailedOnAFullDiskLeaveRoomForTheNext(t *testing.T) {
	tell(t, spread("ab"), func(s story) {
		failReseeds(s, 8) // as many as a source has places
		s.replica("b1").data.Full = false
		s.until(10*time.Second, "b1 follows, before the source's places expire", s.follows("b1"))
	})
}

func TestAFailedReseedMovesOnToAnotherPeer(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		sources := failReseeds(s, 2)
		s.expect(sources[0] != sources[1], "both copies were from %s", sources[0])
	})
}

// failReseeds has b1 lose its data, and fail to copy it to a full disk. It returns each copy's source.
func failReseeds(s story, times int) (sources []string) {
	s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
		if p.Method == "CopyRequest" && !p.Back {
			sources = append(sources, p.Server.Name)
		}
		return nil, false
	})
	s.hit(SwapDisk, "b1", 0)
	s.hit(FillDisk, "b1", 0)
	s.until(20*time.Second, "the reseeds fail", func() bool { return len(sources) >= times })
	s.run(20 * time.Millisecond)
	return sources
}
