package agent

import (
	"time"

	"cellmend/api"
	"cellmend/internal/agent/pace"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// maxQuiet bounds the replicas that one request tells of. The rest are found by their own watchers.
const maxQuiet = 4096

// peers is an agent's dealings with the other agents.
type peers struct {
	agent  *Agent
	byName map[string]*peer
}

// peer is what this agent has heard from another. It is asked only while it is
// waited for, or there is something to tell it, so a calm fleet sends nothing.
type peer struct {
	agent *api.Agent
	// asked is when the request under way was sent, or zero.
	asked time.Time
	// presence is the outcome of the last, which ended at heard. It is nil if no answer came.
	presence *api.Presence
	heard    time.Time
	// roundTrip is how long the last answer took.
	roundTrip time.Duration
	// quiet and joinable wait for the next request.
	quiet    []*api.Identity
	joinable []string
}

// queued is the age of the oldest repair that the peer has yet to let in. Any younger one may be behind that.
func (p *peer) queued() time.Duration {
	return time.Duration(p.presence.GetQueuedMs()) * time.Millisecond
}

// availability is whether another agent can be left to take its turn.
type availability uint8

const (
	present availability = iota
	absent
	// busy: it has a queue, and is getting through it.
	busy
)

func (ps *peers) peer(of *api.Agent) *peer {
	p := ps.byName[of.GetName()]
	if p == nil {
		p = new(peer)
		ps.byName[of.GetName()] = p
	}
	p.agent = of
	return p
}

// availabilityOf judges an agent for a tier's repairs by what is known now. With ask, it also finds out more.
func (ps *peers) availabilityOf(other *api.Agent, scope api.Scope, ask bool) availability {
	a := ps.agent
	p, now := ps.peer(other), a.Sched.Now()
	known := !p.heard.IsZero() && now.Sub(p.heard) < a.Timing.Watch()
	if scope == api.Scope_SCOPE_SHARD && p.presence != nil && p.heard.Before(a.globalBack.Add(a.Timing.Store().Redial())) {
		known = false // it has had no time to see the global store return
	}
	_, silence := a.Timing.AskPeer(scope == api.Scope_SCOPE_SHARD)
	overdue := !p.asked.IsZero() && now.Sub(p.asked) > max(silence, 3*p.roundTrip, a.delay.Hold())
	if now.Sub(p.heard) > a.Timing.Turn/2+min(p.queued()/4, a.Timing.RoundTrip) && (ask || known && p.presence == nil) {
		ps.call(p)
	}
	switch {
	case overdue:
		return absent
	case !known:
		return present
	case scope == api.Scope_SCOPE_SHARD && !p.presence.GetGlobalStoreUp(), scope != api.Scope_SCOPE_SHARD && !p.presence.GetCellStoreUp():
		return absent
	case p.presence.GetBusy():
		return busy
	}
	return present
}

// call sends a peer one request at a time, until there is nothing left to tell it.
func (ps *peers) call(p *peer) {
	a := ps.agent
	if !p.asked.IsZero() {
		return
	}
	p.asked = a.Sched.Now()
	a.Sched.Go(func() {
		for more := true; more; more = len(p.quiet)+len(p.joinable) > 0 {
			request, answer := &api.PresenceRequest{Fleet: a.Fleet, Quiet: p.quiet, Joinable: p.joinable}, new(api.Presence)
			p.asked, p.quiet, p.joinable = a.Sched.Now(), nil, nil
			err := a.Net.Call(transport.Endpoint{Name: p.agent.GetName(), Addr: p.agent.GetAddr()}, request, answer, a.Timing.FirstAnswer())
			if api.Refused(err, api.Code_CODE_INVALID) { // it is alive, and does not know the question
				answer, err = &api.Presence{CellStoreUp: true, GlobalStoreUp: true}, nil
			}
			if p.presence, p.heard = nil, a.Sched.Now(); err == nil {
				p.presence, p.roundTrip = answer, p.heard.Sub(p.asked)
			}
		}
		p.asked = time.Time{}
	})
}

// busyFrom is how many repairs and inspections, under way or waiting, make a queue.
const busyFrom = 8

// advancing reports whether a repair has just succeeded, or those under way are all too young to have.
func (l *ledger) advancing() bool {
	a := l.agent
	now := a.Sched.Now()
	young := len(l.running) > 0 && now.Sub(l.running[0].start) < a.Timing.RoundTrip
	return young || now.Sub(l.succeeded) < a.Timing.Turn+a.delay.Hold()+a.delay.ChangeSlack()
}

// queue counts the repairs and inspections that wait to be let in, and says how long the first has.
func (a *Agent) queue() (waiting int, longest time.Duration) {
	windows := []*pace.Window{
		a.inspector.inspections, a.mends.Window, a.placements.Window, a.firstStarts.Window, a.failovers.Window, a.deferrals.Window,
	}
	for _, w := range windows {
		n, first := w.Queue()
		waiting, longest = waiting+n, max(longest, first)
	}
	return waiting, longest
}

func (a *Agent) servePresence(_ transport.Peer, request *api.PresenceRequest) (*api.Presence, error) {
	if err := a.ofFleet(request.GetFleet()); err != nil {
		return nil, err
	}
	for _, quiet := range request.GetQuiet() {
		a.shards[quiet.GetShard()].watch(quiet.GetReplica()).missedByPrimary()
	}
	for _, name := range request.GetJoinable() {
		a.shards[name].takeReferral()
	}
	waiting, queued := a.queue()
	return &api.Presence{
		QueuedMs: uint32(queued.Milliseconds()), Marks: a.shards[request.GetMarksOf()].marks(),
		CellStoreUp: a.Ready() && a.Cell.Health().GetUp(), GlobalStoreUp: a.Ready() && a.Global.Health().GetUp(),
		Busy: len(a.ledger.running)+waiting >= busyFrom && a.ledger.advancing(),
	}, nil
}

// tellQuiet tells a replica's watchers that its primary has stopped hearing from it,
// which the primary's heartbeats show sooner than theirs do.
func (ps *peers) tellQuiet(name string, m *api.Member) {
	a := ps.agent
	if m.GetCell() == a.self.GetCell() {
		a.shards[name].watch(m.GetId()).missedByPrimary()
	}
	for _, watcher := range a.watchers(name, m.GetCell()) {
		if p := ps.peer(watcher); watcher.GetName() != a.self.GetName() && len(p.quiet) < maxQuiet {
			p.quiet = append(p.quiet, shard.Identity(a.Fleet, name, m))
			ps.call(p)
		}
	}
}
