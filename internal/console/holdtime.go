package console

import (
	"net"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/store"
	"cellmend/internal/timing"
)

// holdClock ends a hold on time though every agent has restarted under it, and so has begun to count anew.
// Only wall clocks can tell its age then. Any one of those may be wrong, so every agent that answers must agree.
type holdClock struct {
	console *Console
	// witnessed has the holds that this agent has counted since they were given.
	witnessed []*api.Hold
}

func (h *holdClock) witness(hold *api.Hold) {
	h.witnessed = slices.DeleteFunc(append(h.witnessed, hold), func(old *api.Hold) bool { return !old.Counted() || !h.console.newest(old).EqualVT(old) })
}

// looksOver reports whether the wall clock is past a hold's end, and this agent has no better measure.
func (h *holdClock) looksOver(hold *api.Hold) bool {
	return hold.GetUntilUnixMs() <= h.console.Sched.Wall().UnixMilli() && !slices.ContainsFunc(h.witnessed, hold.EqualVT)
}

func (h *holdClock) answer(request *api.HoldOverRequest) (*api.HoldOver, error) {
	return &api.HoldOver{Over: h.looksOver(request.GetHold()), NowUnixMs: h.console.Sched.Wall().UnixMilli()}, h.console.checkFleet(request.GetFleet())
}

func (h *holdClock) askAll(hold *api.Hold) []reply[*api.HoldOver] {
	c, request := h.console, &api.HoldOverRequest{Fleet: h.console.Config.Fleet, Hold: hold}
	return askAgents(c, patience, patience, func(p *peer) (*api.HoldOver, error) { return call(c, p, request, peerTimeout(), h.answer) })
}

// now is the time by the median of the agents' clocks, from which a new hold's end is reckoned. Of two, the later counts.
func (h *holdClock) now() time.Time {
	asked := h.console.Sched.Wall()
	var ahead []time.Duration
	for _, r := range h.askAll(nil) {
		if r.err == nil {
			ahead = append(ahead, time.UnixMilli(r.answer.GetNowUnixMs()).Sub(asked))
		}
	}
	if slices.Sort(ahead); len(ahead) == 0 {
		return h.console.Sched.Wall()
	}
	return h.console.Sched.Wall().Add(ahead[len(ahead)/2])
}

func (h *holdClock) keep() {
	var known []*api.Hold
	for c, wasReady := h.console, false; ; c.Sched.Sleep(timing.Default().Pause) {
		holds := c.Directory.Holds()
		// A hold that comes once this agent has read its store is new, even if its giver did not reach this agent.
		for _, hold := range holds {
			if wasReady && hold.Counted() && !slices.ContainsFunc(known, hold.EqualVT) {
				h.witness(hold)
			}
		}
		known, wasReady = holds, c.Agent.Ready()
		for _, hold := range holds {
			if hold.Counted() && h.looksOver(hold) && h.othersAgree(hold) {
				c.Directory.LearnHold(store.EndOf(hold))
			}
		}
	}
}

// othersAgree needs the clocks of two machines, unless the fleet has only one.
func (h *holdClock) othersAgree(hold *api.Hold) bool {
	type machine struct{ cell, addr string }
	clocks, everyone := map[machine]bool{}, true
	for _, r := range h.askAll(hold) {
		switch addr, _, _ := net.SplitHostPort(r.peer.at.Addr); { // the configuration has been checked
		case r.err != nil:
			everyone = false
		case r.answer.GetOver():
			clocks[machine{r.peer.cell, addr}] = true
		default:
			return false
		}
	}
	return everyone || len(clocks) > 1
}
