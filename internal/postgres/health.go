package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"cellmend/internal/engine"
	"cellmend/internal/guard"
	"cellmend/internal/postgres/server"
	"cellmend/internal/sched"
)

// maxFailedTries is how many logins in a row must fail, or looks find a process frozen, for a server to be unusable.
const maxFailedTries = 3

// health is what the engine knows of whether its server can do its work. It outlasts a run of the server.
type health struct {
	// failure is why the server last stopped or did not start, until one answers.
	failure error
	// recovered rises while the server gets on with its recovery, or a copy arrives.
	recovered uint64
}

// symptoms are what is wrong with a server that runs.
type symptoms struct {
	// refusal is why new sessions fail, and stall why commits do not return.
	refusal, stall error
	// unloadable is why a primary ends each client's new session, though it takes the guard's.
	unloadable error
	// shutOut says that no other database takes one either.
	shutOut bool
	// frozen is the title of one of its own processes that does not run.
	frozen string
}

// reportHealth adds that to the state. The caller holds mu.
func (e *Engine) reportHealth(state *guard.State) {
	h, s := &e.health, &e.server
	if state.Recovered = h.recovered; e.ledger == nil {
		state.NeedsCopy = e.adoption == nil
		return
	}
	if h.failure != nil {
		state.Report(engine.Stopped, h.failure.Error())
	}
	if why := e.settings.Fallback(); s.up && why != "" {
		state.Report(engine.SettingsRejected, why)
		state.Alerts = append(slices.Clip(state.Alerts), why)
	}
	if leftOut := e.settings.LeftOut(); e.leading && leftOut != "" {
		state.Alerts = append(slices.Clip(state.Alerts), leftOut)
	}
	state.ApplyWaits, state.Crowded = s.yielding, s.process != nil && s.process.Crowd.Present()
	primary := e.leading || e.ledger.Led
	if mismatch := e.collation.Verdict().Mismatch; !primary && mismatch != "" {
		state.Report(engine.CollationMismatch, mismatch)
		state.Alerts = append(slices.Clip(state.Alerts), "it neither leads nor takes clients, since "+mismatch)
	}
	if e.leading && s.shutOut {
		state.Report(engine.ShutOut, s.unloadable.Error())
	} else if why := e.access.ShutOut(); e.leading && why != nil {
		state.Report(engine.ShutOut, why.Error())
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
	// No commit returns without the relay's sender, and no standby is rebuilt without a checkpoint.
	if s.frozen != "" && (!primary || strings.Contains(s.frozen, "walsender") || strings.Contains(s.frozen, "checkpointer")) {
		frozen = fmt.Errorf("the process %q is frozen", s.frozen)
	}
	damage := e.damage()
	if damage != nil {
		state.Report(engine.Damaged, damage.Error())
	}
	if why := cmp.Or(damage, e.files.Findings().Locked, stopped, s.refusal, s.stall, frozen); why != nil {
		state.Report(engine.Unusable, why.Error())
	}
}

// blamesData reports whether the reason that a server stopped is evidence against its data.
func blamesData(failure error) bool {
	return errors.Is(failure, server.ErrDamaged) || server.BlamesData(failure)
}

// keepTrying logs in as a new client would, since the guard's lasting session goes on working when no other can begin.
func (e *Engine) keepTrying(ctx context.Context, process *server.Process) {
	if e.await(ctx, func() bool { return e.server.up }) != nil {
		return
	}
	var failures, freezes int
	for pause := tryEvery; sched.Rest(ctx, pause); {
		var refusal error
		if err := e.tryLogin(ctx, process); err == nil {
			failures, pause = 0, tryEvery
		} else if failures, pause = failures+1, pingEvery; failures >= maxFailedTries {
			refusal = fmt.Errorf("new sessions fail: %w", err)
		}
		frozen := process.Frozen()
		if freezes++; frozen == "" {
			freezes = 0
		}
		if freezes < maxFailedTries {
			frozen = ""
		}
		e.announce(func() { e.server.refusal, e.server.frozen = refusal, frozen })
	}
}

// tryLibraries finds what no repair would cure: every replica has that setting, or would get it with a failover.
func (e *Engine) tryLibraries(ctx context.Context) {
	var leading bool
	var unloadable error
	if e.get(func() { leading = e.leading }); leading {
		unloadable = e.home.TryWithLibraries(ctx, server.UsualDatabase)
	}
	shutOut := unloadable != nil && e.rolesAreAlike(ctx) && e.othersAreShut(ctx)
	e.announce(func() { e.server.unloadable, e.server.shutOut = unloadable, shutOut })
}

// rolesAreAlike reports whether no role has libraries of its own, so that the guard's login stands for everybody's.
func (e *Engine) rolesAreAlike(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*probeTimeout)
	defer cancel()
	row, err := e.session.Row(ctx, server.Briefly+`select not exists (select from pg_db_role_setting, unnest(setconfig) setting
		where setrole <> 0 and setting ~ '^(session|local)_preload_libraries=')`)
	return err == nil && row[0] == "t"
}

// othersAreShut reports whether a library keeps clients out of the users' other databases too, of which it tries the first few.
func (e *Engine) othersAreShut(ctx context.Context) bool {
	const few = 8
	databases, err := e.session.Databases(ctx)
	others := slices.DeleteFunc(databases, func(d server.Database) bool {
		return !d.Open || d.Name == server.UsualDatabase || d.Name == "template1"
	})
	return err == nil && !slices.ContainsFunc(others[:min(len(others), few)], func(d server.Database) bool { return e.home.TryWithLibraries(ctx, d.Name) == nil })
}

// tryLogin takes no notice of what the server's users have done, which another member would meet too.
func (e *Engine) tryLogin(ctx context.Context, process *server.Process) error {
	limited, cancel := process.WithTimeout(ctx, 2*probeTimeout)
	defer cancel()
	conn, err := e.home.Login(limited, server.Local+" application_name=cellmend")
	switch {
	case err == nil:
		_ = conn.Close(limited) // it has shown what it had to
		e.tryLibraries(limited)
		return nil
	case ctx.Err() != nil || server.Blocked(err) || server.Full(err) || lockedOut(err) != nil || limited.Err() != nil && process.GuardWaitsForLock():
		return nil
	case limited.Err() != nil:
		return errors.New("the server does not answer them")
	}
	return server.OwnWords(err)
}

func (e *Engine) recovered() (count uint64) {
	e.get(func() { count = e.health.recovered })
	return count
}
