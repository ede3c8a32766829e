package sim

import (
	"testing"
	"time"

	"cellmend/internal/engine"
)

// A port that refuses connections looks the same whether its process has died or a firewall speaks for it.
func TestAFailoverOutlastsThePrimarysLeaseUnlessItIsKnownToHaveStopped(t *testing.T) {
	for name, c := range map[string]struct {
		faults []Action
		waits  bool
		// loadTime is how long the primary's next run takes to store its boot id.
		loadTime time.Duration
	}{
		"its ports refuse":      {[]Action{KillHost, Kill}, true, 0},
		"its host saw it exit":  {[]Action{Kill}, false, 0},
		"its next run loads":    {[]Action{Kill}, false, 2 * time.Second},
		"it answered the fence": {[]Action{Switchover}, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, spread("abc"), func(s story) {
				for _, id := range []string{"a1", "b1", "c1"} {
					s.replica(id).ailment = func(state *engine.State) { state.Leases = true }
				}
				s.run(5 * time.Second)
				primary, end := s.primary(), s.world.Elapsed()
				s.world.Do(primary.process, func() {
					s.expect(primary.guard.ConfirmRead(time.Second) == nil, "the term was not confirmed")
					end += primary.guard.Lease()
				})
				primary.loadTime = c.loadTime
				for _, fault := range c.faults {
					s.hit(fault, map[bool]string{false: "a1", true: "b1"}[fault == Switchover], 0)
				}
				s.until(1500*time.Millisecond, "another term is committed", func() bool { return s.term() > 1 })
				s.expect(s.world.Elapsed() >= end == c.waits, "it was committed at %v, and the lease ended at %v", s.world.Elapsed(), end)
			})
		})
	}
}
