package staleness

import (
	"math"
	"slices"
	"time"

	"cellmend/internal/sched"
)

// Unknown is the staleness of an index that no horizon covers.
const Unknown = time.Duration(math.MaxInt64)

const (
	// A history is thinned so that it overstates a staleness by at most finest and 1/precision of that staleness.
	// It then has a few hundred horizons, however long it is kept.
	finest, precision = 20 * time.Millisecond, 16
	leastThinned      = 64
)

type horizon struct {
	commit uint64
	at     time.Time
}

// History is a member's horizons. The zero value has none.
type History struct {
	// horizons are oldest first.
	horizons []horizon
	// thinAt is the length at which they are next thinned.
	thinAt int
}

// Note says that at an instant nothing was committed beyond an index.
func (h *History) Note(commit uint64, at time.Time) {
	n := len(h.horizons)
	if n > 0 && h.horizons[n-1].commit == commit || n > 1 && at.Sub(h.horizons[n-2].at) <= finest {
		h.horizons = h.horizons[:n-1]
	}
	h.horizons = append(h.horizons, horizon{commit, at})
	if len(h.horizons) >= max(h.thinAt, leastThinned) {
		h.thin(at)
	}
}

// thin drops each horizon whose neighbours are close together for their age.
func (h *History) thin(now time.Time) {
	all, kept := h.horizons, h.horizons[:1]
	for i := 1; i < len(all); i++ {
		if i == len(all)-1 || all[i+1].at.Sub(kept[len(kept)-1].at) > finest+now.Sub(all[i+1].at)/precision {
			kept = append(kept, all[i])
		}
	}
	h.horizons, h.thinAt = kept, 2*len(kept)
}

// Staleness returns how long ago nothing was last known to be committed beyond an index, or Unknown.
func (h *History) Staleness(applied uint64, now time.Time) time.Duration {
	for _, horizon := range slices.Backward(h.horizons) {
		if horizon.commit <= applied {
			return max(0, sched.Passed(horizon.at, now))
		}
	}
	return Unknown
}
