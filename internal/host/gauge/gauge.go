// Package gauge is a host's measuring of its machine. It does nothing unless an agent asks.
// The agents' package verdict judges the measurements.
package gauge

import (
	"time"

	"cellmend/api"
	"cellmend/internal/cpu"
	"cellmend/internal/sched"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

// longestWait bounds the time for which a request is held.
const longestWait = 10 * time.Second

// Machine is what is measured. Its methods may yield.
type Machine interface {
	Totals() (cpu.Totals, error)
	Capacity() *api.Capacity
	// Processes lists those that run replicas.
	Processes() []Process
	// NoteHot is told of the replicas that should not share a process.
	NoteHot(ids []string)
}

type gauge struct {
	sched   sched.Scheduler
	machine Machine
	// every is the time between the meter's readings.
	every time.Duration
	meter meter
}

// Register serves a machine's measurements.
func Register(mux *transport.Mux, s sched.Scheduler, machine Machine) {
	started, g := s.Now(), &gauge{sched: s, machine: machine, every: timing.Default().Machine().Weigh()}
	transport.Handle(mux, func(_ transport.Peer, request *api.MachineUseRequest) (*api.MachineUse, error) {
		// The wait paces the agent. It also shows stops of the whole machine, which not every hypervisor reports as stolen time.
		asked, wait := s.Now(), min(time.Duration(request.GetWaitMs())*time.Millisecond, longestWait)
		g.refresh()
		s.Sleep(wait)
		late := max(s.Now().Sub(asked)-wait, 0)
		totals, err := machine.Totals()
		if err != nil {
			return nil, err
		}
		use := &api.MachineUse{
			ClockNanos: uint64(s.Now().Sub(started)), LateNanos: uint64(late),
			ProcessorNanos: uint64(totals.All), IdleNanos: uint64(totals.Idle), StolenNanos: uint64(totals.Stolen),
			ProcessorPressureNanos: uint64(totals.ProcessorPressure), DiskPressureNanos: uint64(totals.DiskPressure),
			Capacity: g.meter.capacity,
		}
		if request.GetCostsNumber() != g.meter.costs.GetNumber() {
			use.Costs = g.meter.costs
		}
		return use, nil
	}, transport.RoleAgent)
}
