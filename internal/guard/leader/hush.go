package leader

import (
	"cmp"
	"slices"
	"time"

	"cellmend/api"
)

const (
	// hushDraining is how long the entries that are under way get to arrive.
	hushDraining = time.Second
	// A hush times up to hushProbes round trips, but begins none after hushProbing. That is well short of a stall.
	hushProbes, hushProbing = 3, 400 * time.Millisecond
	// The next comes hushShare times as long after it as its probes took, so the load loses little. It comes hushRest after it at the soonest.
	hushShare, hushRest = 20, 3 * time.Second
)

// hush tells links that are slow from links that a bulk load has filled, which would be as full under any primary.
// It sends no entries for a moment, lets those that are under way arrive, and then times the write quorum.
type hush struct {
	*Leader
	// holds is set while no entries are sent.
	holds bool
	due   time.Time
	// found is the latest such time, if that was too long and round trips have been since. It lasts until the next is due.
	found time.Duration
}

// consider begins one if it is called for. It does not yield.
func (h *hush) consider(now time.Time) {
	switch {
	case h.RoundTrip() <= h.meter.slowLimit():
		h.found = 0
	case h.holds || now.Before(h.due):
	case h.Flow.Current() != api.Flow_FLOW_OK && h.DB.Engine.State().BulkLoad:
		h.holds = true
		h.Sched.Go(h.run)
	default:
		h.found = 0
	}
}

func (h *hush) run() {
	underWay := func(f *follower) bool { return f.listed && f.takenStamp < f.fedStamp }
	for began := h.Sched.Now(); slices.ContainsFunc(h.eligible, underWay) && h.Sched.Now().Sub(began) < hushDraining; {
		h.Sched.Sleep(h.Timing.Retry(0))
	}
	var least time.Duration
	began, drained := h.Sched.Now(), !slices.ContainsFunc(h.eligible, underWay)
	for n := 0; drained && n < hushProbes && h.Sched.Now().Sub(began) < hushProbing; n++ {
		if asked := h.Sched.Now(); h.ConfirmTerm(h.Timing.Call(0, 0)) == nil && !h.PausedSince(asked) {
			took := h.Sched.Now().Sub(asked)
			least = min(cmp.Or(least, took), took)
		}
	}
	if h.found = 0; least > h.meter.slowLimit() {
		h.found = least
	}
	now := h.Sched.Now()
	h.holds, h.due = false, now.Add(max(hushShare*now.Sub(began), hushRest))
	h.roused.Broadcast()
}
