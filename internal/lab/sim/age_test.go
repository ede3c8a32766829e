package sim

import (
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
)

// oldest returns the greatest age that an agent gives a fault, as the alerts take it.
func (s story) oldest() (age time.Duration) {
	for _, f := range s.faults() {
		age = max(age, s.world.Now().Sub(time.UnixMilli(f.GetSinceUnixMs())))
	}
	return age
}

func (s story) stuck() bool { return slices.ContainsFunc(s.faults(), (*api.Fault).GetStuck) }

// ail has a replica's engine report what it is told to for a time, and calls look ten times a second.
func (s story) ail(r *replica, ailment func(*engine.State), length time.Duration, look func()) {
	r.ailment = ailment
	for end := s.world.Elapsed() + length; s.world.Elapsed() < end && s.judge.result.Violation == nil; look() {
		if r.status() != nil {
			s.world.Do(r.process, r.guard.Changed)
		}
		s.run(100 * time.Millisecond)
	}
}

func serverExited(state *engine.State) {
	state.Settings = state.Settings.CloneVT()
	state.Settings.Drifted = []string{"server exited"}
}

func TestFaultKeepsItsAgeUntilTheReplicaHasBeenHealthy(t *testing.T) {
	for name, run := range map[string]struct {
		// Each run of the replica is like this for a while, and then has its fault again.
		lasts time.Duration
		like  func(*engine.State)
	}{
		"its database fails as it starts":     {time.Second, func(state *engine.State) { state.Applied = 0 }},
		"it fails after a long recovery":      {15 * time.Second, func(state *engine.State) { state.Applied = 0 }},
		"it fails after a long rebuild":       {15 * time.Second, func(state *engine.State) { state.Report(engine.Unready, "it is being rebuilt") }},
		"its fault takes two seconds to show": {2 * time.Second, func(*engine.State) {}},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, Shape{Cohort: "abc", K: 1, Agents: 2}, func(s story) {
				r, began, wasStuck := s.followers()[0], s.world.Now(), false
				s.ail(r, func(state *engine.State) {
					if r.started.After(began) && s.world.Now().Sub(r.started) < run.lasts {
						run.like(state)
					} else {
						serverExited(state)
					}
				}, 2*time.Minute, func() {
					age, passed := s.oldest(), s.world.Now().Sub(began)
					s.expect(age > passed-time.Second, "after %v the faults are %v", passed, s.faults())
					s.expect(s.stuck() || !wasStuck, "after %v it is no longer stuck: %v", passed, s.faults())
					wasStuck = s.stuck()
				})
				s.expect(wasStuck && r.started.After(began), "it was not restarted, or is not stuck: %v", s.faults())

				s.ail(r, nil, 15*time.Second, func() {})
				s.expect(len(s.faults()) == 0, "it is cured, and the faults are %v", s.faults())
			})
		})
	}
}

func TestFaultOfAReplicaThatHasBeenHealthyIsNew(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		for range 12 {
			s.hit(Kill, "b1", 0)
			s.run(300 * time.Millisecond)
			s.expect(s.follows("b1")(), "b1 was not repaired at once: %v", s.faults())
		}
		s.loseCellStore("b1", down)
		s.hit(Misconfigure, "b1", applyOff)
		s.run(100 * time.Millisecond)
		s.expect(len(s.faults()) == 1 && s.oldest() < 200*time.Millisecond, "the faults are %v", s.faults())
	})
}

func TestReplicaThatWasStuckAndWorksAgainIsRepairedAtOnce(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		// The back-off between attempts has jitter, so the time until it is stuck varies.
		for end := s.world.Elapsed() + 10*time.Second; !s.stuck() && s.world.Elapsed() < end; s.world.Run(time.Millisecond) {
			s.ail(s.replica("b1"), serverExited, 100*time.Millisecond, func() {})
		}
		s.ail(s.replica("b1"), nil, 7*time.Second, func() {})
		s.expect(s.stuck(), "its trial is over: %v", s.faults())
		s.hit(Kill, "b1", 0)
		s.until(300*time.Millisecond, "b1 is repaired", s.follows("b1"))
	})
}
