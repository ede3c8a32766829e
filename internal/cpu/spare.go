package cpu

import (
	"sync"
	"time"
)

// spareLasts is how long one answer of a Spare stands. Reading the kernel's totals costs about as much as a commit does.
const spareLasts = 2 * time.Second

// Spare tells whether this process's processors have time for work that only makes an answer come sooner. It is not for concurrent use.
type Spare struct {
	totals func() (Totals, error)
	read   time.Time
	last   Totals
	short  bool
}

// NewSpare returns one that reads the kernel's totals.
func NewSpare() *Spare { return &Spare{totals: ownTotals.recent} }

// ownTotals lets all of a node's replicas go by one reading.
var ownTotals keptTotals

type keptTotals struct {
	mu     sync.Mutex
	read   time.Time
	totals Totals
	err    error
}

// recent is new enough that two of a Spare's readings are never the same one.
func (k *keptTotals) recent() (Totals, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if time.Since(k.read) >= spareLasts/2 {
		k.totals, k.err = TotalsFor(0)
		k.read = time.Now()
	}
	return k.totals, k.err
}

// Ample reports whether the processors were idle for at least a quarter of the time between the last two readings, or that is not known.
func (s *Spare) Ample(now time.Time) bool {
	if now.Sub(s.read) >= spareLasts {
		totals, err := s.totals()
		s.short = err == nil && s.last.All > 0 && 4*(totals.Idle-s.last.Idle) < totals.All-s.last.All
		s.read, s.last = now, totals
	}
	return !s.short
}
