package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/transport"
)

// reseeds counts the history's entries about b1's lost disk whose outcome has the text.
func (s story) reseeds(outcome string) (n int) {
	for _, line := range s.judge.result.Trace {
		if _, entry, found := strings.Cut(line, ": disk-lost b1 "); found && strings.Contains(entry, outcome) {
			n++
		}
	}
	return n
}

// needReseed damages b1's log, and returns once the copy has begun or failed.
func (s story) needReseed() { s.corruptState(s.replica("b1")) }

func (s story) corruptState(r *replica) {
	r.stop()
	r.lost, r.everLost = true, true
	for _, path := range r.data.Paths() {
		if strings.HasSuffix(path, "guard.state") {
			r.data.Edit(path, func([]byte) []byte { return []byte("damaged") })
		}
	}
	r.start()
	s.run(time.Second)
}

func (s story) loseCopies() {
	s.intercept(func(p transport.Packet) ([]time.Duration, bool) { return nil, p.Method == "CopyRequest" })
}

func TestReseedThatKeepsFailingIsRecordedAndShownWithItsCause(t *testing.T) {
	const cause = "no answer"
	tell(t, spread("abc"), func(s story) {
		s.loseCopies()
		s.needReseed()
		s.run(6 * time.Minute)
		s.expect(s.reseeds("done") == 0 && s.reseeds(cause) >= 8, "%d reseeds are recorded as done, and %d as failed", s.reseeds("done"), s.reseeds(cause))
		s.expect(s.reseeds("from a1") > 0 && s.reseeds("from c1") > 0, "one source was never tried")
		saysWhy := slices.ContainsFunc(s.faults(), func(f *api.Fault) bool { return strings.Contains(f.GetWaitsFor(), cause) })
		s.expect(saysWhy && s.stuck() && s.oldest() > 6*time.Minute, "the faults are %v", s.faults())

		s.net.Route = s.net.route
		s.until(time.Minute, "b1 follows", s.follows("b1"))
		s.run(time.Second)
		s.expect(s.reseeds("done") == 1, "%d reseeds are recorded as done", s.reseeds("done"))
	})
}

func TestReseedThatIsCutShortIsRecordedAsFailed(t *testing.T) {
	for action, cause := range map[Action]string{Kill: "it exited", Restart: "it began a new run", Failover: "was overtaken", PowerOff: "its host"} {
		tell(t, spread("abcd"), func(s story) {
			s.loseCopies()
			s.needReseed()
			s.hit(action, "b1", 0)
			s.run(20 * time.Second)
			s.expect(s.reseeds("done") == 0 && s.reseeds(cause) == 1, "%s: %d reseeds are recorded as done, and %d with %q", action, s.reseeds("done"), s.reseeds(cause), cause)
		})
	}
}

func TestHoldDoesNotWaitForAReseedsCopy(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.loseCopies()
		s.needReseed()
		a, o := s.cells[1].agents[0], s.newOrder(&api.Hold{Kind: api.HoldKind_HOLD_KIND_REPAIRS, Scope: "b1", UntilUnixMs: s.world.Now().Add(time.Minute).UnixMilli()})
		a.obey(o, o.hold)
		s.until(time.Millisecond, "the hold returns", func() bool { return o.bound[a.process] })
		s.run(50 * time.Second)
		s.expect(s.reseeds("no answer") == 1 && !s.replica("b1").status().GetReseeding(), "%d reseeds failed, and the faults are %v", s.reseeds("no answer"), s.faults())
	})
}

func TestReplicaThatReturnsAfterFailedReseedsWaitsForNoOldBackOff(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.loseCopies()
		s.needReseed()
		s.run(8 * time.Minute)
		s.hitFor(PowerOff, "b1", 0, 14*time.Second)
		s.run(14 * time.Second)
		s.expect(s.stuck(), "the faults are %v", s.faults())
		s.net.Route = s.net.route
		s.until(2*time.Second, "b1 follows", s.follows("b1"))
	})
}

// The judge must not wait for the copy's end, which the agent may not live to record.
func TestReseedUnderAHoldIsCaughtThoughItsAgentDies(t *testing.T) {
	result := play(1, spread("abc"), false, func(sh *simShard) {
		s := story{sh, t}
		sh.run(bootstrapped)
		// The judge takes the agent to obey a hold that it was never given.
		s.newOrder(&api.Hold{Kind: api.HoldKind_HOLD_KIND_REPAIRS, Scope: "b1"}).bound[s.cells[1].agents[0].process] = true
		s.loseCopies()
		s.needReseed()
		s.hit(KillAgent, "b1", 0)
		s.run(time.Minute)
	})
	if v := result.Violation; v == nil || v.Check != Orders || !strings.Contains(v.Detail, "disk-lost") {
		t.Fatalf("got %v", v)
	}
}
