package sim

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/transport"
)

// node is a machine or an agent, as the network sees it.
type node struct {
	name    string
	cell    *cell
	isAgent bool
	// off is a machine with no power, which does not even refuse connections.
	off bool
	// loses, if set, picks the requests of its own that never arrive.
	loses func(transport.Message) bool
}

// cut says which packets a partition loses.
type cut func(from, to *node) bool

// network decides the fate of packets, and watches them for the moments that
// events are aimed at.
type network struct {
	*transport.Memory
	fleet *fleet
	// nodes is by the name of a host, a replica or an agent.
	nodes map[string]*node
	cuts  []*cut
	flaws []*flaw
	// While unreliable, that share of packets is lost, and as many repeated and held up.
	unreliable float64
	// lag is added to every packet.
	lag   time.Duration
	armed []*Event
	// fingerprint sums up every packet so far, to compare two runs by.
	fingerprint uint64
}

func newNetwork(f *fleet) *network {
	n := &network{Memory: transport.NewMemory(f.world), fleet: f, nodes: map[string]*node{}}
	n.Route = n.route
	return n
}

func (n *network) route(p transport.Packet) []time.Duration {
	n.fleet.verdict.noteDistance(p)
	rand := n.fleet.world.Rand()
	from, to := n.nodes[p.Caller.Name], n.nodes[p.Server.Name]
	if p.Back {
		from, to = to, from
	}
	delay := n.travel()
	n.fingerprint = (n.fingerprint^uint64(n.fleet.world.Elapsed()+delay))*1099511628211 + uint64(len(p.Answer))
	delays := []time.Duration{delay}
	if fence, is := p.Request.(*api.FenceRequest); is && !p.Back {
		n.fleet.shard(shardOf(fence)).oracle.fenceSent(fence.GetChange().GetToken().GetTerm())
	}
	n.noteKeptOrders(p)
	if moment := n.momentOf(p); moment != "" {
		delays = n.reach(moment, p.Caller.Name, p.Server.Name, delays)
	}
	if from != nil && to != nil {
		if n.blocked(from, to) || !p.Back && from.loses != nil && from.loses(p.Request) {
			return nil
		}
		extra, arrives := n.hindrance(from, to, p)
		if !arrives {
			return nil
		}
		for i := range delays {
			delays[i] += extra
		}
	}
	if n.unreliable > 0 && len(delays) > 0 {
		late := time.Duration(rand.ExpFloat64() * float64(700*time.Millisecond))
		switch luck := rand.Float64() / n.unreliable; {
		case luck < 1:
			return nil
		case luck < 2:
			return append(delays, late)
		case luck < 3:
			delays[0] += late
		}
	}
	return delays
}

func (n *network) momentOf(p transport.Packet) Moment {
	judge := n.fleet.shard(firstShard).judge
	if shardOf(p.Request) != firstShard {
		return ""
	}
	either := func(sent, answered Moment) Moment {
		switch {
		case !p.Back:
			return sent
		case p.Err == nil:
			return answered
		}
		return ""
	}
	switch request := p.Request.(type) {
	case *api.FenceRequest:
		if !p.Back {
			judge.fencing[p.Caller.Name] = true
			judge.termChangeActs(request.GetChange().GetToken())
		}
		return either(FenceSent, Fenced)
	case *api.SyncRequest:
		return either(SyncSent, "")
	case *api.PullRequest, *api.CopyRequest:
		return either(Copying, "")
	case *api.BlocksRequest:
		return either("", Transferring)
	case *api.StatusRequest:
		if request.GetWaitMs() == 0 && judge.fencing[p.Caller.Name] {
			return either(RecheckSent, Rechecked)
		}
	case *api.MendRequest:
		if request.GetChange().GetToken().GetSeq() == 0 {
			return either(AnnounceSent, "")
		}
		return either(MendSent, "")
	case *api.StartRequest:
		return either(StartSent, "")
	case *api.ConfirmRequest:
		if newest := judge.newest(); !p.Back && p.Server.Name == newest.GetPrimary() && request.GetTerm() < newest.GetTerm() {
			return AskedLate
		}
		if request.GetWaitMs() == 0 {
			return either(VoteAsked, Voted)
		}
	}
	return ""
}

func shardOf(request transport.Message) string {
	switch request := request.(type) {
	case interface{ GetChange() *api.Change }:
		return request.GetChange().GetTarget().GetShard()
	case interface{ GetTarget() *api.Identity }:
		return request.GetTarget().GetShard()
	}
	return ""
}

// reach sets off the events that wait for a moment, and returns what becomes of
// its packet, if it has one.
func (n *network) reach(moment Moment, agentName, replicaID string, delays []time.Duration) []time.Duration {
	sh := n.fleet.shard(firstShard)
	if n.nodes[agentName] == nil || !n.nodes[agentName].isAgent {
		agentName = sh.judge.agentOf(sh.judge.holders[sh.judge.latest])
	}
	if moment == FenceSent || moment == Fenced || moment == Committed {
		sh.load.burst()
	}
	n.armed = slices.DeleteFunc(n.armed, func(e *Event) bool {
		if e.Aim != moment {
			return false
		}
		if e.Skip--; e.Skip >= 0 {
			return false
		}
		if !e.Action.onPacket() {
			// The code that reached the moment runs on to its next yield first.
			sh.world.After(e.Lag, func() {
				if !sh.calmed {
					sh.inject(*e, agentName, replicaID)
				}
			})
			return true
		}
		if len(delays) > 0 {
			sh.judge.notef("FAULT %s for %v, as %s (%s, %s)", e.Action, e.For, moment, agentName, replicaID)
			sh.newFault()
			sh.oracle.excuse(e.For + evidenceLasts)
			delays = map[Action][]time.Duration{Delay: {delays[0] + e.For}, Repeat: {delays[0], delays[0] + e.For}}[e.Action]
		}
		return true
	})
	return delays
}

// partition loses the packets that c picks, and returns its undo.
func (n *network) partition(c cut) func() {
	n.cuts = append(n.cuts, &c)
	return func() { n.cuts = slices.DeleteFunc(n.cuts, func(other *cut) bool { return other == &c }) }
}

// separate cuts the nodes on one side from those on the other: both ways, or
// in variants 1 and 2 only outward or only inward.
func (n *network) separate(variant int, inside, outside func(*node) bool) func() {
	way := variant % 4
	return n.partition(func(from, to *node) bool {
		return way != 2 && inside(from) && outside(to) || way != 1 && outside(from) && inside(to)
	})
}
