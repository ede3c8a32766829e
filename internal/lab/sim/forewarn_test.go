package sim

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/transport"
)

// firstInLine plays a script with only cell b's agent left to fail the shard over.
func firstInLine(t *testing.T, script func(story)) {
	t.Helper()
	tell(t, spread("abc"), func(s story) {
		s.hit(KillAgent, "a1", 0)
		s.hit(KillAgent, "c1", 0)
		s.load.start(10 * time.Millisecond)
		s.run(time.Second)
		script(s)
	})
}

// inspects reports whether a packet is an agent's question to a replica, outside its watch.
func inspects(p transport.Packet, id string) bool {
	request, is := p.Request.(*api.StatusRequest)
	return is && !p.Back && p.Server.Name == id && request.GetWaitMs() == 0
}

func TestADeadPrimarysLockIsTakenBesideStep0(t *testing.T) {
	firstInLine(t, func(s story) {
		const slow = 30 * time.Millisecond
		var answered time.Duration
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			if !inspects(p, "c1") || answered > 0 {
				return nil, false
			}
			answered = s.world.Elapsed() + slow
			return []time.Duration{slow}, true
		})
		s.hit(Kill, "a1", 0)
		s.until(time.Second, "another primary serves", s.servesAfter(1))
		s.expect(s.term() == 2 && s.judge.reservedAt[2] < answered, "term %d serves, and term 2 was reserved at %v, with step 0 answered at %v", s.term(), s.judge.reservedAt[2], answered)
	})
}

func TestALockTakenAheadDoesNotServeForALaterRun(t *testing.T) {
	firstInLine(t, func(s story) {
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			return []time.Duration{30 * time.Millisecond}, inspects(p, "c1")
		})
		s.hit(Kill, "a1", 0)
		s.until(time.Second, "term 2 is reserved", func() bool { return s.judge.latest == 2 })
		s.run(time.Millisecond)
		s.hit(Restart, "c1", 0)
		s.until(5*time.Second, "another primary serves", s.servesAfter(1))
		s.expect(s.term() == 3, "term %d serves", s.term())
	})
}

func TestASilentPrimarysFailoverIsPreparedDuringTheDoubt(t *testing.T) {
	firstInLine(t, func(s story) {
		// first holds when each caller first spoke to each server, and looks counts the inspections of c1 until the lock.
		first, looks := map[[2]string]time.Duration{}, 0
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			if pair := [2]string{p.Caller.Name, p.Server.Name}; first[pair] == 0 {
				first[pair] = s.world.Elapsed()
			}
			if inspects(p, "c1") && s.judge.latest == 1 {
				looks++
			}
			return nil, false
		})
		s.hit(Isolate, "a1", 0)
		s.until(1200*time.Millisecond, "another primary serves", s.servesAfter(1))
		for _, pair := range [][2]string{{"b-agent1", "c1"}, {"b-agent1", "a-host1"}, {"b-host1", "c1"}, {"c-host1", "b1"}} {
			s.expect(first[pair] > 0 && first[pair] < s.judge.reservedAt[2]-400*time.Millisecond, "%s first called %s at %v: %v", pair[0], pair[1], first[pair], first)
		}
		s.expect(looks <= 2, "c1 was inspected %d times", looks)
	})
}

// complain is a client's search, after the primary has left it without an answer for a time.
func (s story) complain(silence time.Duration) {
	for _, id := range []string{"b1", "c1"} {
		status, to := s.replica(id).status(), transport.Endpoint{Name: id, Addr: s.replica(id).member().GetAddr()}
		s.world.Do(s.operator, func() {
			request := &api.LocateRequest{Target: status.GetIdentity(), AfterTerm: 1, WaitMs: 1, SilentMs: uint32(silence.Milliseconds())}
			err := s.net.Dial(s.operator, transport.Peer{Name: "client", Role: transport.RoleClient}).Call(to, request, new(api.Location), time.Second)
			s.expect(err == nil, "%v", err)
		})
	}
}

func TestAClientsWordDatesAnIdlePrimarysSilence(t *testing.T) {
	for phase := time.Duration(0); phase < 600*time.Millisecond; phase += 130 * time.Millisecond {
		for _, pause := range []time.Duration{990 * time.Millisecond, forever} {
			tell(t, spread("abc"), func(s story) {
				s.run(7*time.Second + phase)
				s.hitFor(Pause, "a1", 0, pause)
				s.run(400 * time.Millisecond)
				s.complain(400 * time.Millisecond)
				s.run(700 * time.Millisecond)
				s.expect(s.servesAfter(1)() == (pause == forever), "1.1 s into a pause of %v, the term is %d", pause, s.term())
			})
		}
	}
}

// The client has been cut off from a primary that went on answering its followers.
func TestAClientsWordDoesNotLengthenAPause(t *testing.T) {
	for phase := time.Duration(0); phase < 100*time.Millisecond; phase += 30 * time.Millisecond {
		firstInLine(t, func(s story) {
			s.run(phase)
			s.hitFor(Pause, "a1", 0, 990*time.Millisecond)
			s.complain(5 * time.Second)
			s.run(2 * time.Second)
			s.expect(s.term() == 1, "the pause ended the term")
		})
	}
}

// With processors to spare, nothing stretches the timers. No client says anything here.
func TestAPrimaryThatIsPausedForTwoSecondsIsReplacedMeanwhile(t *testing.T) {
	for phase := time.Duration(0); phase < 600*time.Millisecond; phase += 130 * time.Millisecond {
		tell(t, spread("abc"), func(s story) {
			s.run(7*time.Second + phase)
			s.hit(Pause, "a1", 0)
			s.run(2 * time.Second)
			s.expect(s.servesAfter(1)(), "2 s into the pause, the term is %d", s.term())
		})
	}
}
