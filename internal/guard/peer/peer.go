// Package peer is how a replica calls the other members of its shard, and what any answer of theirs teaches it.
package peer

import (
	"errors"
	"time"

	"cellmend/api"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/promise"
	"cellmend/internal/guard/revert"
	"cellmend/internal/transport"
)

// Parent is the guard as Peers sees it. None of its methods yields.
type Parent interface {
	Leading() bool
	// RoundTrip is what the replica knows of the way to the other end of replication: its write quorum, or its primary.
	RoundTrip() time.Duration
	// Adopt takes a record from a peer's answer, if it is newer.
	Adopt(*api.Record)
}

// Peers makes one replica's calls.
type Peers struct {
	*env.Env
	Net transport.Network
	// DialPort opens and drops a connection to a database port, and may yield. If it is nil, no port is tried.
	DialPort func(addr string, timeout time.Duration) error
	Promise  *promise.Keeper
	Memory   *revert.Memory
	Parent   Parent

	Distances Distances
	// gotIn is set once this run has got in to some member's database port.
	gotIn bool
}

// Call is the plan of a request to another replica.
type Call struct {
	Began time.Time
	// Wait is how long the other may hold the request, which Timeout includes.
	Wait, Timeout time.Duration
	Lane          transport.Lane
}

// BeginCall plans a small request that begins now.
func (p *Peers) BeginCall(wait time.Duration) Call {
	return Call{Began: p.Sched.Now(), Wait: wait, Timeout: p.Timing.Call(wait, p.RoundTrip())}
}

// RoundTrip is the Parent's.
func (p *Peers) RoundTrip() time.Duration { return p.Parent.RoundTrip() }

// Call yields until a member has answered, or the timeout has passed.
func (p *Peers) Call(m *api.Member, lane transport.Lane, request, answer transport.Message, timeout time.Duration) error {
	return p.Net.Call(transport.Replica(m).By(lane), request, answer, timeout)
}

// PauseAfter keeps a call that fails at once from being repeated at once.
func (p *Peers) PauseAfter(made Call, err error) {
	if errors.Is(err, transport.ErrSilent) && p.Sched.Now().Sub(made.Began) < p.Timing.Retry(0) {
		p.Sched.Sleep(p.Timing.Retry(0))
	}
}

// TryPort connects to a member's database port as a new client would. DialPort must be set.
func (p *Peers) TryPort(m *api.Member, roundTrip time.Duration) error {
	err := p.DialPort(m.GetDbAddr(), p.Timing.Port(roundTrip))
	p.gotIn = p.gotIn || err == nil
	return err
}

// EverGotIn reports whether this run has got in to any member's database port. If not, a firewall may be in the way.
func (p *Peers) EverGotIn() bool { return p.gotIn }
