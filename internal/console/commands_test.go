package console_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/console"
	"cellmend/internal/console/text"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

const drain = api.HoldKind_HOLD_KIND_PRIMARIES

// heldBy lists the agents that have a hold or a drain in force.
func (f *fleet) heldBy() string {
	var names []string
	for _, agent := range f.config.Agents() {
		if len(f.agents[agent.GetName()].console.Holds()) > 0 {
			names = append(names, strings.Replace(agent.GetName(), "-agent", "", 1))
		}
	}
	return strings.Join(names, " ")
}

func (f *fleet) wantHeldBy(want string) {
	f.t.Helper()
	if got := f.heldBy(); got != want {
		f.t.Errorf("held by %q, want %q", got, want)
	}
}

const everyAgent = "a1 a2 b1 b2 c1 c2 d1 d2"

func TestOnlyAnOperatorCanChangeAnything(t *testing.T) {
	f := newFleet(t, 1)
	hold := &api.Hold{Scope: "fleet", Version: 1}
	for _, role := range []transport.Role{transport.RoleViewer, transport.RoleClient, transport.RoleHost} {
		for _, request := range []transport.Message{
			&api.SwitchoverRequest{Asker: asker(1), Shard: "s0001", To: "s0001-b1"}, &api.FailoverRequest{Asker: asker(2), Shard: "s0001"},
			&api.ReplaceRequest{Asker: asker(3), Replica: "s0001-a1"}, &api.HoldRequest{Asker: asker(4), Scope: "fleet", Reason: "no"},
			&api.ObeyRequest{Fleet: "prod", Hold: hold},
		} {
			if _, err := f.call(role, "a-agent1", request, new(api.Empty)); !api.Refused(err, api.Code_CODE_DENIED) {
				t.Errorf("%s sent a %s: got %v", role, transport.Method(request), err)
			}
		}
	}
	f.wantHeldBy("")
}

func TestARepeatedRequestIsCarriedOutOnce(t *testing.T) {
	f := newFleet(t, 1)
	f.net.Route = func(transport.Packet) []time.Duration { return []time.Duration{0, time.Millisecond, time.Second} }
	entry := new(api.Repair)
	_, err := f.call(transport.RoleOperator, "a-agent1", &api.SwitchoverRequest{Asker: asker(7), Shard: "s0001", To: "s0001-b1"}, entry)
	f.check(err)
	f.world.Run(5 * time.Second)
	if history := report(f, "b-agent1", &api.HistoryRequest{}, new(api.History)); f.switchovers != 1 || len(history.GetRepairs()) != 1 || entry.GetBy() != "oncall as operator" {
		t.Errorf("%d switchovers, by %q, recorded as %v", f.switchovers, entry.GetBy(), history)
	}
}

func TestATermChangeIsRefusedAtOnceAndRecordedWhileTheGlobalStoreIsDown(t *testing.T) {
	f := newFleet(t, 1)
	f.stores[console.GlobalStore].SetCondition(store.Silent)
	f.world.Run(5 * time.Second)
	took, err := f.call(transport.RoleOperator, "a-agent1", &api.FailoverRequest{Asker: asker(1), Shard: "s0001", Waiver: &api.Waiver{Term: 1, Replicas: []string{"s0001-a1"}}}, new(api.Repair))
	if !api.Refused(err, api.Code_CODE_UNAVAILABLE) || took > 10*time.Millisecond {
		t.Errorf("got %v after %s", err, took)
	}
	wantText(t, text.History(report(f, "b-agent1", &api.HistoryRequest{}, new(api.History)).GetRepairs(), false),
		"failover s0001", "FAILED: refused", "waives s0001-a1 in term 1", "asked by oncall as operator")
}

func TestAHoldReturnsOnlyOnceEveryLiveAgentObeys(t *testing.T) {
	f := newFleet(t, 1)
	f.agents["c-agent2"].busyFor = 20 * time.Second
	f.agents["d-agent1"].process.Pause()
	start := f.world.Now()
	outcome, err := f.hold("a-agent1", &api.HoldRequest{Scope: "s0001-c1", Reason: "testing", ForMs: 60_000})
	f.check(err)
	if took := f.world.Now().Sub(start); took < 20*time.Second || took > 21*time.Second {
		t.Errorf("returned after %s", took)
	}
	if !slices.Equal(outcome.GetUnreachedAgents(), []string{"d-agent1"}) || outcome.GetUnreachedCells() != nil {
		t.Errorf("got %v", outcome)
	}
	f.agents["d-agent1"].process.Resume()
	f.world.Run(10 * time.Second)
	f.wantHeldBy(everyAgent)
	f.world.Run(time.Minute)
	f.wantHeldBy("")
}

func TestAHoldWaitsOutTheLeaseOfAnAgentThatItMissed(t *testing.T) {
	f := newFleet(t, 1)
	took := func(request *api.HoldRequest) time.Duration {
		start := f.world.Now()
		outcome, err := f.hold("a-agent1", request)
		if f.check(err); outcome.GetUnreachedCells() != nil {
			t.Errorf("got %v", outcome)
		}
		return f.world.Now().Sub(start)
	}
	if took := took(&api.HoldRequest{Scope: "s0001", Reason: "testing"}); took > 100*time.Millisecond {
		t.Errorf("with every agent in reach, it took %v", took)
	}
	f.agents["d-agent1"].process.Stop() // a firewall that rejects would look the same
	if took := took(&api.HoldRequest{Scope: "fleet", Reason: "testing"}); took <= timing.Default().Store().AgentLease() || took > 5*time.Second {
		t.Errorf("with an agent out of reach, it took %v", took)
	}
	if took := took(&api.HoldRequest{Scope: "fleet", Release: true}); took > 100*time.Millisecond {
		t.Errorf("a release took %v", took)
	}
}

func TestAHoldFromOneCellOutlastsRestartsAndReachesTheRest(t *testing.T) {
	f := newFleet(t, 1)
	f.stores[console.GlobalStore].SetCondition(store.Silent)
	f.isolate("c", true)
	outcome, err := f.hold("c-agent1", &api.HoldRequest{Scope: "fleet", Reason: "outage"})
	f.check(err)
	wantText(t, text.HoldOutcome(outcome), "COULD NOT REACH 3 cells: a, b, d", "Stores that did: c.")
	for _, name := range []string{"c-agent1", "c-agent2"} {
		f.agents[name].process.Stop()
		f.start(f.agents[name].self)
	}
	f.world.Run(5 * time.Second)
	f.wantHeldBy("c1 c2")

	f.isolate("c", false)
	f.world.Run(30 * time.Second) // with the global store still down
	f.wantHeldBy(everyAgent)
	outcome, err = f.hold("b-agent2", &api.HoldRequest{Scope: "fleet", Release: true})
	f.check(err)
	wantText(t, text.HoldOutcome(outcome), "The hold on fleet is released")
	f.wantHeldBy("")
}

func TestAReleaseOverrulesAHoldFromAFastClockThatNoStoreHas(t *testing.T) {
	f := newFleet(t, 1)
	f.isolate("c", true)
	f.stores["c"].SetCondition(store.Down)
	f.stores[console.GlobalStore].SetCondition(store.Down)
	f.agents["c-agent1"].process.StepClock(time.Hour)
	outcome, err := f.hold("c-agent1", &api.HoldRequest{Scope: "c", Reason: "outage"})
	if f.check(err); outcome.GetStored() != nil {
		t.Fatalf("stored in %v", outcome.GetStored())
	}
	f.cut["c"] = false
	_, err = f.hold("a-agent1", &api.HoldRequest{Scope: "c", Release: true})
	f.check(err)
	f.wantHeldBy("")
}

// beginHold holds the shard through a-agent1, and does not wait for the outcome.
func (f *fleet) beginHold() <-chan error {
	ended, request := make(chan error, 1), &api.HoldRequest{Asker: asker(1), Scope: "s0001", Reason: "look first"}
	f.operator.Go(func() {
		network := f.net.Dial(f.operator, transport.Peer{Name: "operator", Role: transport.RoleOperator})
		ended <- network.Call(transport.Endpoint{Name: "a-agent1"}, request, new(api.HoldOutcome), 90*time.Second)
	})
	return ended
}

func TestAHoldThatIsStillSpreadingDoesNotOverruleALaterRelease(t *testing.T) {
	f := newFleet(t, 1)
	f.agents["c-agent2"].process.Stop()
	first := f.beginHold()
	f.world.Run(2 * time.Second)
	outcome, err := f.hold("b-agent1", &api.HoldRequest{Scope: "s0001", Release: true})
	if f.check(err); !outcome.GetWasInForce() {
		t.Fatal("the hold had not taken effect")
	}
	f.world.Run(2 * time.Minute)
	if err := <-first; !api.Refused(err, api.Code_CODE_BUSY) || len(f.agents["a-agent1"].console.Holds()) > 0 {
		t.Errorf("the hold ended with %v, and there are %v", err, f.agents["a-agent1"].console.Holds())
	}
}

func TestAHoldFailsWhileAnEarlierRepairGoesOn(t *testing.T) {
	for _, busy := range []string{"a-agent1", "c-agent2"} {
		f := newFleet(t, 1)
		f.agents[busy].busyFor = 10 * time.Minute
		ended := f.beginHold()
		f.world.Run(2 * time.Minute)
		if err := <-ended; !api.Refused(err, api.Code_CODE_BUSY) || !strings.Contains(err.Error(), busy) || len(f.agents[busy].console.Holds()) != 1 {
			t.Errorf("with %s at work, it gave %v", busy, err)
		}
	}
}

func TestAnAgentThatIsPausedBeforeItGivesAHoldOverrulesNoLaterRelease(t *testing.T) {
	f := newFleet(t, 1)
	giver, silent := f.agents["a-agent1"].process, f.agents["c-agent2"].process
	silent.Pause()
	first := f.beginHold()
	f.world.Run(20 * time.Millisecond)
	giver.Pause()
	silent.Resume()
	outcome, err := f.hold("b-agent1", &api.HoldRequest{Scope: "s0001", Release: true})
	if f.check(err); outcome.GetWasInForce() {
		t.Fatal("the hold had taken effect")
	}
	f.world.Run(3 * time.Second)
	giver.Resume()
	f.world.Run(2 * time.Minute)
	if err := <-first; !api.Refused(err, api.Code_CODE_BUSY) || len(f.agents["b-agent1"].console.Holds()) > 0 {
		t.Errorf("the hold ended with %v, and there are %v", err, f.agents["b-agent1"].console.Holds())
	}
}

func TestBadHoldsChangeNothing(t *testing.T) {
	f := newFleet(t, 1)
	for _, request := range []*api.HoldRequest{
		{Scope: "s0001"}, {Scope: "s0001", Reason: " "}, {Scope: "s0002", Reason: "typo"}, {Reason: "no scope"},
		{Scope: "a", Reason: strings.Repeat("x", 1500)}, {Scope: "a", Reason: "past", ForMs: -1}, {Scope: "a", Reason: "kind", Kind: 9},
		{Scope: "nowhere", Release: true}, {Kind: drain, Scope: "s0001"}, {Kind: drain, Scope: "fleet"}, {Kind: drain, Scope: "s0001", Release: true},
	} {
		if _, err := f.hold("a-agent1", request); !api.Refused(err, api.Code_CODE_INVALID) && !api.Refused(err, api.Code_CODE_NOT_FOUND) {
			t.Errorf("%.80v: got %v", request, err)
		}
	}
	f.wantHeldBy("")
}

func TestASecondDrainThatWouldStopAShardIsRefused(t *testing.T) {
	f := newFleet(t, 4)
	_, err := f.hold("a-agent1", &api.HoldRequest{Kind: drain, Scope: "a-host1"})
	f.check(err)
	if left := report(f, "b-agent1", &api.DrainRequest{Scope: "a-host1"}, new(api.Drain)).GetShards(); !slices.Equal(left, []string{"s0001"}) {
		t.Errorf("left to move: %v", left)
	}
	if _, err = f.hold("c-agent1", &api.HoldRequest{Kind: drain, Scope: "b"}); err == nil || !strings.Contains(err.Error(), "s0001 would stop") {
		t.Errorf("got %v", err)
	}
	_, err = f.hold("c-agent1", &api.HoldRequest{Kind: drain, Scope: "a-host1", Release: true})
	f.check(err)
	f.wantHeldBy("")
	_, err = f.hold("c-agent1", &api.HoldRequest{Kind: drain, Scope: "b"})
	f.check(err)
}

func TestADrainThatWouldCostAStoreItsQuorumIsRefused(t *testing.T) {
	for _, failure := range []error{transport.ErrDown, transport.ErrSilent} {
		f := newFleet(t, 0)
		try := func(scope, refusal string) {
			t.Helper()
			if _, err := f.hold("d-agent1", &api.HoldRequest{Kind: drain, Scope: scope}); refusal == "" && err != nil || !strings.Contains(fmt.Sprint(err), refusal) {
				t.Errorf("with %v, draining %s: got %v, want %q", failure, scope, err, refusal)
			}
		}
		try("c-host1", "")
		f.members["s2.b:1"], f.members["s2.c:1"] = failure, failure
		f.world.Run(5 * time.Second)
		try("b-host1", "the store b would lose its quorum (b-store2 is down)")
		if _, err := f.hold("d-agent1", &api.HoldRequest{Kind: drain, Scope: "b-host1", MachinesStay: true}); err != nil {
			t.Errorf("a drain that switches nothing off: %v", err)
		}
		// A drain that has been given says so when it is asked, as before a roll's command.
		if _, err := f.call(transport.RoleOperator, "d-agent1", &api.DrainRequest{Scope: "c-host1", Check: true}, new(api.Drain)); !api.Refused(err, api.Code_CODE_INVALID) {
			t.Errorf("got %v", err)
		}
		// No store could ever do without its own cell, nor this global store without cell a.
		try("a", "")
		try("b", "the store global would lose its quorum (global0 is drained, global1 is drained)")
	}
}

func TestOfTwoDrainsAtOnceThatWouldStopAShardExactlyOneIsTaken(t *testing.T) {
	for _, down := range []string{"", console.GlobalStore, "b"} {
		for lead := time.Duration(0); lead < 12*time.Millisecond; lead += time.Millisecond {
			f := newFleet(t, 1)
			if down != "" {
				f.stores[down].SetCondition(store.Down)
			}
			var taken []string
			f.world.Do(f.operator, func() {
				sched.Each(f.operator, []string{"b", "c"}, func(cell string) {
					if cell == "c" {
						f.operator.Sleep(lead)
					}
					request := &api.HoldRequest{Asker: asker(1), Kind: drain, Scope: cell + "-host1"}
					err := f.net.Dial(f.operator, transport.Peer{Name: "operator", Role: transport.RoleOperator}).Call(transport.Endpoint{Name: cell + "-agent1"}, request, new(api.HoldOutcome), time.Minute)
					if err == nil {
						taken = append(taken, request.GetScope())
					} else if !strings.Contains(err.Error(), "s0001 would stop") {
						t.Errorf("got %v", err)
					}
				})
			})
			if holds := f.agents["a-agent1"].console.Holds(); len(taken) != 1 || len(holds) != 1 || holds[0].GetScope() != taken[0] {
				t.Errorf("with the store %q down, and %v apart: %v were taken, and %v are in force", down, lead, taken, holds)
			}
		}
	}
}

func TestADrainNeedsMostStoresAndChangesOnlyTheDrainThatItNames(t *testing.T) {
	f := newFleet(t, 1)
	first, err := f.hold("a-agent1", &api.HoldRequest{Kind: drain, Scope: "b-host1", IfVersion: new(uint64(0))})
	f.check(err)
	_, err = f.hold("b-agent1", &api.HoldRequest{Kind: drain, Scope: "b-host1", Reason: "my own"})
	f.check(err)
	if _, err = f.hold("c-agent1", &api.HoldRequest{Kind: drain, Scope: "b-host1", Release: true, IfVersion: &first.Hold.Version}); !api.Refused(err, api.Code_CODE_STALE_TOKEN) {
		t.Errorf("got %v", err)
	}
	f.wantHeldBy(everyAgent)
	for _, name := range []string{console.GlobalStore, "b", "c"} {
		f.stores[name].SetCondition(store.Down)
	}
	_, err = f.hold("a-agent1", &api.HoldRequest{Kind: drain, Scope: "b-host1", Release: true})
	f.check(err)
	if _, err = f.hold("a-agent1", &api.HoldRequest{Kind: drain, Scope: "d-host1"}); !api.Refused(err, api.Code_CODE_UNAVAILABLE) {
		t.Errorf("got %v", err)
	}
	f.wantHeldBy("")
}

func TestAnAgentThatHasJustStartedWaitsForItsStoresBeforeItRefusesACommand(t *testing.T) {
	f := newFleet(t, 1)
	f.agents["a-agent1"].process.Stop()
	f.start(f.agents["a-agent1"].self)
	if f.agents["a-agent1"].session.Global().Health().GetUp() {
		t.Fatal("it has reached the global store already")
	}
	f.net.Route = func(transport.Packet) []time.Duration { return []time.Duration{0} }
	_, err := f.call(transport.RoleOperator, "a-agent1", &api.SwitchoverRequest{Asker: asker(1), Shard: "s0001", To: "s0001-b1"}, new(api.Repair))
	f.check(err)
}

func TestAReasonCannotDriveATerminal(t *testing.T) {
	f := newFleet(t, 1)
	_, err := f.hold("a-agent1", &api.HoldRequest{Scope: "a", Reason: "x\x1b[2J\nfake\tline\u202e"})
	f.check(err)
	const escaped = `x\x1b[2J\nfake\tline\u202e`
	wantText(t, text.Overview(f.overview("b-agent1")), escaped)
	wantText(t, text.History(report(f, "b-agent1", &api.HistoryRequest{}, new(api.History)).GetRepairs(), true), escaped)
}

func TestAHoldSaysWhereItDoesNotBind(t *testing.T) {
	f := newFleet(t, 1)
	f.stopAgents("c")
	expect := func(scope string, unbound ...string) {
		t.Helper()
		outcome, err := f.hold("a-agent1", &api.HoldRequest{Scope: scope, Reason: "testing"})
		if f.check(err); !slices.Equal(outcome.GetUnboundCells(), unbound) || strings.Contains(text.HoldOutcome(outcome), "No automatic repair") == (unbound != nil) {
			t.Errorf("a hold on %s: %v", scope, outcome)
		}
	}
	expect("fleet") // whoever uses the cell's store finds it there
	f.stores["c"].SetCondition(store.Down)
	for _, scope := range []string{"fleet", "s0001", "c", "c-host1", "s0001-c1"} {
		expect(scope, "c")
	}
	for _, scope := range []string{"b", "b-host1", "s0001-b1"} {
		expect(scope)
	}
	f.stores[console.GlobalStore].SetCondition(store.Down)
	expect("s0001-a1", "c")
}
