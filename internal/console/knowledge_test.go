package console_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/console"
	"cellmend/internal/console/text"
	"cellmend/internal/store"
	"cellmend/internal/transport"
)

// These tests are of one rule: a report says what is known, and otherwise that it does not know.

func (f *fleet) shard(agent, name string) *api.ShardReport {
	f.t.Helper()
	return report(f, agent, &api.ShardRequest{Name: name}, new(api.ShardReport))
}

func (f *fleet) loss(agent, place string) string {
	f.t.Helper()
	return text.Loss(report(f, agent, &api.LossRequest{Scope: place}, new(api.Loss)))
}

func (f *fleet) stopAgents(cells ...string) {
	for _, agent := range f.config.Agents() {
		if slices.Contains(cells, agent.GetCell()) {
			f.agents[agent.GetName()].process.Stop()
		}
	}
}

func TestADeadCellHasNoHealthyReplicasAndItsFaultsAreUnknown(t *testing.T) {
	f := newFleet(t, 12)
	f.stopAgents("d")
	overview := f.overview("a-agent1")
	if d := overview.GetCells()[3]; d.GetHealthyReplicas() != 0 || d.GetUnknownReplicas() != 10 {
		t.Errorf("got %v", d)
	}
	wantText(t, text.Faults(overview), "No open fault is known, but those in d are UNKNOWN")
	wantText(t, text.Explanation(f.shard("a-agent1", "s0004"), nil), "The agents that answer know of no open fault")
}

func TestACellThatIsCutOffCallsNoShardDownThatOthersCouldServe(t *testing.T) {
	f := newFleet(t, 12)
	f.isolate("c", true)
	for _, name := range f.shards {
		for _, m := range f.records[name].GetCohort() {
			if m.GetCell() == "c" && m.GetId() == f.records[name].GetPrimary() {
				f.breakReplica(m.GetId(), nil, func(s *api.Sighting) { s.Status.CutOff = true })
			} else if m.GetCell() == "c" {
				f.breakReplica(m.GetId(), &api.Fault{Name: "primary-silent", Scope: api.Scope_SCOPE_SHARD}, orphaned)
			}
		}
	}
	f.world.Run(5 * time.Second)
	wantText(t, text.Overview(f.overview("c-agent1")), "0 healthy, 0 degraded, 0 down, 12 unknown")
	for _, name := range f.shards {
		if health := f.shard("c-agent1", name).GetHealth(); health != api.Health_HEALTH_UNKNOWN {
			t.Errorf("%s is %v", name, health)
		}
	}
	// The two have their other follower in the cell that is cut off.
	wantText(t, f.loss("c-agent1", "d"), "2 would stop, and the fate of 8 is UNKNOWN")
}

func TestALossIsNotJudgedFromAnOldRecord(t *testing.T) {
	f := newFleet(t, 1)
	f.breakReplica("s0001-b1", nil, func(s *api.Sighting) { s.Status.Record.Term = 2 })
	wantText(t, f.loss("a-agent1", "c"), "s0001 this agent lacks its newest record")
}

func TestWritesThatWouldDependOnALaggingFollowerAreNotSaidToGoOn(t *testing.T) {
	f := newFleet(t, 1)
	f.breakReplica("s0001-b1", &api.Fault{Name: "lagging", Scope: api.Scope_SCOPE_REPORT}, func(*api.Sighting) {})
	wantText(t, f.loss("a-agent1", "c"), "0 shards would go on", "s0001 at worst, its primary would have no write quorum, with only s0001-a1, s0001-b1 (lagging) left")
	wantText(t, f.loss("a-agent1", "a-host1"), "Would fail over: s0001")
}

func TestFarCellsAreWaitedFor(t *testing.T) {
	for _, roundTrip := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond} {
		f := newFleet(t, 12)
		f.isolate("d", true)
		f.world.Run(5 * time.Second)
		f.isolate("d", false)
		f.roundTrip = roundTrip
		ask := func(request, answer transport.Message) {
			_, err := f.call(transport.RoleViewer, "a-agent1", request, answer)
			f.check(err)
		}
		overview, history := new(api.Overview), new(api.History)
		ask(&api.OverviewRequest{}, overview) // before any greeting has measured the distance
		wantText(t, text.Overview(overview), "b 2/2 10/10", "c 2/2 10/10")
		f.world.Run(5 * time.Second)
		overview.Reset()
		ask(&api.OverviewRequest{}, overview)
		wantText(t, text.Overview(overview), "12 healthy")
		if ask(&api.HistoryRequest{}, history); len(history.GetIncompleteCells()) > 0 {
			t.Errorf("at %v the history lacks %v", roundTrip, history.GetIncompleteCells())
		}
	}
}

func TestTheOutlookForFailovers(t *testing.T) {
	hold := func(scope string) func(*fleet) {
		return func(f *fleet) {
			_, err := f.hold("a-agent1", &api.HoldRequest{Scope: scope, Reason: "a test"})
			f.check(err)
		}
	}
	for _, c := range []struct {
		want   string
		change func(*fleet)
	}{
		{"Failovers can run.", func(f *fleet) { f.stores[console.GlobalStore].Partition("a-agent1", true) }},
		{"Failovers can run.", hold("s0001-b1")},
		{"It is unknown whether failovers can run for 7 of 12 shards: too few followers are known to hold every write.", func(f *fleet) { f.stopAgents("d") }},
		{"Failovers wait for 1 of 12 shards: too few followers are known to hold every write.", func(f *fleet) { f.breakReplica("s0002-c1", nil, dead) }},
		{"Failovers wait: there is a hold on fleet.", hold("fleet")},
		{"Failovers wait for 3 of 12 shards: there is a hold on b.", hold("b")},
		{"Failovers wait: no agent that answers reaches the global store.", func(f *fleet) { f.stores[console.GlobalStore].SetCondition(store.Down) }},
		{"Failovers wait for 5 of 12 shards: no other member's cell has an agent that reaches the global store. " +
			"It is unknown whether failovers can run for 7 of 12 shards: too few followers are known to hold every write.", func(f *fleet) { f.stopAgents("b", "c", "d") }},
		{"Failovers wait: the global store was reopened, so a failover needs the store of cell c.", func(f *fleet) { f.epoch = 1; f.stores["c"].SetCondition(store.Down) }},
	} {
		f := newFleet(t, 12)
		c.change(f)
		f.world.Run(5 * time.Second)
		if got := f.overview("a-agent1").GetFailovers().GetSummary(); got != c.want {
			t.Errorf("got %q, want %q", got, c.want)
		}
		if got := text.Shard(f.shard("a-agent1", "s0002")); strings.Contains(got, "A failover would wait") != strings.HasPrefix(c.want, "Failovers wait") {
			t.Errorf("beside %q:\n%s", c.want, got)
		}
	}
}

func TestShardsAreExposedUntilTheirTermsAreRenewed(t *testing.T) {
	f := newFleet(t, 4)
	f.epoch = 7
	renewed := f.records["s0002"].CloneVT()
	renewed.Term = 7<<32 + 1
	for _, m := range renewed.GetCohort() {
		f.breakReplica(m.GetId(), nil, func(s *api.Sighting) { s.Status.Record = renewed })
	}
	a := f.agents["a-agent1"]
	f.world.Do(a.process, func() { a.session.Directory().Learn(renewed) })
	wantText(t, text.Overview(f.overview("a-agent1")), "1 healthy, 3 degraded", "EXPOSED: 3 shards (s0001, s0003, s0004)", "s0001-a1 1 live; EXPOSED")
	wantText(t, text.Shard(f.shard("a-agent1", "s0003")), "EXPOSED: the global store has been reopened")
	wantText(t, f.loss("a-agent1", "c"), "shard s0003 it would need a failover, and the global store was reopened")
	wantText(t, f.loss("a-agent1", "b"), "Would fail over: s0002")
	wantText(t, f.loss("a-agent1", "c-host1"), "Would fail over: s0003")
	f.outsiders = map[string][]*api.Member{"s0001": {{Id: "s0001-d1", Cell: "d", Host: "d-host1"}}}
	f.sightings["s0001-d1"] = &api.Sighting{Shard: "s0001", Member: f.outsiders["s0001"][0], Unreachable: "no answer"}
	wantText(t, f.loss("a-agent1", "a-host1"), "needs a proven answer from all but one of its replicas")
	_, body := f.serve("a-agent1").get(t, "/metrics?token="+token)
	wantText(t, body, "cellmend_exposed_shards 3")
}

func TestAStoreThatHasLostAMemberCanSpareNoOther(t *testing.T) {
	f := newFleet(t, 4)
	wantText(t, f.loss("a-agent1", "b"), "Would fail over: s0002")
	f.members["global0:1"] = errors.New("connection refused")
	f.world.Run(2 * time.Second)
	wantText(t, text.Overview(f.overview("a-agent1")), "global up - 1 of its 3 members DOWN: global0")
	wantText(t, f.loss("a-agent1", "b"), "store global 1 of its 3 members would be left", "shard s0002 it would need a failover, and the global store would be down")
}

func TestAStoreNeedsTheMemberThatAloneReachesTheOthers(t *testing.T) {
	f := newFleet(t, 4)
	f.memberCuts = map[string][]string{"global0:1": {"global1"}, "s2.b:1": {"b-store3"}}
	wantText(t, f.loss("d-agent1", "b"), "store global at worst, the members that would be left do not reach each other")
	_, err := f.hold("d-agent1", &api.HoldRequest{Kind: drain, Scope: "b-host1"})
	wantText(t, fmt.Sprint(err), "would lose its quorum (its other members do not reach each other)")

	f.memberCuts = nil
	f.world.Run(2 * time.Second)
	if said := f.loss("d-agent1", "b"); strings.Contains(said, "store global") {
		t.Errorf("once the cut has healed: %s", said)
	}
}

func TestAFrozenStoreMemberIsNotTakenForALiveOne(t *testing.T) {
	f := newFleet(t, 4)
	f.overview("a-agent1")
	f.members["global0:1"] = transport.ErrSilent
	f.world.Run(2 * time.Second)
	wantText(t, text.Overview(f.overview("a-agent1")), "global up - no word yet from global0")
	loss := new(api.Loss)
	_, err := f.call(transport.RoleViewer, "a-agent1", &api.LossRequest{Scope: "b"}, loss)
	f.check(err)
	wantText(t, text.Loss(loss), "1 would stop.", "WOULD-STOP NAME WHY store global 1 of its 3 members")
}

func portFailing(s *api.Sighting) {
	s.Status.PrimaryPortDoubted, s.Status.PrimaryPortFailing = true, true
}

func TestThePrimaryCheckAgreesWithStatus(t *testing.T) {
	type changes = map[string]func(*api.Sighting)
	for name, c := range map[string]struct {
		changes changes
		code    int
	}{
		"sound":                         {nil, http.StatusOK},
		"a follower is dead":            {changes{"b1": dead}, http.StatusOK},
		"its server is dead":            {changes{"a1": func(s *api.Sighting) { s.Status.AppliedIndex, s.Status.Settings.Drifted = 0, []string{"server"} }}, http.StatusServiceUnavailable},
		"its writes do not move":        {changes{"a1": func(s *api.Sighting) { s.Status.Flow = api.Flow_FLOW_STALLED }}, http.StatusServiceUnavailable},
		"its port is closed":            {changes{"b1": lockedOut, "c1": lockedOut}, http.StatusServiceUnavailable},
		"no follower acknowledges it":   {changes{"b1": acksOff, "c1": acksOff}, http.StatusServiceUnavailable},
		"its logins wait":               {changes{"a1": func(s *api.Sighting) { s.Status.ShutOut = "logins wait" }}, http.StatusServiceUnavailable},
		"it is out of room":             {changes{"a1": func(s *api.Sighting) { s.Status.OutOfRoom = "a slot" }}, http.StatusServiceUnavailable},
		"its only witness can't get in": {changes{"b1": portFailing, "c1": dead}, http.StatusServiceUnavailable},
		"one of two can't get in":       {changes{"b1": portFailing}, http.StatusOK},
	} {
		f := newFleet(t, 1)
		f.listen("s0001")
		for id, change := range c.changes {
			f.breakReplica("s0001-"+id, nil, change)
		}
		down, s := f.shard("d-agent1", "s0001").GetHealth() == api.Health_HEALTH_DOWN, f.serve("d-agent1")
		code, _ := s.get(t, "/primary/s0001/s0001-a1")
		if follower, _ := s.get(t, "/primary/s0001/s0001-c1"); code != c.code || down == (code == http.StatusOK) || follower == http.StatusOK {
			t.Errorf("%s: the primary gave %d, a follower %d, and status down: %v", name, code, follower, down)
		}
	}
}

func TestAShardIsShownInItsReplicasOwnWords(t *testing.T) {
	f := newFleet(t, 2)
	f.breakReplica("s0001-a1", nil, func(s *api.Sighting) {
		s.Status.Build, s.Status.DataBytes, s.Status.Unusable = "0.3", 3<<30, `could not open file "base/5/1259"`
		s.Status.Vitals = &api.Vitals{SyncMicros: 1500, CommitMicros: 42000, Links: []*api.Link{{Peer: "s0001-b1", RoundTripMicros: 800, PortOpen: true}}}
	})
	f.breakReplica("s0001-b1", &api.Fault{Name: "ack-off", Wait: api.Wait_WAIT_HELD}, func(s *api.Sighting) {
		s.Status.Reseeding, s.Status.DatabaseError, s.Status.Vitals = true, `unrecognized parameter "work_men"`, &api.Vitals{ReceivedBytes: 512 << 20}
	})
	_, err := f.hold("a-agent1", &api.HoldRequest{Scope: "b-host1", Reason: "a test"})
	f.check(err)
	wantText(t, text.Explanation(f.shard("a-agent1", "s0001-b1"), nil),
		`It is down because its primary takes no writes: its database can't serve a client: could not open file "base/5/1259"`,
		"s0001-a1 0.3 ok 1.5ms 42ms 0.0KiB s0001-b1 0.8ms", "s0001-c1 - - - - - -", `its database says: unrecognized parameter "work_men"`,
		"reseeding (512.0MiB received since it started; the primary has 3.0GiB)", "`cellmend release b-host1`")
}

func TestBuildsAreCountedOnlyForWhatAnswers(t *testing.T) {
	f := newFleet(t, 4)
	f.agents["a-agent2"].self.Build = "0.3"
	f.breakReplica("s0001-a1", nil, func(s *api.Sighting) { s.Status.Build = "0.3" })
	f.world.Do(f.operator, func() {
		store.NewRegistrar(store.RegistrarOptions{
			Sched: f.operator, Fleet: f.config.Fleet, Host: &api.Host{Name: "b-host1", Cell: "b", Build: "0.3"}, KV: f.stores["b"].Client(f.operator, "b-host1"),
		})
	})
	f.world.Run(time.Second)
	f.stopAgents("d")
	wantText(t, text.Overview(f.overview("a-agent1")), "BUILD AGENTS HOSTS REPLICAS 0.3 1 1 1 unknown 7 3 12")
}

func TestAWaiverOfACellsStoreSaysWhatItRisks(t *testing.T) {
	f := newFleet(t, 1)
	f.killPrimary("s0001")
	r := f.shard("b-agent1", "s0001")
	r.Inspection.Awaited = []string{"a"}
	stakes := text.Stakes(r, func(name string) bool { return name == "a" })
	wantText(t, stakes, "its primary is out of its followers' reach, and the primary does not answer", "without an answer from: the store of cell a.", "may have forgotten a newer term", "Make sure that it is.")
	if strings.Contains(stakes, "leave the cohort") {
		t.Errorf("no replica is waived:\n%s", stakes)
	}
}

func TestAFollowerThatTellsOfItsPrimarysTroubleIsHealthyItself(t *testing.T) {
	f := newFleet(t, 1)
	f.breakReplica("s0001-b1", nil, func(s *api.Sighting) { s.Status.PrimaryTrouble = "its commits are slow" })
	wantText(t, text.Overview(f.overview("a-agent1")), "1 degraded", "b 2/2 1/1")
}

func TestExplainSaysWhenOnlyThePrimaryCanVouchForARebootedFollower(t *testing.T) {
	const words = "no safe way on is known"
	f := newFleet(t, 1)
	f.breakReplica("s0001-a1", &api.Fault{Name: "primary-dead", Scope: api.Scope_SCOPE_SHARD, Wait: api.Wait_WAIT_REPLICAS}, dead)
	if got := text.Explanation(f.shard("b-agent1", "s0001"), nil); strings.Contains(got, words) {
		t.Errorf("with no reboot: %s", got)
	}
	f.breakReplica("s0001-b1", nil, func(s *api.Sighting) { s.Status.Proven = false })
	wantText(t, text.Explanation(f.shard("b-agent1", "s0001"), nil), "prove s0001-b1 after a reboot", words)
}

func TestExplainSaysWhyARebootedPrimaryIsNotEnough(t *testing.T) {
	f := newFleet(t, 1)
	waits := &api.Fault{Name: "primary-restarted", Scope: api.Scope_SCOPE_SHARD, Wait: api.Wait_WAIT_REPLICAS}
	f.breakReplica("s0001-a1", waits, func(s *api.Sighting) { s.Status.Proven = false })
	f.breakReplica("s0001-b1", nil, dead)
	wantText(t, text.Explanation(f.shard("c-agent1", "s0001"), nil), "The primary has rebooted", "--accept-data-loss")
}
