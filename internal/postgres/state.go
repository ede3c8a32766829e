package postgres

import "cellmend/internal/engine"

// State implements engine.Engine.
func (e *Engine) State() engine.State {
	e.mu.Lock()
	defer e.mu.Unlock()
	state := engine.State{Settings: e.actualSettings(), Disk: e.disk, BusySince: e.busySince, DataBytes: e.dataBytes, SpareRest: feedEvery, Leases: true}
	if pulse := e.pulse.Since(); !pulse.IsZero() && (e.busySince.IsZero() || pulse.Before(e.busySince)) {
		state.BusySince = pulse
	}
	state.Report(engine.Unready, e.unready())
	state.WantsCopy = e.rebuilder.WantsCopy()
	state.Alerts = e.alerts
	state.Slots = e.slots.Usable()
	if e.adoption != nil {
		state.DataBytes, state.Founder = e.adoption.Bytes, !e.adoption.Standby
	}
	if e.ledger != nil {
		reporter{e}.reportLog(&state)
	}
	reporter{e}.reportHealth(&state)
	reporter{e}.reportRoom(&state)
	return state
}

// reporter fills in the parts of the state that the guard is told. Its caller holds mu.
type reporter struct{ e *Engine }

// reportLog fills in the positions of a replica that has a log.
func (r reporter) reportLog(state *engine.State) {
	e := r.e
	state.End = e.ledger.position(e.end)
	state.Durable, state.Terms = e.ledger.position(e.durable()), e.ledger.termsUpTo(e.end)
	state.HasClientData = len(e.ledger.erasUpTo(e.end)) > 1 && !e.ledger.Founding || len(e.ledger.Restores) > 0
	state.Founder = e.adoptedPrimary && !state.HasClientData
	switch {
	case e.server.fault != "" || e.ledger.Data != sound:
	case !e.server.Up:
		// A closed server replays, and a promotion opens it. As a backlogged one, it comes after those that are open.
		if e.server.Closed && !e.leading {
			state.Applied, state.Backlogged = uint64(min(e.server.reported, e.end)), true
		}
	case e.leading:
		state.Applied = uint64(e.commit)
	default:
		state.Applied = uint64(min(e.server.Replayed, e.end))
		state.Awaited = uint64(min(e.server.feed.awaited, e.end))
		state.Backlogged = e.server.HeldUp || e.end > e.server.Replayed+maxBacklog
	}
}
