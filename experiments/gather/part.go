package main

import (
	"encoding/json"
	"io"
	"net"
	"os"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/lab"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
)

// These are the agent's own: how long a request is held, and how much longer its answer may take.
const heartbeat, answerWithin = 2 * time.Second, time.Second

const redial = 100 * time.Millisecond

// orders tell a process of the experiment what to be. It runs until its input closes.
type orders struct {
	Config string
	// Self is the host that it gathers for, or the agent that it watches for.
	Self lab.Process
	// It polls Replicas itself, and Gatherers for batches.
	Replicas  []lab.Process
	Gatherers []transport.Endpoint
}

// news is a line of a part's output.
type news struct {
	At time.Time
	// Listening is a gatherer's address.
	Listening string
	// Silent is a gatherer that did not answer.
	Silent string
	// Replica's setting is now ReadOnly.
	Replica  string
	ReadOnly bool
}

// part is a gatherer or a watcher.
type part struct {
	s     sched.Scheduler
	net   transport.Network
	fleet string
	out   *json.Encoder
}

func runPart() error {
	var o orders
	if err := json.NewDecoder(os.Stdin).Decode(&o); err != nil {
		return err
	}
	cfg, err := config.Load(o.Config)
	if err != nil {
		return err
	}
	creds, err := pki.Load(cfg.Certs, cfg.Fleet, o.Self.Name)
	if err != nil {
		return err
	}
	turns := sched.NewReal()
	p := &part{turns, mtls.NewDialer(creds, mtls.Options{Source: o.Self.APIAddr}).Network(turns), cfg.Fleet, json.NewEncoder(os.Stdout)}
	hear := p.reportChanges()
	if o.Self.Kind == lab.Host {
		ip, _, _ := net.SplitHostPort(o.Self.APIAddr) // it comes from a checked configuration
		server, err := mtls.Listen(net.JoinHostPort(ip, "0"), creds)
		if err != nil {
			return err
		}
		g, mux := &gatherer{s: turns, latest: map[string]gathered{}}, new(transport.Mux)
		transport.Handle(mux, g.serve, transport.RoleAgent)
		server.Add(o.Self.Name, turns, mux)
		hear = g.hear
		p.tell(news{Listening: server.Addr()})
	}
	for _, replica := range o.Replicas {
		turns.Go(func() { p.pollReplica(replica, hear) })
	}
	for _, gatherer := range o.Gatherers {
		turns.Go(func() { p.pollGatherer(gatherer, hear) })
	}
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

func (p *part) tell(n news) {
	n.At = p.s.Wall()
	_ = p.out.Encode(n) // with no reader, the input has closed too
}

// reportChanges returns what a watcher does with a status.
func (p *part) reportChanges() func(*api.Status) {
	known := map[string]bool{}
	return func(status *api.Status) {
		name, readOnly := status.GetIdentity().GetReplica(), status.GetSettings().GetReadOnly()
		if was, seen := known[name]; status.GetSettings() != nil && (!seen || was != readOnly) {
			known[name] = readOnly
			p.tell(news{Replica: name, ReadOnly: readOnly})
		}
	}
}

// pollReplica makes the same requests as an agent's watch.
func (p *part) pollReplica(r lab.Process, hear func(*api.Status)) {
	target := &api.Identity{Fleet: p.fleet, Shard: r.Shard, Replica: r.Name, Host: r.Host}
	for last := new(api.Status); ; {
		request := &api.StatusRequest{Target: target, BootId: last.GetBootId(), Version: last.GetVersion(), WaitMs: uint32(heartbeat.Milliseconds())}
		last = new(api.Status)
		if err := p.net.Call(transport.Endpoint{Name: r.Name, Addr: r.APIAddr, Host: r.Host}, request, last, heartbeat+answerWithin); err != nil {
			hear(&api.Status{Identity: target})
			p.s.Sleep(redial)
			continue
		}
		hear(last)
	}
}

func (p *part) pollGatherer(gatherer transport.Endpoint, hear func(*api.Status)) {
	for cursor := uint64(0); ; {
		answer := new(batch)
		if err := p.net.Call(gatherer, &api.StatusRequest{Version: cursor}, answer, heartbeat+answerWithin); err != nil {
			p.tell(news{Silent: gatherer.Name})
			p.s.Sleep(redial)
			continue
		}
		cursor = answer.GetVersion()
		for _, status := range answer.statuses {
			hear(status)
		}
	}
}

// gatherer keeps the latest status of a host's replicas. Each answer that it
// hears has a number, and a watcher asks for those after the last that it got.
type gatherer struct {
	s      sched.Scheduler
	latest map[string]gathered
	// heard numbers the latest answer, and urgent the latest that was a change.
	heard, urgent uint64
	changed       sched.Signal
}

type gathered struct {
	status *api.Status
	number uint64
}

func (g *gatherer) hear(status *api.Status) {
	name := status.GetIdentity().GetReplica()
	was := g.latest[name].status
	g.heard++
	g.latest[name] = gathered{status, g.heard}
	if status.GetVersion() != was.GetVersion() || status.GetBootId() != was.GetBootId() {
		g.urgent = g.heard
		g.changed.Broadcast()
	}
}

// serve answers at the first change, or after a heartbeat. Statuses in which
// only the indexes moved go along too, since an agent judges lag by them.
func (g *gatherer) serve(_ transport.Peer, request *api.StatusRequest) (*batch, error) {
	sched.Until(g.s, &g.changed, heartbeat, func() bool { return g.urgent > request.GetVersion() })
	answer := new(batch)
	answer.Version = g.heard
	for _, one := range g.latest {
		if one.number > request.GetVersion() {
			answer.statuses = append(answer.statuses, one.status)
		}
	}
	return answer, nil
}
