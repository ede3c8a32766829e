package postgres

import (
	"slices"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/shard"
)

// State implements engine.Engine.
func (e *Engine) State() engine.State {
	e.mu.Lock()
	defer e.mu.Unlock()
	at := reporter{e}.positions()
	state := engine.State{
		End: at.End, Durable: at.Durable, Applied: at.Applied, Awaited: at.Awaited, Terms: at.Terms, BusySince: at.BusySince,
		Settings: e.actualSettings(), Disk: e.disk, DataBytes: e.dataBytes, SpareRest: feedEvery, Leases: true,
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

// Positions implements engine.Positioner.
func (e *Engine) Positions() engine.Positions {
	e.mu.Lock()
	defer e.mu.Unlock()
	return reporter{e}.positions()
}

// reporter fills in the parts of the state that the guard is told. Its caller holds mu.
type reporter struct{ e *Engine }

func (r reporter) positions() (at engine.Positions) {
	e := r.e
	at.BusySince = e.busySince
	if pulse := e.pulse.Since(); !pulse.IsZero() && (e.busySince.IsZero() || pulse.Before(e.busySince)) {
		at.BusySince = pulse
	}
	if e.ledger == nil {
		return at
	}
	at.End, at.Durable, at.Terms = e.ledger.position(e.end), e.ledger.position(e.durable()), e.terms.upTo(e.ledger, e.end)
	switch {
	case e.server.fault != "" || e.ledger.Data != sound:
	case !e.server.Up:
		// A closed server replays, and a promotion opens it.
		if e.server.Closed && !e.leading {
			at.Applied = uint64(min(e.server.reported, e.end))
		}
	case e.leading:
		at.Applied = uint64(e.commit)
	default:
		at.Applied, at.Awaited = uint64(min(e.server.Replayed, e.end)), uint64(min(e.server.feed.awaited, e.end))
	}
	return at
}

// knownTerms spares each write the making of its log's list of terms, which nobody modifies.
type knownTerms struct {
	ledger *ledger
	eras   int
	terms  []shard.Position
}

func (k *knownTerms) upTo(l *ledger, end wal.LSN) []shard.Position {
	if eras := len(l.erasUpTo(end)); k.ledger != l || k.eras != eras {
		*k = knownTerms{l, eras, slices.Clip(l.termsUpTo(end))}
	}
	return k.terms
}

// reportLog fills in what the log says of a replica that has one.
func (r reporter) reportLog(state *engine.State) {
	e := r.e
	state.HasClientData = len(e.ledger.erasUpTo(e.end)) > 1 && !e.ledger.Founding || len(e.ledger.Restores) > 0
	state.Founder = e.adoptedPrimary && !state.HasClientData
	switch {
	case e.server.fault != "" || e.ledger.Data != sound || e.leading:
	case !e.server.Up:
		state.Backlogged = e.server.Closed // it then comes after those that are open
	default:
		state.Backlogged = e.server.HeldUp || e.end > e.server.Replayed+maxBacklog
	}
}

// announceWrite is announce, for a change to nothing but the ends of a primary's log. Until its term has opened,
// the guard's other facts still depend on those.
func (e *Engine) announceWrite(change func()) {
	var opened bool
	e.set(func() {
		change()
		opened = e.leading && e.opened == e.ledger.position(e.end).Term
	})
	tell := e.gate.Changed
	if watcher, ok := e.gate.(engine.LogWatcher); ok && opened {
		tell = watcher.LogMoved
	}
	if e.guarded.Load() {
		_ = e.opts.Sched.Enter(tell) // a guard that has stopped needs no news
	}
}
