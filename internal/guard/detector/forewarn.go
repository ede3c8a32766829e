package detector

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
)

// A failover needs connections that a sound shard never uses: between followers, from another cell's
// agent, and from clients to the next primary. Each is made while the verdict is still being waited for.

// forewarn tells the agents that a suspicion has lasted, and connects to the other followers. It does not yield.
func (d *Detector) forewarn(su *suspicion) {
	su.forewarned = true
	d.greetFollowers(su.record)
	d.Parent.Publish()
}

// Forewarned reports whether a suspicion has lasted so long that a failover is worth preparing for.
func (d *Detector) Forewarned() bool {
	return d.contact.suspicion != nil && d.contact.suspicion.forewarned
}

// greetFollowers makes the connections over which a term change's copy, confirmation and first fetch will go.
func (d *Detector) greetFollowers(record *api.Record) {
	d.tellFollowers(record, func(*api.ConfirmRequest) {})
}

// AwaitVerdict spares an agent from asking again and again, since followers find a primary silent a little apart.
func (d *Detector) AwaitVerdict(limit time.Duration) {
	sched.Until(d.Sched, &d.StatusChanged, limit, func() bool { return !d.Forewarned() })
}

// SilenceFresh reports whether the primary's last chance, on a new connection, has only just passed.
func (d *Detector) SilenceFresh() bool {
	return d.contact.verdict == api.Contact_CONTACT_SILENT && d.Sched.Now().Sub(d.contact.silentAt) < d.Timing.Fresh(d.Peers.RoundTrip())
}

// HearComplaint takes a client's word that the primary has left it without an answer for a time. A client
// may know that before a heartbeat is missed. It says nothing if the primary has gone on answering this replica.
func (d *Detector) HearComplaint(silence time.Duration) {
	c, now := &d.contact, d.Sched.Now()
	d.Suspect(d.Promise.Record())
	su, began := c.suspicion, now.Add(-silence)
	if su == nil || silence == 0 || c.settled.Sub(began) > d.Timing.Suspect() {
		return
	}
	// The primary must still fail this replica's own probes, for a good part of the wait.
	since := slices.MaxFunc([]time.Time{began, c.settled, su.restarted, d.Resumed(now), now.Add(-d.Timing.Hearsay())}, time.Time.Compare)
	if since.Before(su.since) {
		su.since = since
		d.suspicionEnded.Broadcast()
	}
}
