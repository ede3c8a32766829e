package member

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

// never is the delay of a member that does not answer.
const never = time.Hour

// checkLeader runs one check of member 1, given the delay of each peer's nth answer.
func checkLeader(v *vigil, members int, delay func(id types.ID, n int) time.Duration) (next types.ID, after time.Duration) {
	peers, asked := make([]timed, members-1), make(chan map[types.ID]int, 1)
	for i := range peers {
		peers[i].id = types.ID(i + 1)
	}
	asked <- map[types.ID]int{}
	v.timing, v.alive = timing.Default(), func(ctx context.Context, peer timed) bool {
		counts := <-asked
		d := delay(peer.id, counts[peer.id])
		counts[peer.id]++
		asked <- counts
		return sched.Rest(ctx, min(d, v.timing.FirstAnswer())) && d < never
	}
	began := time.Now()
	v.check(context.Background(), 1, peers, func() bool { return true }, func(t timed) { next, after = t.id, time.Since(began) })
	v.asking.Wait()
	return next, after
}

func TestSilenceIsMeasuredInRoundTripsToAMajority(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		// The first delay is the leader's.
		delays []time.Duration
		want   types.ID
		within time.Duration
	}{
		"calm":                          {[]time.Duration{ms, ms}, 0, 0},
		"silent":                        {[]time.Duration{never, ms}, 2, 110 * ms},
		"half a second apart":           {[]time.Duration{500 * ms, 500 * ms}, 0, 0},
		"far apart, and still dialing":  {[]time.Duration{1500 * ms, 500 * ms}, 0, 0},
		"all overloaded":                {[]time.Duration{300 * ms, 90 * ms}, 0, 0},
		"this member is cut off":        {[]time.Duration{never, never}, 0, 0},
		"two members":                   {[]time.Duration{never}, 0, 0},
		"five, of which two are silent": {[]time.Duration{never, never, 2 * ms, ms}, 3, 110 * ms},
		"five, of which three are":      {[]time.Duration{never, never, never, ms}, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			next, after := checkLeader(&vigil{}, len(c.delays)+1, func(id types.ID, _ int) time.Duration { return c.delays[id-1] })
			if next != c.want || after > c.within {
				t.Errorf("%s: the successor is %v after %v, not %v within %v", name, next, after, c.want, c.within)
			}
		})
	}
}

func TestOneLostQuestionDeposesNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		next, _ := checkLeader(&vigil{}, 3, func(id types.ID, n int) time.Duration {
			if id == 1 && n == 0 {
				return never
			}
			return time.Millisecond
		})
		if next != 0 {
			t.Errorf("%v was asked to stand", next)
		}
	})
}

func TestLeadersThatOnlyPauseAreLeftLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, elections := &vigil{}, 0
		pause := func(length time.Duration) (types.ID, time.Duration) {
			return checkLeader(v, 3, func(id types.ID, _ int) time.Duration {
				if id == 1 {
					return length
				}
				return time.Millisecond
			})
		}
		for range 10 {
			if next, _ := pause(300 * time.Millisecond); next != 0 {
				elections++
			}
		}
		if elections != 2 {
			t.Errorf("ten pauses in a row caused %d elections", elections)
		}
		time.Sleep(3 * v.timing.Store().MistakeLasts())
		if next, after := pause(never); next == 0 || after > 110*time.Millisecond {
			t.Errorf("after a calm, a silent leader lasted %v", after)
		}
	})
}

func TestOfTwoThatAskEachOtherOneStands(t *testing.T) {
	const leader = 9
	var low, high ballot
	if !low.nominate(leader, 2, never) || !high.nominate(leader, 1, never) {
		t.Fatal("a member may not nominate")
	}
	if low.accept(leader, 1, 3, never) || high.accept(leader, 2, 1, never) || !low.accept(leader, 1, 2, never) {
		t.Error("only the lower may stand, and only for its own nominee")
	}
	var asked ballot
	if !asked.accept(leader, 2, 1, never) || asked.nominate(leader, 1, never) {
		t.Error("a member that stands must not nominate another")
	}
}

func TestANewLeaderThatDiesAtOnceIsNotShieldedByItsOwnElection(t *testing.T) {
	const old, winner = 1, 2
	var asked, asking ballot
	if !asking.nominate(old, winner, never) || !asked.nominate(old, winner, never) {
		t.Fatal("a member may not nominate")
	}
	if !asking.nominate(winner, 3, never) || !asked.accept(winner, 3, 4, never) {
		t.Error("the ballot against the old leader holds up the election against the new one")
	}
}

func TestTheWatchGoesOnAtOnceAfterAVerdict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Member 1 comes back after 0.9 s. It is found silent twice meanwhile, which is one mistake.
		began := time.Now()
		back := began.Add(900 * time.Millisecond)
		v := &vigil{timing: timing.Default(), alive: func(ctx context.Context, peer timed) bool {
			return peer.id != 1 || sched.Rest(ctx, time.Until(back))
		}}
		found := 0
		for range 2 {
			v.check(t.Context(), 1, []timed{{id: 1}, {id: 2}}, func() bool { return true }, func(timed) { found++ })
		}
		took := time.Since(began)
		v.asking.Wait()
		if found != 2 || took > 220*time.Millisecond || v.mistakes != 1 {
			t.Errorf("%d verdicts took %v, and counted as %d mistakes", found, took, v.mistakes)
		}
	})
}
