package proxy

import (
	"time"

	"cellmend/internal/sched"
)

// ClosingPoll is how often a session that is closing looks whether its client has everything. No event tells of that.
const ClosingPoll = 20 * time.Millisecond

// Wake has the pump's policy look again whether its session is to end.
func (p *Pump) Wake() { p.Step(func() error { return nil }) }

// KeepWaking wakes the pump every ClosingPoll, until its session ends. It is for use within a step.
func (p *Pump) KeepWaking() {
	p.Go(func() {
		for sched.Rest(p.Context(), ClosingPoll) {
			p.Wake()
		}
	})
}
