package guard

import (
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/guard/database"
	"cellmend/internal/guard/peer"
)

// Changed implements engine.Gate.
func (g *Guard) Changed() {
	if !g.reporter.started() {
		return // still booting
	}
	state := g.db.Engine.State()
	if g.leader != nil {
		g.leader.LogMoved(state.Positions())
	}
	was, now := g.db.Seen, database.FactsOf(state)
	if was.Equal(now) {
		return
	}
	g.db.Seen = now
	if now.Disk == api.Disk_DISK_DAMAGED && was.Disk != now.Disk {
		g.foundDamage("the engine found its data damaged")
	}
	if was.Settings.GetFetch() != now.Settings.GetFetch() || was.Settings.GetSource() != now.Settings.GetSource() {
		g.follower.Restart()
	}
	g.reporter.publish()
}

// LogMoved implements engine.LogWatcher.
func (g *Guard) LogMoved() {
	if g.leader != nil {
		g.leader.LogMoved(g.db.Positions())
	}
}

// ConfirmRead implements engine.Gate.
func (g *Guard) ConfirmRead(timeout time.Duration) error {
	if g.leader == nil {
		return peer.NotLeading()
	}
	return g.leader.ConfirmRead(timeout)
}

// NoteRequests implements engine.RequestWatcher.
func (g *Guard) NoteRequests() {
	if g.leader != nil {
		g.leader.NoteRequests()
	}
}

// ConfirmTerm implements engine.Gate.
func (g *Guard) ConfirmTerm(timeout time.Duration) error {
	if g.leader == nil {
		return peer.NotLeading()
	}
	return g.leader.ConfirmTerm(timeout)
}

// Lease implements engine.Gate.
func (g *Guard) Lease() time.Duration {
	if g.leader == nil {
		return 0
	}
	return g.leader.Lease()
}

// AwaitLease implements engine.Gate.
func (g *Guard) AwaitLease(beyond time.Time, timeout time.Duration) time.Time {
	if g.leader == nil {
		return time.Time{}
	}
	return g.leader.AwaitLease(beyond, timeout)
}

// ReadsOnLease implements engine.Gate.
func (g *Guard) ReadsOnLease() bool { return g.leader != nil && g.leader.ReadsOnLease() }

// Distance implements engine.Gate.
func (g *Guard) Distance() time.Duration {
	if g.leader == nil {
		return 0
	}
	return g.leader.Distance()
}

// Horizon implements engine.Gate.
func (g *Guard) Horizon() engine.Horizon { return g.follower.Horizon() }

// Status implements engine.Gate.
func (g *Guard) Status() *api.Status { return g.reporter.status() }

// Record implements engine.Gate.
func (g *Guard) Record() *api.Record { return g.promise.Record() }

// ConfirmFresh implements engine.Gate.
func (g *Guard) ConfirmFresh(applied uint64, bound, timeout time.Duration) error {
	return g.staleness.Confirm(g.promise.Record(), applied, bound, timeout)
}

// AdmitHost implements engine.Gate.
func (g *Guard) AdmitHost(host string) error { return g.callers.Admit(g.promise.Record(), host, nil) }

// PaceRebuild implements engine.Gate.
func (g *Guard) PaceRebuild(bytes int) { g.catchup.PaceRebuild(bytes) }
