package timing_test

import (
	"testing"
	"time"

	"cellmend/internal/timing"
)

func TestOnlyAPolicyWhoseValuesAgreeIsValid(t *testing.T) {
	if err := timing.Default().Validate(); err != nil {
		t.Fatal(err)
	}
	for story, edit := range map[string]func(*timing.Policy){
		"a value is missing":               func(p *timing.Policy) { p.Turn = 0 },
		"a pause would pass for silence":   func(p *timing.Policy) { p.RoundTrip = 100 * time.Millisecond },
		"a turn outlasts a pause":          func(p *timing.Policy) { p.Turn = 2 * time.Second },
		"a lost host is replaced too late": func(p *timing.Policy) { p.Repair = 10 * time.Second },
	} {
		p := timing.Default()
		if edit(&p); p.Validate() == nil {
			t.Errorf("%s, and the policy is valid", story)
		}
	}
}

func TestAHungFollowerIsLeftAboutAsLongAsItsRestartWouldTake(t *testing.T) {
	p := timing.Default()
	for size, want := range map[uint64]time.Duration{0: p.Pause, 256 << 20: 4 * time.Second, 1 << 40: p.GiveUp()} {
		if got := p.Hung(size, true); got != want {
			t.Errorf("with %d bytes it is left %v, not %v", size, got, want)
		}
	}
}

// A primary answers reads on its followers' promises, and a follower that restarts remembers only the longest that it could have made.
func TestAShortageSlowsTheDetectorButNoPromise(t *testing.T) {
	usual := timing.Default().Guard(0)
	slowed := usual.Slowed(timing.Default().Slack(40 * time.Millisecond))
	if slowed.Silence(0) != 4*usual.Silence(0) || slowed.IdleHeartbeat() != 4*usual.IdleHeartbeat() {
		t.Errorf("with waits of 40 ms, a silence is %v and a heartbeat %v", slowed.Silence(0), slowed.IdleHeartbeat())
	}
	if slowed.Lease(0) != usual.Lease(0) || slowed.LongestPatience() != usual.LongestPatience() || slowed.ExclusionLeave() != usual.ExclusionLeave() {
		t.Errorf("the lease is %v, the longest patience %v, and the leave to exclude %v", slowed.Lease(0), slowed.LongestPatience(), slowed.ExclusionLeave())
	}
	if got := usual.Slowed(timing.Default().Slack(10 * time.Millisecond)); got != usual {
		t.Errorf("waits of 10 ms changed the timing to %+v", got)
	}
}
