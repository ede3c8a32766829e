package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/transport"
)

// sabotage loses the requests of some kinds, which the oracle knows nothing of.
func (s story) sabotage(methods ...string) {
	s.intercept(func(p transport.Packet) ([]time.Duration, bool) { return nil, slices.Contains(methods, p.Method) })
}

func TestOracleFailsWhatCouldHaveBeenDone(t *testing.T) {
	for _, c := range []struct {
		check  Check
		detail string
		script func(story)
	}{
		{P1, "b1 could have been repaired, and does not run", func(s story) { s.sabotage("StartRequest"); s.hit(Kill, "b1", 0) }},
		{P1, "b1 could have been repaired, and hangs", func(s story) {
			s.sabotage("StartRequest")
			s.hit(GlobalOutage, "b1", silent)
			s.hit(Pause, "b1", 0)
		}},
		{P1, "b1 could have been repaired, and has a wrong setting", func(s story) {
			s.sabotage("MendRequest", "StartRequest")
			s.hit(Misconfigure, "b1", ackOff)
		}},
		{P1, "b1 could have been replaced", func(s story) { s.sabotage("PlaceRequest"); s.hit(DestroyHost, "b1", 0) }},
		{Progress, "could have taken the place of b1", func(s story) { s.sabotage("FenceRequest"); s.hit(DestroyHost, "b1", 0) }},
		{Progress, "s1 could have served", func(s story) { s.sabotage("FenceRequest", "PlaceRequest"); s.hit(Isolate, "a1", 0) }},
		{Progress, "could have led at the usual speed", func(s story) { s.sabotage("FenceRequest"); s.hit(SlowDisk, "a1", 0) }},
		{Needless, "moved the primary from a1", func(s story) {
			s.run(5 * time.Second)
			a := s.agents[0]
			a.process.Go(func() { _, _ = a.agent.Switchover(firstShard, "b1", operatorName, 0) }) // as if it were its own idea
		}},
	} {
		if v := judged(t, withSpares("abc"), c.script).Violation; v == nil || v.Check != c.check || !strings.Contains(v.Detail, c.detail) {
			t.Errorf("want %s: %s; got %v", c.check, c.detail, v)
		}
	}
}

func TestOracleAsksNothingThatTheProtocolForbids(t *testing.T) {
	for name, harm := range map[string]func(story){
		"no global store": func(s story) { s.hit(GlobalOutage, "a1", silent); s.hit(Isolate, "a1", 0) },
		"no cover":        func(s story) { s.hit(Isolate, "b1", 0); s.hit(Isolate, "a1", 0) },
		"no cell store":   func(s story) { s.loseCellStore("b1", silent); s.hit(Kill, "b1", 0) },
		"no host":         func(s story) { s.hit(KillHost, "b1", 0); s.hit(Pause, "b1", 0) },
		"no spare":        func(s story) { s.hit(PowerOff, "b1", 0) },
		"a hold": func(s story) {
			s.spread(s.newOrder(&api.Hold{Kind: api.HoldKind_HOLD_KIND_REPAIRS, Scope: "b1"}), false)
			s.run(time.Second)
			s.hit(Kill, "b1", 0)
		},
		"no primary confirmed": func(s story) { s.hit(CutCell, "b1", 0); s.hit(Misconfigure, "b1", fetchOff) },
	} {
		t.Run(name, func(t *testing.T) {
			passes(t, judged(t, spread("abc"), func(s story) {
				harm(s)
				s.run(40 * time.Second)
				s.expect(!s.look().whole() || !s.look().serves(), "the fault did not stand")
			}))
		})
	}
}
