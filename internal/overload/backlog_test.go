package overload

import (
	"testing"
	"time"
)

func TestABacklogAdmitsABurstButNotAStandingQueue(t *testing.T) {
	var b Backlog
	now := time.Now()
	admits := func(n int) bool { return b.Admits(n, 5*time.Second, time.Second) }
	answer := func(perSecond int, length time.Duration) {
		for range length / (100 * time.Millisecond) {
			now = now.Add(100 * time.Millisecond)
			b.Answered(perSecond/10, now)
		}
	}
	if !admits(1 << 20) {
		t.Error("it refused before any answer, as in a failover")
	}
	if answer(1000, time.Second); !admits(4000) || admits(7000) {
		t.Errorf("in a burst, 1,000 take %v", b.Wait(1000))
	}
	if answer(1000, 2*time.Second); !admits(900) || admits(1200) {
		t.Errorf("once it stands, 1,000 take %v", b.Wait(1000))
	}
	if answer(5000, 6*time.Second); !admits(4500) {
		t.Errorf("after the shard sped up, 1,000 take %v", b.Wait(1000))
	}
}
