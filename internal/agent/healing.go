package agent

import (
	"cmp"
	"time"

	"cellmend/internal/timing"
)

// healing notices a cut that has just healed. For a moment the agent then hears
// from both sides, while the followers still say that they can't reach the primary.
type healing struct {
	// silent has since when each replica has given no answer, in a run of inspections whose last was at looked.
	silent map[string]time.Time
	looked time.Time
	// returned is when one last answered after a silence.
	returned time.Time
}

// note takes an inspection that began at an instant. An answer that was slow to come shows distance, not an earlier cut.
func (h *healing) note(seen *inspection, began, now time.Time, t timing.Policy) {
	if now.Sub(h.looked) > t.Watch() {
		h.silent = map[string]time.Time{}
	}
	h.looked = now
	for _, m := range seen.asked {
		id := m.GetId()
		since := cmp.Or(h.silent[id], now)
		if h.silent[id] = since; seen.Answers[id] != nil {
			// A far member may miss each first look and answer each second, and must not seem to return every time.
			again := !since.Before(began) && now.Sub(h.returned) < t.Change()
			if delete(h.silent, id); now.Sub(since) >= t.Announce() && now.Sub(began) < t.RoundTrip-t.Turn && !again {
				h.returned = now
			}
		}
	}
}
