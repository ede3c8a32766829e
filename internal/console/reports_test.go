package console_test

import (
	"maps"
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

func wantText(t *testing.T, got string, parts ...string) {
	t.Helper()
	flat := strings.Join(strings.Fields(got), " ")
	for _, part := range parts {
		if !strings.Contains(flat, part) {
			t.Errorf("want %q in:\n%s", part, got)
		}
	}
}

func TestAHealthyFleetIsCountedOnceThoughTwoAgentsWatchEachReplica(t *testing.T) {
	f := newFleet(t, 12)
	wantText(t, text.Overview(f.overview("b-agent2")), "12 shards: 12 healthy", "a 2/2 10/10 3 0 live", "global up", "main 12 everything cross-cell,k=1", "s0002 healthy s0002-b1 1 live")
}

func TestShardHealth(t *testing.T) {
	const healthy, degraded, down = api.Health_HEALTH_HEALTHY, api.Health_HEALTH_DEGRADED, api.Health_HEALTH_DOWN
	nextTerm := func(serving bool) func(*api.Sighting) {
		return func(s *api.Sighting) {
			s.Status.Record.Term, s.Status.Serving, s.Status.Leading = 2, serving, serving
			s.Status.Streaming, s.Status.Settings.ReadOnly = !serving, !serving
		}
	}
	unready := func(s *api.Sighting) { s.Status.Unready = "it is being rebuilt" }
	toldOfStall := func(s *api.Sighting) {
		s.Status.PrimaryFlow, s.Status.PrimaryTrouble = api.Flow_FLOW_STALLED, "its disk is full"
	}
	untold := func(s *api.Sighting) { s.Status.PrimaryShutOut = true }
	outOfTouch := func(s *api.Sighting) { s.AgeMs, s.Status.Vitals = 1500, &api.Vitals{UnheardMs: 3000} }
	old := func(s *api.Sighting) { s.AgeMs = 4500 }
	type changes = map[string]func(*api.Sighting)
	for name, c := range map[string]struct {
		changes changes
		health  api.Health
		primary string
	}{
		"a follower is dead":                      {changes{"b1": dead}, degraded, "a1"},
		"every follower has its acks off":         {changes{"b1": acksOff, "c1": acksOff}, down, "a1"},
		"only the agents have lost the primary":   {changes{"a1": dead}, degraded, "a1"},
		"the followers have lost it too":          {changes{"a1": dead, "b1": orphaned, "c1": orphaned}, down, "a1"},
		"the primary is read-only":                {changes{"a1": func(s *api.Sighting) { s.Status.Settings.ReadOnly = true }}, down, "a1"},
		"the primary applies nothing":             {changes{"a1": func(s *api.Sighting) { s.Status.Settings.Apply = false }}, down, "a1"},
		"its database does not run":               {changes{"a1": func(s *api.Sighting) { s.Status.AppliedIndex, s.Status.Settings.Drifted = 0, []string{"server"} }}, down, "a1"},
		"its database serves no client":           {changes{"a1": func(s *api.Sighting) { s.Status.Unusable = "too many clients" }}, down, "a1"},
		"its database takes no new client":        {changes{"a1": func(s *api.Sighting) { s.Status.ShutOut = "no such library" }}, down, "a1"},
		"a follower keeps clients waiting":        {changes{"b1": func(s *api.Sighting) { s.Status.ClientsWait = "it is busy" }}, degraded, "a1"},
		"it holds its commits for room":           {changes{"a1": func(s *api.Sighting) { s.Status.OutOfRoom = "drop a slot" }}, down, "a1"},
		"its writes do not move":                  {changes{"a1": func(s *api.Sighting) { s.Status.Flow = api.Flow_FLOW_STALLED }}, down, "a1"},
		"a follower's database is starting":       {changes{"b1": func(s *api.Sighting) { s.Status.Starting = true }}, degraded, "a1"},
		"its writes are slow":                     {changes{"a1": func(s *api.Sighting) { s.Status.Flow = api.Flow_FLOW_SLOW }}, degraded, "a1"},
		"no follower gets in to its port":         {changes{"b1": lockedOut, "c1": lockedOut}, down, "a1"},
		"nor does the only one that answers":      {changes{"b1": lockedOut, "c1": dead}, down, "a1"},
		"a firewall hides every port from them":   {changes{"b1": firewalled, "c1": firewalled}, healthy, "a1"},
		"the latest try at its port failed":       {changes{"b1": portDoubted}, degraded, "a1"},
		"it waits out a long failover-after":      {changes{"a1": overdue}, down, "a1"},
		"so do its followers, in silence":         {changes{"a1": dead, "b1": overdue, "c1": overdue}, down, "a1"},
		"one follower does not":                   {changes{"b1": lockedOut}, healthy, "a1"},
		"it tells a follower that it is stuck":    {changes{"a1": old, "b1": toldOfStall}, down, "a1"},
		"an unheard primary has yet to open":      {changes{"a1": old, "b1": untold, "c1": untold}, api.Health_HEALTH_UNKNOWN, "a1"},
		"a heard one has, ahead of its followers": {changes{"b1": untold, "c1": untold}, healthy, "a1"},
		"every follower is unready":               {changes{"b1": unready, "c1": unready}, down, "a1"},
		"only the agents have lost followers":     {changes{"b1": dead, "c1": dead}, degraded, "a1"},
		"every answer is old":                     {changes{"a1": old, "b1": old, "c1": old}, api.Health_HEALTH_UNKNOWN, "a1"},
		"no replica has lately heard another":     {changes{"a1": outOfTouch, "b1": outOfTouch, "c1": outOfTouch}, api.Health_HEALTH_UNKNOWN, "a1"},
		"nobody has lately heard the primary":     {changes{"a1": old, "b1": outOfTouch, "c1": outOfTouch}, api.Health_HEALTH_UNKNOWN, "a1"},
		"one follower has":                        {changes{"a1": old, "b1": outOfTouch}, degraded, "a1"},
		"a deposed primary still serves":          {changes{"b1": nextTerm(true), "c1": nextTerm(false)}, degraded, "b1"},
		"only other agents know the new term":     {changes{"a1": nextTerm(false), "b1": nextTerm(false), "c1": nextTerm(true)}, healthy, "c1"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 1)
			for _, id := range slices.Sorted(maps.Keys(c.changes)) {
				f.breakReplica("s0001-"+id, nil, c.changes[id])
			}
			if line := f.overview("d-agent1").GetShards()[0]; line.GetHealth() != c.health || line.GetPrimary() != "s0001-"+c.primary {
				t.Errorf("got %v, want %v under %s", line, c.health, c.primary)
			}
		})
	}
}

func TestAReplicaThatIsGoneAndNoLongerWantedLeavesItsShardHealthy(t *testing.T) {
	f := newFleet(t, 1)
	gone := &api.Member{Id: "s0001-c0", Cell: "c", Host: "c-host1"}
	f.outsiders = map[string][]*api.Member{"s0001": {gone}}
	f.sightings[gone.GetId()] = &api.Sighting{Shard: "s0001", Member: gone, Unreachable: "no answer"}
	if line := f.overview("d-agent1").GetShards()[0]; line.GetHealth() != api.Health_HEALTH_HEALTHY {
		t.Errorf("got %v", line)
	}
	f.breakReplica(gone.GetId(), &api.Fault{Name: "host-gone", Scope: api.Scope_SCOPE_REPLICA}, dead)
	f.world.Run(3 * time.Second)
	if line := f.overview("d-agent1").GetShards()[0]; line.GetHealth() != api.Health_HEALTH_DEGRADED {
		t.Errorf("as an observer that is still wanted, it gave %v", line)
	}
}

func TestAFailoverThatWaitsForTheGlobalStoreIsOneFault(t *testing.T) {
	f := newFleet(t, 12)
	f.stores[console.GlobalStore].SetCondition(store.Silent)
	f.breakReplica("s0005-b1", &api.Fault{Name: "ack-off"}, acksOff)
	f.world.Run(5 * time.Second)
	f.killPrimary("s0002")

	overview := f.overview("a-agent1")
	wantText(t, text.Overview(overview), "10 healthy, 1 degraded, 1 down", "global DOWN", "2 open faults")
	wantText(t, text.Faults(overview), "the global store replica s0005 s0005-b1 ack-off 5s nothing: being repaired")
	explained := report(f, "a-agent1", &api.ShardRequest{Name: "s0002-c1"}, new(api.ShardReport))
	wantText(t, text.Explanation(explained, nil), "shard s0002 is DOWN", "evidence its followers find it down", "lock the shard's lock, in the global store", "you can Restore a quorum of the global store")
}

func TestACellThatIsCutOffIsShownAsItLastWasAndStale(t *testing.T) {
	f := newFleet(t, 12)
	f.breakReplica("s0001-c1", &api.Fault{Name: "ack-off"}, acksOff)
	f.world.Run(30 * time.Second) // nobody asks for a report before the cut
	f.isolate("c", true)
	f.world.Run(10 * time.Second)

	outside := f.overview("a-agent1")
	wantText(t, text.Overview(outside), "c 0/2 ?/10 3 ? STALE: its agents are unreachable; as of", "c UNKNOWN", "Faults in c are UNKNOWN", "a 2/2 10/10 3 0 live", "s0001 DEGRADED s0001-a1 1 STALE")
	wantText(t, text.Faults(outside), "STALE: nothing")
	wantText(t, text.Overview(f.overview("c-agent1")), "a 0/2 ?/10 3 ? STALE", "c 2/2 9/10 3 1 live", "global DOWN", "unknown for a, b, d", "It is unknown whether failovers can run")

	f.isolate("c", false)
	f.world.Run(10 * time.Second)
	if got := text.Overview(f.overview("a-agent1")); strings.Contains(got, "STALE") {
		t.Errorf("still stale after the cut healed:\n%s", got)
	}
}

func TestACellCutOffSoonAfterTheStartIsShownThoughNobodyHadAsked(t *testing.T) {
	f := newFleet(t, 12)
	f.cut["c"] = true
	f.world.Run(4 * time.Second)
	wantText(t, text.Overview(f.overview("a-agent1")), "STALE: its agents are unreachable")
}

func TestAnAgentThatIsCutOffStopsAttractingCommandsBeforeAFailoverCanEnd(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 200 * time.Millisecond {
		f := newFleet(t, 1)
		f.world.Run(phase)
		f.isolate("c", true)
		f.world.Run(1600 * time.Millisecond)
		if f.agents["c-agent1"].console.Hello().GetGlobalStoreUp() || !f.agents["a-agent1"].console.Hello().GetGlobalStoreUp() {
			t.Errorf("cut at %v: the two sides' greetings do not tell them apart", phase)
		}
	}
}

func TestAFrozenAgentsOldAnswerIsOverruledByItsPeers(t *testing.T) {
	f := newFleet(t, 12)
	healthy := f.sightings["s0001-b1"]
	f.breakReplica("s0001-b1", &api.Fault{Name: "ack-off"}, acksOff)
	f.overview("a-agent1")
	f.agents["b-agent1"].process.Pause()
	f.sightings["s0001-b1"], f.faults = healthy, nil
	wantText(t, text.Overview(f.overview("a-agent1")), "12 healthy", "b 1/2 10/10 3 0 live; no answer from b-agent1")
	if took, err := f.call(transport.RoleViewer, "a-agent1", &api.OverviewRequest{}, new(api.Overview)); err != nil || took > 100*time.Millisecond {
		t.Errorf("the next report waited %s for it again (%v)", took, err)
	}
}

func TestACellWhoseStoreIsDownIsStillShown(t *testing.T) {
	f := newFleet(t, 12)
	f.stores["b"].SetCondition(store.Silent)
	f.world.Run(5 * time.Second)
	wantText(t, text.Overview(f.overview("a-agent1")), "b 2/2 10/10 3 0 STALE in part", "b DOWN")
}

func TestIfLost(t *testing.T) {
	f := newFleet(t, 4)
	loss := func(scope string) string {
		return text.Loss(report(f, "d-agent1", &api.LossRequest{Scope: scope}, new(api.Loss)))
	}
	wantText(t, loss("a"), "2 shards would go on, 0 would fail over, 1 would stop", "shard s0001 it would need a failover", "store global 1 of its 3 members", "store a 0 of its 3")
	wantText(t, loss("a-host1"), "Would fail over: s0001", "No store would stop")
	f.stores["global"].SetCondition(store.Silent)
	f.world.Run(5 * time.Second)
	wantText(t, loss("a-host1"), "shard s0001 it would need a failover, and no agent that answers reaches the global store")
	f.breakReplica("s0001-b1", nil, dead)
	wantText(t, loss("a-host1"), "shard s0001 no safe failover is possible with only s0001-c1 left")
	wantText(t, loss("c-host1"), "shard s0001 its primary would have no write quorum")
}

func TestUnknownNamesAreRefused(t *testing.T) {
	f := newFleet(t, 1)
	for _, request := range []transport.Message{&api.ShardRequest{Name: "s9"}, &api.ShardRequest{}, &api.LossRequest{Scope: "s0001"}, &api.DrainRequest{}} {
		if _, err := f.call(transport.RoleViewer, "a-agent1", request, new(api.Empty)); !api.Refused(err, api.Code_CODE_NOT_FOUND) {
			t.Errorf("%v: got %v", request, err)
		}
	}
}

func TestHistoryOutlastsAnAgentAndAStore(t *testing.T) {
	f := newFleet(t, 4)
	record := func(agent string, entry *api.Repair) {
		a := f.agents[agent]
		f.world.Do(a.process, func() { a.record(entry) })
		f.world.Run(time.Second)
	}
	history := func(filter *api.HistoryRequest) (names string, page *api.History) {
		page = report(f, "d-agent1", filter, new(api.History))
		for _, entry := range page.GetRepairs() {
			names += entry.GetFault() + " "
		}
		return strings.TrimSpace(names), page
	}
	record("a-agent1", &api.Repair{Fault: "first", Shard: "s0001"})
	history(&api.HistoryRequest{})
	record("a-agent1", &api.Repair{Fault: "second", Shard: "s0002", Error: "refused"})
	f.agents["a-agent1"].process.Stop()
	f.stores["b"].SetCondition(store.Silent)
	record("b-agent1", &api.Repair{Fault: "third", Shard: "s0001", By: "oncall as operator"})

	for want, filter := range map[string]*api.HistoryRequest{
		"first second third": {},
		"first third":        {About: "s0001"},
		"second third":       {Limit: 2},
		"second":             {FailedOnly: true},
		"third":              {By: "oncall"},
		"first":              {Fault: "first"},
		"":                   {AfterUnixNs: f.world.Now().UnixNano()},
	} {
		got, page := history(filter)
		if got != want || !slices.Equal(page.GetIncompleteCells(), []string{"b"}) || page.GetTruncated() != (filter.GetLimit() > 0) {
			t.Errorf("%v: got %q in %v, want %q with b incomplete", filter, got, page, want)
		}
	}
}

func TestHistoryIsBounded(t *testing.T) {
	f := newFleet(t, 1)
	a := f.agents["a-agent1"]
	f.stores["a"].SetCondition(store.Down)
	f.world.Run(5 * time.Second)
	var last *api.Repair
	f.world.Do(a.process, func() {
		for range 3 * console.MaxHistory {
			a.process.Sleep(time.Microsecond)
			last = a.record(&api.Repair{})
		}
	})
	entries := report(f, "a-agent2", &api.HistoryRequest{Limit: 1 << 30}, new(api.History)).GetRepairs()
	if len(entries) != console.MaxHistory || !entries[len(entries)-1].EqualVT(last) {
		t.Errorf("got %d entries, want the newest %d", len(entries), console.MaxHistory)
	}
}

func TestEveryWaitHasANextStep(t *testing.T) {
	for number, name := range api.Wait_name {
		if console.NextStep(api.Wait(number)) == "" {
			t.Errorf("%s has none", name)
		}
	}
}

// BenchmarkOverview is the work of all eight agents for one report on 12,000 replicas.
func BenchmarkOverview(b *testing.B) {
	f := newFleet(b, 3600)
	for b.Loop() {
		f.overview("a-agent1")
	}
}

func portDoubted(s *api.Sighting) { s.Status.PrimaryPortDoubted = true }
func overdue(s *api.Sighting)     { s.Status.PrimaryOverdue = true }

func TestHistoryIsWrittenInTheOrderOfTheTimesThatItShows(t *testing.T) {
	got := text.History([]*api.Repair{{Fault: "short", StartedUnixNs: 2e9, Micros: 1}, {Fault: "long", StartedUnixNs: 1e9, Micros: 5e6}}, false)
	if strings.Index(got, "long") > strings.Index(got, "short") {
		t.Error(got)
	}
}
