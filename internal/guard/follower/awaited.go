package follower

import "time"

// A follower tells its primary how far it has applied only with each fetch, and the primary holds a fetch until it has entries or a
// heartbeat is due. So while a client waits for this follower's replay, each fetch asks to be held only briefly. Its answer also
// brings the commit index, without which nothing is applied. No acknowledgement of another commit waits for any of this.
const (
	briefestHold = time.Millisecond
	// A replay that stands still is asked after less and less often: after one part in so many of the time that it has stood.
	standstillShare = 4
)

// awaitedReplay is how far a follower had applied when it last made progress toward an index that a client waits for.
type awaitedReplay struct {
	applied uint64
	// since is zero while nobody waits.
	since time.Time
}

// hastenAwaitedReplay shortens the next fetch's wait, if a client waits for entries that have yet to be applied.
func (s *stream) hastenAwaitedReplay() {
	if s.DB.Features.ApplyWaiter == nil {
		return
	}
	state, now := s.DB.Positions(), s.Sched.Now()
	if state.Applied >= state.Awaited {
		s.awaited = awaitedReplay{}
		return
	}
	if s.awaited.since.IsZero() || s.awaited.applied != state.Applied {
		s.awaited = awaitedReplay{state.Applied, now}
	}
	s.wait = min(s.wait, max(now.Sub(s.awaited.since)/standstillShare, briefestHold))
}
