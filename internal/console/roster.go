package console

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
)

const (
	// storeGatewaysEvery is how often an agent stores the gateways, if any has come, gone or changed its state.
	storeGatewaysEvery = 2 * time.Second
	// renewGatewaysEvery is how often it does so regardless, so that its next run does not take a live one for long forgotten.
	renewGatewaysEvery = time.Hour
)

// Gateways is this agent's knowledge of the gateways. None of its methods yields.
type Gateways interface {
	Lines() []*api.GatewayLine
	News() []*api.GatewayNews
	Learn(news []*api.GatewayNews, delay time.Duration)
}

// GatewayLines judges the gateways. To an agent that may be on the side that is cut off, silence says nothing of those on the other.
func (c *Console) GatewayLines() []*api.GatewayLine {
	if c.Gateways == nil {
		return nil
	}
	heard := map[string]bool{}
	for _, p := range c.peers {
		if !p.silent && !p.late {
			heard[p.cell] = true
		}
	}
	mayBeCutOff := len(heard) <= len(c.Config.Cells)/2 && !c.Global.Prompt()
	lines := c.Gateways.Lines()
	for _, g := range lines {
		// One that names no cell may be in any.
		if g.GetReach() == api.Reach_REACH_DOWN && mayBeCutOff && !heard[g.GetCell()] {
			g.Reach, g.SinceUnixMs, g.Problem = api.Reach_REACH_UNKNOWN, 0, "this agent may be cut off from it"
		}
	}
	return lines
}

// keepGateways reads the gateways that this agent's last run stored, and then stores this run's. They are all that is left when every agent restarts at once.
func (c *Console) keepGateways() {
	news, at, err := c.Stores.Gateways(c.Self)
	for ; err != nil; news, at, err = c.Stores.Gateways(c.Self) {
		c.Sched.Sleep(storeGatewaysEvery)
	}
	for _, n := range news {
		n.AgeMs += uint64(max(c.Sched.Wall().Sub(at).Milliseconds(), 0))
	}
	c.Gateways.Learn(news, 0)
	k := &c.keptGateways
	k.read, k.any, k.at = true, len(news) > 0, at
	for {
		c.Sched.Sleep(storeGatewaysEvery)
		c.storeGateways()
	}
}

// keptGateways is what an agent has stored of the gateways.
type keptGateways struct {
	// read is set once the last run's have been read, before which they must not be overwritten.
	read bool
	// any says that the store has some gateway. The lines are those of this run's last write, and at is when that was.
	any   bool
	lines []*api.GatewayLine
	at    time.Time
	// writing lets one write through at a time, so that the latest lands last.
	writing *sched.Limiter
}

func (c *Console) storeGateways() {
	k := &c.keptGateways
	if !k.writing.Acquire(storeGatewaysEvery) {
		return
	}
	defer k.writing.Release()
	same := func(a, b *api.GatewayLine) bool { return a.GetName() == b.GetName() && a.GetReach() == b.GetReach() }
	lines, news := c.Gateways.Lines(), slices.DeleteFunc(c.Gateways.News(), (*api.GatewayNews).GetListed)
	due := !slices.EqualFunc(lines, k.lines, same) || c.Sched.Wall().Sub(k.at).Abs() > renewGatewaysEvery
	if due && (k.any || len(news) > 0) && c.Stores.PutGateways(c.Self, news) == nil {
		k.lines, k.any, k.at = lines, len(news) > 0, c.Sched.Wall()
	}
}

// Leave stores the last word of the gateways as the agent stops, since a fleet that is shut down in order has only just had their farewells.
func (c *Console) Leave() {
	if c.keptGateways.read && c.Cell.Health().GetUp() {
		c.storeGateways()
	}
}
