package console_test

import (
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/console/text"
)

// Lines has the gateways that the test has given to every agent, and those that this one has had word of, as down.
func (a *scripted) Lines() (lines []*api.GatewayLine) {
	for _, g := range a.gateways {
		lines = append(lines, g.CloneVT())
	}
	for _, n := range a.news {
		lines = append(lines, &api.GatewayLine{Name: n.GetBeat().GetName(), Engine: "simdb", Reach: api.Reach_REACH_DOWN})
	}
	return lines
}

func (a *scripted) News() []*api.GatewayNews { return slices.Clone(a.news) }

func (a *scripted) Learn(news []*api.GatewayNews, _ time.Duration) {
	for _, n := range news {
		if !slices.ContainsFunc(a.news, func(known *api.GatewayNews) bool { return known.GetBeat().EqualVT(n.GetBeat()) }) {
			a.news = append(a.news, n)
		}
	}
}

func TestADeadGatewayIsRememberedThoughEveryAgentRestarts(t *testing.T) {
	f := newFleet(t, 1)
	f.agents["c-agent1"].news = []*api.GatewayNews{{Beat: &api.GatewayBeat{Name: "g1"}}}
	wantText(t, text.Overview(f.overview("a-agent1")), "gateway is DOWN (g1)")
	f.world.Run(5 * time.Second)
	f.stopAgents("a", "b", "c", "d")
	for _, self := range f.config.Agents() {
		f.start(self)
	}
	f.world.Run(5 * time.Second)
	wantText(t, text.Overview(f.overview("b-agent2")), "gateway is DOWN (g1)")
}

func TestACellThatIsCutOffCallsNoOtherCellsGatewayDown(t *testing.T) {
	f := newFleet(t, 1)
	for _, cell := range []string{"a", "c", ""} {
		f.gateways = append(f.gateways, &api.GatewayLine{Name: "g" + cell, Engine: "simdb", Cell: cell, Reach: api.Reach_REACH_DOWN})
	}
	f.isolate("c", true)
	f.world.Run(15 * time.Second)
	wantText(t, text.Overview(f.overview("c-agent1")), "ga simdb a - UNKNOWN", "gc simdb c - DOWN", "g simdb - - UNKNOWN")
	wantText(t, text.Overview(f.overview("a-agent1")), "EVERY simdb gateway is DOWN")
}

func TestAnAgentThatStopsStoresItsLastWordOfTheGateways(t *testing.T) {
	f := newFleet(t, 1)
	f.world.Run(5 * time.Second)
	a := f.agents["c-agent1"]
	a.news = []*api.GatewayNews{{Beat: &api.GatewayBeat{Name: "g1", Leaving: true}}}
	f.world.Do(a.process, a.console.Leave)
	f.stopAgents("a", "b", "c", "d")
	f.start(a.self)
	f.world.Run(5 * time.Second)
	if news := f.agents["c-agent1"].news; len(news) != 1 || !news[0].GetBeat().GetLeaving() {
		t.Errorf("its next run knows %v", news)
	}
}
