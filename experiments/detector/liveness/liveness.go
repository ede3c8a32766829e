// Package liveness keeps one heartbeat for each pair of machines, in place of one for
// each stream. The detector experiment builds it into the simulation's hosts.
//
// A late heartbeat is only a hint. The replicas that follow a primary on that machine
// then probe it themselves, so a host that is frozen deposes nobody.
package liveness

import (
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

const (
	every = 100 * time.Millisecond
	late  = 50 * time.Millisecond
)

// Endpoint is where a machine answers heartbeats.
func Endpoint(host string) transport.Endpoint {
	return transport.Endpoint{Name: host, Addr: host + ":2"}
}

// Serve holds each heartbeat until the next is due.
func Serve(s sched.Scheduler) *transport.Mux {
	mux := new(transport.Mux)
	transport.Handle(mux, func(transport.Peer, *api.PresenceRequest) (*api.Presence, error) {
		s.Sleep(every)
		return new(api.Presence), nil
	}, transport.RoleHost)
	return mux
}

// Watch calls missed for each of a machine's heartbeats that is late. It never returns.
func Watch(s sched.Scheduler, net transport.Network, host string, missed func()) {
	for {
		began := s.Now()
		if net.Call(Endpoint(host), new(api.PresenceRequest), new(api.Presence), every+late) != nil {
			missed()
			s.Sleep(every - s.Now().Sub(began))
		}
	}
}
