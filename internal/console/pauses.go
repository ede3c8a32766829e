package console

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
)

// A term change is recorded as soon as it ends, and again under the same id once its primary takes writes, with the length of the pause.

const (
	// usualOpening is how long a notice or a report waits for that. Nearly every primary is quicker, so most readers see one entry.
	usualOpening = time.Second
	// maxPausesAsked bounds the primaries that one report asks.
	maxPausesAsked = 16
)

func open(entry *api.Repair) bool { return entry.GetPause() == api.Pause_PAUSE_OPEN }

// notify sends an entry's notice. It does not yield.
func (c *Console) notify(entry *api.Repair) {
	if !open(entry) {
		c.Notify(entry)
		return
	}
	c.heldNotices[entry.GetId()] = true
	c.Sched.Go(func() {
		if c.Sched.Sleep(usualOpening); c.heldNotices[entry.GetId()] {
			delete(c.heldNotices, entry.GetId())
			c.Notify(entry)
		}
	})
}

// Timed takes one of this agent's entries again, with its pause timed. It does not yield.
func (c *Console) Timed(entry *api.Repair) {
	c.history.add(entry)
	delete(c.heldNotices, entry.GetId())
	c.Notify(entry)
}

// timePauses asks the primaries about the newest pauses that are open, since the agent that waited for one may have died.
func (c *Console) timePauses(entries []*api.Repair) {
	var asked []int
	for i, entry := range slices.Backward(entries) {
		if open(entry) && len(asked) < maxPausesAsked && c.Directory.Record(entry.GetShard()).GetTerm() == entry.GetToken().GetTerm() {
			asked = append(asked, i)
		}
	}
	sched.Each(c.Sched, asked, func(i int) {
		age := c.Sched.Wall().Sub(time.Unix(0, entries[i].Ended())).Abs()
		timed := c.Agent.TimePause(entries[i], max(usualOpening-age, patience))
		if timed == nil {
			return
		}
		if entries[i] = timed; c.history.add(timed) {
			c.Cell.Log(timed) // the primary keeps its part only until its term ends
		}
	})
}
