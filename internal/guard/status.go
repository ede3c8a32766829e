package guard

import (
	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/staleness"
	"cellmend/internal/shard"
	"cellmend/internal/version"
)

// reporter turns what the guard's parts know into the replica's status. None of its methods yields.
type reporter struct {
	*Guard
	// published has the fields that version covers. It is nil until the guard has booted.
	published *api.Status
	version   uint64
	// own is what a primary finds wrong with itself.
	own     trouble
	halt    halt
	opening opening
}

func (r *reporter) started() bool { return r.published != nil }

// settled reports whether the replica has got through the states that a term change takes it through.
func (r *reporter) settled() bool {
	s := r.published
	switch {
	case r.promise.InOpenTerm() || r.follower.Pauses() > 0:
		return false
	case s.GetLeading():
		return s.GetServing()
	}
	return !s.GetStreaming() || s.GetProven() && s.GetContact() != api.Contact_CONTACT_UNKNOWN
}

// publish raises the version and wakes watchers if the status is different.
func (r *reporter) publish() {
	r.own = r.ownTrouble()
	r.links.Keep(r.primaryTroubled())
	if status := r.steadyStatus(); !status.EqualVT(r.published) {
		r.published = status
		r.noteHalt(status)
		r.noteOpening(status)
		r.version++
		r.StatusChanged.Broadcast()
	}
}

// status is the whole status now.
func (r *reporter) status() *api.Status {
	if r.disk.Stalled() {
		r.disk.EndPastStall(r.writes())
	}
	r.publish()
	status, state := r.steadyStatus(), r.db.Engine.State()
	status.Version = r.version
	status.Position = r.promise.Position().Proto()
	status.AppliedIndex, status.DataBytes = state.Applied, state.DataBytes
	status.Recovered, status.Changing = state.Recovered, r.follower.Pauses() > 0
	status.Vitals, status.HaltedMicros = r.vitals(state), uint64(r.haltedFor().Microseconds())
	status.SourceIndex, status.Bench = r.follower.SourceIndex(), r.notes.List()
	status.PrimaryShutOut = r.follower.PrimaryShutOut()
	status.Copy = r.catchup.CopyProgress()
	if state.Sessions != nil {
		status.Sessions = state.Sessions.CountSessions()
	}
	r.describeOpening(status)
	open := r.promise.InOpenTerm()
	if open {
		status.OpenIdleMs = env.Millis(r.catchup.Idle())
	}
	if open && (state.Leases || shard.ReadsOnLease(r.promise.Record())) {
		status.LeaseLeftMs = env.Millis(r.detector.PatienceLeft())
	}
	if open || r.detector.Verdict() == api.Contact_CONTACT_DOWN {
		status.Heard = r.memory.Marks()
	}
	status.SilenceFresh = status.GetContact() == api.Contact_CONTACT_SILENT && r.detector.SilenceFresh()
	if r.leader != nil {
		status.Followers = r.leader.Followers(true)
	}
	if status.GetAbandoned() != "" {
		status.Position, status.Proven, status.LostData = nil, false, true // however long its log is, no term change may use it
	}
	return status
}

// steadyStatus is the status without the indexes, sizes and times, which move
// with every write.
func (r *reporter) steadyStatus() *api.Status {
	status := &api.Status{
		Identity:       r.Identity,
		Member:         r.Member,
		Build:          version.Release,
		Level:          version.Level,
		BootId:         r.promise.BootID(),
		Token:          r.promise.Kept().GetToken(),
		Record:         r.promise.Record(),
		Proven:         r.promise.Proven(),
		Unbroken:       r.promise.Unbroken(),
		LostData:       r.promise.Lost(),
		WentBack:       r.promise.WentBack(),
		Reseeding:      r.catchup.Reseeding(),
		ReseedError:    r.catchup.ReseedError(),
		Disk:           r.diskState(),
		Flow:           r.flow.Current(),
		Declared:       r.db.Declared(),
		StrandedBy:     r.notes.StrandedBy(),
		Recall:         r.notes.Revocation(),
		PrimaryOverdue: r.primaryOverdue(),
	}
	if why := r.promise.Abandoned(); why != nil {
		status.Abandoned = why.Error()
	}
	r.follower.Describe(status)
	r.db.Seen.Describe(status)
	status.Quiesces = r.db.Features.Quiescer != nil
	if keeper := r.db.Features.BackupKeeper; keeper != nil {
		status.Backups = keeper.Backups()
	}
	if r.db.Features.LocalKeeper != nil {
		status.Unshared = new(api.Unshared)
	}
	// A replica that is stuck on its disk asks the primary nothing.
	if said := r.follower.PrimaryTrouble(); !r.disk.Stalled() {
		status.Contact, status.PrimaryDoubted = r.detector.Verdict(), r.detector.Forewarned()
		status.PrimaryTrouble, status.PrimaryFlow = said.GetCause(), said.GetFlow()
		status.PrimaryPort, status.PrimaryPortDoubted, status.PrimaryPortFailing = r.port.Closed(), r.port.Doubted(), r.port.Failing()
		status.GotInBefore = r.port.Closed() != "" && r.peers.EverGotIn()
	}
	if r.leader != nil {
		r.leader.Describe(status)
	}
	return status
}

func (r *reporter) diskState() api.Disk {
	switch {
	case r.disk.Stalled(): // it comes first, since no reseed cures it
		return api.Disk_DISK_STALLED
	case r.promise.Damaged():
		return api.Disk_DISK_DAMAGED
	case r.promise.DiskFull():
		return api.Disk_DISK_FULL
	default:
		return r.db.Seen.Disk
	}
}

// vitals also has the disk timed again if its figure is old and bad, since someone is reading it.
func (r *reporter) vitals(state engine.State) *api.Vitals {
	r.disk.Retime(r.links.Running())
	sync := r.disk.SyncTime(state.BusySince)
	vitals := &api.Vitals{
		SyncMicros: env.Micros(sync), SlowestSyncMicros: env.Micros(r.disk.Slowest()), SyncLate: r.disk.Late(state.BusySince),
		ReceivedBytes: r.receiver.Received(), Links: r.links.Links(),
		Crowded: state.Crowded, Queued: r.Queued(), BulkLoad: state.BulkLoad, SlackMs: env.Millis(r.Slack()),
	}
	if age := r.staleness.Staleness(r.promise.Position().Index, r.Sched.Now()); age != staleness.Unknown {
		vitals.CompleteMicros = uint64(max(age.Microseconds(), 1))
	}
	if since := r.promise.RecordSince(); !since.IsZero() {
		vitals.RecordAgeMicros = uint64(max(r.Sched.Now().Sub(since).Microseconds(), 1))
	}
	if r.leader != nil {
		vitals.CommitMicros = env.Micros(max(r.leader.CommitTime(), sync))
		vitals.UnheardMs, vitals.Idle = env.Millis(r.leader.QuorumUnheard()), r.leader.Idle()
		vitals.QuietRoundTripMicros, vitals.Unused = env.Micros(r.leader.QuietRoundTrip()), r.leader.Unused()
	} else if r.promise.Record().GetPrimary() != r.ID() {
		r.follower.DescribeLag(vitals)
	}
	return vitals
}
