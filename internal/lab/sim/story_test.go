package sim

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"cellmend/internal/transport"
)

// story is a scripted run, under the same checks as a generated one.
type story struct {
	*simShard
	t *testing.T
}

const forever = 1000 * time.Hour

// spread is a cohort with k=1 and one agent in each cell.
func spread(cells string) Shape { return Shape{Cohort: cells, K: 1, Agents: 1} }

// tell plays a script on a shard that serves, ends its faults, and checks that
// the shard recovers with every acknowledged write.
func tell(t *testing.T, shape Shape, script func(story)) {
	t.Helper()
	passes(t, play(1, shape, true, func(sh *simShard) {
		s := story{sh, t}
		sh.run(bootstrapped)
		s.mustWrite()
		sh.run(20 * time.Millisecond)
		sh.keepImages = true
		sh.takeImages()
		script(s)
		sh.calm()
		sh.recovers()
	}))
}

func passes(t *testing.T, result Result) {
	t.Helper()
	if v := result.Violation; v != nil {
		t.Errorf("%s: %s\n%s", v.Check, v.Detail, strings.Join(result.Trace[max(len(result.Trace)-150, 0):], "\n"))
	}
}

// expect fails the run, unless a promise was broken first.
func (s story) expect(holds bool, format string, args ...any) {
	if !holds {
		s.judge.fail("expectation", format, args...)
	}
}

// until runs until something holds, and returns how long that took.
func (s story) until(limit time.Duration, what string, holds func() bool) time.Duration {
	start := s.world.Elapsed()
	s.expect(s.world.RunUntil(limit, func() bool { return s.judge.result.Violation != nil || holds() }), "not within %v: %s", limit, what)
	return s.world.Elapsed() - start
}

// hit lands a fault on a replica, or on its cell's first agent, until the script ends.
func (s story) hit(action Action, id string, variant int) { s.hitFor(action, id, variant, forever) }

func (s story) hitFor(action Action, id string, variant int, length time.Duration) {
	r := s.replica(id)
	strike{Event: Event{Action: action, Variant: variant, For: length}, simShard: s.simShard, r: r, a: r.machine.cell.agents[0]}.land()
}

// intercept lets fate decide each packet's delays, until the script ends. It
// returns false to leave one alone.
func (s story) intercept(fate func(transport.Packet) ([]time.Duration, bool)) {
	usual := s.net.Route
	s.net.Route = func(p transport.Packet) []time.Duration {
		if delays, decided := fate(p); decided {
			return delays
		}
		return usual(p)
	}
	s.undo = append(s.undo, func() { s.net.Route = s.net.route })
}

// write reports whether a replica acknowledges an increment within the limit.
func (s story) write(r *replica, limit time.Duration) bool {
	w := s.load.newIncrement()
	s.load.write(r, w, 0)
	return s.world.RunUntil(limit, func() bool { return w.result != 0 })
}

func (s story) mustWrite() {
	s.expect(s.write(s.primary(), time.Second), "%s acknowledged no write", s.primary().id())
}

func (s story) term() uint64 { return s.judge.newest().GetTerm() }

func (s story) servesAfter(term uint64) func() bool {
	return func() bool { return s.term() > term && s.primary().status().GetServing() }
}

func (s story) follows(id string) func() bool {
	return func() bool { return notFollowing(s.replica(id), s.judge.newest()) == "" }
}

func (s story) traced(text string) bool {
	return strings.Contains(strings.Join(s.judge.result.Trace, "\n"), text)
}

func (s story) counterOn(id string) string {
	value, _ := s.replica(id).engine.LocalGet(s.load.key)
	return cmp.Or(value, "0")
}
