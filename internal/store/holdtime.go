package store

import (
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
)

// A hold that was given for a time ends with a release, like any other. An agent gives that once it has known the hold for
// its whole time, by its monotonic clock, so no wall clock can cut one short. The console ends one that agents have restarted under.

// NextHoldVersion is the lowest version that an operator's order may have after another. The one between is for a hold's own end.
func NextHoldVersion(version uint64) uint64 { return version + 2 }

// EndOf returns the release that ends a hold whose time is up. Every agent makes the same one.
func EndOf(hold *api.Hold) *api.Hold {
	end := hold.CloneVT()
	end.Version, end.Released = hold.GetVersion()+1, true
	return end
}

// timeHold begins to count a hold's time, if it has one, and ends the count for the hold that it replaces.
func (d *directory) timeHold(f *fact) {
	d.holdReplaced.Broadcast()
	hold, version := valueOf[api.Hold](f), f.rank
	if !hold.Counted() {
		return
	}
	d.s.Go(func() {
		if !sched.Until(d.s, &d.holdReplaced, time.Duration(hold.GetForMs())*time.Millisecond, func() bool { return f.rank != version }) {
			d.LearnHold(EndOf(hold))
		}
	})
}
