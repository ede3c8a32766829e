// Package follower is a replica's side of replication while it is not the primary.
//
// One coroutine at a time keeps in touch with the newest record's primary. It streams the log if the replica has confirmed
// that primary and its settings point there, and otherwise only probes, so that the detector always has evidence.
// Whatever changes the promise or the settings calls [Follower.Restart], which ends that coroutine at its next yield.
package follower

import (
	"errors"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/guard/confirm"
	"cellmend/internal/guard/database"
	"cellmend/internal/guard/detector"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/exclusion"
	"cellmend/internal/guard/health"
	"cellmend/internal/guard/peer"
	"cellmend/internal/guard/promise"
	"cellmend/internal/guard/revert"
	"cellmend/internal/guard/site"
	"cellmend/internal/guard/staleness"
	"cellmend/internal/guard/transfer"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// Parent is the guard as a Follower sees it. None of its methods yields.
type Parent interface {
	Reseeding() bool
	// Adopt takes a record from a peer's answer, if it is newer.
	Adopt(*api.Record)
	// Publish says that the status may have changed.
	Publish()
}

// Follower follows one replica's primary, through any number of terms.
type Follower struct {
	*env.Env
	Promise   *promise.Keeper
	Peers     *peer.Peers
	Memory    *revert.Memory
	DB        *database.Database
	Disk      *health.Disk
	Flow      *health.Flow
	Receiver  *transfer.Receiver
	Detector  *detector.Detector
	Port      *detector.Port
	Confirmer *confirm.Confirmer
	Notes     *exclusion.Notes
	Staleness *staleness.Survey
	Giver     *site.Giver
	Parent    Parent

	// run numbers the coroutine. Raising it ends the coroutine at its next yield.
	run uint64
	// pauses counts the changes under way, during which none runs.
	pauses int
	// confirmed is a repair's confirmation, for the next stream to use up.
	confirmed *confirm.Confirmation
	streaming bool
	// attachments counts the requests that have confirmed a primary, and pointed the replica at it.
	attachments uint64
	// unconfirmed says why the last confirmation failed. confirmable is set once a parked replica has found that one would succeed.
	unconfirmed string
	confirmable bool
	// askedAt is when the stream's fetch was sent, or zero while none is under way.
	askedAt time.Time
	// unanswered is set if the latest stream ended with a timeout.
	unanswered bool
	// sourceIndex is the end of the primary's log, as last heard.
	sourceIndex uint64
	// horizon is from the latest batch of a primary that had its write quorum.
	horizon engine.Horizon
	lag     site.Lag
	// latestTaker is that of the latest stream, or nil.
	latestTaker *site.Taker
	inTerm
}

// inTerm is what a follower knows only under one record.
type inTerm struct {
	// trimmed is set once the primary can't continue this log.
	trimmed bool
	// commit is the highest that the engine has been told.
	commit uint64
	// stampNumber and stampNonce are from the latest batch, and go back to the primary with the next fetch.
	stampNumber, stampNonce uint64
	// backlogged is set while fetching the rest of the log would hold up a promotion.
	backlogged bool
	// primaryOpen is set while the primary's latest batch says that it takes new clients.
	primaryOpen bool
	// openTerm is the latest term whose primary has said that, with a write quorum.
	openTerm uint64
	// ofPrimary is what the primary last said was wrong with it, or nil.
	ofPrimary          *api.Trouble
	fetching, applying health.Stall
}

// NewTerm forgets what was known of the last record's primary.
func (f *Follower) NewTerm() { f.inTerm, f.confirmable = inTerm{}, false }

// TookCopy says that a whole copy has replaced the log, so that the primary may be able to continue it.
func (f *Follower) TookCopy() { f.trimmed = false }

// Promoted forgets why the replica could not follow, and any entry that it had in part.
func (f *Follower) Promoted() {
	f.unconfirmed, f.confirmable = "", false
	f.Receiver.LogIntake.Drop()
}

// Pause keeps the next Restart from following anyone, until Resume has been called as often.
func (f *Follower) Pause() { f.pauses++ }

// Resume ends one Pause. It does not yield.
func (f *Follower) Resume() {
	f.pauses--
	f.Restart()
}

// Pauses counts the changes under way.
func (f *Follower) Pauses() int { return f.pauses }

// NeedsReseed reports whether only a whole copy can continue the log. That covers an empty replica which can't confirm a primary,
// since otherwise the term change that takes it in would make the copy, and stop the primary's database to do that.
func (f *Follower) NeedsReseed() bool {
	strandedEmpty := f.unconfirmed != "" && f.DB.Engine.State().NeedsCopy
	return f.Promise.Damaged() || f.trimmed || f.Promise.Waived() || strandedEmpty
}

func (f *Follower) mayStream() bool {
	settings := f.DB.Seen.Settings
	pointed := settings.GetFetch() && settings.GetSource() == shard.Primary(f.Promise.Record()).GetDbAddr()
	return pointed && f.Promise.PromisedToRecord() && !f.Parent.Reseeding() && !f.NeedsReseed()
}

// Restart ends any stream at once, and starts afresh from the present
// promise and settings. It does not yield.
func (f *Follower) Restart() {
	record := f.Promise.Record()
	f.run++
	f.streaming, f.askedAt = false, time.Time{}
	if f.pauses == 0 && shard.Primary(record) != nil && record.GetPrimary() != f.ID() {
		run := f.run
		f.lag.Begin(f.Sched.Now())
		if f.Confirmer.Fresh(f.confirmed) && f.mayStream() {
			f.beginStream(f.confirmed)
		}
		if !f.Parent.Reseeding() {
			f.confirmed = nil
		}
		f.Sched.Go(func() { f.keepInTouch(record, func() bool { return f.run == run }) })
	}
	f.Parent.Publish()
}

func (f *Follower) beginStream(confirmed *confirm.Confirmation) {
	f.streaming, f.unconfirmed, f.confirmable = true, "", false
	f.Promise.Trace(api.Act_ACT_FOLLOW, confirmed.Asked, nil, nil)
}

// keepInTouch streams when it may and probes when it may not, so that there is
// always evidence about the primary.
func (f *Follower) keepInTouch(record *api.Record, current func() bool) {
	for failures := 0; current(); {
		began := f.Sched.Now()
		var err error
		switch {
		case f.streaming:
			err = f.stream(record, current)
			if current() {
				f.streaming = false
				f.Log.Info("the stream ended", "error", err)
			}
		case f.mayStream():
			err = f.reconnect(record, current)
		default:
			err = f.probe(record, current)
		}
		f.Parent.Publish()
		// An attempt that took long is followed at once, so that silence is timely.
		switch took := f.Sched.Now().Sub(began); {
		case took >= f.Timing.Retry(2):
			failures = 0
		case err != nil && current():
			f.Sched.Sleep(sched.Jitter(f.Sched, f.Timing.Retry(failures)))
			failures++
		}
	}
}

// reconnect confirms the primary again, for a replica that still has it as source.
func (f *Follower) reconnect(record *api.Record, current func() bool) error {
	asked := f.Sched.Now()
	var confirmed *confirm.Confirmation
	var err error
	// While the primary stands accused, the rest of the cohort need not be troubled.
	if f.Detector.Accused() {
		err = f.Confirmer.AskPrimary(record, 0)
	}
	if err == nil {
		confirmed, err = f.Confirmer.Confirm(record, asked, current)
	}
	if err == nil && !f.Confirmer.Fresh(confirmed) {
		err = confirm.ErrOld
	}
	switch {
	case !current():
	case err != nil:
		f.unconfirmed = err.Error()
	default:
		f.beginStream(confirmed)
	}
	return err
}

// beat is a heartbeat with no stream. The primary holds it, unless the last went unanswered.
func (f *Follower) beat(record *api.Record) error {
	if f.Detector.Verdict() == api.Contact_CONTACT_OK && !f.Detector.Suspected() {
		return f.Confirmer.AskPrimary(record, f.Timing.Heartbeat())
	}
	return f.Confirmer.AskPrimary(record, 0)
}

// probe asks the primary whether it leads. A parked replica also finds out
// whether a repair could attach it now.
func (f *Follower) probe(record *api.Record, current func() bool) error {
	err := f.beat(record)
	parked := f.unconfirmed != "" && f.DB.Seen.Settings.GetSource() == "" && f.Promise.PromisedToRecord()
	if !parked || !current() {
		return err
	}
	why := err
	if err == nil {
		_, why = f.Confirmer.Confirm(record, f.Sched.Now(), current)
	}
	if current() {
		if f.confirmable = why == nil; why != nil {
			f.unconfirmed = why.Error()
		}
	}
	return err
}

// confirmAttempts bounds how often one request confirms again because the last
// confirmation grew old before it could be used.
const confirmAttempts = 3

// Attach points the replica at the record's primary if it can confirm it, and parks it if not. early may be nil.
func (f *Follower) Attach(gr promise.Grant, asked time.Time, early *confirm.Early) error {
	record, attachments := f.Promise.Record(), f.attachments
	for attempt := 1; ; attempt, early = attempt+1, nil {
		confirmed, why := f.Confirmer.Finish(early, record, gr, asked)
		err := f.DB.Under(gr, func() error {
			if why == nil && !f.Confirmer.Fresh(confirmed) {
				if why = confirm.ErrOld; attempt < confirmAttempts {
					return why
				}
			}
			if why != nil && f.attachments != attachments {
				// A repeat of this request has attached it meanwhile. It keeps that source, and confirms it again before it streams.
				f.confirmed = nil
				return nil
			}
			if why != nil {
				f.confirmed, f.unconfirmed, f.confirmable = nil, why.Error(), false
				return f.DB.ConfigureFollower("")
			}
			f.confirmed, f.unconfirmed, f.confirmable = confirmed, "", false
			f.attachments++
			return f.DB.ConfigureFollower(shard.Primary(record).GetDbAddr())
		})
		if !errors.Is(err, confirm.ErrOld) {
			return err
		}
	}
}
