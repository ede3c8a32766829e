package orders

import (
	"errors"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

// hostCopy is one host's copy of the orders, as far as this agent knows it. A coroutine reads it,
// and if the host is of the agent's own cell, goes on to keep it up to date.
type hostCopy struct {
	keeper *Keeper
	name   string
	// host is nil while its address is unknown. since is when its lease last began or ended.
	host  *api.Host
	since time.Time
	own   bool

	running bool
	wake    sched.Signal
	// heard is set once the host has answered or refused, read once it has shown its copy, and told once that was of this fleet.
	heard, read, told bool
	// failures counts the exchanges in a row that have failed. The last of them began at missed.
	failures int
	missed   time.Time

	// digest names the copy that was last read or written. holds has the version of each hold in it.
	digest uint64
	holds  map[holdKey]uint64
	// shards has those that may be placed on the host, each with the revision of its spec in the copy, or 0.
	shards map[string]uint64

	// changes counts the reasons to look at the copy again, and delivered is the count as of the last look that left it whole.
	changes, delivered uint64
	// doubted asks the host even if nothing is to be written, and urgent cuts short the pause between writes.
	doubted, urgent bool
}

type holdKey struct {
	kind  api.HoldKind
	scope string
}

func (c *hostCopy) start() {
	if !c.running && c.host != nil {
		c.running = true
		c.keeper.Sched.Go(c.run)
	}
}

// awaited reports whether the host may yet tell of orders soon: it has not been tried, or has shown life since it was.
func (c *hostCopy) awaited() bool {
	if !c.running || c.heard {
		return false
	}
	if c.failures == 0 {
		return true
	}
	back := c.keeper.Answered(c.name).After(c.missed)
	if back {
		c.doubt()
	}
	return back
}

// touch says that the copy may lack an order.
func (c *hostCopy) touch() {
	c.changes++
	c.wake.Broadcast()
}

// doubt says that the copy may not be the one that was last read.
func (c *hostCopy) doubt() {
	c.doubted, c.urgent = true, true
	c.touch()
}

func (c *hostCopy) run() {
	k := c.keeper
	for {
		changes, began := c.changes, k.Sched.Now()
		c.urgent = false
		if err := c.update(); err != nil {
			c.failures, c.missed = c.failures+1, began
			k.Log.Debug("a host's copy of the orders can't be read or written", "host", c.name, "error", err)
		} else {
			c.failures, c.delivered = 0, changes
		}
		k.settled.Broadcast()
		c.rest()
	}
}

// update reads the copy and makes it whole. Each exchange after the second follows another agent's write.
func (c *hostCopy) update() error {
	const maxExchanges = 4
	for range maxExchanges {
		if whole, err := c.exchange(); whole || err != nil {
			return err
		}
	}
	return errors.New("it keeps changing")
}

// rest waits until there is a reason to look again. Changes that come in quick succession are written together.
func (c *hostCopy) rest() {
	s, t := c.keeper.Sched, c.keeper.Timing
	sched.Until(s, &c.wake, timing.Backoff(t.Pause/2, c.failures, t.Repair), func() bool { return c.urgent })
	patience := t.Repair
	if !c.own {
		patience = sched.Forever // its own cell's agents pass on whatever it is given later
	}
	if c.failures == 0 && !sched.Until(s, &c.wake, patience, func() bool { return c.own && c.changes > c.delivered }) {
		c.doubted = true // a host can restart on another disk within its lease
	}
}

// exchange writes the copy if it lacks something, and otherwise reads it if it is in doubt. It reports whether the copy is whole.
func (c *hostCopy) exchange() (whole bool, err error) {
	k := c.keeper
	request, answer := &api.OrdersRequest{Fleet: k.Fleet, Known: c.digest}, new(api.KeptOrders)
	next := c.due()
	if next != nil {
		if request.Next, err = k.Notary.Sign(next); err != nil {
			return false, err
		}
	} else if c.read && !c.doubted {
		return true, nil
	}
	c.doubted = false
	if err := k.Net.Call(transport.Endpoint{Name: c.name, Addr: c.host.GetAddr()}, request, answer, k.Timing.FirstAnswer()); err != nil {
		c.doubted, c.heard = true, c.heard || api.Refused(err, api.Code_CODE_INVALID) // a host of 0.3 keeps no orders
		return false, err
	}
	switch {
	case answer.GetTaken():
		c.note(answer.GetDigest(), next)
		return true, nil
	case c.read && answer.GetDigest() == c.digest:
		return true, nil
	}
	// The stores come first, since they say which fleet this is.
	sched.Until(k.Sched, &k.briefed, sched.Forever, k.Directory.Briefed)
	c.note(answer.GetDigest(), c.learn(answer.GetOrders()))
	return false, nil
}

// learn gives the directory a copy that was read. It returns nil unless that is an agent's, and of this fleet.
func (c *hostCopy) learn(signed *api.Signed) *api.Orders {
	k, orders := c.keeper, new(api.Orders)
	if signed == nil {
		return nil
	}
	if err := k.Notary.Open(signed, orders, transport.RoleAgent); err != nil {
		k.Log.Warn("ignoring a host's copy of the holds and specs", "host", c.name, "error", err)
		return nil
	}
	if !k.Directory.LearnOrders(orders) {
		return nil
	}
	return orders
}

// note takes what the host's copy holds now, which may be nil.
func (c *hostCopy) note(digest uint64, orders *api.Orders) {
	c.digest, c.heard, c.read, c.told = digest, true, true, c.told || orders != nil
	if !c.own {
		return
	}
	c.holds = map[holdKey]uint64{}
	for _, hold := range orders.GetHolds() {
		c.holds[holdKey{hold.GetKind(), hold.GetScope()}] = hold.GetVersion()
	}
	for name := range c.shards {
		c.shards[name] = 0
	}
	for _, spec := range orders.GetSpecs() {
		c.shards[spec.GetShard()] = spec.GetRevision()
	}
}

// due returns the orders to write, or nil if the copy lacks none or is not this agent's to write.
func (c *hostCopy) due() *api.Orders {
	if !c.own || !c.read {
		return nil
	}
	shards := c.keeper.placedOn(c)
	orders := c.keeper.Directory.Orders(shards)
	lacksHold := func(h *api.Hold) bool { return h.GetVersion() > c.holds[holdKey{h.GetKind(), h.GetScope()}] }
	lacksSpec := func(s *api.Spec) bool { return s.GetRevision() > c.shards[s.GetShard()] }
	if len(shards) > 0 && slices.ContainsFunc(orders.GetHolds(), lacksHold) || slices.ContainsFunc(orders.GetSpecs(), lacksSpec) {
		return orders
	}
	return nil
}
