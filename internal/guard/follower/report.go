package follower

import (
	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/guard/env"
)

// These methods say how following is going. None of them yields.

// Describe fills in what a follower's status says of it, apart from the indexes.
func (f *Follower) Describe(status *api.Status) {
	status.Streaming, status.Unconfirmed, status.Confirmable = f.streaming, f.unconfirmed, f.confirmable
	status.NeedsReseed, status.Backlogged = f.NeedsReseed(), f.backlogged
}

// DescribeLag fills in how far it is behind, how old its word of that is, and where its entries come from.
func (f *Follower) DescribeLag(vitals *api.Vitals) {
	index, inTouch := f.Promise.Position().Index, f.streaming && f.Detector.Verdict() == api.Contact_CONTACT_OK && !f.Detector.Suspected()
	age, known := f.lag.Age(index, inTouch, f.Sched.Now())
	vitals.LagBytes, vitals.LagMicros, vitals.LagUnknown = f.lag.Bytes(index), uint64(age.Microseconds()), !known
	vitals.Feeder = f.latestTaker.Feeder()
	if heard := f.Detector.Settled(); !heard.IsZero() && f.Detector.Verdict() == api.Contact_CONTACT_OK {
		vitals.UnheardMs = env.Millis(f.Sched.Now().Sub(env.Latest(heard, f.Receiver.ReceivedAt())))
	}
}

// KeepsUpIn is that of site.Follower.
func (f *Follower) KeepsUpIn(term uint64) bool {
	heldBack := f.Flow.Current() != api.Flow_FLOW_OK || f.Disk.Stalled() || f.Disk.Syncs().Slow()
	return f.streaming && f.Promise.Record().GetTerm() == term && !heldBack
}

// Commit is that of site.Follower.
func (f *Follower) Commit() uint64 { return f.commit }

// Streaming reports whether the replica is taking its primary's log.
func (f *Follower) Streaming() bool { return f.streaming }

// SourceIndex is the end of the primary's log, as last heard.
func (f *Follower) SourceIndex() uint64 { return f.sourceIndex }

// Horizon is that of engine.Gate.
func (f *Follower) Horizon() engine.Horizon { return f.horizon }

// PrimaryTrouble is what the primary last said was wrong with it, or nil.
func (f *Follower) PrimaryTrouble() *api.Trouble { return f.ofPrimary }

// PrimaryShutOut reports whether it follows a primary that has yet to say that it takes new clients, or has last said that it takes none.
func (f *Follower) PrimaryShutOut() bool { return f.streaming && !f.primaryOpen }

// OpenTerm is the latest term whose primary has told this run that it takes writes.
func (f *Follower) OpenTerm() uint64 { return f.openTerm }

// HearPrimary takes what the record's primary says of itself. The end of its log may be unknown, and zero.
func (f *Follower) HearPrimary(said *api.Trouble, endIndex uint64) {
	if endIndex > 0 {
		f.sourceIndex = endIndex
		f.lag.Hear(endIndex)
		f.noteFetching()
	}
	was := f.ofPrimary
	if f.ofPrimary = said; was.GetCause() != said.GetCause() {
		f.Parent.Publish()
	}
}

// MeasureFlow is the present verdict on its fetching, applying and copying.
func (f *Follower) MeasureFlow() api.Flow {
	f.noteFetching()
	f.noteApplying()
	if f.Flow.HasStalled(&f.fetching) || f.Flow.HasStalled(&f.applying) || f.Flow.HasStalled(f.Receiver.Copying()) {
		return api.Flow_FLOW_STALLED
	}
	return api.Flow_FLOW_OK
}

// Busy reports whether it has any of that work to do.
func (f *Follower) Busy() bool {
	return !f.fetching.Since().IsZero() || !f.applying.Since().IsZero() || !f.Receiver.Copying().Since().IsZero()
}

// FetchLost reports whether a stream has long waited for entries without which its primary has stalled.
func (f *Follower) FetchLost() bool {
	return f.streaming && f.ofPrimary.GetFlow() == api.Flow_FLOW_STALLED && f.sourceIndex > f.Promise.Position().Index &&
		f.Waited(f.askedAt) > f.Timing.Call(0, f.Peers.RoundTrip())
}

// shouldFollow reports whether this replica has a live primary whose log it should have.
func (f *Follower) shouldFollow() bool {
	return f.Detector.Verdict() == api.Contact_CONTACT_OK && !f.Promise.InOpenTerm() && !f.Parent.Reseeding()
}

func (f *Follower) noteFetching() {
	at := f.Promise.Position().Index
	f.fetching.Note(f.Sched.Now(), f.shouldFollow() && f.sourceIndex > at, f.Receiver.Received()+at)
}

func (f *Follower) noteApplying() {
	// A database that is not running is reported as that.
	state := f.DB.Engine.State()
	behind := state.Applied > 0 && !state.ApplyWaits && state.Applied < min(f.commit, f.Promise.Position().Index)
	f.applying.Note(f.Sched.Now(), behind && !f.Parent.Reseeding(), state.Applied+state.Recovered)
}
