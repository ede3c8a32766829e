package health

import (
	"cellmend/api"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/peer"
)

// Parent is the guard as this package sees it. None of its methods yields.
type Parent interface {
	Leading() bool
	// MeasureFlow is the present verdict of the primary's or the follower's part, whichever the replica plays.
	MeasureFlow() api.Flow
	// BatchBytes is about the size of the primary's recent batches, as far as this replica knows.
	BatchBytes() int
	// Publish says that the status may have changed.
	Publish()
}

// Flow is the verdict on a replica's replication: whether it moves, is slow or has stalled. None of its methods yields.
type Flow struct {
	*env.Env
	Peers  *peer.Peers
	Disk   *Disk
	Parent Parent

	current api.Flow
}

// Current is the latest verdict.
func (f *Flow) Current() api.Flow { return f.current }

// Reset starts afresh under a new record.
func (f *Flow) Reset() { f.current = api.Flow_FLOW_OK }

// Judge measures the flow again, and publishes a change.
func (f *Flow) Judge() {
	if flow := f.Parent.MeasureFlow(); flow != f.current {
		f.current = flow
		f.Log.Info("the flow changed", "flow", flow.String())
		f.Parent.Publish()
	}
}

// Rejudge ends a bad flow as soon as work moves, and otherwise costs nothing.
func (f *Flow) Rejudge() {
	if f.Current() != api.Flow_FLOW_OK {
		f.Judge()
	}
}

// HasStalled reports whether some work has stood still for longer than this disk and these links explain.
func (f *Flow) HasStalled(s *Stall) bool {
	return !s.since.IsZero() && f.Awake(s.since) >= f.Timing.Stretched(f.Disk.stalledAfter(f.Disk.usualSync(s.since)), f.Peers.RoundTrip())
}
