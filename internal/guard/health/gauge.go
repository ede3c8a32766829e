// Package health measures how a replica's work is going, by outcome and whatever its engine.
//
// [Latency] tells lasting slowness from a hiccup, and [Stall] times work that does not move. [Disk] applies them to the
// replica's own writes, and [Flow] holds the verdict on its replication. While the primary is in trouble, [LinkProbes]
// measures the links between the members, so that an agent can tell whether another primary would do better.
// It only measures: agents decide what is done.
package health

import (
	"cmp"
	"slices"
	"time"

	"cellmend/internal/guard/env"
	"cellmend/internal/timing"
)

// mean averages recent durations. Each is weighted by the time that it stands
// for, so a rare long wait shows as it does to a client.
type mean struct{ value, weight time.Duration }

func (m *mean) add(t timing.Guard, sample, weight time.Duration) {
	weight = max(weight, time.Microsecond)
	m.weight = min(m.weight, t.MeanOver()) + weight
	m.value += time.Duration(float64(sample-m.value) * float64(weight) / float64(m.weight))
}

// Latency follows one kind of wait, and tells lasting slowness from a hiccup.
type Latency struct {
	mean mean
	// recent are the latest waits, newest first.
	recent [4]time.Duration
	// ended is when the latest wait did.
	ended time.Time
	// debt grows with the time that slow waits take, and shrinks with the rest.
	debt time.Duration
	slow bool
	// quick counts the quick waits since lastSlow.
	quick    int
	lastSlow time.Time
}

const (
	// idleForgives is how many times longer than quick waits it takes idleness to end slowness.
	idleForgives = 4
	// So many quick waits in a row end it, if they span the time that makes slowness.
	quickRun = 16
)

// Add notes a wait that ends now. No single one is enough to count as slowness.
func (l *Latency) Add(t timing.Guard, now time.Time, took, limit time.Duration) {
	gap := min(now.Sub(l.ended), idleForgives*t.MeanOver())
	busy := min(took, gap) // waits may overlap
	l.mean.add(t, took, gap)
	l.recent = [...]time.Duration{took, cmp.Or(l.recent[0], took), l.recent[1], l.recent[2]}
	l.debt = max(l.debt-(gap-busy)/idleForgives, 0)
	if took > limit {
		l.debt, l.quick, l.lastSlow = min(l.debt+min(busy, t.SlowAfter()/2), t.SlowAfter()), 0, now
	} else if l.debt, l.quick = max(l.debt-busy, 0), l.quick+1; l.quick >= quickRun && now.Sub(l.lastSlow) >= t.SlowAfter() {
		l.debt = 0
	}
	l.ended, l.slow = now, l.debt == t.SlowAfter() || l.slow && l.debt > 0
}

// lately is the mean, or the longest of the recent waits if that is less, so that a recovery shows at once.
func (l *Latency) lately() time.Duration { return min(l.mean.value, slices.Max(l.recent[:])) }

// Steadily is the usual time of waits that a lost packet can slow. Most of those are quick even on a lossy link,
// so it stays at the mean until a long run of them has been quick, or the last slow one is some time ago.
func (l *Latency) Steadily(t timing.Guard) time.Duration {
	if l.quick < quickRun && l.ended.Sub(l.lastSlow) < t.SlowAfter() {
		return l.mean.value
	}
	return l.lately()
}

// recovering reports whether the latest waits were quick, but are too few to have put a slow one out of mind.
func (l *Latency) recovering() bool {
	return !l.lastSlow.IsZero() && l.quick > 0 && l.quick < len(l.recent)
}

// usual is the second longest of the recent waits, so one outage does not change it.
func (l *Latency) usual() time.Duration {
	sorted := l.recent
	slices.Sort(sorted[:])
	return sorted[len(sorted)-2]
}

// IsSlow reports whether the waits are slow now, counting one that has been under way for waited, which may be zero.
func (l *Latency) IsSlow(t timing.Guard, now time.Time, waited, limit time.Duration) bool {
	if idle := now.Sub(l.ended) - waited; idle/idleForgives >= l.debt {
		l.debt, l.slow = 0, false
	}
	return l.slow || waited > limit+t.SlowAfter()*3/2
}

// Slow reports whether the waits that have ended amount to slowness.
func (l *Latency) Slow() bool { return l.slow }

// Ended is when the latest wait did.
func (l *Latency) Ended() time.Time { return l.ended }

// Stall times work that is not moving.
type Stall struct {
	// since is zero while there is no work.
	since time.Time
	done  uint64
}

// Since is when the work last moved, or zero while there is none.
func (s *Stall) Since() time.Time { return s.since }

// Note says whether there is work now. done is any count that changes when the work moves.
func (s *Stall) Note(now time.Time, waiting bool, done uint64) {
	switch {
	case !waiting:
		s.since = time.Time{}
	case s.since.IsZero() || done != s.done:
		s.since = env.Latest(s.since, now)
	}
	s.done = done
}

// A large entry is given a second for each storeRate bytes to reach the disk.
const storeRate = 32 << 20

// Allow gives data of some size, which has all but arrived, the time to be stored.
func (s *Stall) Allow(now time.Time, size uint64) {
	if !s.since.IsZero() {
		s.since = now.Add(time.Duration(size/storeRate) * time.Second)
	}
}
