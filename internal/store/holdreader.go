package store

import "time"

// holdReader has each probe of a cell's store read the holds that are new. A watch can lag or hang
// without a sign, so only this bounds how long an agent may act on a hold that it has missed.
//
// Modes are in specs, which are too many to read so. The probe reads modesKey, which is written after them, and counts once the watch has brought that.
type holdReader struct {
	side *side
	// The holds are known as they were at revision, under mark. The probe that showed it was sent at asked.
	mark     *storeIdentity
	revision int64
	asked    time.Time
	// modes is the revision of modesKey, and knewModes the time of the last probe before the watch fell behind that.
	modes     int64
	knewModes time.Time
}

// read returns the operation that reads a store with that mark. With nil it reads every hold.
func (h *holdReader) read(m *storeIdentity) Op {
	holds, modes := Get(holdPrefix).Prefix(), Get(modesKey)
	if m != nil && m == h.mark {
		holds.After, modes.After = h.revision, h.revision
	}
	return Nest(&Txn{Then: []Op{holds, modes}})
}

// learn takes the result of a probe, once its store is known to be the right one.
func (h *holdReader) learn(m *storeIdentity, probe Result, asked time.Time) {
	read := probe.Results[len(probe.Results)-1].Results
	for _, p := range read[0].Pairs {
		h.side.apply(Event{Pair: p})
	}
	if h.knewModes = h.informed(); m != h.mark {
		h.modes = 0
	}
	for _, p := range read[1].Pairs {
		h.modes = p.Revision
	}
	h.mark, h.revision, h.asked = m, probe.Revision, asked
}

// informed is a time at which the agent knew of every hold and mode in the store.
func (h *holdReader) informed() time.Time {
	if h.modes > 0 && (h.side.mark != h.mark || h.side.revision < h.modes) {
		return h.knewModes
	}
	return h.asked
}

// fresh reports whether the agent may still send a cell-tier token. Whoever gives a hold or a mode, and
// can't tell this agent, waits for a little longer than this: see timing.Policy.HoldBinds.
func (h *holdReader) fresh() bool {
	l := h.side.link
	return h.mark != nil && l.s.Now().Sub(h.informed()) < l.pace.Store().AgentLease()
}
