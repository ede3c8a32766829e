// Package repair carries out the two kinds of repair: a change to one replica
// under its cell's lock, and the term change under a shard's global lock.
//
// No repair holds a lock of each tier, and none decides whether it should run:
// that is the agent's job.
package repair

import (
	"errors"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

// ErrLeaseLost ends a repair whose lock may have passed to another holder.
var ErrLeaseLost = errors.New("the lock's lease may have run out")

// ErrOvertaken ends a repair that became needless while it waited for its lock.
var ErrOvertaken = errors.New("it was no longer needed")

// Tools is what repairs work with.
type Tools struct {
	Sched     sched.Scheduler
	Net       transport.Network
	Notary    transport.Notary
	Fleet     string
	Directory store.Directory
	Cell      store.Cell
	Global    store.Global
	Timing    timing.Policy
	// Hosts are those of every cell, as far as the configuration lists them.
	Hosts []*api.Host
	// FindHost, if set, returns a host of any cell as it was last heard of, or nil. It must not yield.
	FindHost func(name string) *api.Host
	// Adopts, if set, reports whether an engine's replicas may be given data before their shard's first record.
	Adopts func(engine string) bool
	// Heard, if set, is told how long each status took to come. It must not yield.
	Heard func(from *api.Member, took time.Duration)
	// Slack, if set, is how much longer a change takes now for want of processors. It must not yield.
	Slack func() time.Duration
}

// Endpoint is where a replica is reached.
func Endpoint(m *api.Member) transport.Endpoint { return transport.Replica(m) }

// HostEndpoint is where a host is reached.
func HostEndpoint(h *api.Host) transport.Endpoint {
	return transport.Endpoint{Name: h.GetName(), Addr: h.GetAddr()}
}

// callUnder makes a call unless the lock may have been lost.
func (t *Tools) callUnder(lock store.Lock, to transport.Endpoint, request, answer transport.Message, timeout time.Duration) error {
	if !lock.Held() {
		return ErrLeaseLost
	}
	return t.Net.Call(to, request, answer, timeout+t.slack()) // an answer that is given up is work thrown away
}

func (t *Tools) slack() time.Duration {
	if t.Slack == nil {
		return 0
	}
	return t.Slack()
}

// stopwatch times the steps of a repair into its history entry.
type stopwatch struct {
	sched sched.Scheduler
	entry *api.Repair
	last  time.Time
}

func (t *Tools) stopwatch(entry *api.Repair) *stopwatch {
	return &stopwatch{sched: t.Sched, entry: entry, last: t.Sched.Now()}
}

// lap records that a step has just ended.
func (w *stopwatch) lap(step string) {
	now := w.sched.Now()
	w.entry.Steps = append(w.entry.Steps, &api.Step{Name: step, Micros: now.Sub(w.last).Microseconds()})
	w.last = now
}
