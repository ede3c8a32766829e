package front

import "time"

const (
	// linger is how long a lane may look for its next message before it sleeps.
	linger = 200 * time.Microsecond
	// maxDoubt bounds the count of long waits, less short ones. Above half of it, a lane sleeps at once.
	maxDoubt = 7
	// A lane that gave way to another thread for longer than linger sleeps at once for this many times as long.
	crowdedFactor = 50
	maxCrowded    = time.Second
)

// patience decides whether an idle lane spins. It does so only where the next
// message has lately come soon, and on a processor that nothing else wants.
type patience struct {
	// after is the side that the last message came from. A wait for an answer and one for a request can differ widely.
	after side
	doubt [sides]int
	// since begins the wait, and looked is the last time that the lane found nothing.
	since, looked time.Time
	crowdedUntil  time.Time
}

// spins is asked each time that the lane finds nothing to do.
func (p *patience) spins(now time.Time) bool {
	p.looked = now
	return now.Sub(p.since) < linger && p.doubt[p.after] <= maxDoubt/2 && now.After(p.crowdedUntil)
}

// yielded follows each spin.
func (p *patience) yielded(now time.Time) {
	if away := now.Sub(p.looked); away > linger {
		p.crowdedUntil = now.Add(min(crowdedFactor*away, maxCrowded))
	}
}

// carried ends one wait, and begins the next.
func (p *patience) carried(from side, now time.Time) {
	if doubt := &p.doubt[p.after]; now.Sub(p.since) < linger {
		*doubt = max(0, *doubt-1)
	} else {
		*doubt = min(maxDoubt, *doubt+1)
	}
	p.after, p.since = from, now
}
