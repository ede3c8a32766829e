package orders

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

// Directory is the part of store.Directory that a Keeper uses.
type Directory interface {
	Briefed() bool
	HeardStore() bool
	Hosts() []store.HostState
	Replicas(shard string) []*api.Registration
	Spec(shard string) *api.Spec
	Orders(shards []string) *api.Orders
	LearnOrders(orders *api.Orders) bool
	Subscribe(changed func(shard string))
	SubscribeHolds(changed func(*api.Hold))
}

// Options are a Keeper's surroundings.
type Options struct {
	Sched     sched.Scheduler
	Net       transport.Network
	Notary    transport.Notary
	Directory Directory
	Fleet     string
	// Hosts are those of every cell, as far as the configuration lists them.
	Hosts []*api.Host
	// Answered says when a host last answered any other question of the agent's.
	Answered func(host string) time.Time
	Timing   timing.Policy
	Log      *slog.Logger
}

// Keeper is one agent's dealings with the hosts' copies. Its methods are called with its scheduler's turn.
type Keeper struct {
	Options
	copies map[string]*hostCopy
	// own lists the copies of this cell's hosts.
	own []*hostCopy
	// settled tells of the end of an exchange with any host, and briefed of the directory's being so.
	settled, briefed sched.Signal
}

// NewKeeper starts a Keeper. It does not yield.
func NewKeeper(o Options) *Keeper {
	k := &Keeper{Options: o, copies: map[string]*hostCopy{}}
	k.AddHosts(o.Hosts)
	o.Directory.Subscribe(func(shard string) {
		if shard == "" {
			k.noteHosts()
		} else {
			k.noteShard(shard)
		}
	})
	o.Directory.SubscribeHolds(func(*api.Hold) {
		for _, c := range k.own {
			c.touch()
		}
	})
	return k
}

// AddHosts tells the Keeper where some hosts are. For those of its own cell, it prefers the store's word. It does not yield.
func (k *Keeper) AddHosts(hosts []*api.Host) {
	for _, host := range hosts {
		if c := k.copyOn(host.GetName()); !c.own {
			c.host = host
		}
	}
}

func (k *Keeper) copyOn(host string) *hostCopy {
	if k.copies[host] == nil {
		k.copies[host] = &hostCopy{keeper: k, name: host, shards: map[string]uint64{}}
	}
	return k.copies[host]
}

// noteHosts looks again at the copy of each host that is new or has come back, since its disk may be another.
func (k *Keeper) noteHosts() {
	k.briefed.Broadcast()
	for _, state := range k.Directory.Hosts() {
		c := k.copyOn(state.Host.GetName())
		if !c.own {
			c.own, k.own = true, append(k.own, c)
		} else if c.host == state.Host && c.since.Equal(state.Since) {
			continue
		}
		c.host, c.since = state.Host, state.Since
		c.start()
		c.doubt()
	}
}

func (k *Keeper) noteShard(name string) {
	for _, replica := range k.Directory.Replicas(name) {
		c := k.copyOn(replica.GetMember().GetHost())
		if kept, listed := c.shards[name]; !listed || k.Directory.Spec(name).GetRevision() > kept {
			c.shards[name] = kept
			c.touch()
		}
	}
}

// Consult begins to read the copies on the members' hosts, unless that has been done. It does not yield.
func (k *Keeper) Consult(members []*api.Member) {
	for _, m := range members {
		k.copyOn(m.GetHost()).start()
	}
}

// Known reports whether the orders about a shard with those members are known. The stores and its hosts must have
// been asked, and one of them must have told: silence is not taken to mean that there are none. One host may have
// missed an order while its cell was down, so the hosts of other cells are waited for until one of them has told.
func (k *Keeper) Known(members []*api.Member) bool {
	var toldHere, toldElsewhere, awaitedElsewhere bool
	for _, m := range members {
		c := k.copyOn(m.GetHost())
		switch c.start(); {
		case !c.own:
			toldElsewhere, awaitedElsewhere = toldElsewhere || c.told, awaitedElsewhere || c.awaited()
		case c.awaited():
			return false
		default:
			toldHere = toldHere || c.told
		}
	}
	if !k.Directory.Briefed() {
		return false
	}
	return toldElsewhere || !awaitedElsewhere && (toldHere || k.Directory.HeardStore())
}

// Flush waits until each host of the cell has the orders that are known now, or has failed to answer.
func (k *Keeper) Flush() {
	if !k.Directory.Briefed() {
		return
	}
	wanted := map[*hostCopy]uint64{}
	for _, c := range k.own {
		wanted[c], c.urgent = c.changes, true
		c.wake.Broadcast()
	}
	pending := func(c *hostCopy) bool { return c.delivered < wanted[c] && c.failures == 0 }
	sched.Until(k.Sched, &k.settled, k.Timing.Change(), func() bool { return !slices.ContainsFunc(k.own, pending) })
}

// placedOn lists the shards that have a replica on a host, and forgets those that no longer do.
func (k *Keeper) placedOn(c *hostCopy) []string {
	here := func(r *api.Registration) bool { return r.GetMember().GetHost() == c.name }
	maps.DeleteFunc(c.shards, func(name string, _ uint64) bool { return !slices.ContainsFunc(k.Directory.Replicas(name), here) })
	return slices.Sorted(maps.Keys(c.shards))
}
