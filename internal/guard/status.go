package guard

import (
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
	"cellmend/internal/version"
)

// Status implements Gate.
func (g *Guard) Status() *api.Status {
	g.endPastStall()
	g.publish()
	status, state := g.steadyStatus(), g.engine.State()
	status.Version = g.version
	status.Position = g.position().Proto()
	status.AppliedIndex, status.DataBytes = state.Applied, state.DataBytes
	status.Recovered, status.Changing = state.Recovered, g.following.suspended > 0
	status.Vitals, status.HaltedMicros = g.vitals(state), uint64(g.haltedFor().Microseconds())
	status.SourceIndex, status.Bench = g.following.sourceIndex, g.following.bench
	if g.inOpenTerm() {
		status.OpenIdleMs = millis(g.s.Now().Sub(g.progressed))
	}
	if g.inOpenTerm() && state.Leases {
		status.LeaseLeftMs = millis(g.patienceLeft())
	}
	if g.inOpenTerm() || g.contact.verdict == api.Contact_CONTACT_DOWN {
		status.Heard = g.memory.marks()
	}
	status.SilenceFresh = status.GetContact() == api.Contact_CONTACT_SILENT && g.silenceFresh()
	if g.lead != nil {
		status.Followers = g.lead.listFollowers(true)
	}
	return status
}

// steadyStatus is the status without the indexes, sizes and times, which move
// with every write.
func (g *Guard) steadyStatus() *api.Status {
	status := &api.Status{
		Identity:    g.opts.Identity,
		BootId:      g.promise.GetBootId(),
		Token:       g.files.kept.GetToken(),
		Record:      g.record(),
		Proven:      g.isProven(),
		Unbroken:    g.unbroken,
		LostData:    g.lost,
		Streaming:   g.following.streaming,
		Unconfirmed: g.following.unconfirmed,
		Confirmable: g.following.confirmable,
		NeedsReseed: g.needsReseed(),
		Reseeding:   g.reseeding(),
		ReseedError: g.reseedError(),
		Disk:        g.disk(),
		Backlogged:  g.following.backlogged,
		Flow:        g.health.flow,
		Build:       version.Release,
		Level:       version.Level,
		Declared:    g.declared(),
		StrandedBy:  g.following.strandedBy,
		Recall:      g.recall(),
	}
	g.seen.describe(status)
	if g.features.LocalKeeper != nil {
		status.Unshared = new(api.Unshared)
	}
	status.PrimaryOverdue = g.primaryOverdue()
	// A replica that is stuck on its disk asks the primary nothing.
	if !g.stalled {
		status.Contact, status.PrimaryPort = g.contact.verdict, g.port.closed
		status.PrimaryTrouble, status.PrimaryFlow = g.health.ofPrimary.GetCause(), g.health.ofPrimary.GetFlow()
		status.GotInBefore = g.port.closed != "" && g.port.anyOpen
		status.PrimaryPortDoubted, status.PrimaryDoubted = g.portDoubted(), g.forewarned()
	}
	if l := g.lead; l != nil {
		status.Leading, status.Serving, status.CutOff = true, l.serving(), l.cutOff
		status.Contact = api.Contact_CONTACT_OK
		status.Followers, status.Stranded = l.listFollowers(false), l.stranded()
	}
	return status
}

func (g *Guard) disk() api.Disk {
	switch {
	case g.stalled: // it comes first, since no reseed cures it
		return api.Disk_DISK_STALLED
	case g.damaged:
		return api.Disk_DISK_DAMAGED
	case g.files.full:
		return api.Disk_DISK_FULL
	default:
		return g.seen.disk
	}
}

// publish raises the version and wakes watchers if the status is different.
func (g *Guard) publish() {
	g.health.own = g.ownTrouble()
	g.keepSurvey()
	if status := g.steadyStatus(); !status.EqualVT(g.published) {
		g.published = status
		g.noteHalt(status)
		g.version++
		g.changed.Broadcast()
	}
}

func (g *Guard) serveStatus(from transport.Peer, request *api.StatusRequest) (*api.Status, error) {
	if err := g.addressed(request.GetTarget()); err != nil {
		return nil, err
	}
	if from.Role == transport.RoleAgent {
		g.checkVersion(request.GetBootId(), request.GetVersion())
		g.checkMarks(request.GetHeard())
		if from.Cell == g.opts.Member.GetCell() {
			g.hearCellStore(request)
		}
		if request.GetMayBench() {
			g.mayBenchUntil = g.s.Now().Add(g.t.BenchLeave())
		}
		if after := request.GetFailoverAfterMs(); after > 0 {
			g.usual = g.opts.Timing.Guard(time.Duration(after) * time.Millisecond)
			g.t = g.usual.Slowed(g.shortage.slack)
		}
	}
	g.awaitVerdict(waitOf(request.GetVerdictWaitMs()))
	if request.GetRecheck() {
		g.recheck(request.GetPrimaryAnswers(), fromMicros(request.GetRoundTripMicros()))
	}
	if g.lead != nil && from.Role == transport.RoleAgent && request.GetWaitMs() == 0 {
		g.lead.watch()
	}
	sched.Until(g.s, &g.changed, waitOf(request.GetWaitMs()), func() bool {
		return g.version != request.GetVersion() || g.promise.GetBootId() != request.GetBootId()
	})
	// A change passes through states that look like faults, so a watcher is
	// shown its outcome instead, unless that is slow to come.
	sched.Until(g.s, &g.changed, min(waitOf(request.GetWaitMs()), g.t.Change()), func() bool { return g.following.suspended == 0 })
	if keeper := g.features.LocalKeeper; keeper != nil && request.GetUnshared() && from.Role == transport.RoleAgent {
		unshared := keeper.Unshared()
		status := g.Status()
		status.Unshared = unshared
		return status, nil
	}
	if g.shortage.slack > 0 {
		g.keepPace() // the monitor has slowed down with the rest, and would be late to find the shortage over
	}
	return g.Status(), nil
}
