// Package gauge is a host's measuring of its machine. It keeps no state, and does nothing unless an agent asks.
// The agents' package verdict judges the measurements.
package gauge

import (
	"time"

	"cellmend/api"
	"cellmend/internal/cpu"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

// longestWait bounds the time for which a request is held.
const longestWait = 10 * time.Second

// Register serves the totals that read returns. Read may yield.
func Register(mux *transport.Mux, s sched.Scheduler, read func() (cpu.Totals, error)) {
	started := s.Now()
	transport.Handle(mux, func(_ transport.Peer, request *api.MachineUseRequest) (*api.MachineUse, error) {
		// The wait paces the agent. It also shows stops of the whole machine, which not every hypervisor reports as stolen time.
		asked, wait := s.Now(), min(time.Duration(request.GetWaitMs())*time.Millisecond, longestWait)
		s.Sleep(wait)
		late := max(s.Now().Sub(asked)-wait, 0)
		totals, err := read()
		if err != nil {
			return nil, err
		}
		return &api.MachineUse{
			ClockNanos: uint64(s.Now().Sub(started)), LateNanos: uint64(late),
			ProcessorNanos: uint64(totals.All), IdleNanos: uint64(totals.Idle), StolenNanos: uint64(totals.Stolen),
			ProcessorPressureNanos: uint64(totals.ProcessorPressure), DiskPressureNanos: uint64(totals.DiskPressure),
		}, nil
	}, transport.RoleAgent)
}
