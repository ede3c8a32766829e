package verdict

import (
	"time"

	"cellmend/api"
)

// Drain is the moving of one sick machine's primaries, as far as one agent watches them.
type Drain struct {
	Host string
	// Evidence is the verdict's at the start.
	Evidence string
	Began    time.Time
	// Before and Left count its primaries at the start, and now.
	Before, Left uint32
	// advanced is when it began, or a primary last left.
	advanced time.Time
}

// tendDrain begins or ends a machine's drain, and reports whether that is under way, so that the cell's others must wait.
// A primary that can't move holds up no other machine for long, and may still leave later.
func (ms *Machines) tendDrain(m *machine, hasTurn bool) (underWay bool) {
	now, v := ms.Sched.Now(), m.verdict
	primaries, began := v.GetReplicas().GetPrimaries(), !m.draining
	// A machine is called sick for a while after its trouble has passed, but then its primaries stay.
	m.draining = hasTurn && v.GetState() == api.MachineState_MACHINE_SICK && m.past.sick.within(ms.Timing.Pause, now)
	if v.Draining = m.draining; m.draining && began && primaries > 0 {
		m.drain = &Drain{Host: v.GetHost(), Evidence: v.GetEvidence(), Began: now, Before: primaries, Left: primaries, advanced: now}
	}
	d := m.drain
	if d == nil {
		return false
	}
	if primaries < d.Left {
		d.Left, d.advanced = primaries, now
	}
	if m.draining && primaries > 0 && now.Sub(d.advanced) < ms.Timing.SlowTurn() {
		return true
	}
	if m.drain = nil; d.Left < d.Before {
		ms.Parent.Drained(*d)
	}
	return false
}

// SickFor is how long a machine of the agent's cell has been sick, or zero if it is only called so for a trouble that has passed.
func (ms *Machines) SickFor(host string) time.Duration {
	sick := ms.machine(host).past.sick
	if ms.Of(host).GetState() != api.MachineState_MACHINE_SICK || !sick.within(ms.Timing.Pause, ms.Sched.Now()) {
		return 0
	}
	return sick.last.Sub(sick.first)
}

// Emptied reports whether a machine of the agent's cell lost its replicas while it was sick, and has too few to show whether it still is.
// Lately says that it is not worth trying yet.
func (ms *Machines) Emptied(host string) (emptied, lately bool) {
	p := &ms.machine(host).past
	return p.emptied, p.emptied && p.sick.within(ms.Timing.Machine().SickRelapse(), ms.Sched.Now())
}
