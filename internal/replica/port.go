package replica

import (
	"context"
	"net"
	"runtime"

	"cellmend/internal/arrival"
	"cellmend/internal/cpu"
	"cellmend/internal/engine"
)

// Listen opens the replica's database port. What its arrival.Meter finds goes into the replica's status.
func (e *Env) Listen(ctx context.Context) (net.Listener, error) {
	listener, err := Listen(ctx, e.Launch.Member.GetDbAddr())
	if err != nil {
		return nil, err
	}
	return arrival.Listener{Listener: listener, Meter: &e.arrivals}, nil
}

func (e *Env) openMetered(open Engine, gate engine.Gate) (engine.Engine, error) {
	e.arrivals.Contended = func() bool { return cpu.Wanted() > runtime.NumCPU() }
	e.arrivals.Changed = func() {
		if why := e.arrivals.Verdict().Why(); why != "" {
			e.Log.Warn("clients are kept waiting", "why", why)
		}
		_ = e.Real.Enter(gate.Changed) // a guard that has stopped needs no news
	}
	opened, err := open(e, gate)
	if err != nil {
		return nil, err
	}
	return metered{opened, &e.arrivals}, nil
}

// metered is an engine whose state also says how its new clients fare.
type metered struct {
	engine.Engine
	arrivals *arrival.Meter
}

func (m metered) State() engine.State {
	state, verdict := m.Engine.State(), m.arrivals.Verdict()
	state.Crowded = state.Crowded || m.arrivals.Crowded()
	if verdict != arrival.Open {
		state.Report(engine.ClientsWait, verdict.Why())
	}
	if verdict == arrival.Shut && state.Why(engine.ShutOut) == "" { // the engine's own words name a cause
		state.Report(engine.ShutOut, verdict.Why())
	}
	return state
}
