package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/transport"
)

// ForgetOrders takes every store back or empties it, while every agent restarts. Only the hosts then have the later orders.
const ForgetOrders Action = "restore or empty every store, and restart every agent"

// Variants of ForgetOrders.
const (
	fromImages = iota
	emptied
)

// withForgottenOrders has the stores forget some of a scenario's holds and modes, just before a replica needs a repair.
// It has a random stream of its own, so the scenario's other events are the same with it and without.
func withForgottenOrders(s Scenario) Scenario {
	g := &generator{Rand: rand.New(rand.NewPCG(s.Seed, 0x0de25)), Scenario: s}
	first := slices.IndexFunc(s.Events, func(e Event) bool { return e.Action == Hold || e.Action == ChangeMode })
	if first < 0 || g.IntN(3) > 0 {
		return s
	}
	at := min(s.Events[first].At+g.between(time.Millisecond, 2*time.Second), s.Storm-time.Millisecond)
	g.add(Event{At: at, Action: ForgetOrders, For: g.between(time.Millisecond, time.Second)})
	g.add(Event{At: at, Action: oneOf(g.Rand, Kill, Kill, Reboot, Misconfigure)})
	slices.SortStableFunc(g.Events, byTime)
	return g.Scenario
}

func (s strike) onEveryStore() (undo func()) {
	if s.Action != ForgetOrders || len(s.global.backups) == 0 {
		return nil
	}
	for _, a := range s.agents {
		a.process.Stop()
	}
	image := len(s.global.backups) - 1
	if s.Variant%2 == emptied {
		s.goingBack(nil)
		s.global.Empty()
		s.everyStoreEmptied = true
	} else {
		s.goingBack(s.global.backups[image].locks)
		s.global.Restore(s.global.backups[image].Snapshot)
	}
	for _, c := range s.cells {
		s.loseOrdersIn(c)
		if s.Variant%2 == emptied {
			c.store.Empty()
		} else {
			c.store.Restore(c.store.backups[image].Snapshot)
		}
	}
	return func() {
		for _, a := range s.agents {
			a.start()
		}
	}
}

// loseOrdersIn tells the oracle that a cell's store is about to go back.
func (f *fleet) loseOrdersIn(c *cell) {
	f.cellRestores++
	for _, o := range f.orders {
		o.lostIn(c)
	}
}

// noteKeptOrders watches for a host's word that it has made some orders durable.
func (n *network) noteKeptOrders(p transport.Packet) {
	request, is := p.Request.(*api.OrdersRequest)
	answer, orders := new(api.KeptOrders), new(api.Orders)
	if !is || answer.UnmarshalVT(p.Answer) != nil || !answer.GetTaken() || orders.UnmarshalVT(request.GetNext().GetBody()) != nil {
		return
	}
	m := n.fleet.machines[slices.IndexFunc(n.fleet.machines, func(m *machine) bool { return m.name == p.Server.Name })]
	m.holds = orders.GetHolds()
}

// noteHostsHolds keeps the holds that each host has as an agent's run begins.
func (a *agentNode) noteHostsHolds() {
	a.hostsHolds = map[*machine][]*api.Hold{}
	for _, m := range a.fleet.machines {
		a.hostsHolds[m] = m.holds
	}
}

// loseKeptOrders tells the oracle that a host's copy may be gone, or older.
func (m *machine) loseKeptOrders() {
	m.holds = nil
	for _, a := range m.fleet.agents {
		delete(a.hostsHolds, m)
	}
}

// hostWouldTell reports whether a repair was carried out by a host that has had an order since before the agent's run began.
func (a *agentNode) hostWouldTell(o *order, entry *api.Repair, subject *replica) bool {
	started := slices.ContainsFunc(entry.GetSteps(), func(step *api.Step) bool { return step.GetName() == "start" })
	kept := func(h *api.Hold) bool {
		return h.GetKind() == o.hold.GetKind() && h.GetScope() == o.hold.GetScope() && !h.GetReleased()
	}
	return started && entry.GetLock() == "cell" && entry.GetError() == "" && slices.ContainsFunc(a.hostsHolds[subject.machine], kept)
}
