package console_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/console"
	"cellmend/internal/console/text"
	"cellmend/internal/store"
)

func timedAt(open *api.Repair, paused time.Duration) *api.Repair {
	entry := open.CloneVT()
	entry.Pause, entry.PausedMicros = api.Pause_PAUSE_TIMED, paused.Microseconds()
	return entry
}

// TimePause answers as a primary would that has opened after the fleet's opening, or has yet to.
func (a *scripted) TimePause(open *api.Repair, _ time.Duration) *api.Repair {
	if a.opening == 0 {
		return nil
	}
	return timedAt(open, a.opening)
}

// note has an agent record an entry.
func (f *fleet) note(agent string, entry *api.Repair) *api.Repair {
	f.world.Do(f.agents[agent].process, func() { f.agents[agent].record(entry) })
	return entry
}

func openFailover() *api.Repair {
	return &api.Repair{
		Fault: "primary-dead", Scope: api.Scope_SCOPE_SHARD, Shard: "s0001", OldPrimary: "s0001-b1", Replica: "s0001-a1",
		Token: &api.Token{Term: 1}, Pause: api.Pause_PAUSE_OPEN,
	}
}

func (f *fleet) historyText(agent string, filter *api.HistoryRequest) string {
	return text.History(report(f, agent, filter, new(api.History)).GetRepairs(), false)
}

func TestAPauseWhoseAgentDiedIsTimedByAReaderAndKept(t *testing.T) {
	f := newFleet(t, 1)
	f.note("b-agent1", openFailover())
	f.world.Run(time.Second)
	f.agents["b-agent1"].process.Stop()
	if got := f.historyText("a-agent1", &api.HistoryRequest{}); !strings.Contains(got, "not known when writes resumed") || strings.Contains(got, "writes paused") {
		t.Errorf("before the first write, the history says %s", got)
	}
	f.opening = 28 * time.Second
	wantText(t, f.historyText("a-agent1", &api.HistoryRequest{}), "writes paused 28s")

	f.opening = 0
	f.world.Run(time.Second)
	f.agents["a-agent1"].process.Stop()
	if got := f.historyText("c-agent1", &api.HistoryRequest{}); strings.Count(got, "primary-dead") != 1 || !strings.Contains(got, "writes paused 28s") {
		t.Errorf("once the primary has forgotten, the history says %s", got)
	}
}

func TestANoticeGivesAPauseOnlyOnceItIsTimed(t *testing.T) {
	const open, timed = api.Pause_PAUSE_OPEN, api.Pause_PAUSE_TIMED
	for opening, want := range map[time.Duration][]api.Pause{100 * time.Millisecond: {timed}, time.Minute: {open, timed}} {
		f := newFleet(t, 1)
		a, counted := f.agents["a-agent1"], 0
		var notices []api.Pause
		a.console.Count, a.console.Notify = func(*api.Repair) { counted++ }, func(e *api.Repair) { notices = append(notices, e.GetPause()) }
		entry := f.note("a-agent1", openFailover())
		f.world.Run(opening)
		f.world.Do(a.process, func() { a.console.Timed(timedAt(entry, opening)) })
		if f.world.Run(time.Minute); !slices.Equal(notices, want) || counted != 1 {
			t.Errorf("with an opening of %v, the notices were %v, and the repair was counted %d times", opening, notices, counted)
		}
	}
}

func TestTheOutageMetricCountsFromBeforeTheNewPrimarysTerm(t *testing.T) {
	f := newFleet(t, 1)
	f.breakReplica("s0001-a1", nil, func(s *api.Sighting) { s.AgeMs, s.Status.Unopened, s.Status.UnopenedMicros = 1000, true, 27e6 })
	a := f.agents["a-agent1"]
	var reading *console.Reading
	f.world.Do(a.process, func() { reading = a.console.Read() })
	if got := reading.Outages["s0001"].Length; got != 28*time.Second {
		t.Errorf("it has been down for %v", got)
	}
}

func TestAnOlderReleasesPauseIsOnlyTheLeastThatItWas(t *testing.T) {
	entry := openFailover()
	entry.Pause, entry.PausedMicros = api.Pause_PAUSE_UNSTATED, 23_000
	wantText(t, text.History([]*api.Repair{entry}, false), "writes paused at least 23ms")
}

// noteOtherShardRepairs records a bootstrap, and the repairs that take a shard's lock and begin no term.
func (f *fleet) noteOtherShardRepairs() {
	steps := func(last string) []*api.Step { return []*api.Step{{Name: "lock"}, {Name: last}} }
	for _, entry := range []*api.Repair{
		{Fault: "no-primary", Shard: "s0001", Replica: "s0001-a1", Steps: steps("commit")},
		{Fault: "member-hung", Shard: "s0001", Replica: "s0001-c1", Steps: steps("start"), Remedy: "restart the hung member"},
		{Fault: "remove", Shard: "s0002", Steps: steps("commit")},
	} {
		entry.Scope = api.Scope_SCOPE_SHARD
		f.note("a-agent1", entry)
	}
}

func TestOnlyAChangeOfTermIsShownAsOne(t *testing.T) {
	f := newFleet(t, 2)
	f.noteOtherShardRepairs()
	all, terms := f.historyText("a-agent1", &api.HistoryRequest{}), f.historyText("a-agent1", &api.HistoryRequest{NewTermsOnly: true})
	wantText(t, all, "primary none -> s0001-a1", "member-hung s0001-c1", "remedy: restart the hung member")
	if strings.Count(all, "->") != 1 || strings.Count(terms, "\n") != 1 {
		t.Errorf("the history is\n%sand its new terms are\n%s", all, terms)
	}
}

func TestShardsThatTwoDeadCellsStopAreDownAndNotUnknown(t *testing.T) {
	f := newFleet(t, 4)
	f.stopAgents("a", "b")
	f.stores[console.GlobalStore].SetCondition(store.Silent)
	f.breakReplica("s0001-c1", nil, orphaned)
	f.breakReplica("s0004-d1", nil, func(s *api.Sighting) { s.Status.CutOff = true })
	f.world.Run(10 * time.Second)
	wantText(t, text.Overview(f.overview("c-agent1")), "s0001 DOWN", "s0004 DOWN", "replica repairs do not need the global store")
}

// A firewall that rejects connections makes the ports beyond it look closed.
func TestACellThatFindsEveryOtherAgentsPortClosedCallsNoShardDown(t *testing.T) {
	f := newFleet(t, 4)
	f.stopAgents("a", "b", "d")
	f.stores[console.GlobalStore].SetCondition(store.Silent)
	f.breakReplica("s0001-c1", nil, orphaned)
	f.world.Run(10 * time.Second)
	if got := f.overview("c-agent1").GetShards()[0]; got.GetHealth() != api.Health_HEALTH_UNKNOWN {
		t.Errorf("got %v", got)
	}
}
