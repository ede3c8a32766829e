package mysql

import (
	"context"
	"fmt"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/mysql/server"
)

const (
	// maxBacklog is as many transactions as a server applies in a few tenths of a second.
	maxBacklog       = 4000
	configureTimeout = 2 * time.Second
)

// Features implements engine.Engine.
func (e *Engine) Features() engine.Features {
	return engine.Features{Declarer: e, FileKeeper: e, Quiescer: e, RoomKeeper: e, MemberKeeper: &e.members, Pacer: e, Spooler: e, Restarter: e}
}

// RoomUntil implements engine.RoomKeeper, as an index of the log.
func (e *Engine) RoomUntil() (index uint64) {
	e.get(func() {
		if e.run != nil {
			index = e.run.roomUntil
		}
	})
	return index
}

// QuorumHasRoom implements engine.RoomKeeper.
func (e *Engine) QuorumHasRoom(until uint64) { e.brake.QuorumHasRoom(until) }

// SlowestHasRoom implements engine.Pacer.
func (e *Engine) SlowestHasRoom(until uint64) { e.pacer.SlowestHasRoom(until) }

// State implements engine.Engine.
func (e *Engine) State() engine.State {
	e.mu.Lock()
	defer e.mu.Unlock()
	state := engine.State{Settings: e.actualSettings(), Disk: e.disk, BusySince: e.pulse.Since(), DataBytes: e.files.bytes, Leases: true}
	if state.Recovered = e.steps.Load(); e.log == nil {
		state.NeedsCopy = true
		return state
	}
	log := e.log.State()
	state.End, state.Durable, state.Terms, state.HasClientData = log.End, log.PositionAt(log.Durable), log.Terms, log.HasTransactions()
	if since := log.SyncingSince; !since.IsZero() && (state.BusySince.IsZero() || since.Before(state.BusySince)) {
		state.BusySince = since
	}
	switch r := e.run; {
	case r == nil:
		e.reportStop(&state)
	case r.promoted:
		state.Applied, state.Alerts = e.commit, r.alerts
	default:
		state.Applied, state.ApplyWaits = log.PastMarkers(r.reached), r.applierBusy
		// A few large transactions may take as long as many small ones, which matters once clients wait for them.
		state.Backlogged = r.heldUp || log.End.Index > state.Applied+maxBacklog || e.term.leading() && r.roomUntil > 0
	}
	if state.Restartable = e.restartable(); e.restarting() {
		state.Applied = 0
		state.Report(engine.Unusable, restartingDrift)
	}
	if e.run != nil {
		state.Crowded = e.run.crowd.Present()
		state.Version = e.run.version
		state.Report(engine.SettingsRejected, e.settings.Rejection())
	}
	if e.run != nil && e.run.service != nil {
		state.Report(engine.ShutOut, e.run.service.Moves.HeldUp())
	}
	if e.takesWrites() {
		state.Opened = log.End.Term
	}
	if e.files.damage != "" {
		state.Report(engine.Damaged, e.files.damage)
		state.Report(engine.Unusable, e.files.damage)
	}
	return state
}

// takesWrites reports whether all that a new client's write passes through is in place: the port, the server, the dump and the
// write quorum. No write is made to find out, since that would be a transaction in the users' own history. The caller holds mu.
func (e *Engine) takesWrites() bool {
	if !e.term.leading() || e.commit < e.term.marker || e.run == nil {
		return false
	}
	return e.reads.Serving() && e.run.writable && e.run.intake != nil && e.run.intake.dump != nil
}

// reportStop says why no server runs. A follower's only needs starting, but a primary must be replaced. The caller holds mu.
func (e *Engine) reportStop(state *engine.State) {
	if e.stop.why != nil {
		state.Report(engine.Stopped, e.stop.why.Error())
	}
	if e.stop.fault != nil && e.term.leading() {
		state.Report(engine.Unusable, fmt.Sprintf("%v: %v", e.stop.fault, e.stop.why))
	}
}

// actualSettings is what was last configured, overlaid with whatever the server says is otherwise. The caller holds mu.
func (e *Engine) actualSettings() *api.Settings {
	r := e.run
	if e.restarting() && e.stop.fault == nil {
		settings := e.wanted.CloneVT()
		settings.Drifted = []string{restartingDrift}
		return settings
	}
	if e.stop.fault == nil && (r == nil || !r.drifted()) {
		return e.wanted
	}
	settings := e.wanted.CloneVT()
	if e.stop.fault != nil {
		settings.Drifted = []string{e.stop.fault.Error()}
		return settings
	}
	for _, setting := range r.lacking {
		switch name := server.NameOf(setting); name {
		case server.ReadOnly, server.SuperReadOnly:
			settings.ReadOnly = name == server.ReadOnly
		default:
			settings.Drifted = append(settings.Drifted, name)
		}
	}
	if r.channel.Source != r.wanted.Source {
		settings.Source, settings.Drifted = r.channel.Source, append(settings.Drifted, "replication source")
	} else if r.wanted.Applying {
		settings.Fetch, settings.Apply = r.channel.Fetching, r.channel.Applying
	}
	return settings
}

// Configure implements engine.Engine. A server takes writes only once it has been promoted, whatever is set.
func (e *Engine) Configure(settings *api.Settings) error {
	var drifted bool
	e.set(func() {
		e.wanted = settings.CloneVT()
		e.wanted.Drifted = nil
		e.allowStart()
		drifted = e.run != nil && e.run.drifted()
	})
	if !drifted {
		return nil
	}
	return e.outside(func() error { return e.mend(func(r *run) bool { return !r.drifted() }) })
}

// mend has the server's watcher put its settings right, until a probe agrees or the run has ended.
func (e *Engine) mend(right func(*run) bool) error {
	ctx, cancel := context.WithTimeout(e.life, configureTimeout)
	defer cancel()
	var ordered bool
	err := e.await(ctx, func() bool {
		r := e.run
		if r == nil {
			return true
		}
		if r.mendOrdered = !right(r); r.mendOrdered && !ordered {
			ordered = true
			r.wake.ring()
		}
		return !r.mendOrdered
	})
	if err != nil {
		return fmt.Errorf("putting the server's settings right: %w", err)
	}
	return nil
}

// Declare implements engine.Declarer.
func (e *Engine) Declare(declaration *api.Declaration) error {
	return e.outside(func() error {
		if err := e.settings.Declare(declaration); err != nil {
			return err
		}
		return e.mend(func(*run) bool {
			has := e.settings.Declared()
			return has.GetChecked() && len(has.GetDrift()) == 0
		})
	})
}

// Declared implements engine.Declarer.
func (e *Engine) Declared() *api.Declared { return e.settings.Declared() }
