// Package delay learns how late a primary's answers come, and turns that into a
// follower's wait. The detector experiment builds it into the guard.
//
// An answer's lateness is the time since the one before, less the time that the
// primary was allowed to hold the request. So a stall that outlasts a timeout
// is still measured whole, by the answer that ends it.
package delay

import (
	"math"
	"time"
)

// Rule says how lateness becomes an allowance.
type Rule int

// The rules.
const (
	// Mean allows the smoothed mean and four deviations, as TCP's retransmission timer does.
	Mean Rule = iota
	// Peak allows a quarter more than the worst lateness seen, which fades by half every halfLife.
	Peak
	// Patient is Peak, but never allows less than the fixed wait.
	Patient
)

const (
	floor, ceiling = 200 * time.Millisecond, 5 * time.Second
	halfLife       = 30 * time.Second
)

// Estimate is one follower's experience. The zero value has none.
type Estimate struct {
	term                  uint64
	answered              time.Time
	mean, deviation, peak time.Duration
}

// Answered notes an answer from the primary of term, to a request that it could hold for wait.
// What was learnt outlives a term, but neither a failover nor a long outage is lateness.
func (e *Estimate) Answered(now time.Time, term uint64, wait time.Duration) {
	if gap := now.Sub(e.answered); term == e.term && gap < ceiling {
		late := max(gap-wait, 0)
		e.deviation += ((late - e.mean).Abs() - e.deviation) / 4
		e.mean += (late - e.mean) / 8
		e.peak = max(late, time.Duration(float64(e.peak)*math.Exp2(-gap.Seconds()/halfLife.Seconds())))
	}
	e.term, e.answered = term, now
}

// Allow is how late an answer may be, where the product would allow fixed.
func (e *Estimate) Allow(rule Rule, fixed time.Duration) time.Duration {
	allow := func(d time.Duration) time.Duration { return min(max(d, floor), ceiling) }
	switch rule {
	case Mean:
		return allow(e.mean + 4*e.deviation)
	case Peak:
		return allow(e.peak * 5 / 4)
	default:
		return max(allow(e.peak*5/4), fixed)
	}
}
