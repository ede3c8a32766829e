package sim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"cellmend/internal/engine"
)

// FirstCrashSeed is the first of the seeds in which primaries' servers crash and whole fleets lose power, amid the usual faults.
// Wherever no disk is put back, their operator has vouched for that ahead of time.
const FirstCrashSeed = 2_000_000_000_000

// These leave every disk as it was.
const (
	CrashServer Action = "crash the primary's server"
	Blackout    Action = "cut every machine's power, and bring back all but one"
)

// The states that they reach.
const (
	ServerRestarted State = "a server restarted in its term"
	RecoveryCut     State = "a recovery overtaken by a fence"
)

func crashScenario(seed uint64) Scenario {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0xc4a54)), Scenario: withStandingFaults(seed)}
	for range 1 + g.IntN(3) {
		at := bootstrapped + time.Duration(g.Int64N(int64(max(g.Storm-bootstrapped, 1))))
		if g.IntN(4) == 0 {
			g.add(Event{At: at, Action: Blackout, For: g.long()})
			continue
		}
		if g.IntN(4) > 0 {
			g.exactly(Event{At: at, Action: GlobalOutage, For: g.long()})
		}
		g.add(Event{At: at, Action: CrashServer, Target: Primary})
		if g.IntN(2) == 0 {
			g.aim(at, MendSent)
		}
	}
	g.Shape.TrustReboots = !slices.ContainsFunc(g.Events, func(e Event) bool { return slices.Contains([]Action{SwapDisk, OldDisk, OldMachine}, e.Action) })
	slices.SortStableFunc(g.Events, byTime)
	return g.Scenario
}

// server stands in for a database that is a process of its own, as simdb is not.
type server struct {
	// down is set from a crash until a recovery ends, or the replica yields. recovery is how long that takes.
	down, recovering bool
	recovery         time.Duration
	// crashes tells a recovery that it has been overtaken.
	crashes int
	// end is where the log ended at the crash. On a full disk simdb then drops what it could not write, and only the guard keeps it from going on.
	end uint64
}

func (s strike) asCrash() (undo func()) {
	switch r := s.r; s.Action {
	case CrashServer:
		if e := r.engine; r.running() && r.guard != nil && e.leading && e.logWhole() {
			e.server = server{down: true, recovery: nth([]time.Duration{time.Millisecond, 300 * time.Millisecond, 4 * time.Second}, s.Variant), crashes: e.server.crashes + 1}
			e.server.end = e.DB.State().End.Index
			r.process.Go(func() {
				if e.server.down {
					_ = e.DB.Yield() // it never fails
					r.guard.Changed()
				}
			})
		}
	case Blackout:
		for _, other := range s.present() {
			if other.machine != r.machine && !other.machine.off {
				other.reboot()
			}
		}
		r.machine.powerOff()
		return r.machine.startHost
	default:
	}
	return nil
}

func (e *watchedEngine) logWhole() bool {
	return !e.server.down || e.DB.State().End.Index >= e.server.end
}

func (e *watchedEngine) reportServer(state *engine.State) {
	if !e.server.down {
		return
	}
	state.Settings = state.Settings.CloneVT()
	state.Settings.Drifted, state.Applied = []string{"server exited"}, 0
	state.Restartable = !e.server.recovering
	state.Report(engine.Unusable, "its server has crashed")
}

// RestartServer implements engine.Restarter. Its new entry stands for whatever a real server writes as it recovers.
func (e *watchedEngine) RestartServer(term uint64) error {
	if !e.leading || e.replica.guard.BoundTo() != term {
		e.judge.fail(P4, "%s restarted its server in a term that it does not lead", e.replica.id())
	}
	whole := e.logWhole()
	if err := e.DB.Yield(); err != nil || whole && !e.logWhole() {
		return errors.Join(err, errors.New("its log has lost entries meanwhile"))
	}
	e.server.recovering = true
	began, guard := e.server.crashes, e.replica.guard
	e.replica.process.Go(func() {
		if e.replica.process.Sleep(e.server.recovery); !e.server.down || e.server.crashes != began {
			return
		}
		// A disk that has failed meanwhile leaves the server down.
		e.server.recovering, e.server.down = false, e.DB.Lead(term) != nil
		e.judge.reached(ServerRestarted)
		guard.Changed()
	})
	return nil
}

// stopLeading is for Yield and Suspend, after which a crashed server runs as a follower's.
func (e *watchedEngine) stopLeading() {
	if e.server.recovering {
		e.judge.reached(RecoveryCut)
	}
	was := e.server.down
	e.leading, e.server = false, server{crashes: e.server.crashes + 1}
	if was {
		e.replica.guard.Changed()
	}
}
