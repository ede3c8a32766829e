package postgres

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/server"
)

// reportHealth adds to the state whether the server can do its work. The caller holds mu.
func (r reporter) reportHealth(state *engine.State) {
	e := r.e
	s := &e.server
	if state.Recovered = e.steps; e.ledger == nil {
		state.NeedsCopy = e.adoption == nil
		return
	}
	state.Sessions, state.Restartable = sessionCount{e}, e.restartable()
	if state.Version = e.home.ServerVersion(); len(e.alerts) > 0 && s.process != nil {
		state.Complaint = s.process.ArchiveFailure()
	}
	if e.starts.Failure != nil {
		state.Report(engine.Stopped, e.starts.Failure.Error())
	}
	if errors.Is(e.starts.Failure, server.ErrLibraryLost) {
		state.Report(engine.HostUnfit, e.starts.Failure.Error())
	}
	if why := e.settings.Fallback(); s.Up && why != "" {
		state.Report(engine.SettingsRejected, why)
		state.Alerts = append(slices.Clip(state.Alerts), why)
	}
	if leftOut := e.settings.LeftOut(); e.leading && leftOut != "" {
		state.Alerts = append(slices.Clip(state.Alerts), leftOut)
	}
	if pass := e.sequences.Load(); e.leading && pass != nil {
		state.Alerts = append(slices.Clip(state.Alerts), pass.Alerts()...)
	}
	state.ApplyWaits, state.Crowded = s.Yielding, s.process != nil && s.process.Crowd.Present()
	state.BulkLoad = e.leading && e.commits.BulkLoad()
	primary := e.leading || e.ledger.Led
	if mismatch := e.collation.Verdict().Mismatch; !primary && mismatch != "" {
		state.Report(engine.CollationMismatch, mismatch)
		state.Alerts = append(slices.Clip(state.Alerts), "it neither leads nor takes clients, since "+mismatch)
	}
	if e.leading && s.ShutOut {
		state.Report(engine.ShutOut, s.Barred.Error())
	} else if why := e.access.ShutOut(); e.leading && why != nil {
		state.Report(engine.ShutOut, why.Error())
	} else if e.leading {
		state.Report(engine.ShutOut, cmp.Or(e.logins.heldUp(), e.front.Moves.HeldUp()))
		state.Opened = e.opened
	}
	// An archive that has begun has an alert of its own.
	if e.leading && e.settings.Unarchived() && !e.archive.Mark().Kept() {
		state.Alerts = append(slices.Clip(state.Alerts), archiveNeverBegan)
	}
	var stopped, frozen error
	// A standby's stopped server only needs starting, and its data is not to be replaced for that.
	if s.fault != "" && primary {
		stopped = fmt.Errorf("%s: %s", s.fault, state.Why(engine.Stopped))
	}
	if e.restart == restarting {
		state.Applied, stopped = 0, errors.New(restartingDrift)
	}
	// No commit returns without the relay's sender, and no standby is rebuilt without a checkpoint.
	if s.Frozen != "" && (!primary || strings.Contains(s.Frozen, "walsender") || strings.Contains(s.Frozen, "checkpointer")) {
		frozen = fmt.Errorf("the process %q is frozen", s.Frozen)
	}
	damage := e.damage()
	if damage != nil {
		state.Report(engine.Damaged, damage.Error())
	}
	if why := cmp.Or(damage, e.files.Findings().Locked, stopped, s.Refusal, s.Stall, frozen); why != nil {
		state.Report(engine.Unusable, why.Error())
	} else if e.leading {
		state.Report(engine.Unusable, e.settings.Debt.Failure())
	}
}

// recovered returns a count that rises while the server gets on with its recovery, or a copy arrives.
func (e *Engine) recovered() (count uint64) {
	e.get(func() { count = e.steps })
	return count
}
