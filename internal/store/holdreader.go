package store

import "time"

// holdReader has each probe of a cell's store read the holds that are new. A watch can lag or hang
// without a sign, so only this bounds how long an agent may act on a hold that it has missed.
type holdReader struct {
	side *side
	// The holds are known as they were at revision, under mark. The probe that showed it was sent at asked.
	mark     *mark
	revision int64
	asked    time.Time
}

// read returns the operation that reads a store with that mark. With nil it reads every hold.
func (h *holdReader) read(m *mark) Op {
	op := Get(holdPrefix).Prefix()
	if m != nil && m == h.mark {
		op.After = h.revision
	}
	return op
}

// learn takes the result of a probe, once its store is known to be the right one.
func (h *holdReader) learn(m *mark, probe Result, asked time.Time) {
	for _, p := range probe.Results[len(probe.Results)-1].Pairs {
		h.side.apply(Event{Pair: p})
	}
	h.mark, h.revision, h.asked = m, probe.Revision, asked
}

// fresh reports whether the agent may still send a cell-tier token. Whoever gives a hold, and
// can't tell this agent, waits for a little longer than this: see timing.Policy.HoldBinds.
func (h *holdReader) fresh() bool {
	l := h.side.link
	return h.mark != nil && l.s.Now().Sub(h.asked) < l.pace.AgentLease()
}
