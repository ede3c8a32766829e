package proxy

import "time"

const (
	// maxSpin is how long a loop may look for its next message before it sleeps.
	maxSpin = 200 * time.Microsecond
	// maxLongWaits bounds the count of long waits, less short ones. Above half of it, a loop sleeps at once.
	maxLongWaits = 7
	// A loop that gave way to another thread for longer than maxSpin sleeps at once for this many times as long.
	crowdedFactor = 50
	maxCrowded    = time.Second
)

// spinner decides whether an idle loop spins. It does so only where the next
// message has lately come soon, and on a processor that nothing else wants.
type spinner struct {
	// after is the side that the last message came from. A wait for an answer and one for a request can differ widely.
	after     side
	longWaits [sides]int
	// since begins the wait, and looked is the last time that the loop found nothing.
	since, looked time.Time
	crowdedUntil  time.Time
}

// spins is asked each time that the loop finds nothing to do.
func (s *spinner) spins(now time.Time) bool {
	s.looked = now
	return now.Sub(s.since) < maxSpin && s.longWaits[s.after] <= maxLongWaits/2 && now.After(s.crowdedUntil)
}

// yielded follows each spin.
func (s *spinner) yielded(now time.Time) {
	if away := now.Sub(s.looked); away > maxSpin {
		s.crowdedUntil = now.Add(min(crowdedFactor*away, maxCrowded))
	}
}

// carried ends one wait, and begins the next.
func (s *spinner) carried(from side, now time.Time) {
	if longWaits := &s.longWaits[s.after]; now.Sub(s.since) < maxSpin {
		*longWaits = max(0, *longWaits-1)
	} else {
		*longWaits = min(maxLongWaits, *longWaits+1)
	}
	s.after, s.since = from, now
}
